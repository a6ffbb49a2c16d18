// Package fact holds what is known about checkpoints as immutable facts, each with an id that comes from its content.
// So the same fact may be stated twice, anywhere and in any order, and two collections merge by union.
// proto/replayaudit/fact.proto says what each fact means, and package standing draws the conclusions.
package fact

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// MaxBytes bounds a fact's encoding, so that one fits in an append to the ledger.
const MaxBytes = 512 << 10

// idPrefix keeps an id apart from every other digest of the same bytes.
const idPrefix = "replayaudit fact\x00"

// ID is the digest of a fact's content.
type ID [sha256.Size]byte

// String is short, for people.
func (id ID) String() string { return hex.EncodeToString(id[:6]) }

// Compare orders ids by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// Fact is a valid fact.
type Fact struct {
	id         ID
	content    *factpb.Fact
	understood bool
}

// New checks a fact, and keeps a copy of it.
func New(content *factpb.Fact) (*Fact, error) { return seal(proto.CloneOf(content)) }

// Parse reads a fact from any valid protobuf encoding.
func Parse(data []byte) (*Fact, error) {
	if len(data) > MaxBytes {
		return nil, errTooLarge
	}
	content := &factpb.Fact{}
	if err := proto.Unmarshal(data, content); err != nil {
		return nil, fmt.Errorf("not a fact: %w", err)
	}
	return seal(content)
}

func seal(content *factpb.Fact) (*Fact, error) {
	var e encoder
	data := e.message(content.ProtoReflect())
	switch {
	case e.err != nil:
		return nil, e.err
	case len(data) > MaxBytes:
		return nil, errTooLarge
	}
	if err := validate(content, e.metNew); err != nil {
		return nil, err
	}
	return &Fact{sha256.Sum256(append([]byte(idPrefix), data...)), content, !e.metNew}, nil
}

// ID is the same in every release, whether or not that knows all of the fact's fields.
func (f *Fact) ID() ID { return f.id }

// Ref returns the id as other facts give it.
func (f *Fact) Ref() []byte { return bytes.Clone(f.id[:]) }

// Content must not be modified.
func (f *Fact) Content() *factpb.Fact { return f.content }

// Bytes returns the canonical encoding.
func (f *Fact) Bytes() []byte { return new(encoder).message(f.content.ProtoReflect()) }

// Understood is false if a later release has put something in the fact that answers may depend on.
func (f *Fact) Understood() bool { return f.understood }

// Set is a set of facts. The zero value is empty. It does no locking.
type Set struct{ byID map[ID]*Fact }

// Add reports whether the fact is new.
func (s *Set) Add(f *Fact) bool {
	if s.byID[f.id] != nil {
		return false
	}
	if s.byID == nil {
		s.byID = map[ID]*Fact{}
	}
	s.byID[f.id] = f
	return true
}

// Merge makes s the union of both sets, and returns the facts that it lacked.
func (s *Set) Merge(other *Set) (added []*Fact) {
	for f := range other.All() {
		if s.Add(f) {
			added = append(added, f)
		}
	}
	return added
}

// Get returns nil if the set lacks that fact.
func (s *Set) Get(id ID) *Fact { return s.byID[id] }

// Len counts the facts. A set only grows, so an answer about it holds for as long as this stays the same.
func (s *Set) Len() int { return len(s.byID) }

// All yields the facts in no particular order.
func (s *Set) All() iter.Seq[*Fact] { return maps.Values(s.byID) }
