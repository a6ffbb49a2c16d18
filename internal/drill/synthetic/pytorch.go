package synthetic

import (
	"github.com/replayaudit/replayaudit/internal/pb"
)

// What a PyTorch job sends beyond an exact one. Its checks have a tolerance, so it tells of their reach, of its samples
// and its log, and of the steps that an accused chip puts in doubt. It spools no claims by themselves.

// sampleEvery is the library's default.
const sampleEvery = 100

// unseen is what the stand-in's Llama lists. Every report and certificate carries it.
var unseen = []string{
	"a one-off error in attention, norms and activations: no activation checkpointing",
	"a one-off error in code that is not PyTorch's own, such as NumPy's",
	"a one-off error in the backward pass of attention, norms and activations, unless huge",
	"a small error in a sum over ranks that the chip always repeats",
	"an error in a matrix product that is smaller than the tolerance",
	"an error outside checksums that the chip repeats exactly, as in a sharded update or in adding up summed gradients, unless another host redoes that work",
	"between samples, an error in a float32 sum over 3 ranks that is under about 4e-05 of a typical value near it, or a larger one if terms near it are huge or cancel",
	"errors in what the script computes outside the gradient and the update",
}

var logState = &pb.LogState{On: true, OldestStep: 1, ReachSteps: new(uint32(45_000)), Size: "by its sizes it takes 97 kB a step, or up to 49 MB/s, and reaches back 45,000 steps in 4.4 GB"}

func (j *Job) isPyTorch() bool { return j.Workload == "llama" }

// screen notes the checks of the steps up to the lineage's.
func (j *Job) screen() {
	l := j.lineage
	l.Screening = &pb.Screening{Coverage: 1, Tolerance: 8e-6, Arithmetic: 1, Unseen: unseen, Budget: &pb.Budget{Share: 1, Odds: 1}}
	if sampled := l.Step - (l.Step-1)%sampleEvery; l.Step > 0 && sampled > l.LastPassedSample.GetStep() {
		l.LastPassedSample = &pb.Point{Attempt: l.Attempt, Step: sampled}
	}
}

// castDoubts makes a closed case file a PyTorch job's.
func (j *Job) castDoubts(file *caseFile) {
	for _, claim := range file.Claims {
		claim.Checks = pb.Claim_unchecked
	}
	for _, s := range file.accused {
		at := &pb.Point{Attempt: file.Work.Attempt, Step: file.Work.Step}
		file.Doubts = append(file.Doubts, &pb.Doubt{Chip: s.of(j.ID), At: at, FirstAttempt: j.joined[s.host]})
	}
}
