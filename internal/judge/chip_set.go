package judge

import (
	"iter"
	"math/bits"
)

const (
	wordsPerBlock = 64
	chipsPerBlock = 64 * wordsPerBlock
)

// chipSet is a set of chips' numbers, as a bitmap in blocks. A nil block is empty. Sets are never modified, and share
// their equal blocks, so a launch that differs little from the last takes little memory.
type chipSet []*chipBlock

type chipBlock [wordsPerBlock]uint64

var noChips chipBlock

func setOf(numbers []uint32) (s chipSet) {
	for _, n := range numbers {
		i := int(n / chipsPerBlock)
		if i >= len(s) {
			s = append(s, make(chipSet, i+1-len(s))...)
		}
		if s[i] == nil {
			s[i] = &chipBlock{}
		}
		s[i][n/64%wordsPerBlock] |= 1 << (n % 64)
	}
	return s
}

func (s chipSet) block(i int) *chipBlock {
	if i < len(s) && s[i] != nil {
		return s[i]
	}
	return &noChips
}

func (s chipSet) has(n uint32) bool {
	return s.block(int(n / chipsPerBlock))[n/64%wordsPerBlock]>>(n%64)&1 == 1
}

// combine applies an operation to each pair of blocks, in order. Where it can, the result shares the two sets' blocks.
func (s chipSet) combine(other chipSet, op func(a, b, result *chipBlock)) chipSet {
	result, block := make(chipSet, max(len(s), len(other))), new(chipBlock)
	for i := range result {
		a, b := s.block(i), other.block(i)
		switch op(a, b, block); *block {
		case noChips:
		case *b:
			result[i] = b
		case *a:
			result[i] = a
		default:
			result[i], block = block, new(chipBlock)
		}
	}
	return result
}

func (s chipSet) or(other chipSet) chipSet {
	return s.combine(other, func(a, b, result *chipBlock) {
		for w := range result {
			result[w] = a[w] | b[w]
		}
	})
}

func (s chipSet) without(other chipSet) chipSet {
	return s.combine(other, func(a, b, result *chipBlock) {
		for w := range result {
			result[w] = a[w] &^ b[w]
		}
	})
}

// distance counts the chips that only one of two sets has.
func (s chipSet) distance(other chipSet) (count int) {
	for i := range max(len(s), len(other)) {
		if a, b := s.block(i), other.block(i); a != b {
			for w := range a {
				count += bits.OnesCount64(a[w] ^ b[w])
			}
		}
	}
	return count
}

func (s chipSet) size() int { return s.distance(nil) }

// within yields, in order, the numbers that another set has too.
func (s chipSet) within(other chipSet) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := range s {
			a, b := s.block(i), other.block(i)
			for w := range a {
				for word := a[w] & b[w]; word != 0; word &= word - 1 {
					if !yield(uint32(i*chipsPerBlock + w*64 + bits.TrailingZeros64(word))) {
						return
					}
				}
			}
		}
	}
}

func (s chipSet) all() iter.Seq[uint32] { return s.within(s) }

// edgesBetween returns the fewest numbers at which ranges begin and end, in turn, that have all of one set and none of
// another. The last range may have no end.
func edgesBetween(inside, outside chipSet) (edges []uint32) {
	for i := range max(len(inside), len(outside)) {
		blocks := [2]*chipBlock{inside.block(i), outside.block(i)}
		for w := range wordsPerBlock {
			for ahead := ^uint64(0); blocks[len(edges)%2][w]&ahead != 0; {
				bit := bits.TrailingZeros64(blocks[len(edges)%2][w] & ahead)
				edges, ahead = append(edges, uint32(i*chipsPerBlock+w*64+bit)), ^uint64(1)<<bit
			}
		}
	}
	return edges
}

// inRanges returns the part of a set that lies in the ranges with some edges.
func (s chipSet) inRanges(edges []uint32) chipSet {
	isInside := uint64(0) // all ones, or none
	return setOf(edges).combine(s, func(flips, chips, result *chipBlock) {
		for w, mask := range flips {
			for shift := 1; mask != 0 && shift < 64; shift *= 2 { // Each bit becomes the parity of those up to it.
				mask ^= mask << shift
			}
			mask ^= isInside
			result[w], isInside = mask&chips[w], -(mask >> 63)
		}
	})
}
