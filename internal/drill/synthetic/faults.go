package synthetic

import (
	"math/rand/v2"
	"slices"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// faults says which chips go wrong in which step.
type faults struct {
	seed      uint64
	oneOffs   map[int][]*scenario.Corruption // By step.
	recurring []*scenario.Corruption
	fired     map[firing]bool
	// forCheckpoint are injections that wait for the next checkpoint to be written.
	forCheckpoint []injection
}

type firing struct {
	*scenario.Corruption
	step int
}

// injection is one corruption of one chip's work.
type injection struct {
	chip
	id, output string
	inReplay   bool
	peers      int
}

func newFaults(plan []scenario.Corruption, seed uint64) *faults {
	f := &faults{seed: seed, oneOffs: map[int][]*scenario.Corruption{}, fired: map[firing]bool{}}
	for i, c := range plan {
		for _, step := range c.Steps {
			f.oneOffs[int(step)] = append(f.oneOffs[int(step)], &plan[i])
		}
		if len(c.Steps) == 0 {
			f.recurring = append(f.recurring, &plan[i])
		}
	}
	return f
}

// Corrupt makes a chip's gradient wrong in the next step.
func (j *Job) Corrupt(chip string) {
	c := &scenario.Corruption{Chips: []string{chip}, Output: "weight_grad", During: []string{"train"}}
	j.faults.oneOffs[j.step()+1] = append(j.faults.oneOffs[j.step()+1], c)
}

// at returns the corruptions that fire in a step.
func (f *faults) at(step int) []*scenario.Corruption {
	due := slices.Clone(f.oneOffs[step])
	for i, c := range f.recurring {
		since := int64(step) - max(c.Onset, 1)
		if since < 0 || c.Until > 0 && int64(step) > c.Until {
			continue
		}
		drawn := c.Rate != nil && rand.New(rand.NewPCG(f.seed+uint64(i), uint64(step))).Float64() < *c.Rate
		if since == 0 || drawn || c.Every > 0 && since%c.Every == 0 {
			due = append(due, c)
		}
	}
	return slices.DeleteFunc(due, func(c *scenario.Corruption) bool {
		again := f.fired[firing{c, step}]
		f.fired[firing{c, step}] = true
		return again && c.OnRecompute == "correct"
	})
}

// inject reports a step's injections, and returns those that lead to an inquest.
func (j *Job) inject(step int) (injections []injection) {
	struck := map[chip]bool{}
	for _, c := range j.faults.at(step) {
		for _, name := range c.Chips {
			var t scenario.Target
			_ = t.UnmarshalText([]byte(name)) // The plan made the name up.
			s := injection{chip{t.First, t.Chip}, c.ID, c.Output, !slices.Contains(c.During, "train"), c.Peers}
			if s.output == "any" {
				s.output = "weight_grad"
			}
			if _, working := j.slotOf[s.host]; !working || struck[s.chip] || s.onLink() && (s.inReplay || j.Hosts == 1) {
				continue
			}
			if s.output == "checkpoint" {
				j.faults.forCheckpoint = append(j.faults.forCheckpoint, s)
				continue
			}
			j.emitInjected(s, step)
			if s.output != "tally" { // A damaged tally is counted again, and leaves no evidence.
				struck[s.chip], injections = true, append(injections, s)
			}
		}
	}
	return injections
}

func (j *Job) emitInjected(s injection, step int) {
	during := "train"
	if s.inReplay {
		during = "replay"
	}
	j.emit(history.Record{Kind: "injected", Step: step, ID: s.id, Chip: s.name(), Output: s.output, During: during})
}
