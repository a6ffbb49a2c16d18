package judge

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// largeJob has hosts of eight chips, which list their parts as the library does.
type largeJob struct {
	*session
	hosts    []int // by slot
	ids      []ChipID
	spare    int
	attempt  uint32
	step     uint32
	beganS   float64
	isLegacy bool
	// repairedS has the named chips.
	repairedS map[ChipID]int64
}

func chipOn(host, i int) ChipID {
	chip := chipNamed(fmt.Sprintf("h%dw%d", host, i))
	return IDOf(chip.Host, chip.Serial)
}

func newLargeJob(t *testing.T, hosts int) *largeJob {
	job := &largeJob{session: newSession(t), repairedS: map[ChipID]int64{}}
	for job.spare < hosts {
		job.hosts, job.spare = append(job.hosts, job.spare), job.spare+1
	}
	job.failover()
	return job
}

func (job *largeJob) failover() {
	job.judge = New("run", nil)
	job.judge.Heed(func(id ChipID, at time.Time) string {
		if repairedS, named := job.repairedS[id]; named && at.Unix() <= repairedS {
			return "faulty"
		}
		return ""
	})
	job.judge.AllowDifferences(!job.isLegacy)
	for _, e := range job.ledger {
		job.judge.Apply(e)
	}
}

func (job *largeJob) replace(slot int) { job.hosts[slot], job.spare = job.spare, job.spare+1 }

func (job *largeJob) restart() {
	job.attempt, job.step, job.ids = job.attempt+1, job.step+1, nil
	for _, host := range job.hosts {
		for i := range 8 {
			job.ids = append(job.ids, chipOn(host, i))
		}
	}
}

func (job *largeJob) parts() int { return (len(job.ids) + 1023) / 1024 }

func (job *largeJob) report(slot int, saved bool) *pb.Evidence {
	r := reportAt(&pb.Point{Attempt: job.attempt, Step: job.step})
	if r.Lineage.Grade = pb.Grade_screened; !saved {
		r.Checkpoint = nil
	}
	ev := reported(r, fmt.Sprintf("h%d", job.hosts[slot]))[0]
	ev.Launch = &pb.Launch{FirstAttempt: job.attempt, BeganS: job.beganS}
	for i, id := range job.ids {
		if i%job.parts() == slot%job.parts() || i/8 == slot {
			packed := id.Packed()
			ev.Launch.Chips = append(ev.Launch.Chips, packed[:]...)
		}
	}
	return ev
}

// send is the session's, with a time on each entry, since a launch cannot begin after that.
func (job *largeJob) send(records ...*pb.Evidence) {
	for _, ev := range records {
		if err := job.judge.Submit(ev); err != nil {
			job.Fatal(err)
		}
	}
	for entries := job.judge.Propose(); len(entries) > 0; entries = job.judge.Propose() {
		for _, e := range entries {
			e.Time = timestamppb.New(time.Unix(1000, 0))
			job.judge.Apply(e)
		}
		job.ledger = append(job.ledger, entries...)
	}
}

// deliver submits a record, and appends what follows. It reports whether the record is settled.
func (job *largeJob) deliver(ev *pb.Evidence) bool {
	job.send(ev)
	return job.judge.Settled(ev)
}

// save has hosts report in some order, and then once more those that were held. It returns what the launches took.
func (job *largeJob) save(slots []int) (entries, bytes int) {
	before, held := len(job.ledger), []*pb.Evidence{}
	for _, slot := range slots {
		if ev := job.report(slot, true); !job.deliver(ev) {
			held = append(held, ev)
		}
	}
	if slices.ContainsFunc(held, func(ev *pb.Evidence) bool { return !job.deliver(ev) }) {
		job.Fatal("a report that came twice is not settled")
	}
	for _, e := range job.ledger[before:] {
		if e.Launch != nil {
			entries, bytes = entries+1, bytes+proto.Size(e)
		}
	}
	return entries, bytes
}

func (job *largeJob) recorded(first uint32) map[ChipID]bool {
	all, ls := map[ChipID]bool{}, &job.judge.launches
	for n := range ls.chipsOf(first).all() {
		all[ls.chips.ids[n]] = true
	}
	return all
}

func TestARestartAddsLittleToTheLedgerHoweverItsRanksAreOrdered(t *testing.T) {
	t.Parallel()
	job, random := newLargeJob(t, 4096), rand.New(rand.NewPCG(1, 1))
	job.restart()
	if _, bytes := job.save(random.Perm(4096)[:300]); bytes > len(job.ids)*chipIDBytes*101/100 {
		t.Errorf("the first list of %d chips takes %d bytes", len(job.ids), bytes)
	}
	for range 3 {
		job.replace(random.IntN(4096))
		random.Shuffle(4096, func(a, b int) { job.hosts[a], job.hosts[b] = job.hosts[b], job.hosts[a] })
		job.restart()
		// 3,000 restarts may take 100 MiB with their certificates. The whole list has 512 KiB.
		if entries, bytes := job.save(random.Perm(4096)[:300]); entries > 12 || bytes > 12<<10 || len(job.recorded(job.attempt)) != len(job.ids) {
			t.Errorf("a restart takes %d entries and %d bytes, for %d chips", entries, bytes, len(job.recorded(job.attempt)))
		}
	}
	rules := slices.IndexFunc(job.ledger, func(e *pb.Entry) bool { return e.GetRules().GetNumber() == version.RulesOfLookBacks })
	if rules < 0 || rules > slices.IndexFunc(job.ledger, func(e *pb.Entry) bool { return e.KnownChips != nil }) {
		t.Error("an older node would not stop before the first difference")
	}
}

