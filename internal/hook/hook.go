// Package hook tells other systems of a verdict or a lone suspect, over HTTP or by running a command.
package hook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
)

const (
	webhookTimeout = 10 * time.Second
	commandTimeout = time.Minute
)

// Event is an *api.Verdict, or the *api.Suspicion of a lone suspect.
type Event interface {
	proto.Message
	GetId() string
	GetRun() string
	GetHost() string
	GetChip() string
	GetSerial() string
	GetStep() uint32
}

// kindOf returns the word by which a hook tells the two apart, and a verdict's id.
func kindOf(e Event) (kind, verdict string) {
	if v, isVerdict := e.(*api.Verdict); isVerdict {
		return "verdict", v.Id
	}
	return "suspect", ""
}

// No real host can have such a name, since the domain is reserved.
var pretendHost = regexp.MustCompile(`^rehearsal[0-9]+\.invalid$`)

// IsRehearsal reports whether an event is about one of the hosts that a rehearsal makes up.
func IsRehearsal(e Event) bool { return pretendHost.MatchString(e.GetHost()) }

// Hook is a destination for events. It may be sent the same one more than once.
type Hook struct {
	// Name identifies the hook in the ledger, which records what has been delivered to it.
	Name string
	// Target tells it from another program or URL under that name. It is too short to give away a secret in a URL.
	Target uint32
	// HostsPerHour bounds how many different hosts it is told of in any hour, unless it is 0.
	HostsPerHour int
	// Tell delivers one event. After an error it is called again later.
	Tell func(context.Context, Event) error
}

// Webhook returns a hook that posts each event as JSON to the URL address. Any 2xx status counts as
// delivered.
func Webhook(address string) (Hook, error) {
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return Hook{}, errors.New("a webhook's address must begin with http:// or https://")
	}
	client := newClient(nil)
	return Hook{Name: "webhook", Target: crc32.ChecksumIEEE([]byte(address)), Tell: func(ctx context.Context, e Event) error {
		body, err := api.JSON(e)
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Idempotency-Key", e.GetId())
		kind, _ := kindOf(e)
		request.Header.Set("Replayaudit-Event", kind)
		if IsRehearsal(e) {
			request.Header.Set("Replayaudit-Rehearsal", "1")
		}
		return deliver(client, request, "the webhook")
	}}, nil
}

// newClient follows no redirect, which would turn the request into a GET, whose success means nothing.
func newClient(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: transport, Timeout: webhookTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

func deliver(client *http.Client, request *http.Request, to string) error {
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the address, which may hold a secret.
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return fmt.Errorf("%s answered %s: %q", to, response.Status, text)
	}
	return nil
}

// Command returns a hook that runs program for each event, for at most hostsPerHour different hosts in any
// hour. The program gets the event as JSON on its standard input and the main fields in its environment; no
// shell is involved. Exit code 0 counts as delivered.
func Command(program string, hostsPerHour int) (Hook, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return Hook{}, fmt.Errorf("the hook cannot be run: %w", err)
	}
	return Hook{Name: "command", Target: crc32.ChecksumIEEE([]byte(program)), HostsPerHour: hostsPerHour, Tell: func(ctx context.Context, e Event) error {
		body, err := api.JSON(e)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		cmd := exec.CommandContext(ctx, path)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(body), os.Stdout, os.Stderr
		kind, verdict := kindOf(e)
		cmd.Env = append(os.Environ(), "REPLAYAUDIT_EVENT="+kind, "REPLAYAUDIT_VERDICT="+verdict, "REPLAYAUDIT_RUN="+e.GetRun(),
			"REPLAYAUDIT_HOST="+e.GetHost(), "REPLAYAUDIT_CHIP="+e.GetChip(), "REPLAYAUDIT_SERIAL="+e.GetSerial(), fmt.Sprint("REPLAYAUDIT_STEP=", e.GetStep()))
		cmd.Env = append(cmd.Env, "REPLAYAUDIT_REHEARSAL="+map[bool]string{true: "1"}[IsRehearsal(e)])
		cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
		return cmd.Run()
	}}, nil
}
