// Package hook tells other systems of a verdict, over HTTP or by running a command.
package hook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
)

const (
	webhookTimeout = 10 * time.Second
	commandTimeout = time.Minute
)

// Hook is a destination for verdicts. It may be sent the same verdict more than once.
type Hook struct {
	// Name identifies the hook in the ledger, which records what has been delivered to it.
	Name string
	// HostsPerHour bounds how many different hosts it is told of in any hour, unless it is 0.
	HostsPerHour int
	// Tell delivers one verdict. After an error it is called again later.
	Tell func(context.Context, *api.Verdict) error
}

// Webhook returns a hook that posts each verdict as JSON to the URL address. Any 2xx status counts as
// delivered.
func Webhook(address string) (Hook, error) {
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return Hook{}, errors.New("a webhook's address must begin with http:// or https://")
	}
	// Following a redirect would turn the POST into a GET, whose success means nothing.
	client := &http.Client{Timeout: webhookTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return Hook{Name: "webhook", Tell: func(ctx context.Context, v *api.Verdict) error {
		body, err := api.JSON(v)
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Idempotency-Key", v.Id)
		response, err := client.Do(request)
		if err != nil {
			return errors.Unwrap(err) // Without the address, which may hold a secret.
		}
		defer response.Body.Close()
		if response.StatusCode/100 != 2 {
			text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
			return fmt.Errorf("the webhook answered %s: %q", response.Status, text)
		}
		return nil
	}}, nil
}

// Command returns a hook that runs program for each verdict, for at most hostsPerHour different hosts in any
// hour. The program gets the verdict as JSON on its standard input and the main fields in its environment; no
// shell is involved. Exit code 0 counts as delivered.
func Command(program string, hostsPerHour int) (Hook, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return Hook{}, fmt.Errorf("the hook cannot be run: %w", err)
	}
	return Hook{Name: "command", HostsPerHour: hostsPerHour, Tell: func(ctx context.Context, v *api.Verdict) error {
		body, err := api.JSON(v)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		cmd := exec.CommandContext(ctx, path)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(body), os.Stdout, os.Stderr
		cmd.Env = append(os.Environ(), "REPLAYAUDIT_VERDICT="+v.Id, "REPLAYAUDIT_RUN="+v.Run, "REPLAYAUDIT_HOST="+v.Host,
			"REPLAYAUDIT_CHIP="+v.Chip, "REPLAYAUDIT_SERIAL="+v.Serial, fmt.Sprint("REPLAYAUDIT_STEP=", v.Step))
		cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
		return cmd.Run()
	}}, nil
}
