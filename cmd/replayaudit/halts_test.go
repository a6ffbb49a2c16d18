package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

var missedError = fixture.MissedError

func TestAnOperatorLiftsAHaltOnTheRecord(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	as := func(holder string) string { return c.service + " --credential=" + filepath.Join(c.secrets, holder) }
	trusted := c.certify("run", 10, pb.Grade_clean)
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
	first := &api.LiftHaltRequest{Run: "run", Halt: status.Runs[0].HaltId, Note: "swapped", Trusted: trusted.Path}
	_, err = follower.LiftHalt(t.Context(), first)
	fixture.Must(t, err)
	expect(t, "resume run"+as("reader-bo"), 0, "step-10")
	c.certify("run", 30, pb.Grade_clean) // Its steps came before the halt, and nobody has trusted them.
	c.certify("run", 60, pb.Grade_clean) // It descends from the wrong step.
	expect(t, "resume run"+as("reader-bo"), 0, "step-10")
	c.certifyAfter([]*pb.HeardLift{{Halt: first.Halt, At: &pb.Point{Attempt: 1, Step: 10}}}, 2, 25, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "resume run"+as("reader-bo"), 0, "step-25")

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
	expect(t, "lift-halt run --note back"+c.trusting("run", 10)+c.service, 0)
	c.restartWith()
	expect(t, "resume run"+c.service, 0, "step-10")
	expect(t, "resume run --accept-doubtful"+c.service, 0, "step-10")
	c.certifyAt(3, 30, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10}) // Nobody has trusted its steps of the halt.
	expect(t, "resume run"+c.service, 0, "step-10")
	c.certifyAfter(c.heardAt(1, 10), 4, 35, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "resume run"+c.service, 0, "step 35 of attempt 4")
	expect(t, "ledger verify"+c.service, 0)
}

// heardAt is what a job notes if it stands at a point when it finds the note of lift-halt in its folder.
func (c *cluster) heardAt(attempt, step uint32) []*pb.HeardLift {
	halt, err := os.ReadFile(filepath.Join(c.job("run").Membership.Folder, "lifted-halt"))
	fixture.Must(c.t, err)
	return []*pb.HeardLift{{Halt: string(halt), At: &pb.Point{Attempt: attempt, Step: step}}}
}

// trusting returns the flag, with a space before it, for a checkpoint that certify has made.
func (c *cluster) trusting(run string, step uint32) string {
	return " --trust " + filepath.Join(c.job(run).Membership.Folder, fmt.Sprint("step-", step))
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
	c.certifyAfter(c.heardAt(1, 10), 2, 20, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "resume run"+c.service, exitFinding, "before the run was halted")
	expect(t, "lift-halt run --note chosen"+c.trusting("run", 10)+c.service, 0)
	expect(t, "resume run"+c.service, 0, "step 20 of attempt 2")
	expect(t, "status run"+c.service, exitFinding, "resume from step 20 of attempt 2") // The chip is still named.
}

func TestASecondHaltBringsBackNothingThatWasLeftAtTheFirst(t *testing.T) {
	t.Parallel()
	c := halted(t)
	c.certifyAt(2, 20, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "lift-halt run --note back"+c.trusting("run", 10)+c.service, 0)
	again := missedError("run", 15, 3)
	again[0].GetCaseFile().Work.Attempt = 3 // All its claims share this.
	c.write(again...)
	c.drain()
	expect(t, "resume run"+c.service, exitFinding, "before the run was halted")
	expect(t, "resume run --accept-doubtful"+c.service, 0, "step-10")
}

func TestAfterARerunOfHaltedStepsTheOperatorsChoiceIsOffered(t *testing.T) {
	t.Parallel()
	for state, chosen := range map[string]uint32{"state-40": 40, "another": 10} {
		c := halted(t)
		reports := fixture.Reports("run", 40, pb.Grade_clean, fixture.Checkpoint(t, t.TempDir(), 40))
		lineage := reports[0].GetReport().Lineage
		lineage.Attempt, lineage.Ancestors, lineage.State = 2, []*pb.Point{{Attempt: 1, Step: 10}}, state
		c.write(reports...)
		c.drain()
		expect(t, "lift-halt run --note rerun"+c.trusting("run", chosen)+c.service, 0)
		expect(t, "resume run"+c.service, 0, fmt.Sprintf("step %d of attempt 1", chosen))
	}
}

