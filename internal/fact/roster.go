package fact

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// maxRosterChips bounds the chips that one roster lists as joined, and those that it lists as left.
const maxRosterChips = 1 << 13

// Chip is a chip as a roster lists it.
type Chip [16]byte

// Half is the digest of a serial or of a host's name.
type Half [8]byte

// ChipOf returns the chip with a serial on a host.
func ChipOf(host, serial string) Chip {
	s, h := sha256.Sum256([]byte(serial)), sha256.Sum256([]byte(host))
	return ChipFrom(Half(s[:]), Half(h[:]))
}

// ChipFrom puts a chip's halves together.
func ChipFrom(serial, host Half) (c Chip) {
	copy(c[:], serial[:])
	copy(c[len(serial):], host[:])
	return c
}

// Serial returns the part that is the same on every host.
func (c Chip) Serial() Half { return Half(c[:8]) }

// Host returns the part that a host's chips share.
func (c Chip) Host() Half { return Half(c[8:]) }

// Chips unpacks a list of a valid roster.
func Chips(packed []byte) []Chip {
	chips := make([]Chip, 0, len(packed)/len(Chip{}))
	for chip := range slices.Chunk(packed, len(Chip{})) {
		chips = append(chips, Chip(chip))
	}
	return chips
}

func compareChips(a, b Chip) int { return bytes.Compare(a[:], b[:]) }

// Rosters returns the chain of rosters that leads from base, which may be empty, to the same chips with some joined
// and some left. There is at least one, and a segment gives the last.
func Rosters(run, base []byte, joined, left []Chip) (chain []*Fact, err error) {
	sorted := func(chips []Chip) []Chip {
		return slices.Compact(slices.SortedFunc(slices.Values(chips), compareChips))
	}
	take := func(chips *[]Chip) (packed []byte) {
		n := min(len(*chips), maxRosterChips)
		for _, chip := range (*chips)[:n] {
			packed = append(packed, chip[:]...)
		}
		*chips = (*chips)[n:]
		return packed
	}
	joined, left = sorted(joined), sorted(left)
	if overlap(joined, left) {
		return nil, errBothWays
	}
	for len(chain) == 0 || len(joined)+len(left) > 0 {
		roster := &factpb.Roster{Base: base, Joined: take(&joined), Left: take(&left)}
		f, err := New(&factpb.Fact{Run: run, Body: &factpb.Fact_Roster{Roster: roster}})
		if err != nil {
			return nil, err
		}
		chain, base = append(chain, f), f.Ref()
	}
	return chain, nil
}

// overlap reports whether two sorted lists share a chip.
func overlap(a, b []Chip) bool {
	for len(a) > 0 && len(b) > 0 {
		switch order := compareChips(a[0], b[0]); {
		case order < 0:
			a = a[1:]
		case order > 0:
			b = b[1:]
		default:
			return true
		}
	}
	return false
}
