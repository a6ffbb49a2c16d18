package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// partsOf returns the reports with which a job's hosts list its chips, as the library deals them out.
func partsOf(attempt uint32, chips []string, parts int) (records []*pb.Evidence) {
	r := reportAt(&pb.Point{Attempt: attempt, Step: 10})
	r.Lineage.Grade, r.Chips, r.ChipsCounted = pb.Grade_screened, uint32(len(chips)), uint32(len(chips))
	for part := range parts {
		var its []string
		for i := part; i < len(chips); i += parts {
			its = append(its, chips[i])
		}
		records = append(records, reported(r, fmt.Sprint("h", part))...)
		records[part].Launch = launchOn(attempt, its)
	}
	return records
}

func chipsOfHosts(hosts []int) (chips []string) {
	for _, host := range hosts {
		chips = append(chips, fmt.Sprintf("h%dw0", host), fmt.Sprintf("h%dw1", host))
	}
	return chips
}

func (j *Judge) launchHas(attempt uint32, name string) bool {
	i, _ := j.launches.find(attempt)
	return j.launches.rosters.mayHave(j.launches.all[i].number, fact.ChipOf(chipNamed(name).Host, chipNamed(name).Serial))
}

func TestARestartStoresOnlyTheChipsThatChangedInWhateverOrderTheHostsCome(t *testing.T) {
	s, random := newSession(t), rand.New(rand.NewPCG(1, 1))
	s.judge.StoreDifferences(true)
	hosts := random.Perm(500)
	for attempt := uint32(1); attempt <= 20; attempt++ {
		gone := hosts[0]
		hosts[0] = 500 + int(attempt)
		random.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
		size := 0
		for _, record := range partsOf(attempt, chipsOfHosts(hosts), 8) {
			for _, e := range s.send(record) {
				size += proto.Size(e.Launch) + proto.Size(e.Difference)
			}
		}
		if s.resend(); attempt > 1 && size > 128 || len(s.spooled) > 0 || s.judge.launchHas(attempt, fmt.Sprintf("h%dw0", gone)) {
			t.Fatalf("attempt %d takes %d bytes, leaves %d records held, or still has host %d", attempt, size, len(s.spooled), gone)
		}
	}
	if stays := s.judge.launches.rosters.stays; stays != 1000+19*2 {
		t.Errorf("%d stays are kept", stays)
	}
}

func TestNoLaunchLosesAChipThroughFailoversLatePartsAndOlderLeaders(t *testing.T) {
	for seed := range uint64(200) {
		s, random := newSession(t), rand.New(rand.NewPCG(seed, 2))
		had, waiting := map[uint32][]string{}, []*pb.Evidence(nil)
		for attempt := uint32(1); attempt <= 8; attempt++ {
			had[attempt] = chipsOfHosts(random.Perm(12)[:8])
			waiting = append(waiting, partsOf(attempt, had[attempt], 5)...)
			for left := random.IntN(3) * int(min(8-attempt, 1)); len(waiting) > left; {
				if random.IntN(10) == 0 {
					s.failover()
				}
				s.judge.StoreDifferences(random.IntN(5) > 0)
				i := random.IntN(len(waiting))
				s.send(waiting[i])
				s.resend()
				waiting = slices.Delete(waiting, i, i+1)
			}
		}
		s.failover()
		for attempt, chips := range had {
			if i := slices.IndexFunc(chips, func(chip string) bool { return !s.judge.launchHas(attempt, chip) }); i >= 0 {
				t.Fatalf("seed %d: attempt %d has lost %s", seed, attempt, chips[i])
			}
		}
	}
}

func TestANamedHostThatHasLeftCastsNoDoubtWhileOtherPartsAreDue(t *testing.T) {
	for _, stays := range []bool{false, true} {
		s := newSession(t)
		s.judge.Heed(ownVerdicts{of: s.judge})
		s.judge.StoreDifferences(true)
		s.send(partsOf(1, []string{"h0w0", "h1w0", "h2w0", "h3w0"}, 4)...)
		s.judge.Apply(&pb.Entry{Body: &pb.Entry_Verdict{Verdict: &pb.Verdict{Id: "v", Attempt: 1, Step: 11, Host: "h3", Chip: "h3w0", Serial: "sn-h3w0"}}})
		parts := partsOf(2, []string{"h0w0", "h1w0", "h2w0", map[bool]string{true: "h3w0", false: "h4w0"}[stays]}, 4)
		if s.send(parts[:3]...); s.judge.Doubtful().Newest.Attempt != 1 || len(s.judge.checkpoints.all) != 2 {
			t.Errorf("before the last part, the newest in doubt is %v", s.judge.Doubtful().Newest)
		}
		if s.send(parts[3]); (s.judge.Doubtful().Newest.Attempt == 2) != stays {
			t.Errorf("if the host stays (%t), the newest in doubt is %v", stays, s.judge.Doubtful().Newest)
		}
	}
}

func TestALaunchWhoseChipsDoNotFitSettlesAndGetsNoPass(t *testing.T) {
	s, chips := newSession(t), []string(nil)
	for i := range maxStaysOfAHost + 1 {
		chips = append(chips, fmt.Sprint("h0w", i))
	}
	s.send(partsOf(1, chips, 8)...)
	if held := s.judge.Doubtful(); held.Checkpoints != 1 || held.BeyondProof || len(s.spooled) > 0 || s.judge.launches.rosters.stays > maxStaysOfAHost {
		t.Errorf("%d records are held, and these are in doubt: %v", len(s.spooled), held)
	}
}

func TestManyLaunchesTakeBoundedMemoryAndLoseNoChip(t *testing.T) {
	t.Parallel()
	launchOf := func(attempt uint32) *pb.Launch { return launchOn(attempt, []string{fmt.Sprintf("h%dw0", attempt)}) }
	var ls launches
	for attempt := uint32(maxLaunches + 3); attempt > 0; attempt-- {
		ls.apply(&pb.Entry{Launch: launchOf(attempt)})
	}
	ls.apply(&pb.Entry{Launch: launchOf(maxLaunches + 4)})
	faulty := fact.Chip(launchOf(2).Chips)
	if len(ls.all) != maxLaunches || ls.all[1].first != 5 || ls.rosters.mayHave(ls.all[1].number, faulty) {
		t.Errorf("there are %d launches, or a chip of attempt 2 reaches past attempt 4", len(ls.all))
	}
	for attempt := uint32(1); attempt <= maxLaunches+4; attempt++ {
		if ls.isNew(launchOf(attempt)) {
			t.Errorf("the launch of attempt %d has lost its chip, or would never settle", attempt)
		}
	}
}

func TestAPartThatWasRecordedCountsAgainOnceOneOfItsChipsIsSaidToHaveLeft(t *testing.T) {
	s, chips := newSession(t), chipsOfHosts([]int{0, 1, 2, 3})
	s.judge.StoreDifferences(true)
	s.send(partsOf(1, chips, 4)...)
	part := partsOf(2, chips, 4)[0]
	s.send(part)
	s.send(part)
	left := part.Launch.Chips[:chipIDBytes] // by a leader that has heard other parts
	s.judge.Apply(&pb.Entry{Launch: &pb.Launch{FirstAttempt: 2}, Difference: &pb.LaunchDifference{Left: left}})
	if s.send(part); !s.judge.launchHas(2, chips[0]) {
		t.Error("the chip is lost")
	}
}