// A job under `repair` or `continue` begins a new attempt by itself.
func TestAnAttemptThatTheJobBeginsItselfIsNoChoiceOfTheOperators(t *testing.T) {
	t.Parallel()
	c, own := halted(t), &pb.Point{Attempt: 1, Step: 49}
	c.certifyAt(2, 60, pb.Grade_clean, own)
	expect(t, "lift-halt run --note swapped"+c.service, 0, "trusting no checkpoint")
	expect(t, "resume run"+c.service, exitFinding, "before the run was halted")
	c.certifyAt(2, 70, pb.Grade_clean, own)
	expect(t, "resume run"+c.service, exitFinding, "before the run was halted")

	expect(t, "lift-halt run --note back"+c.trusting("run", 40)+c.service, 0)
	last := c.certifyAt(2, 80, pb.Grade_clean, own) // Nobody has trusted steps 41 to 49.
	expect(t, "resume run"+c.service, 0, "step-40")
	expect(t, "status run"+c.service, exitFinding, "before the run was halted")
	expect(t, "lift-halt run --note rerun --trust "+last+c.service, 0)
	expect(t, "resume run"+c.service, 0, "step-80")
	expect(t, "lift-halt run --note back"+c.trusting("run", 40)+c.service, exitUsage, "has been trusted since") // as a late copy of that request
	expect(t, "resume run"+c.service, 0, "step-80")
	expect(t, "lift-halt run --note afresh"+c.trusting("run", 0)+c.service, 0)
	expect(t, "resume run"+c.service, 0, "step-0")
	expect(t, "ledger verify"+c.service, 0)
}

func TestLiftHaltTrustsOnlyACheckpointThatMayBeSound(t *testing.T) {
	t.Parallel()
	c, link := halted(t), filepath.Join(t.TempDir(), "link")
	c.certify("run", 60, pb.Grade_clean)
	expect(t, "lift-halt run --note x"+c.trusting("run", 60)+c.service, exitUsage, "descends from step 50")
	expect(t, "lift-halt run --note x"+c.trusting("run", 11)+c.service, exitUsage, "no checkpoint at that path")
	expect(t, "status run"+c.service, exitFinding, "CERTIFIED NO MORE")
	fixture.Must(t, os.Symlink(c.job("run").Membership.Folder, link))
	expect(t, "lift-halt run --note x --trust "+link+"/step-10/"+c.service, 0)
	expect(t, "resume run"+c.service, 0, "step-10")
}

// The evidence for the halt came late, when the job had long gone on without that chip.
func TestAJobNeedNotRestartIfTheOperatorTrustsItsNewestCheckpoint(t *testing.T) {
	t.Parallel()
	c, from := startCluster(t, 1), &pb.Point{Attempt: 1, Step: 10}
	c.certifyAt(2, 20, pb.Grade_clean, from)
	c.write(missedError("run", 50, 2)...)
	c.drain()
	expect(t, "lift-halt run --note sound --trust "+c.certifyAt(2, 30, pb.Grade_clean, from)+c.service, 0)
	expect(t, "resume run"+c.service, 0, "step-20") // The halt has tainted the next one.
	heard := c.certifyAfter(c.heardAt(2, 40), 2, 40, pb.Grade_clean, from)
	expect(t, "resume run"+c.service, 0, "step-20") // Some of steps 31 to 40 may have come before the lift.
	expect(t, "lift-halt run --note too --trust "+heard+c.service, 0)
	c.certifyAfter(c.heardAt(2, 40), 2, 45, pb.Grade_clean, from)
	expect(t, "resume run"+c.service, 0, "step-45")
}

// A state lists only its last 64 attempts.
func TestTheOperatorsChoiceAtAHaltOutlastsAStatesListOfAncestors(t *testing.T) {
	t.Parallel()
	for trusted, offer := range map[uint32]string{10: "step 10 of attempt 1", 40: "of attempt 80"} {
		c, ancestors := halted(t), []*pb.Point{{Attempt: 1, Step: 40}}
		expect(t, "lift-halt run --note back"+c.trusting("run", trusted)+c.service, 0)
		for attempt := uint32(2); attempt <= 80; attempt++ {
			if attempt%20 == 0 {
				c.certifyAfter(c.heardAt(1, 40), attempt, 100+attempt, pb.Grade_clean, ancestors[max(0, len(ancestors)-64):]...)
			}
			ancestors = append(ancestors, &pb.Point{Attempt: attempt, Step: 100 + attempt})
		}
		expect(t, "resume run"+c.service, 0, offer)
	}
}

