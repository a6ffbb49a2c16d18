package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// missedError is a case file, relayed by two hosts, of a wrong gradient that passed its checks.
func missedError(run string, step uint32, culprit int) (records []*pb.Evidence) {
	caseFile := &pb.CaseFile{}
	for _, e := range fixture.Inquest(run, step, culprit) {
		e.GetClaim().Checks = pb.Claim_passed
		caseFile.Work, caseFile.Claims = e.GetClaim().Work, append(caseFile.Claims, e.GetClaim())
	}
	for _, e := range fixture.Inquest(run, step, culprit)[1:] {
		e.Body = &pb.Evidence_CaseFile{CaseFile: caseFile}
		records = append(records, e)
	}
	return records
}

func TestAnOperatorLiftsAHaltOnTheRecord(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	as := func(holder string) string { return c.service + " --credential=" + filepath.Join(c.secrets, holder) }
	c.certify("run", 10, pb.Grade_clean)
	expect(t, "lift-halt run --note x"+as("operator-ana"), exitFinding, "not halted")

	c.write(missedError("run", 50, 2)...)
	c.drain()
	c.certify("run", 20, pb.Grade_clean)
	expect(t, "lift-halt run --note x"+as("host-h2"), exitUsage, "role operator")
	expect(t, "status run"+as("reader-bo"), exitFinding, "CERTIFIED NO MORE")

	// Through a node that does not judge, so that the judge has to learn of it from the ledger.
	follower := client.NodeAs(c.load(t, "operator-ana"), c.addresses[(c.leader(0)+1)%3])
	status, err := follower.Status(t.Context(), &api.StatusRequest{Run: "run"})
	fixture.Must(t, err)
	first := &api.LiftHaltRequest{Run: "run", Halt: status.Runs[0].HaltId, Note: "swapped"}
	_, err = follower.LiftHalt(t.Context(), first)
	fixture.Must(t, err)
	expect(t, "resume run --accept-doubtful"+as("reader-bo"), 0, "step-10")
	c.certify("run", 30, pb.Grade_clean)
	c.certify("run", 60, pb.Grade_clean) // It descends from the wrong step.
	expect(t, "resume run"+as("reader-bo"), 0, "step-30")

	// Another miss halts the run again, and a late copy of the first request does not lift that.
	c.write(missedError("run", 70, 3)...)
	c.drain()
	_, err = follower.LiftHalt(t.Context(), first)
	fixture.Must(t, err)
	c.restartWith()
	expect(t, "status run"+as("reader-bo"), exitFinding, "CERTIFIED NO MORE", "h3w0 at step 70", `"swapped" ana`)
	expect(t, "lift-halt run --note again"+as("operator-ana"), 0, `"again" ana`)
	status, err = follower.Status(t.Context(), &api.StatusRequest{Run: "run"})
	fixture.Must(t, err)
	if run := status.Runs[0]; run.Halted != "" || !slices.ContainsFunc(run.LiftedHalts, func(l *api.LiftedHalt) bool { return l.Note == "again" }) {
		t.Errorf("after the second lift, the status is %v", run)
	}
	expect(t, "ledger verify"+as("operator-ana"), 0)
}

func TestWhatAnOperatorWentBackPastAtAHaltIsNotOfferedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.certify("run", 40, pb.Grade_clean)
	c.write(missedError("run", 50, 2)...)
	c.drain()
	c.certifyAt(2, 45, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 40}) // A supervisor restarts it.
	expect(t, "resume run --accept-doubtful"+c.service, 0, "step-40")

	c.certifyAt(3, 20, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "resume run --accept-doubtful"+c.service, 0, "step-10")
	expect(t, "lift-halt run --note back"+c.service, 0)
	c.restartWith()
	expect(t, "resume run"+c.service, 0, "step-10")
	c.certifyAt(3, 30, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "resume run"+c.service, 0, "step 30 of attempt 3")
	expect(t, "ledger verify"+c.service, 0)
}

// halted returns a run with clean checkpoints at steps 0, 10 and 40, and a halt at step 50.
func halted(t *testing.T) *cluster {
	c := startCluster(t, 1)
	for _, step := range []uint32{0, 10, 40} {
		c.certify("run", step, pb.Grade_clean)
	}
	c.write(missedError("run", 50, 2)...)
	c.drain()
	return c
}

func TestAHaltedRunRecommendsNothingUntilTheOperatorHasChosen(t *testing.T) {
	t.Parallel()
	c := halted(t)
	expect(t, "resume run"+c.service, exitFinding, "before the run was halted", "lift-halt --help")
	expect(t, "resume run --accept-doubtful"+c.service, 0, "step-40", "It is doubtful")
	expect(t, "lift-halt run --note back"+c.service, 0)
	c.restartWith()
	expect(t, "resume run"+c.service, exitFinding, "before the run was halted")
	c.certifyAt(2, 20, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "resume run"+c.service, 0, "step 20 of attempt 2")
	expect(t, "status run"+c.service, exitFinding, "resume from step 20 of attempt 2") // The chip is still named.
}

func TestASecondHaltBringsBackNothingThatWasLeftAtTheFirst(t *testing.T) {
	t.Parallel()
	c := halted(t)
	c.certifyAt(2, 20, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "lift-halt run --note back"+c.service, 0)
	again := missedError("run", 15, 3)
	again[0].GetCaseFile().Work.Attempt = 3 // All its claims share this.
	c.write(again...)
	c.drain()
	expect(t, "resume run"+c.service, exitFinding, "before the run was halted")
	expect(t, "resume run --accept-doubtful"+c.service, 0, "step-10")
}

func TestACheckpointIsOfferedAfterAHaltOnceItsStateIsReachedAgain(t *testing.T) {
	t.Parallel()
	for state, offer := range map[string]string{"state-40": "step 40 of attempt 1", "another": "step 10 of attempt 1"} {
		c := halted(t)
		reports := fixture.Reports("run", 40, pb.Grade_clean, fixture.Checkpoint(t, t.TempDir(), 40))
		lineage := reports[0].GetReport().Lineage
		lineage.Attempt, lineage.Ancestors, lineage.State = 2, []*pb.Point{{Attempt: 1, Step: 10}}, state
		c.write(reports...)
		c.drain()
		expect(t, "lift-halt run --note rerun"+c.service, 0)
		expect(t, "resume run"+c.service, 0, offer)
	}
}

func TestKnownBugAHaltDoesNotReachARunThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("first", 20, pb.Grade_clean)
	c.certifyHeir("heir", "first", lineageAt(20, pb.Grade_clean), pb.Grade_clean)
	c.write(missedError("first", 50, 2)...)
	c.drain()
	expect(t, "resume first"+c.service, exitFinding, "before the run was halted")
	if command("resume", "heir", c.service[1:]).Run() != nil {
		t.Error("the bug is gone: delete this test, and its line in the README's known issues")
	}
}
