// Package embedded runs a single-node service, and its agents, for a job that was given no service.
//
// All of its data is in the run's folder. It runs while the job does, or while a command queries it. Evidence
// that it had not read when it last stopped is still in the spools, and is read before it answers.
package embedded

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/server"
)

const (
	pollEvery = 50 * time.Millisecond
	// settleWithin is how long to wait for the next old record to settle. A job that died may leave some that
	// never do.
	settleWithin = 5 * time.Second
	quotaBytes   = 2 << 30
)

// Exists reports whether the run in this folder has an embedded service.
func Exists(folder string) bool {
	_, err := os.Stat(filepath.Join(dirOf(folder), "spools"))
	return err == nil
}

// Serve runs the service for the run in folder until ctx ends. If another process is running it, Serve waits
// to take over.
func Serve(ctx context.Context, folder string, log *slog.Logger) error {
	dir := dirOf(folder)
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	for syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		if !pause(ctx) {
			return nil
		}
	}
	os.Remove(addressFile(folder))
	listener, entrance, err := listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	service := client.Through(entrance.address, entrance.dial)
	l, err := ledger.Open(ctx, ledger.Config{Dir: filepath.Join(dir, "ledger"), QuotaBytes: quotaBytes})
	if err != nil {
		return err
	}
	defer l.Close()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() { ship(ctx, dir, service, log) })
	running.Go(func() {
		if awaitSpools(ctx, dir, service) && entrance.publish(folder) == nil {
			<-ctx.Done()
			os.Remove(addressFile(folder))
		}
	})
	return server.Serve(ctx, listener, l, server.Config{Log: log, SilentAfter: server.DefaultSilentAfter})
}

// Reach returns a client of the service for the run in folder, and starts that service in this process
// unless another is running it. The caller must call stop when it is done.
func Reach(ctx context.Context, folder string, log *slog.Logger) (service *client.Client, stop func(), err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() { cancel(Serve(ctx, folder, log)) })
	stop = func() { cancel(nil); running.Wait() }
	for pause(ctx) { // The first pause lets Serve remove an address that a crash left.
		if conn, err := dialer(folder)(ctx, "", ""); err == nil {
			conn.Close()
			return Client(folder), stop, nil
		}
	}
	stop()
	return nil, nil, context.Cause(ctx)
}

// Proxy passes requests on to the service of the run in folder, for a browser. It serves only under the path
// that it returns, which is secret.
func Proxy(folder string) (handler http.Handler, path string) {
	secret := rand.Text()
	proxy := http.StripPrefix("/"+secret, &httputil.ReverseProxy{
		Transport: &http.Transport{DialContext: dialer(folder)},
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: "localhost"}) },
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first, _, found := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if !found || subtle.ConstantTimeCompare([]byte(first), []byte(secret)) != 1 {
			http.Error(w, "open the whole address that 'replayaudit dashboard' printed", http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, r)
	}), "/" + secret + "/"
}

// ship runs an agent for each host's spool, as it appears.
func ship(ctx context.Context, dir string, service *client.Client, log *slog.Logger) {
	var agents sync.WaitGroup
	defer agents.Wait()
	for started := map[string]bool{}; ctx.Err() == nil; pause(ctx) {
		outboxes, _ := filepath.Glob(filepath.Join(escaped(dir), "spools", "*", "outbox"))
		for _, outbox := range outboxes {
			if spool := filepath.Dir(outbox); !started[spool] {
				started[spool] = true
				agents.Go(func() {
					if err := agent.Run(ctx, agent.Config{Spool: spool, Service: service, Log: log}); err != nil && !errors.Is(err, context.Canceled) {
						log.Error("a spool is not shipped", "spool", spool, "error", err)
					}
				})
			}
		}
	}
}

// awaitSpools waits until the service answers, and has the evidence that was waiting for it.
func awaitSpools(ctx context.Context, dir string, service *client.Client) bool {
	waiting, _ := filepath.Glob(filepath.Join(escaped(dir), "spools", "*", "outbox", "*.ev"))
	for changedAt := time.Now(); pause(ctx); {
		before := len(waiting)
		waiting = slices.DeleteFunc(waiting, func(path string) bool { _, err := os.Stat(path); return err != nil })
		status, err := client.Call(ctx, service, apiconnect.AuditClient.Status, &api.StatusRequest{})
		if err != nil || status.Stale || len(waiting) < before {
			changedAt = time.Now()
		} else if len(waiting) == 0 || time.Since(changedAt) > settleWithin {
			return true
		}
	}
	return false
}

// pause waits for a moment, and reports whether ctx still lasts.
func pause(ctx context.Context) bool {
	select {
	case <-time.After(pollEvery):
		return true
	case <-ctx.Done():
		return false
	}
}

// escaped quotes the characters of a path that filepath.Glob would interpret.
func escaped(path string) string {
	return strings.NewReplacer(`\`, `\\`, "[", `\[`, "*", `\*`, "?", `\?`).Replace(path)
}

func dirOf(folder string) string { return filepath.Join(folder, "service") }

func addressFile(folder string) string { return filepath.Join(dirOf(folder), "address") }
