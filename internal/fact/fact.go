// Package fact identifies and checks the facts that a run's folder can state. Each is immutable, and its id comes from
// its content. So the same fact may be stated twice, anywhere and in any order, and two collections merge by union.
// proto/replayaudit/fact.proto says what each means, and package standing draws the conclusions.
package fact

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

const maxBytes = 1 << 10

// ID is the digest of a fact's content. None is stored.
type ID [sha256.Size]byte

// IDOf is the same for every encoding of a fact.
func IDOf(f *factpb.Fact) ID { return sha256.Sum256(Encode(f)) }

// Encode returns nil for a fact with text that is not UTF-8.
func Encode(f *factpb.Fact) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(f)
	if err != nil {
		return nil
	}
	return data
}

// RunID returns the id that facts give for a run's full name.
func RunID(run string) []byte {
	sum := sha256.Sum256([]byte(run))
	return sum[:16]
}

// Check refuses a fact that is malformed, of another run, or has a part that only a later release knows.
func Check(f *factpb.Fact, run string) error {
	data, known := Encode(f), &factpb.Fact{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, known); err != nil ||
		len(data) > maxBytes || !proto.Equal(f, known) || !bytes.Equal(f.Run, RunID(run)) {
		return errors.New("a fact must be small, of this run, and of a kind that this release knows")
	}
	if s := f.GetStart(); 0 < s.GetTrainingBegan() && s.TrainingBegan <= s.Attempt {
		return nil
	}
	found, isBroken := f.GetFinding(), func(c *factpb.Chip) bool { return len(c.Id) != len(Chip{}) }
	if found.GetKind() == factpb.Finding_unset || factpb.Finding_Kind_name[int32(found.Kind)] == "" ||
		found.During.GetFirst() == nil || found.During.Last == nil || slices.ContainsFunc(found.Accused, isBroken) {
		return errors.New("a run's folder can state only a start, or a doubt about a period")
	}
	return nil
}
