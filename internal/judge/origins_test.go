package judge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func (j *Judge) beginFrom(l *pb.Lineage) {
	origin := &pb.Origin{Run: "other", Lineage: l, At: &pb.Point{Attempt: l.Attempt, Step: l.Step}}
	j.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: &pb.Launch{FirstAttempt: 1, Origin: origin}})
}

// Any host can make two runs with many origins and checkpoints. Allocations count the work whatever the machine's load.
func TestALookAtOriginsDoesNotCostTheirNumberForEachCheckpoint(t *testing.T) {
	const count = 100
	j, disputed := newSession(t).judge, make([]Mark, count)
	for i := range uint32(count) {
		j.beginFrom(&pb.Lineage{Attempt: 1, Step: 1 + i, Grade: pb.Grade_screened})
		j.Apply(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: &pb.Certificate{Attempt: 2, Step: 1, Grade: pb.Grade_screened, Path: fmt.Sprint("/", i)}}})
		disputed[i].Disputed = i > 0
	}
	j.Inherit(disputed)
	asked := []*pb.Lineage{{Attempt: 2, Step: 1}}
	for i := range uint32(count) {
		asked = append(asked, &pb.Lineage{Attempt: 3, Step: 1 + i})
	}
	if allocations := testing.AllocsPerRun(1, func() { j.MarksOn(asked) }); allocations > 10*count {
		t.Errorf("the marks on %d states take %v allocations", len(asked), allocations)
	}
}

func TestALaunchMayHaveSeveralOriginsButNotWithoutBound(t *testing.T) {
	from := func(run string) *pb.Origin {
		return &pb.Origin{Run: run, Lineage: &pb.Lineage{Attempt: 1, Step: 1}, At: &pb.Point{Attempt: 1, Step: 1}}
	}
	j, l := newSession(t).judge, &pb.Launch{FirstAttempt: 1, Origin: from("a")}
	for _, run := range []string{"b", "c"} {
		if l.FurtherOrigins = append(l.FurtherOrigins, from(run)); !j.launches.isNew(l) {
			t.Errorf("origin %s is no news", run)
		}
		j.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: l})
	}
	ev := &pb.Evidence{Launch: l, Body: &pb.Evidence_Report{Report: &pb.Report{Lineage: l.Origin.Lineage}}}
	if err := validateLaunch(ev); err != nil || len(j.Origins()) != 3 {
		t.Errorf("%d of 3 origins are kept: %v", len(j.Origins()), err)
	}
	for _, wrong := range [][]*pb.Origin{{{}}, slices.Repeat(l.FurtherOrigins[:1], maxLaunchOrigins)} {
		if l.FurtherOrigins = wrong; validateLaunch(ev) == nil {
			t.Errorf("%d further origins pass", len(wrong))
		}
	}
}

func TestADisputeOfARunsFirstWeightsReachesItsStepZero(t *testing.T) {
	j := newSession(t).judge
	j.beginFrom(&pb.Lineage{Attempt: 1, Step: 1, Grade: pb.Grade_clean})
	j.Inherit([]Mark{{Disputed: true}})
	marks := j.MarksOn([]*pb.Lineage{{Attempt: 1}, {Attempt: 2}})
	if !marks[0].Disputed || marks[1].Disputed {
		t.Errorf("that start and a fresh one have the marks %v", marks)
	}
}

func TestAnOriginTakesLittleMemory(t *testing.T) {
	j := newSession(t).judge
	for range 2 {
		j.beginFrom(&pb.Lineage{Attempt: 1, Step: 1, Convicted: []string{strings.Repeat("x", maxRecordBytes/2)}})
	}
	if all := j.Origins(); len(all) != 1 || proto.Size(all[0]) > maxTextBytes {
		t.Errorf("%d origins are kept, the first of %d bytes", len(all), proto.Size(all[0]))
	}
	if ValidateOrigin(&pb.Origin{At: &pb.Point{Step: 1}, Lineage: &pb.Lineage{State: strings.Repeat("x", maxTextBytes)}}) == nil {
		t.Error("an origin's state may have any length")
	}
}

func TestACheckpointIsNotOfferedBeforeItsOriginHasBeenLookedAt(t *testing.T) {
	s := newSession(t)
	s.certify(parsePoint("1/5"))
	s.judge.beginFrom(&pb.Lineage{Attempt: 2, Step: 1})
	s.certify(parsePoint("2/5"))
	s.expectOffer("1/5")
	s.judge.Inherit([]Mark{{}})
	s.expectOffer("2/5")
}
