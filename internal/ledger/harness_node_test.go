package ledger

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Each node of a test cluster is this test binary run again: its own process, sockets and disk.
const nodeEnv = "LEDGER_TEST_NODE"

func TestMain(m *testing.M) {
	if spec := os.Getenv(nodeEnv); spec != "" {
		runNode(spec)
		return
	}
	os.Exit(m.Run())
}

type nodeSpec struct {
	Config
	MaxFileBytes uint64 // makes the disk fail
	NoTimer      bool   // puts raft's election timer an hour away
}

type request struct {
	Op, Stream string
	After      Head
	Data       []byte
}

type response struct {
	Head     Head
	Entries  []Entry
	Status   Status
	Conflict bool
	Term     uint64
	Err      string
}

func runNode(encoded string) {
	var spec nodeSpec
	must(json.Unmarshal([]byte(encoded), &spec))
	if spec.MaxFileBytes > 0 {
		must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: spec.MaxFileBytes, Max: spec.MaxFileBytes}))
	}
	if spec.NoTimer {
		electionTicks = int(time.Hour.Milliseconds() / heartbeatMs)
	}
	spec.Log = slog.New(slog.NewTextHandler(os.Stderr, nil))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() { io.Copy(io.Discard, os.Stdin); os.Exit(0) }() // never outlive the test
	l, err := Open(ctx, spec.Config)
	must(err)
	l.Handle("/test", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req request
		var resp response
		err := gob.NewDecoder(r.Body).Decode(&req)
		switch req.Op {
		case "append":
			resp.Head, err = l.Append(r.Context(), req.Stream, req.After, req.Data)
		case "fill the disk":
			l.disk.reserve.Store(1 << 60)
		case "may refuse":
			if l.Status().MayRefuse() {
				err = ErrFull
			}
		case "campaign":
			m := l.runningMember()
			if m == nil {
				err = ErrUnavailable
				break
			}
			m.tellRaft(raftpb.MsgForgetLeader)
			m.tellRaft(raftpb.MsgHup)
			time.Sleep(400 * time.Millisecond)
		case "term":
			resp.Term = l.runningMember().etcd.Server().Term()
		case "head":
			resp.Head, err = l.Head(r.Context(), req.Stream)
		case "read":
			resp.Entries, err = l.Read(r.Context(), req.Stream, req.After.Seq+1, 0)
		}
		if resp.Status, resp.Conflict = l.Status(), errors.Is(err, ErrConflict); err != nil {
			resp.Err = err.Error()
		}
		gob.NewEncoder(w).Encode(resp) // not JSON, which takes seconds over a full page under -race
	}))
	<-ctx.Done()
	stop()
	l.Close()
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
