package judge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// longRun is what a job spools in many attempts with a case each, and the truth about it.
type longRun struct {
	spools map[string][]*pb.Evidence
	// truth lists the sound checkpoints, the faulty chips and the lone suspects.
	truth []string
}

func newLongRun(random *rand.Rand, attempts uint32) *longRun {
	run, job := &longRun{spools: map[string][]*pb.Evidence{}}, &chain{lineage: reportAt(parsePoint("1/1")).Lineage}
	spool := func(records []*pb.Evidence) {
		for _, ev := range records {
			run.spools[ev.Sender.Host] = append(run.spools[ev.Sender.Host], ev)
		}
	}
	var lastSound *pb.Lineage
	corrupt := false // The job itself never learns of that.
	for attempt := uint32(1); attempt <= attempts; attempt++ {
		if attempt == 1 || attempt/100%3 != 1 && random.IntN(4) == 0 { // At times 100 attempts go by without one.
			reports := job.checkpoint()
			if spool(reports); !corrupt {
				lastSound, run.truth = proto.CloneOf(job.lineage), append(run.truth, reports[0].GetReport().Checkpoint.Path)
			}
		}
		chip, step := fmt.Sprintf("h%dw0", 10+attempt), job.lineage.Step+1
		switch n := random.IntN(100); {
		case n < 3:
			spool(suspicion(attempt, step, chip))
			run.truth = append(run.truth, "suspect "+chip)
		case n < 4:
			spool(inquest(attempt, step, chip+wrongChip[4:])[1:])
			run.truth = append(run.truth, "named "+chip)
		case n < 30:
			spool(inquest(attempt, step, wrongChecker))
			job.lineage.Step = step
		default:
			spool(inquest(attempt, step, wrongChip))
			if run.truth = append(run.truth, "named h2w1"); n < 32 {
				job.lineage.Step, corrupt = step, true
			}
		}
		if corrupt && random.IntN(40) == 0 {
			job.lineage, corrupt = proto.CloneOf(lastSound), false
		}
		spool(job.train(attempt+1, attempt+1))
	}
	slices.Sort(run.truth)
	run.truth = slices.Compact(run.truth)
	return run
}

// deliver lets the agents take turns of up to `burst` records, with some failovers. Each sends its reports in order,
// and after an outage its cases first.
func (run *longRun) deliver(s *session, random *rand.Rand, burst int, outage bool) {
	var queues [][]*pb.Evidence
	for _, host := range slices.Sorted(maps.Keys(run.spools)) {
		var first, rest []*pb.Evidence
		for _, ev := range run.spools[host] {
			if outage && ev.GetReport() == nil {
				first = append(first, ev)
			} else {
				rest = append(rest, ev)
			}
		}
		queues = append(queues, append(first, rest...))
	}
	for failovers := 3; len(queues) > 0; {
		i := random.IntN(len(queues))
		n := min(1+random.IntN(burst), len(queues[i]))
		for batch := range slices.Chunk(queues[i][:n], 256) {
			s.send(batch...)
		}
		if queues[i] = queues[i][n:]; len(queues[i]) == 0 {
			queues = slices.Delete(queues, i, i+1)
		}
		if failovers > 0 && random.IntN(10) == 0 {
			failovers--
			s.failover()
			s.resend()
		}
	}
	for i := 0; i < 10 && len(s.spooled) > 0; i++ {
		s.resend()
	}
}

func (s *session) findings() (all []string) {
	for c := range s.judge.Resumable(pb.Grade_clean) {
		all = append(all, c.Path)
	}
	for _, v := range s.judge.Verdicts() {
		all = append(all, "named "+v.Chip)
	}
	for _, each := range s.judge.Suspicions() {
		all = append(all, "suspect "+each.Suspects[0].Name)
	}
	slices.Sort(all)
	return all
}

func TestALongRunGetsTheTrueAnswersInAnyOrderOfArrival(t *testing.T) {
	for seed := range uint64(28) {
		attempts, burst, outage := uint32(300), []int{40, 10_000}[seed%2], seed/2%2 == 0
		if seed < 4 {
			attempts = 3000
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 0)), newSession(t)
			run := newLongRun(random, attempts)
			run.deliver(s, random, burst, outage)
			s.failover()
			without := func(all, others []string) []string {
				return slices.DeleteFunc(slices.Clone(all), func(each string) bool { return slices.Contains(others, each) })
			}
			if got := s.findings(); !slices.Equal(got, run.truth) {
				t.Errorf("false: %q; missing: %q", without(got, run.truth), without(run.truth, got))
			}
		})
	}
}
