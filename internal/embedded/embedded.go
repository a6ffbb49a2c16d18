// Package embedded runs a single-node service, and its agents, for a job that was given no service.
//
// All of its data is in the run's folder. It runs while the job does, or while a command queries it. Evidence
// that it had not read when it last stopped is still in the spools, and is read before it answers.
package embedded

import (
	"cmp"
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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/server"
	"github.com/replayaudit/replayaudit/internal/storage"
)

const (
	pollEvery = 50 * time.Millisecond
	// settleWithin is how long to wait for the next old record to settle, once the judge has them all. A job that
	// died may leave some that never do.
	settleWithin = 5 * time.Second
	// loadWithin is how long a service whose ledger is ready may take to give a fresh answer.
	loadWithin = time.Minute
	quotaBytes = 2 << 30
)

// Exists reports whether the run in this folder has an embedded service, or may have one that cannot be read.
func Exists(folder string) bool {
	_, err := os.Stat(filepath.Join(dirOf(folder), "spools"))
	return !storage.IsAbsent(err)
}

// Serve runs the service for the run in folder until ctx ends. If another process is running it, Serve waits
// to take over.
func Serve(ctx context.Context, folder string, log *slog.Logger) error {
	return serve(ctx, folder, log, func(progress) {})
}

// serve also gives its progress to tell, since a full disk may not take the file that has it.
func serve(ctx context.Context, folder string, log *slog.Logger, tell func(progress)) error {
	for waitsFor := ""; ; pause(ctx) {
		err, reason := serveOnce(ctx, folder, log, tell), "its folder is away"
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, errLeaseLost) {
			reason = err.Error()
		} else if waitsFor == "" || !storage.IsAbsent(err) {
			return err
		}
		if reason != waitsFor {
			waitsFor = reason
			log.Warn("waiting to run the service again", "reason", reason)
		}
	}
}

// serveOnce waits for its turn, and runs the service for as long as it has the lease.
func serveOnce(ctx context.Context, folder string, log *slog.Logger, tell func(progress)) error {
	lock, err := awaitLock(ctx, dirOf(folder))
	if err != nil {
		return err
	}
	defer lock.Close()
	held, err := awaitLease(ctx, dirOf(folder), holderOf(lock), func(p progress) { tell(p); p.write(folder) })
	if err != nil {
		return err
	}
	defer held.release()
	var beating sync.WaitGroup
	defer beating.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	beating.Go(func() { end(held.keep(ctx)) })
	err = serveUnder(ctx, held, folder, log, tell)
	return cmp.Or(context.Cause(ctx), err)
}

func serveUnder(ctx context.Context, held *lease, folder string, log *slog.Logger, tell func(progress)) error {
	dir := dirOf(folder)
	os.Remove(addressFile(folder))
	os.Remove(progressFile(folder))
	listener, entrance, err := listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	service := client.Through(entrance.address, entrance.dial)
	l, err := ledger.Open(ctx, ledger.Config{Dir: filepath.Join(dir, "ledger"), QuotaBytes: quotaBytes, Lease: held.check})
	if err != nil {
		return err
	}
	defer l.Close()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	linkSecondSpools(folder)
	waiting := listBacklog(dir)
	running.Go(func() { ship(ctx, dir, agent.Config{Service: service, Log: log, Held: waiting.noteHeld}) })
	running.Go(func() {
		ready := awaitSpools(ctx, waiting, l, service, func(p progress) { tell(p); p.write(folder) })
		os.Remove(progressFile(folder))
		if err := notes.WriteHeld(folder, waiting.heldNames()); err != nil {
			log.Warn("the runs that began from this one stay in doubt", "error", err)
		}
		for ; ready; ready = pause(ctx) {
			if err := entrance.publish(folder); err != nil {
				tell(progress{Text: "it cannot write its address: " + err.Error()})
			} else {
				<-ctx.Done()
			}
		}
		if held.check() == nil { // Otherwise it may be the next holder's.
			os.Remove(addressFile(folder))
		}
	})
	return server.Serve(ctx, listener, l, server.Config{Log: log, OwnFolder: folder, SilentAfter: server.DefaultSilentAfter})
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
func ship(ctx context.Context, dir string, config agent.Config) {
	var agents sync.WaitGroup
	defer agents.Wait()
	for started := map[string]bool{}; ctx.Err() == nil; pause(ctx) {
		outboxes, _ := filepath.Glob(filepath.Join(escaped(dir), "spools", "*", "outbox"))
		for _, outbox := range outboxes {
			if spool := filepath.Dir(outbox); !started[spool] {
				started[spool] = true
				config := config
				config.Spool = spool
				agents.Go(func() {
					err := agent.Run(ctx, config)
					for errors.Is(err, agent.ErrRunning) && pause(ctx) { // The last service's agent may still be dying.
						err = agent.Run(ctx, config)
					}
					if err != nil && ctx.Err() == nil {
						config.Log.Error("a spool is not shipped", "spool", spool, "error", err)
					}
				})
			}
		}
	}
}

// awaitSpools waits until the service answers, and has the evidence that was waiting for it. Meanwhile it
// keeps telling how that goes.
func awaitSpools(ctx context.Context, waiting *backlog, l *ledger.Ledger, service *client.Client, tell func(progress)) bool {
	var stuck atomic.Pointer[string] // a record that does not reach the judge
	var answeredAt atomic.Int64      // in nanoseconds since began
	var telling sync.WaitGroup
	defer telling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	telling.Go(func() {
		for beat := 1; pause(ctx); beat++ {
			switch status, path := l.Status(), stuck.Load(); {
			case status.Failure != "":
				tell(progress{Text: "its ledger does not start: " + status.Failure})
			case !status.Ready:
				answeredAt.Store(int64(time.Since(began)))
				tell(progress{beat, "its ledger is not ready yet: " + status.Reason})
			case time.Since(began)-time.Duration(answeredAt.Load()) > loadWithin:
				tell(progress{Text: "its ledger runs, but it gives no fresh answer"})
			case path != nil:
				tell(progress{Text: "it has not been able to read the evidence in " + *path + ", which may change its answers"})
			default:
				tell(progress{beat, "it is reading the evidence that waited for it"})
			}
		}
	})
	for changedAt, before := time.Now(), 0; pause(ctx); {
		unread, held := waiting.look()
		status, err := client.Call(ctx, service, apiconnect.AuditClient.Status, &api.StatusRequest{})
		fresh := err == nil && !client.IsStale(status)
		if fresh {
			answeredAt.Store(int64(time.Since(began)))
		}
		// Each record moves twice at most: to the judge, and out of the spool.
		if moves := 2*len(unread) + held; !fresh || moves != before {
			changedAt, before = time.Now(), moves
			stuck.Store(nil)
		} else if quiet := time.Since(changedAt) > settleWithin; len(unread) == 0 && (held == 0 || quiet) {
			return true
		} else if quiet {
			stuck.Store(&unread[0])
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
