package choice_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/choice"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// randomRun has checkpoints of every grade in one attempt. Some are lost, and a sample or a verdict may doubt some.
func randomRun(r *rand.Rand) choice.Run {
	j, lost := judge.New("run", nil), map[string]error{}
	for step := uint32(0); step <= 80; step += 10 {
		grade := []pb.Grade{pb.Grade_tainted, pb.Grade_sampled, pb.Grade_screened, pb.Grade_screened, pb.Grade_screened, pb.Grade_clean}[r.IntN(6)]
		c := &pb.Certificate{Id: fmt.Sprint(step), Attempt: 1, Step: step, Grade: grade, Earned: grade, Path: fmt.Sprint("/saved/", step)}
		if j.Apply(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}}); r.IntN(3) == 0 {
			lost[c.Path] = checkpoint.ErrGone
		}
	}
	if r.IntN(2) == 0 {
		j.Apply(&pb.Entry{Body: &pb.Entry_Verdict{Verdict: &pb.Verdict{Id: "v", Attempt: 1, Step: 81, Host: "h0"}}})
	}
	if r.IntN(2) == 0 {
		d := &pb.Doubt{Chip: &pb.Chip{Host: "h0"}, At: &pb.Point{Attempt: 1, Step: 81}, FirstAttempt: 1, LastPassedSample: &pb.Point{Attempt: 1, Step: r.Uint32N(80)}}
		j.Apply(&pb.Entry{Body: &pb.Entry_Doubt{Doubt: d}})
	}
	return choice.Run{View: j.View(), ProblemOf: func(c judge.Checkpoint) error { return lost[c.Path] }}
}

func TestEveryOfferIsUsableAsAskedAndPinned(t *testing.T) {
	offered := map[judge.Doubt]bool{}
	for seed := range uint64(500) {
		run := randomRun(rand.New(rand.NewPCG(seed, 0)))
		pinned := run.Pins(run.ProblemOf, func(judge.Checkpoint) []string { return nil })
		for n := range 12 {
			request := &api.NewestCleanRequest{Accept: pb.Grade_sampled + pb.Grade(n/4), AcceptDoubtful: n&1 > 0, AcceptWithdrawn: n&2 > 0}
			o, _ := run.Resume(request)
			if !o.Available {
				continue
			}
			offered[o.Doubt] = true
			if run.ProblemOf(o.Checkpoint) != nil || o.Grade < request.Accept || o.Doubt.Reason != "" && !request.AcceptDoubtful || o.Doubt.Withdrawn && !request.AcceptWithdrawn {
				t.Fatalf("seed %d: for %v it offers %s, which is %s, with the doubt %v", seed, request, o.Path, o.Grade, o.Doubt)
			}
			if pinned.Certified != nil && !slices.Contains(pinned.Pinned, o.Path) {
				t.Fatalf("seed %d: for %v it offers %s, but pins only %v", seed, request, o.Path, pinned)
			}
		}
	}
	if len(offered) < 3 {
		t.Errorf("the offers have only these doubts: %v", offered)
	}
}