func TestACheckpointListsNoChipAgainInARunOfOverHalfAMillion(t *testing.T) {
	t.Parallel()
	job := newLargeJob(t, 256)
	job.restart()
	job.save([]int{0, 1, 2})
	more := &pb.Launch{FirstAttempt: 1}
	for i := range uint64(1 << 19) {
		packed := ChipID{i, i / 8}.Packed()
		more.Chips = append(more.Chips, packed[:]...)
	}
	job.judge.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: job.judge.facts}, Launch: more})
	job.step++
	if entries, _ := job.save([]int{3, 4, 5, 6}); entries > 0 {
		t.Errorf("it has %d entries with chips", entries)
	}
}

func TestChipsAreSpelledOutUntilEveryNodeKnowsDifferences(t *testing.T) {
	job := newLargeJob(t, 2048)
	job.isLegacy = true
	job.failover()
	for range 2 {
		job.restart()
		for slot := range job.parts() {
			if !job.deliver(job.report(slot, false)) {
				t.Fatal("a part had to wait")
			}
		}
	}
	if slices.ContainsFunc(job.ledger, func(e *pb.Entry) bool { return e.KnownChips != nil || e.GetRules() != nil }) || len(job.recorded(2)) != len(job.ids) {
		t.Error("an older node would not know the second launch's chips")
	}
}

// Release 0.4.0.dev6 stored each new part as its host had sent it, so most chips are there several times.
func TestALedgerOfWholeListsIsReadAndGoesOnWithDifferences(t *testing.T) {
	job, model, facts := newLargeJob(t, 512), map[uint32]map[ChipID]bool{}, &pb.Facts{Hosts: 512, Chips: 4096}
	job.repairedS[chipOn(1, 0)], job.repairedS[chipOn(2, 7)], job.repairedS[chipOn(514, 3)] = math.MaxInt64, math.MaxInt64, math.MaxInt64
	for slot := range 3 {
		job.replace(slot)
		job.restart()
		model[job.attempt] = map[ChipID]bool{}
		for _, id := range job.ids {
			model[job.attempt][id] = true
		}
		for host := 0; slot < 2 && host < 9; host++ {
			job.ledger = append(job.ledger, &pb.Entry{Body: &pb.Entry_Facts{Facts: facts}, Launch: job.report(host, true).Launch})
		}
	}
	job.failover()
	if _, bytes := job.save([]int{0, 1, 2, 3}); bytes > 4<<10 {
		t.Errorf("the next start takes %d bytes", bytes)
	}
	job.failover()
	expectDoubts(job, model, nil)
}

func TestAPartWaitsForTheOthersOnlyWhileNothingDependsOnIt(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*largeJob){
		"it comes again": func(job *largeJob) { job.deliver(job.report(20, false)) },
		"no more come":   func(job *largeJob) { job.judge.Tick(); job.judge.Tick() },
		"a certificate":  func(job *largeJob) { job.send(job.report(0, true), job.report(1, true), job.report(2, true)) },
		"a naming": func(job *largeJob) {
			job.repairedS[job.ids[2420]] = math.MaxInt64
			job.judge.Reconsider(job.ids[2420:2421])
		},
	} {
		job := newLargeJob(t, 3072)
		for _, parts := range []int{24, 12} {
			job.restart()
			for slot := range parts {
				job.deliver(job.report(slot, false))
			}
		}
		// Chip 2420 is in part 20 of 24.
		if job.deliver(job.report(20, false)) || job.recorded(2)[job.ids[2420]] {
			t.Fatal("the part did not wait")
		}
		endWait(job)
		if job.send(); !job.recorded(2)[job.ids[2420]] || job.ledger[len(job.ledger)-1].Launch != nil && name == "a certificate" {
			t.Errorf("%s, and the part is not recorded first", name)
		}
	}
}

