package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// The doubt about a chip reaches back to the attempt in which it joined. So the checkpoint before that attempt becomes
// the resume point if the chip is accused, and must be kept from the start. See journal/keeping-a-way-back.md.

// keptJoins bounds the disk that this takes, since a large job takes in new chips every few hours.
const keptJoins = 4

// joins are the first attempts of the newest launches that brought a new chip, oldest first.
type joins []uint32

func (all joins) with(attempt uint32) joins {
	if i, known := slices.BinarySearch(all, attempt); !known {
		all = slices.Insert(all, i, attempt)
	}
	return all[max(0, len(all)-keptJoins):]
}

// chipsSeen grows with each chip that no launch has had before.
func (ls *launches) chipsSeen() int { return len(ls.chips.ids) }

// BeforeJoins returns the last checkpoint that is not withdrawn before each of those launches, as far back as a clean one.
func (j *Judge) BeforeJoins() (before []Checkpoint) {
	left := j.doubts.joins
	for c := range j.Tolerable(Tolerance{Doubtful: true}, pb.Grade_sampled) {
		if len(left) == 0 || left[len(left)-1] == 1 || c.Grade == pb.Grade_clean {
			break
		}
		if i, _ := slices.BinarySearch(left, c.Attempt+1); i < len(left) {
			before, left = append(before, c), left[:i]
		}
	}
	return before
}
