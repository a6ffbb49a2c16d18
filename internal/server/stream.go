package server

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// Each run has three streams: the judge's entries, its members, and what was found on looking at its checkpoints.
const (
	runPrefix     = "run/"
	membersPrefix = "members/"
	filesPrefix   = "files/"
)

// All runs share a stream of repairs, one of revoked credentials, and one for each hook that lists the
// verdicts delivered to it.
const (
	repairsStream     = "repairs"
	revocationsStream = "revocations"
	sentPrefix        = "sent/"
)

// stream keeps some in-memory state in step with one ledger stream. It calls apply for each entry, in order
// and exactly once, whether this node appended the entry or read it.
type stream[M proto.Message] struct {
	ledger *ledger.Ledger
	name   string
	apply  func(M)
	// batch, if set, is called before entries are applied, and its result afterwards, all under the lock.
	batch func() (end func())
	// stamp, if set, may add to a message that is about to be appended as entry seq.
	stamp func(m M, seq uint64)

	// RWMutex guards head and the state that apply changes. It is never held across I/O.
	sync.RWMutex
	head ledger.Head
}

// end returns the head of the entries applied so far.
func (s *stream[M]) end() ledger.Head {
	s.RLock()
	defer s.RUnlock()
	return s.head
}

func (s *stream[M]) decode(entry ledger.Entry) (M, error) {
	var m M
	m = m.ProtoReflect().New().Interface().(M)
	if err := proto.Unmarshal(entry.Data, m); err != nil {
		return m, diverged(s.name, entry.Seq, err)
	}
	// Skipping an unknown entry, such as a new kind of dispute, could leave a bad checkpoint on offer.
	if e, ok := any(m).(*pb.Entry); ok && (e.Body == nil || e.GetRules().GetNumber() > version.Rules) {
		return m, fmt.Errorf("%w: entry %d of %s is of a kind that release %s does not know: %w", errDiverged, entry.Seq, s.name, version.Release, version.ErrNewer)
	}
	return m, nil
}

// decodeAll uses several cores for a long page, since a node that starts must read the whole ledger.
func (s *stream[M]) decodeAll(entries []ledger.Entry) ([]M, []error) {
	const perCore = 128
	messages, errs := make([]M, len(entries)), make([]error, len(entries))
	decodeFrom := func(first int) {
		for i := first; i < min(first+perCore, len(entries)); i++ {
			messages[i], errs[i] = s.decode(entries[i])
		}
	}
	var others sync.WaitGroup
	for first := perCore; first < len(entries); first += perCore {
		others.Go(func() { decodeFrom(first) })
	}
	decodeFrom(0)
	others.Wait()
	return messages, errs
}

// take applies the entries that have not been applied yet, and checks that they continue the hash chain.
func (s *stream[M]) take(entries []ledger.Entry) error {
	messages, errs := s.decodeAll(entries)
	s.Lock()
	defer s.Unlock()
	if s.batch != nil {
		defer s.batch()()
	}
	for i, entry := range entries {
		if entry.Seq <= s.head.Seq {
			continue
		}
		if entry.Head != s.head.Next(s.name, entry.Data) {
			return diverged(s.name, entry.Seq, "it does not follow from the entry before")
		}
		if errs[i] != nil {
			return errs[i]
		}
		s.apply(messages[i])
		s.head = entry.Head
	}
	return nil
}

// readUpTo applies entries up to target. That must be a head that this node's ledger has returned, so that
// its local copy is sure to have them.
func (s *stream[M]) readUpTo(ctx context.Context, target ledger.Head) error {
	head := s.end()
	for ; head.Seq < target.Seq; head = s.end() {
		page, err := s.ledger.ReadCopy(ctx, s.name, head.Seq+1, ledger.MaxPageEntries)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return diverged(s.name, head.Seq+1, "it is missing")
		}
		if err := s.take(page); err != nil {
			return err
		}
	}
	// Memory is ahead of target. Usually this node has appended since target was read, so read the head
	// again. If it is still ahead, an operator's override has lost entries.
	if head.Seq > target.Seq {
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		var err error
		if target, err = s.ledger.Head(ctx, s.name); err != nil {
			return err
		}
	}
	if head.Seq >= target.Seq && head != target {
		return fmt.Errorf("%w: entry %d of %s", ErrEntriesLost, head.Seq, s.name)
	}
	return nil
}

func (s *stream[M]) read(ctx context.Context, from uint64, limit int) ([]ledger.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return s.ledger.Read(ctx, s.name, from, limit)
}

// append writes messages that were derived from the state at head after, and applies them once a majority has
// them. If another writer came first, it catches up and returns ledger.ErrConflict.
func (s *stream[M]) append(ctx context.Context, after ledger.Head, messages []M) error {
	entries, data, head := make([]ledger.Entry, len(messages)), make([][]byte, len(messages)), after
	for i, m := range messages {
		if s.stamp != nil {
			s.stamp(m, head.Seq+1)
		}
		var err error
		if data[i], err = proto.Marshal(m); err != nil {
			return err
		}
		head = head.Next(s.name, data[i])
		entries[i] = ledger.Entry{Head: head, Data: data[i]}
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	write := s.ledger.Append
	if s.name == revocationsStream { // Whoever has filled the ledger would otherwise fill a larger one too.
		write = s.ledger.AppendBeyondQuota
	}
	_, err := write(ctx, s.name, after, data...)
	if err == nil {
		return s.take(entries)
	}
	if errors.Is(err, ledger.ErrConflict) {
		head, readErr := s.ledger.Head(ctx, s.name)
		if readErr == nil {
			readErr = s.readUpTo(ctx, head)
		}
		if readErr != nil {
			return readErr
		}
	}
	return err
}