// The model is what whole lists gave: a launch has the chips of the parts that were settled, and no others.
func TestDifferencesDoubtTheSameLaunchesAsWholeLists(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 2))
		job := newLargeJob(t, []int{40, 500, 1600}[seed%3])
		model, beganS, late := map[uint32]map[ChipID]bool{}, map[uint32]int64{}, []*pb.Evidence{}
		var held []*pb.Evidence
		deliver := func(ev *pb.Evidence) {
			first, isSettled := ev.Launch.FirstAttempt, job.deliver(ev)
			if model[first] == nil {
				model[first] = map[ChipID]bool{}
			}
			for _, id := range idsIn(ev.Launch) {
				model[first][id] = true
			}
			expectFreshDoubts(job)
			if !isSettled {
				held = append(held, ev)
			} else if recorded := job.recorded(first); slices.ContainsFunc(idsIn(ev.Launch), func(id ChipID) bool { return !recorded[id] }) {
				t.Fatalf("seed %d: a record is settled before the ledger has its chips", seed)
			}
		}
		for range 10 {
			for range []int{0, 1, 1, len(job.hosts) / 2}[random.IntN(4)] {
				job.replace(random.IntN(len(job.hosts)))
			}
			if slot, former := random.IntN(len(job.hosts)), random.IntN(job.spare); !slices.Contains(job.hosts, former) {
				job.hosts[slot] = former
			}
			if random.IntN(2) == 0 {
				random.Shuffle(len(job.hosts), func(a, b int) { job.hosts[a], job.hosts[b] = job.hosts[b], job.hosts[a] })
			}
			job.beganS = float64(10*job.attempt) + float64(random.IntN(30)) // Clocks differ.
			job.restart()
			beganS[job.attempt] = int64(job.beganS)
			isLate := random.IntN(5) == 0
			for range []int{3, job.parts(), 4 * job.parts()}[random.IntN(3)] { // The other hosts' parts are lost.
				switch ev := job.report(random.IntN(len(job.hosts)), random.IntN(2) == 0); {
				case isLate || random.IntN(10) == 0:
					late = append(late, ev)
				case random.IntN(20) == 0:
					job.failover()
					fallthrough
				default:
					deliver(ev)
				}
			}
			for range 6 {
				id := chipOn(random.IntN(job.spare), random.IntN(8))
				job.repairedS[id] = []int64{math.MaxInt64, random.Int64N(130)}[random.IntN(2)]
				job.judge.Reconsider([]ChipID{id})
			}
			if !isLate {
				held, late = append(held, late...), nil
			}
			for range 4 {
				again := held
				held = nil
				for _, ev := range again {
					deliver(ev)
				}
			}
			job.judge.Tick()
			job.judge.Tick()
			job.send()
			expectDoubts(job, model, beganS)
		}
		job.failover()
		expectDoubts(job, model, beganS)
	}
}

// expectFreshDoubts compares the doubts that entries have updated with those worked out anew.
func expectFreshDoubts(job *largeJob) {
	job.Helper()
	updated := slices.Collect(job.judge.Checkpoints())
	job.judge.updateDoubts(point{})
	if !slices.EqualFunc(updated, slices.Collect(job.judge.Checkpoints()), func(a, b Checkpoint) bool { return a.Doubt == b.Doubt }) {
		job.Fatal("an entry left a checkpoint's doubt out of date")
	}
}

func TestARestartDoesNotGoOverTheOlderCheckpoints(t *testing.T) {
	job := newLargeJob(t, 16)
	job.repairedS[chipOn(3, 0)] = math.MaxInt64
	for range 4 {
		job.restart()
		job.save([]int{0, 1, 2})
	}
	oldest := job.judge.checkpoints.all[0]
	oldest.Doubt.Reason = "untouched"
	job.restart()
	if job.save([]int{0, 1, 2}); oldest.Doubt.Reason != "untouched" || job.judge.checkpoints.all[4].Doubt.Reason == "" {
		t.Error("it does, or the new one is in no doubt")
	}
}

func expectDoubts(job *largeJob, model map[uint32]map[ChipID]bool, beganS map[uint32]int64) {
	job.Helper()
	inDoubt := job.judge.launches.inDoubt()
	for first, chips := range model {
		if !maps.Equal(job.recorded(first), chips) {
			job.Fatalf("launch %d has %d chips, and its hosts listed %d", first, len(job.recorded(first)), len(chips))
		}
		for id, repairedS := range job.repairedS {
			s := namedSpan("", first, first)
			if s.owner.id = id; inDoubt.cover(s) != (chips[id] && beganS[first] <= repairedS) {
				job.Fatalf("launch %d in doubt: %v; it had the chip: %v", first, inDoubt.cover(s), chips[id])
			}
		}
	}
}

func TestWorkingOutTheDoubtsTakesNoLongerAfterManyLaunches(t *testing.T) {
	job, asked := newLargeJob(t, 16), 0
	job.judge.Heed(func(id ChipID, _ time.Time) string {
		asked++
		return map[ChipID]string{chipOn(3, 0): "faulty"}[id]
	})
	askedAt := map[uint32]int{}
	for job.attempt < 300 {
		job.beganS, asked = float64(job.attempt), 0
		job.restart()
		job.deliver(job.report(0, false))
		job.judge.launches.inDoubt()
		askedAt[job.attempt] = asked
	}
	if askedAt[300] > askedAt[3] || askedAt[3] > 4 {
		t.Errorf("of 128 chips, the third start asks about %d, and the 300th about %d", askedAt[3], askedAt[300])
	}
}
