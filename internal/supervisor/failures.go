package supervisor

import (
	"fmt"
	"math/bits"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Most starts of a large job lose a worker before their first checkpoint, so that alone shows nothing. A broken job
// fails at one place. See journal/bugs/ordinary-crashes-end-supervise.md.

const (
	// mostAtOnePlace is how often a young run may fail at one place. It gets one more try for each doubling of its starts,
	// since chance too brings longer rows among more starts.
	mostAtOnePlace = 3
	// moreAtTheStart are added before the first step, once the run has trained. A large job takes minutes to start, and so
	// often loses a worker there. Those failures count only in a row.
	moreAtTheStart = 3
	// nearSteps is how far apart two failures at one place may seem, as the job notes its step a little late.
	nearSteps = 2
	// mostFailures is how often it may fail at all before its next checkpoint. If two starts in three do, a run with
	// 3,000 starts reaches that with odds of 1 in 10,000.
	mostFailures = 40
	// maxTracing is how many failures do not count, if each comes with a damaged message. It takes up to nine of those to
	// single out one of four hosts, and more beside stray faults.
	maxTracing = 16
)

// failures are those of the starts in a row from one step, on the same hosts.
type failures struct {
	// from is that step, and launches how many starts the run had before them.
	from     uint32
	launches int
	// reached has the last step of each.
	reached []uint32
	// accusedIn is the newest attempt in which a link was accused, and tracing how many of them were.
	accusedIn uint32
	tracing   int
}

// add returns an error if the job must not be started again.
func (f *failures) add(reached, accusedIn uint32) error {
	if accusedIn > f.accusedIn && f.tracing < maxTracing {
		f.accusedIn, f.tracing = accusedIn, f.tracing+1
		return nil
	}
	f.reached = append(f.reached, reached)
	near, most := 0, mostAtOnePlace+bits.Len(uint(f.launches/2))
	isAtTheStart := reached <= f.from+nearSteps
	if isAtTheStart && f.launches > 0 {
		most += moreAtTheStart
	}
	for _, step := range f.reached {
		if max(step, reached)-min(step, reached) <= nearSteps {
			near++
		} else if isAtTheStart {
			near = 0
		}
	}
	if near >= most {
		return fmt.Errorf("the job failed %d times at about step %d", near, reached+1)
	} else if len(f.reached) >= mostFailures {
		return fmt.Errorf("the job failed %d times in a row", len(f.reached))
	}
	return nil
}

// reached returns the last step that a start is known to have done.
func (c Config) reached(s start, now *api.RunStatus) uint32 {
	step := s.step
	if now.GetAttempt() > s.attempt {
		step = max(step, now.Step)
	}
	if noted := notes.ReadProgress(c.folderOf(now)); noted.Attempt > s.attempt {
		step = max(step, noted.Step)
	}
	return step
}

// lastDamagedMessage returns the newest attempt in which a link was accused, or 0.
func lastDamagedMessage(status *api.RunStatus) (attempt uint32) {
	for _, each := range status.GetUnresolved() {
		if each.Work.GetKind() == pb.Work_message {
			attempt = max(attempt, each.Work.Attempt)
		}
	}
	return attempt
}
