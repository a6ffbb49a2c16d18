package fact

import (
	"crypto/sha256"
	"slices"
)

// Chip is a chip as a launch lists it.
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

// Chips unpacks the list of a valid launch.
func Chips(packed []byte) []Chip {
	chips := make([]Chip, 0, len(packed)/len(Chip{}))
	for chip := range slices.Chunk(packed, len(Chip{})) {
		chips = append(chips, Chip(chip))
	}
	return chips
}
