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

// All runs share a stream of repairs, one of revoked credentials, and one for each hook of the verdicts that it was told.
const (
	repairsStream     = "repairs"
	revocationsStream = "revocations"
	sentPrefix        = "sent/"
)

// stream applies each entry of one ledger stream to some state in memory, in order and once,
// whether this node appended the entry or read it.
type stream[M proto.Message] struct {
	ledger *ledger.Ledger
	name   string
	apply  func(M)

	// RWMutex guards head and the state that apply changes. It is never held across I/O.
	sync.RWMutex
	head ledger.Head
}

func (s *stream[M]) end() ledger.Head {
	s.RLock()
	defer s.RUnlock()
	return s.head
}

func (s *stream[M]) decode(entry ledger.Entry) (M, error) {
	var m M
	m = m.ProtoReflect().New().Interface().(M)
	if err := proto.Unmarshal(entry.Data, m); err != nil {
		return m, astray(s.name, entry.Seq, err)
	}
	// To pass over an entry, such as a new kind of dispute, could leave a spoilt checkpoint on offer.
	if e, ok := any(m).(*pb.Entry); ok && e.Body == nil {
		return m, fmt.Errorf("%w: entry %d of %s is of a kind that release %s does not know: %w", errAstray, entry.Seq, s.name, version.Release, version.ErrNewer)
	}
	return m, nil
}

func (s *stream[M]) take(entries []ledger.Entry) error {
	s.Lock()
	defer s.Unlock()
	for _, entry := range entries {
		if entry.Seq <= s.head.Seq {
			continue
		}
		if entry.Head != s.head.Next(s.name, entry.Data) {
			return astray(s.name, entry.Seq, "it does not follow from the entry before")
		}
		m, err := s.decode(entry)
		if err != nil {
			return err
		}
		s.apply(m)
		s.head = entry.Head
	}
	return nil
}

// readUpTo takes a head that this node's ledger has returned, so its own copy will do.
func (s *stream[M]) readUpTo(ctx context.Context, target ledger.Head) error {
	head := s.end()
	for ; head.Seq < target.Seq; head = s.end() {
		page, err := s.ledger.ReadCopy(ctx, s.name, head.Seq+1, ledger.MaxPageEntries)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return astray(s.name, head.Seq+1, "it is missing")
		}
		if err := s.take(page); err != nil {
			return err
		}
	}
	// This node may have appended since target was read. Otherwise only an operator's override can
	// leave memory ahead of the ledger.
	if head.Seq > target.Seq {
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		var err error
		if target, err = s.ledger.Head(ctx, s.name); err != nil {
			return err
		}
	}
	if head.Seq >= target.Seq && head != target {
		return astray(s.name, head.Seq, "the ledger no longer holds it")
	}
	return nil
}

func (s *stream[M]) read(ctx context.Context, from uint64, limit int) ([]ledger.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return s.ledger.Read(ctx, s.name, from, limit)
}

// append writes messages that were derived from the state at after, and applies them once a
// majority has them. If another writer came first, it catches up and returns ledger.ErrConflict.
func (s *stream[M]) append(ctx context.Context, after ledger.Head, messages []M) error {
	entries, data, head := make([]ledger.Entry, len(messages)), make([][]byte, len(messages)), after
	for i, m := range messages {
		var err error
		if data[i], err = proto.Marshal(m); err != nil {
			return err
		}
		head = head.Next(s.name, data[i])
		entries[i] = ledger.Entry{Head: head, Data: data[i]}
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	_, err := s.ledger.Append(ctx, s.name, after, data...)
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
