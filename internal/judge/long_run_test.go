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

// longRun is what a job spools in many attempts with a case each, and the truth about it, which knows no caps.
type longRun struct {
	eras []*era
	// truth lists the sound checkpoints, the faulty chips and the lone suspects.
	truth []string
	// had counts the kinds of events.
	had map[string]int
}

// era is what the hosts spool until an operator's order. That fails until the service has heard enough for it.
type era struct {
	spools map[string][]*pb.Evidence
	order  func(*session) bool
}

func (run *longRun) spool(records []*pb.Evidence) {
	for _, ev := range records {
		spools := run.eras[len(run.eras)-1].spools
		spools[ev.Sender.Host] = append(spools[ev.Sender.Host], stamped(liftS+1, []*pb.Evidence{ev})...)
	}
}

func (run *longRun) order(kind string, give func(*session) bool) {
	run.had[kind]++
	run.eras[len(run.eras)-1].order = give
	run.eras = append(run.eras, &era{spools: map[string][]*pb.Evidence{}})
}

func newLongRun(random *rand.Rand, attempts uint32) *longRun {
	run := &longRun{eras: []*era{{spools: map[string][]*pb.Evidence{}}}, had: map[string]int{}}
	job := &chain{lineage: reportAt(parsePoint("1/1")).Lineage}
	pathOf := func(l *pb.Lineage) string { return fmt.Sprintf("/saved/%d-%d", l.Attempt, l.Step) }
	var sound []*pb.Lineage
	var halt, lifted, repaired string
	corrupt := false // The job itself never learns of that.
	for attempt := uint32(1); attempt <= attempts || halt != ""; attempt++ {
		if attempt == 1 || attempt/100%3 != 1 && random.IntN(4) == 0 { // At times 100 attempts go by without one.
			if run.spool(job.checkpoint()); !corrupt {
				sound = append(sound, proto.CloneOf(job.lineage))
			}
		}
		chip, step := fmt.Sprintf("h%dw0", 10+attempt), job.lineage.Step+1
		switch n := random.IntN(200); {
		case n < 6:
			run.spool(suspicion(attempt, step, chip))
			run.truth = append(run.truth, "suspect "+chip)
		case n < 8 && repaired != "":
			run.spool(inquest(attempt, step, repaired+wrongChip[4:])[1:])
			run.truth, repaired = append(run.truth, "named again "+repaired), ""
		case n < 9:
			run.spool(inquest(attempt, step, chip+wrongChip[4:])[1:])
			run.truth, repaired = append(run.truth, "named "+chip), chip
			run.order("repair", func(s *session) bool { return s.repair(chip) })
		case n < 10 && halt == "":
			run.spool(miss(chip, attempt, step)[1:])
			run.truth, corrupt = append(run.truth, "named "+chip), true
			halt = id("run", "halt", chipNamed(chip).Host, chip, attempt, step)
		case n < 11: // It is from a host that sends no reports, and is never answered.
			run.spool(inquest(attempt, step, "h5w0 trained BAD failed")[:1])
			job.lineage.Step, corrupt = step, true
			run.had["late alarm"]++
		case n < 60:
			run.spool(inquest(attempt, step, []string{"h2w1", "h5w0"}[n%2]+wrongChecker[4:]))
			job.lineage.Step = step
		default:
			run.spool(inquest(attempt, step, wrongChip))
			if run.truth = append(run.truth, "named h2w1"); n < 63 {
				job.lineage.Step, corrupt = step, true
			}
		}
		if halt != "" && random.IntN(20) == 0 {
			sound = sound[:max(1, len(sound)-random.IntN(3))]
			path := pathOf(sound[len(sound)-1])
			run.order("halt", func(s *session) bool { return s.mayTrust(path) })
			lifted, halt = halt, ""
		}
		if corrupt && halt == "" && random.IntN(25) == 0 {
			job.lineage, corrupt = proto.CloneOf(sound[len(sound)-1]), false
		}
		if l := job.lineage; lifted != "" && (len(l.Lifts) == 0 || l.Lifts[0].Halt != lifted) {
			l.Lifts = []*pb.HeardLift{{Halt: lifted, At: &pb.Point{Attempt: l.Attempt, Step: l.Step}}}
		}
		run.spool(job.train(attempt+1, attempt+1))
	}
	for _, l := range sound {
		run.truth = append(run.truth, pathOf(l))
	}
	slices.Sort(run.truth)
	run.truth = slices.Compact(run.truth)
	return run
}

// repair reports whether the chip had been named.
func (s *session) repair(chip string) bool {
	i := slices.IndexFunc(s.judge.Verdicts(), func(v *pb.Verdict) bool { return v.Chip == chip })
	if i >= 0 {
		s.judge.Repair(s.judge.Verdicts()[i].Id)
		s.send()
	}
	return i >= 0
}

// mayTrust lifts the halt, if the service has heard of it and of that checkpoint.
func (s *session) mayTrust(path string) bool {
	lift, err := s.judge.LiftHalt(s.judge.HaltID(), "note", "", path)
	if err == nil {
		s.judge.Apply(lift)
		s.ledger = append(s.ledger, lift)
	}
	return err == nil
}

// deliver lets the agents take turns of up to `burst` records, with some failovers. Each sends its reports in order,
// and after an outage its cases first. An operator gives each order as soon as that can be done, whatever still waits.
func (run *longRun) deliver(s *session, random *rand.Rand, burst int, outage bool) {
	queues, failovers := map[string][]*pb.Evidence{}, 3
	isReport := func(ev *pb.Evidence) int { return map[bool]int{true: 1}[ev.GetReport() != nil] }
	for _, era := range run.eras {
		for host, records := range era.spools {
			if queues[host] = append(queues[host], records...); outage {
				slices.SortStableFunc(queues[host], func(a, b *pb.Evidence) int { return isReport(a) - isReport(b) })
			}
		}
		for resends := 0; era.order != nil && !era.order(s) || era.order == nil && resends < 10; {
			if len(queues) == 0 {
				if s.resend(); resends == 10 {
					s.Fatal("an order cannot be given, though all has arrived")
				}
				resends++
				continue
			}
			hosts := slices.Sorted(maps.Keys(queues))
			host := hosts[random.IntN(len(hosts))]
			n := min(1+random.IntN(burst), len(queues[host]))
			for batch := range slices.Chunk(queues[host][:n], 256) {
				s.send(batch...)
			}
			if queues[host] = queues[host][n:]; len(queues[host]) == 0 {
				delete(queues, host)
			}
			if failovers > 0 && random.IntN(3*len(run.eras)) == 0 {
				failovers--
				s.failover()
				s.resend()
			}
		}
	}
}

func (s *session) findings() (all []string) {
	for c := range s.judge.Resumable(pb.Grade_clean) {
		all = append(all, c.Path)
	}
	for _, v := range s.judge.Verdicts() {
		all = append(all, map[bool]string{true: "named ", false: "named again "}[v.Follows == ""]+v.Chip)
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
			if attempts == 3000 && len(run.had) < 3 {
				t.Errorf("it has only %v", run.had)
			}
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
