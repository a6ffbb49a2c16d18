package judge

import "iter"

// chipIndex numbers a run's chips from 0, in the order in which its stream first lists them. It forgets none, so it
// grows with the hardware that the run has seen, by about 90 bytes a chip, and not with its restarts.
type chipIndex struct {
	ids []ChipID
	// next has the chip that last followed each in a list. It is only a guess, and may be one beyond the last.
	next             []uint32
	numbers          map[ChipID]uint32
	bySerial, byHost chains
}

// chains finds the chips that have a key. A slice for each key would take twice the memory.
type chains struct {
	// Both give a chip's number plus one, or 0: of the last chip with a key, and of the one before each chip.
	last   map[uint64]uint32
	before []uint32
}

func newChipIndex() chipIndex {
	return chipIndex{numbers: map[ChipID]uint32{}, bySerial: chains{last: map[uint64]uint32{}}, byHost: chains{last: map[uint64]uint32{}}}
}

// add returns a chip's number, and gives it the next one if it has none.
func (ix *chipIndex) add(id ChipID) (number uint32, isNew bool) {
	if number, known := ix.numbers[id]; known {
		return number, false
	}
	number, ix.ids = uint32(len(ix.ids)), append(ix.ids, id)
	ix.numbers[id], ix.next = number, append(ix.next, number+1)
	ix.bySerial.add(id.Serial)
	ix.byHost.add(id.Host)
	return number, true
}

// numbersIn yields the chips of a packed list, each with its number, or -1 if it has none. Lists mostly keep their
// order, so it guesses, which spares it the map. Only a caller with the right to write may let it learn the order.
func (ix *chipIndex) numbersIn(packed []byte, learn bool) iter.Seq2[ChipID, int] {
	return func(yield func(ChipID, int) bool) {
		for last := -1; len(packed) > 0; packed = packed[chipIDBytes:] {
			id, n := unpack(packed), 0
			if last >= 0 {
				n = int(ix.next[last])
			}
			if n == len(ix.ids) || ix.ids[n] != id {
				number, known := ix.numbers[id]
				if n = int(number); !known {
					n = -1
				} else if learn && last >= 0 {
					ix.next[last] = number
				}
			}
			if last = n; !yield(id, n) {
				return
			}
		}
	}
}

func (c *chains) add(key uint64) {
	c.before = append(c.before, c.last[key])
	c.last[key] = uint32(len(c.before))
}

func (c *chains) of(key uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for n := c.last[key]; n > 0 && yield(n-1); n = c.before[n-1] {
		}
	}
}