func TestRetentionIsToldOfNoCertificateUntilTheOperatorHasChosen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	told := func(step uint32) {
		t.Helper()
		request := &api.SubmitRequest{Run: c.job("run").Run, Membership: c.job("run").Membership}
		fixture.Eventually(t, fmt.Sprint("the certified step is ", step), func() bool {
			answer, _ := client.Node(c.addresses[0]).Submit(t.Context(), request)
			return len(answer.GetFeedback().GetPinned()) > 0 && answer.Feedback.Certified.GetStep() == step
		})
	}
	c.certify("run", 10, pb.Grade_clean)
	c.certify("run", 40, pb.Grade_clean)
	told(40)
	c.write(missedError("run", 50, 2)...)
	c.drain()
	told(0)
	expect(t, "lift-halt run --note back"+c.trusting("run", 10)+c.service, 0)
	told(10)
}

func TestAHaltReachesTheRunsThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("first", 10, pb.Grade_clean)
	c.certify("first", 20, pb.Grade_clean)
	c.certifyHeir("early", "first", lineageAt(10, pb.Grade_clean), pb.Grade_clean)
	c.certifyHeir("third", "heir", c.certifyHeir("heir", "first", lineageAt(20, pb.Grade_clean), pb.Grade_clean), pb.Grade_clean)
	c.write(missedError("first", 50, 2)...)
	c.drain()
	doubted := func(runs ...string) {
		t.Helper()
		for _, run := range []string{"early", "heir", "third"} {
			if slices.Contains(runs, run) {
				expect(t, "resume "+run+c.service, exitFinding, "it descends from")
				expect(t, "status "+run+c.service, 0, "no checkpoint is recommended", "it descends from")
				expect(t, "resume --accept-doubtful "+run+c.service, 0, "It is doubtful")
			} else {
				expect(t, "resume "+run+c.service, 0)
			}
		}
	}
	expect(t, "resume first"+c.service, exitFinding, "before the run was halted")
	doubted("early", "heir", "third")
	expect(t, "lift-halt first --note back"+c.trusting("first", 10)+c.service, 0)
	c.restartWith()
	doubted("heir", "third")
	expect(t, "lift-halt first --note rerun"+c.trusting("first", 20)+c.service, 0)
	doubted()
}

func TestACheckpointCanBeTrustedAfterItsFolderHasMoved(t *testing.T) {
	t.Parallel()
	c, moved := halted(t), filepath.Join(t.TempDir(), "moved")
	folder := c.job("run").Membership.Folder
	fixture.Must(t, os.Rename(folder, moved))
	fixture.Must(t, os.Symlink(moved, folder))
	expect(t, "lift-halt run --note x"+c.trusting("run", 10)+c.service, 0)
	expect(t, "lift-halt run --note x --trust "+moved+"/step-40"+c.service, 0)
	expect(t, "resume run"+c.service, 0, "step-40")
}

func TestResumeGivesNothingFromALedgerThatHasLostAHalt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	note := func(name, text string) {
		path := filepath.Join(c.job("run").Membership.Folder, name)
		fixture.Must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		fixture.Must(t, os.WriteFile(path, []byte(text), 0o600))
	}
	c.certify("run", 10, pb.Grade_clean)
	note("attempts/1.marks-0", "")
	expect(t, "resume run"+c.service, 0, "step-10")
	note("attempts/1.marks-1", "")
	expect(t, "resume run"+c.service, exitFinding, "lacks a halt or a dispute", "*.marks-*")
	expect(t, "resume run --accept-doubtful"+c.service, 0, "It is doubtful")
	c.certifyAt(2, 20, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10}) // The job has trained on through the restore.
	expect(t, "resume run"+c.service, exitFinding, "lacks a halt or a dispute")
	note("attempts/1.shared", "a former service, which the job has asked")
	expect(t, "resume run"+c.service, 0, "step 20")
	note("attempts/1.shared", "")
	note("launches/newest", "3 3")
	c.certifyAt(3, 5, pb.Grade_clean) // It has begun again.
	expect(t, "resume run"+c.service, 0, "step 5")
}

func TestResumeHeedsADissentThatTheLedgerHasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_screened)
	c.certify("run", 20, pb.Grade_screened)
	fixture.Must(t, os.MkdirAll(filepath.Join(c.job("run").Membership.Folder, "dissents", "1-14-3-at-1-15"), 0o700))
	expect(t, "resume run --accept screened"+c.service, 0, "Resume from step 10")
	c.certifyAt(2, 30, pb.Grade_screened, &pb.Point{Attempt: 1, Step: 10})
	expect(t, "resume run --accept screened"+c.service, 0, "Resume from step 30")

	c.leave("attempt-1-step-16-verified/proved") // Its evidence came late, so the note is still there.
	c.certify("run", 16, pb.Grade_clean)
	c.certifyAt(3, 40, pb.Grade_screened, &pb.Point{Attempt: 1, Step: 20})
	expect(t, "resume run --accept screened"+c.service, 0, "Resume from step 40")
}
