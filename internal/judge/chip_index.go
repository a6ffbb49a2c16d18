package judge

import "iter"

// chipIndex numbers a run's chips from 0, in the order in which its stream first lists them. It forgets none, so it
// grows with the hardware that the run has seen, by about 90 bytes a chip, and not with its restarts.
type chipIndex struct {
	ids              []ChipID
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
	ix.numbers[id] = number
	ix.bySerial.add(id.Serial)
	ix.byHost.add(id.Host)
	return number, true
}

// numbersIn yields the chips of a packed list, each with its number, or -1 if it has none.
func (ix *chipIndex) numbersIn(packed []byte) iter.Seq2[ChipID, int] {
	return func(yield func(ChipID, int) bool) {
		for n := -1; len(packed) > 0; packed = packed[chipIDBytes:] {
			// Lists mostly keep their order, and the guess spares a miss of the processor's cache.
			id := unpack(packed)
			if n++; n == len(ix.ids) || ix.ids[n] != id {
				number, known := ix.numbers[id]
				if n = int(number); !known {
					n = -1
				}
			}
			if !yield(id, n) {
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
