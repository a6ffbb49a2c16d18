package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/replayaudit/replayaudit/internal/ledger"
)

const (
	// barrierTimeout is how long a read waits to confirm that it is up to date, before it answers as stale.
	barrierTimeout = time.Second
	barrierRetry   = 10 * time.Millisecond
	ledgerTimeout  = 2 * time.Second
	retryPause     = 50 * time.Millisecond
)

// errDiverged means that the node's memory no longer matches the ledger, or cannot be brought up to date. It
// stops the node.
var errDiverged = errors.New("this node cannot follow the ledger")

// ErrEntriesLost means that the node's memory has entries that the ledger has lost, as in an override. A new
// call of Serve starts afresh.
var ErrEntriesLost = fmt.Errorf("%w, which no longer holds all that it has read", errDiverged)

// followed says how much of the ledger has been applied in memory. It is replaced, never modified.
type followed struct {
	revision ledger.Revision
	// caughtUp is false until the node has been admitted and has read everything once.
	caughtUp bool
	replaced chan struct{} // closed when a newer followed is stored
}

// follow applies new ledger entries in memory, until ctx ends or the node has diverged.
func (s *server) follow(ctx context.Context) error {
	for {
		changed := s.ledger.Changed()
		var retry <-chan time.Time
		if err := s.catchUp(ctx); errors.Is(err, errDiverged) {
			return err
		} else if err != nil {
			retry = time.After(retryPause)
		}
		select {
		case <-changed:
		case <-s.lagging:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

// catchUp reads every stream that has grown since the last call.
func (s *server) catchUp(ctx context.Context) error {
	old := s.followed.Load()
	listing, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	streams, revision, err := s.ledger.Streams(listing, old.revision)
	if err != nil {
		return err
	}
	if revision.Epoch() != old.revision.Epoch() {
		if err := s.checkNoneLost(ctx, streams); err != nil {
			return err
		}
	}
	// Reads wait for this, so use the node's own copy and ask no majority. That copy holds only committed
	// entries.
	whole := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, grown := range streams {
		if name, ok := strings.CutPrefix(grown.Name, runPrefix); ok {
			group.Go(func() error { return s.recordedRun(name).entries.readUpTo(ctx, grown.Head) })
		} else if name, ok := strings.CutPrefix(grown.Name, filesPrefix); ok {
			group.Go(func() error { return s.recordedRun(name).files.checks.readUpTo(ctx, grown.Head) })
		} else if name, ok := strings.CutPrefix(grown.Name, membersPrefix); ok {
			group.Go(func() error { return s.recordedRun(name).members.readUpTo(ctx, grown.Head) })
		} else if grown.Name == revocationsStream {
			group.Go(func() error {
				err := s.revocations.readUpTo(ctx, grown.Head)
				if err == nil {
					s.enforceRevocations()
				}
				return err
			})
		} else if grown.Name == repairsStream {
			group.Go(func() error { return s.repairs.readUpTo(ctx, grown.Head) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.admitVouchedHosts()
	s.passOnNamings()
	s.evict(whole)
	if !old.caughtUp {
		s.Credential.ConfirmRevocations()
		if err := s.noteDistrust(); err != nil { // An earlier release may have run it last.
			s.Log.Error(err.Error())
		}
		s.Log.Info("caught up with the ledger; answering")
	}
	s.followed.Store(&followed{revision: revision, caughtUp: true, replaced: make(chan struct{})})
	close(old.replaced)
	return nil
}

// evict lets long runs forget old checkpoints. Call it only once their judges have heard what all other runs say.
func (s *server) evict(ctx context.Context) {
	for _, r := range s.recordedRuns() {
		r.entries.RLock()
		isCrowded := r.judge.IsCrowded()
		r.entries.RUnlock()
		if isCrowded && !s.inherit(ctx, r)[r].isIncomplete() {
			r.entries.Lock()
			r.judge.Evict()
			r.entries.Unlock()
		}
	}
}

// checkNoneLost fails if memory has entries of a stream that the ledger lacks altogether, as after an override.
// all must list every stream.
func (s *server) checkNoneLost(ctx context.Context, all []ledger.Stream) error {
	readers := map[string]func(context.Context, ledger.Head) error{
		repairsStream: s.repairs.readUpTo, revocationsStream: s.revocations.readUpTo,
	}
	s.mu.RLock()
	for name, r := range s.runs {
		readers[runPrefix+name], readers[filesPrefix+name], readers[membersPrefix+name] = r.entries.readUpTo, r.files.checks.readUpTo, r.members.readUpTo
	}
	s.mu.RUnlock()
	for _, listed := range all {
		delete(readers, listed.Name)
	}
	for _, readUpTo := range readers {
		if err := readUpTo(ctx, ledger.Head{}); err != nil {
			return err
		}
	}
	return nil
}

// barrier waits until memory holds everything that was acknowledged before the call, which makes the read
// that follows linearizable. If it cannot confirm that in time, it returns stale. It fails only if the node
// has never caught up, or has learned by now that the caller is revoked.
func (s *server) barrier(ctx context.Context) (stale bool, err error) {
	if err := s.mustBeCaughtUp(); err != nil {
		return true, err
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	revision, err := s.awaitMajority(ctx)
	if err != nil {
		return true, nil
	}
	for f := s.followed.Load(); f.revision < revision; f = s.followed.Load() {
		select {
		case s.lagging <- struct{}{}:
		default:
		}
		select {
		case <-f.replaced:
		case <-ctx.Done():
			return true, nil
		}
	}
	if err := s.Credential.CheckCaller(ctx); err != nil {
		return true, connect.NewError(connect.CodePermissionDenied, err)
	}
	return false, nil
}

// awaitMajority returns the ledger's current revision. It waits through an election, and asks again as soon
// as that ends. A node that has had no leader for longer is probably cut off, and gives up at once so that
// its client tries another.
func (s *server) awaitMajority(ctx context.Context) (ledger.Revision, error) {
	for {
		l := s.leader.Load()
		revision, err := s.ledger.Barrier(ctx)
		if err == nil || ctx.Err() != nil || l.Name == "" && time.Since(l.since) > barrierTimeout {
			return revision, err
		}
		select {
		case <-l.ctx.Done():
			if s.alive.Err() != nil {
				return 0, err
			}
		case <-time.After(barrierRetry):
		case <-ctx.Done():
		}
	}
}

func (s *server) mustBeCaughtUp() error {
	if !s.followed.Load().caughtUp {
		return unavailable("this node is not ready: %s", s.problem())
	}
	return nil
}

func diverged(stream string, seq uint64, why any) error {
	return fmt.Errorf("%w at entry %d of %s: %v; start it again, and if that fails run 'replayaudit ledger verify'", errDiverged, seq, stream, why)
}
