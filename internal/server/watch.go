package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	maxWatchers       = 4096
	watchPageEntries  = 16
	watchHeartbeat    = 2 * time.Second
	watchWriteTimeout = 10 * time.Second
)

// Watch implements the API. Each watcher reads the ledger at its own pace, so a slow one costs a
// page of memory and delays nobody.
func (s *server) Watch(ctx context.Context, request *api.WatchRequest, out *connect.ServerStream[api.WatchResponse]) error {
	if err := checkAsked(request.Run); err != nil {
		return err
	}
	defer s.watchers.Add(-1)
	if s.watchers.Add(1) > maxWatchers {
		return connect.NewError(connect.CodeResourceExhausted, errors.New("this node has too many watchers; try another"))
	}
	if err := s.mustBeCaughtUp(); err != nil {
		return err
	}
	beat := time.NewTimer(0)
	defer beat.Stop()
	var watched *run
	var due *api.WatchResponse // a heartbeat, which waits for the entries that its barrier has brought
	for cursor := request.After; ; {
		followed := s.followed.Load()
		r, err := s.resolve(ctx, request.Run)
		if err != nil {
			return err
		}
		if watched != nil && r != watched {
			cursor = 0 // The name has gone to another run.
		}
		behind := r != nil && r.entries.end().Seq > uint64(cursor)
		if watched = r; behind {
			// If the ledger cannot be read now, the next heartbeat tells the watcher that it is stale.
			page, _ := r.entries.read(ctx, uint64(cursor)+1, watchPageEntries)
			for _, stored := range page {
				entry, err := r.entries.decode(stored)
				if err == nil {
					err = sendEvents(out, entry, uint32(stored.Seq))
				}
				if err != nil {
					return err
				}
				cursor = uint32(stored.Seq)
			}
			if len(page) > 0 {
				continue
			}
		}
		if due != nil {
			due.Cursor, due.Stale = cursor, due.Stale || behind
			if err := out.Send(due); err != nil {
				return err
			}
			due = nil
			beat.Reset(watchHeartbeat)
		}
		select {
		case <-followed.replaced:
		case <-beat.C:
			stale, err := s.barrier(ctx)
			if err != nil {
				return err
			}
			due = &api.WatchResponse{Stale: stale || s.mayMissEvidence()}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendEvents sends the events for entry number seq of a run's stream.
func sendEvents(out *connect.ServerStream[api.WatchResponse], entry *pb.Entry, seq uint32) error {
	if v := entry.GetVerdict(); v != nil {
		return out.Send(&api.WatchResponse{Cursor: seq, Event: &api.WatchResponse_Verdict{Verdict: showVerdict(v, entry.Time)}})
	}
	if c := entry.GetCertificate(); c != nil {
		return out.Send(&api.WatchResponse{Cursor: seq, Event: &api.WatchResponse_Checkpoint{Checkpoint: showCheckpoint(c, nil)}})
	}
	if d := entry.GetDispute(); d != nil {
		return out.Send(&api.WatchResponse{Cursor: seq, Event: &api.WatchResponse_Disputed{Disputed: showDispute(d)}})
	}
	if a := entry.GetActivity(); a != nil {
		return out.Send(&api.WatchResponse{Cursor: seq, Event: &api.WatchResponse_Activity{Activity: a}})
	}
	// An entry may hold several cases, so their cursor points before it. A watcher that reconnects may then
	// see a case twice, but misses none.
	for _, c := range append(entry.GetSummary().GetCases(), entry.GetCase()) {
		if c.GetOutcome() == pb.Case_unresolved {
			if err := out.Send(&api.WatchResponse{Cursor: seq - 1, Event: &api.WatchResponse_Unresolved{Unresolved: showCase(c)}}); err != nil {
				return err
			}
		}
	}
	return nil
}

// dropSlowReaders replaces the server's timeout for a whole response, which a stream would exceed, with one
// for each write.
func dropSlowReaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(&deadlineWriter{w, http.NewResponseController(w)}, r)
	})
}

type deadlineWriter struct {
	http.ResponseWriter
	control *http.ResponseController
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	if err := w.control.SetWriteDeadline(time.Now().Add(watchWriteTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Flush cannot return an error. If the connection has failed, the next Write reports it.
func (w *deadlineWriter) Flush() { _ = w.control.Flush() }
