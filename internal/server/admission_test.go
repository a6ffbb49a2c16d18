package server

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// crowded returns the admission of a node with two cores, whose calls have gone unanswered until a time.
func crowded(t *testing.T, now time.Time) *admission {
	a := newAdmission(2)
	for range crowdedCalls + 1 {
		if a.enter(now, "first", true) > 0 {
			t.Fatal("a node that was not crowded turned a call away")
		}
	}
	for range crowdedCalls + 1 {
		a.leave()
	}
	return a
}

func TestANodeThatKeepsUpTurnsNoCallAway(t *testing.T) {
	a, now := newAdmission(1), time.Unix(0, 0)
	for range 100_000 {
		if a.enter(now, "run", false) > 0 {
			t.Fatal("it did")
		}
		a.leave()
	}
}

func TestFiftyRunsThatReportAtOnceAreServedWithFewRetries(t *testing.T) {
	const runs, hosts = 50, 110 // A third of each run's hosts call this node.
	type call struct {
		at  time.Time
		run int
	}
	now, calls, made := time.Unix(0, 0), []call{}, 0
	a, began, servedAtOnce := crowded(t, now), now, map[int]int{}
	for i := range runs * hosts {
		calls = append(calls, call{now, i / hosts})
	}
	for ; len(calls) > 0; made++ {
		next := calls[0]
		now, calls = next.at, calls[1:]
		if wait := a.enter(now, fmt.Sprint(next.run), true); wait > 0 {
			i := sort.Search(len(calls), func(i int) bool { return calls[i].at.After(now.Add(wait)) })
			calls = slices.Insert(calls, i, call{now.Add(wait), next.run})
		} else if a.leave(); now.Equal(began) {
			servedAtOnce[next.run]++
		}
	}
	if made > 2*runs*hosts || made == runs*hosts || now.Sub(began) > 10*time.Second {
		t.Errorf("%d reports took %d calls and %v", runs*hosts, made, now.Sub(began))
	}
	for run := range runs {
		if servedAtOnce[run] < 3 {
			t.Errorf("run %d had to wait for its certificate", run)
		}
	}
	if a.pause(began) == 0 || a.pause(now) > 0 {
		t.Error("those that were served should be asked to pause just while others are in line")
	}
}

func TestAnOverloadedNodeTurnsReportsAwayUndecodedAndTakesAccusations(t *testing.T) {
	s := &server{admission: newAdmission(1), alive: t.Context()}
	s.followed.Store(&followed{caughtUp: true})
	s.admission.unanswered = 2 * crowdedCalls
	// Each record has a wrong checksum, which is the first thing that a node sees in one that it takes.
	isTaken := func(e *pb.Evidence, checked ...*api.FileCheck) bool {
		record, _ := proto.Marshal(e)
		_, err := s.Submit(t.Context(), &api.SubmitRequest{Run: "run", Records: [][]byte{record}, Checksums: []uint32{0}, Checked: checked})
		if isTaken := strings.Contains(err.Error(), api.DamagedRecord); isTaken == (api.WaitIn(err) > 0) {
			t.Fatal(err)
		}
		return api.WaitIn(err) == 0
	}
	s.admission.byRun["run"] = rate.NewLimiter(0, 0) // It has used up its own share.
	reportOf := func(r *pb.Report) *pb.Evidence { return &pb.Evidence{Body: &pb.Evidence_Report{Report: r}} }
	report := fixture.Reports("run", 10, pb.Grade_screened, fixture.Checkpoint(t, t.TempDir(), 10))[0]
	if isTaken(report) || isTaken(report, &api.FileCheck{}) {
		t.Error("it took a report")
	}
	for _, e := range []*pb.Evidence{
		fixture.Inquest("run", 1, 2)[0], {Body: &pb.Evidence_CaseFile{CaseFile: &pb.CaseFile{}}},
		reportOf(&pb.Report{Lineage: &pb.Lineage{FirstBad: &pb.Point{}}}), reportOf(&pb.Report{Lineage: &pb.Lineage{Grade: pb.Grade_tainted}}),
		reportOf(&pb.Report{Checkpoint: &pb.Checkpoint{Files: []*pb.File{{Matches: true}, {Name: "damaged"}}}}),
		reportOf(&pb.Report{Dissent: &pb.Point{}}), reportOf(&pb.Report{FailedSample: &pb.Doubt{}}),
	} {
		if !isTaken(e) {
			t.Errorf("it turned away %v", e)
		}
	}
	if !isTaken(report, &api.FileCheck{Problem: "a file is gone"}) {
		t.Error("it turned away the news of a lost checkpoint")
	}
}
