package embedded

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/storage"
)

const (
	// minPatience is long enough to tell a service that is starting on a busy machine from one that is stuck.
	minPatience = 3 * time.Second
	// maxStart bounds even a start that makes progress. A longer one than slowStart is mentioned.
	maxStart  = 10 * time.Minute
	slowStart = 15 * time.Second
)

const askThere = "ask there, or once the job has ended. To ask from anywhere, give the job a service with REPLAYAUDIT_SERVICE"

// progress is what a service that does not answer yet says of itself.
type progress struct {
	// Beat keeps changing while the start is going well, and is 0 once it is not.
	Beat int    `json:"beat"`
	Text string `json:"text"`
}

func progressFile(folder string) string { return filepath.Join(dirOf(folder), "starting") }

// write leaves p for other processes. Without it they only lack the reason, so errors are ignored.
func (p progress) write(folder string) {
	data, _ := json.Marshal(p)
	if draft := progressFile(folder) + ".tmp"; os.WriteFile(draft, data, 0o600) == nil {
		_ = os.Rename(draft, progressFile(folder))
	}
}

// Access keeps the service of a run going for a command: in this process, unless another is running it.
type Access struct {
	folder   string
	patience time.Duration
	notes    io.Writer
	ctx      context.Context // ends if the service fails, and its cause says why
	end      context.CancelCauseFunc
	running  sync.WaitGroup
	told     atomic.Pointer[progress] // by a service in this process
}

// Reach returns once Client(folder) can connect; see Await. The caller must Close the result.
func Reach(ctx context.Context, folder string, patience time.Duration, notes io.Writer) (*Access, error) {
	a := &Access{folder: folder, patience: max(patience, minPatience), notes: notes}
	a.ctx, a.end = context.WithCancelCause(ctx)
	a.running.Go(func() { a.end(a.serve()) })
	if _, err := a.Await(); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// Close stops the service, if it was this Access that ran it.
func (a *Access) Close() {
	a.end(nil)
	a.running.Wait()
}

// Await waits until the service takes connections, and reports whether it had to. That is so at first, and
// whenever the process that ran it has ended. It fails, with the reason, once the service has made no
// progress for the time given to Reach.
func (a *Access) Await() (waited bool, err error) {
	began, beat, mentioned := time.Now(), 0, false
	for movedAt := began; ; waited = true {
		conn, err := dialer(a.folder)(a.ctx, "", "")
		if err == nil {
			conn.Close()
			return waited, nil
		}
		p := a.progress(err)
		if p.Beat != 0 && p.Beat != beat {
			beat, movedAt = p.Beat, time.Now()
		}
		if time.Since(movedAt) > a.patience || time.Since(began) > max(maxStart, a.patience) {
			return true, errors.New(p.Text)
		}
		if !mentioned && time.Since(began) > slowStart {
			mentioned = true
			fmt.Fprintf(a.notes, "Waiting for the run's own service: %s.\n", p.Text)
		}
		if !pause(a.ctx) {
			return true, context.Cause(a.ctx)
		}
	}
}

// progress returns what is known of a service that a connection failed to reach.
func (a *Access) progress(failure error) (p progress) {
	if told := a.told.Load(); told != nil {
		return *told
	}
	if data, err := os.ReadFile(progressFile(a.folder)); err == nil && json.Unmarshal(data, &p) == nil {
		return p
	}
	return progress{Text: fmt.Sprintf("another process has it and does not answer here (%v). It may be paused, or on another machine or in a container; %s", failure, askThere)}
}

// serve runs the service as the user who owns it. Every start rewrites the ledger, for its writer alone, so a
// start by anyone else would lock the owner out.
func (a *Access) serve() error {
	owner := otherOwner(dirOf(a.folder))
	if owner == nil {
		return serve(a.ctx, a.folder, slog.Default(), func(p progress) { a.told.Store(&p) })
	}
	if os.Geteuid() != 0 {
		if conn, err := dialer(a.folder)(a.ctx, "", ""); err == nil {
			conn.Close()
			<-a.ctx.Done()
		}
		return fmt.Errorf("it belongs to user %d; run this command as that user", owner.Uid)
	}
	folder, err := storage.Abs(a.folder)
	if err != nil {
		return err
	}
	program := "/proc/self/exe" // The owner can run that, wherever the file lies.
	if _, err := os.Stat(program); err != nil {
		program, _ = os.Executable()
	}
	var said bytes.Buffer
	child := exec.CommandContext(a.ctx, program, "embedded", folder)
	child.Dir, child.Env, child.Stderr, child.WaitDelay = "/", []string{}, &said, 10*time.Second
	child.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	input, err := child.StdinPipe()
	if err != nil {
		return err
	}
	child.Cancel = input.Close
	err = cmp.Or(child.Run(), errors.New("it ended"))
	return fmt.Errorf("as its owner, user %d: %w: %s", owner.Uid, err, bytes.TrimSpace(said.Bytes()))
}

// otherOwner returns the owner of the service in dir, or nil if that is who would own a file of ours. The
// file system decides that, since it may map users.
func otherOwner(dir string) *syscall.Stat_t {
	ownerOf := func(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }
	ours := uint32(os.Geteuid())
	for _, name := range []string{"ledger/current", "ledger", "spools"} {
		info, err := os.Stat(filepath.Join(dir, name))
		if err != nil {
			continue
		}
		if ownerOf(info).Uid != ours {
			if probe, err := os.CreateTemp(dir, ".owner-*"); err == nil {
				if made, err := probe.Stat(); err == nil {
					ours = ownerOf(made).Uid
				}
				probe.Close()
				os.Remove(probe.Name())
			}
		}
		if ownerOf(info).Uid != ours {
			return ownerOf(info)
		}
		break
	}
	return nil
}
