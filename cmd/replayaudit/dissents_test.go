package main

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// dissent has a verifier's chip get another result for what h2 did in step 35.
func (c *cluster) dissent(verifier int, result string) {
	report := fixture.Reports("run", 50, pb.Grade_screened, nil)[0]
	report.GetReport().Dissent = &pb.Point{Attempt: 1, Step: 35}
	report.GetReport().DissentDetails = &pb.Dissent{
		Suspects: []*pb.Chip{fixture.Chip("run", 2)}, Verifiers: []*pb.Chip{fixture.Chip("run", verifier)}, Result: result,
	}
	c.write(report)
	c.drain()
}

func TestADissentShowsItsSuspectAndNamesNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.screenBetweenSamples()
	c.dissent(0, "a")
	c.dissent(0, "a")
	c.dissent(1, "b")
	expect(t, "resume --accept screened run"+c.service, 0, "Resume from step 30", "gives it back. Nobody is named for that (1 suspect: h2w0)")
	c.dissent(3, "a")

	kill(c.nodes[0])
	c.start(0)
	c.leader(0)
	expect(t, "status run"+c.service, 1, "Two verifiers agree", "1 suspect: h2w0")
	expect(t, "resume run"+c.service, 1, "5 unproved checkpoints", "--accept-doubtful")
	expect(t, "resume run --accept screened"+c.service, 1, "5 unproved checkpoints", "--accept-doubtful")
	expect(t, "machines"+c.service, 0, "h2", "a verifier got another result")
	expect(t, "verdicts run"+c.service, 0)
}

func TestASupervisorGoesBackFromADissentOnlyToACleanCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.screenBetweenSamples()
	c.dissent(0, "a")
	expect(t, "supervise run --hosts=h0 --need=1 --settle=0s"+c.service+" -- true", 1, "nowhere to resume from")
}

func TestADissentsNoteStaysThoughTheCheckpointWasWithdrawnBefore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	c.dissent(0, "a")
	folder := filepath.Dir(paths[50])
	script := `printf 1-15-1-at-1-15 > "$0"/attempt-1-step-50-verified/dissent; exit 1`
	said, _ := command("verify", "run", c.service[1:], "--checkpoint="+paths[50], "--", "sh", "-c", script, folder).CombinedOutput()
	if _, err := os.Stat(filepath.Join(folder, "withdrawn", "1-15-1-at-1-15")); err != nil {
		t.Errorf("%v after: %s", err, said)
	}
}

func TestADissentWithdrawsThoughItsCommandIsKilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	script := `printf 1-34-1-at-1-35 > "$0"/attempt-1-step-50-verified/dissent; kill -9 $PPID`
	_ = command("verify", "run", c.service[1:], "--checkpoint="+paths[50], "--", "sh", "-c", script, filepath.Dir(paths[50])).Run()
	expect(t, "resume --accept screened run"+c.service, 0, "Resume from step 30")
}

func TestADissentThatAnotherOfTheRunsServicesHeardStillWithdraws(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	folder := filepath.Dir(c.screenBetweenSamples()[50])
	for _, name := range []string{"dissents/1-34-1-at-1-35", "service/spools", "launches/shared-service"} {
		fixture.Must(t, os.MkdirAll(filepath.Join(folder, name), 0o700))
	}
	expect(t, "resume --accept screened run"+c.service, 0, "Resume from step 30")
}

func TestADissentThatAnotherServiceHeardStillReachesTheRunsHeirs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.screenBetweenSamples()
	if c.isStillOffered(c.job("run"), pb.Grade_screened, func() {
		for _, name := range []string{"dissents/1-14-1-at-1-15", "service/spools", "launches/shared-service"} {
			c.leave(name)
		}
	}) {
		t.Error("the heir of a withdrawn checkpoint is offered")
	}
}

func TestAProofWhoseCommandWasKilledIsGivenBackByTheNext(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	folder := filepath.Dir(c.certify("run", 10, pb.Grade_screened).Path)
	saved := fixture.Checkpoint(t, filepath.Join(folder, "attempt-1-step-20-verified"), 20)
	c.write(fixture.Reports("run", 20, pb.Grade_clean, saved)...)
	c.drain()
	note := filepath.Join(folder, "refuted", "1-20")
	fixture.Must(t, os.MkdirAll(note, 0o700))
	expect(t, "verify run --checkpoint="+saved.Path+c.service+" -- false", 0, "clean already")
	if _, err := os.Stat(note); err == nil {
		t.Error("other runs still doubt what was proved")
	}
}

func TestAJobEndsWithItsCommandEvenIfItIsOnlyStarting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	folder := filepath.Join(filepath.Dir(paths[50]), "attempt-1-step-50-verified")
	for delay := time.Millisecond; delay < time.Second/2; delay += delay / 3 {
		fixture.Must(t, os.RemoveAll(folder))
		verify := command("verify", "run", c.service[1:], "--checkpoint="+paths[50], "--", "sleep", "60")
		output, err := verify.StderrPipe()
		fixture.Must(t, cmp.Or(err, verify.Start()))
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			if _, err := os.Stat(folder); err == nil {
				break
			} else if time.Since(began) > time.Minute {
				kill(verify)
				t.Fatal(err)
			}
		}
		time.Sleep(delay)
		_ = verify.Process.Kill()
		fixture.Must(t, output.(*os.File).SetReadDeadline(time.Now().Add(30*time.Second)))
		_, err = io.ReadAll(output)
		if _ = verify.Wait(); err != nil {
			t.Fatalf("the job outlived a command that was killed after %v", delay)
		}
	}
}

func TestADissentReachesARunOfAnotherServiceThoughItsOwnHasHeardOfIt(t *testing.T) {
	t.Parallel()
	first, other := startCluster(t, 1), startCluster(t, 1)
	target, folder := first.screenBetweenSamples()[20], first.job("run").Membership.Folder
	if other.isStillOffered(first.job("run"), pb.Grade_screened, func() {
		fixture.Must(t, os.MkdirAll(filepath.Join(folder, "service", "spools"), 0o700))
		expect(t, "resume --accept screened heir"+other.service, 0)
		script := `printf 1-14-1-at-1-15 > "$0"/attempt-1-step-20-verified/dissent; until [ -e "$0"/attempt-1-step-20-verified/go ]; do sleep 0.1; done; exit 1`
		verify := command("verify", "run", first.service[1:], "--checkpoint="+target, "--", "sh", "-c", script, folder)
		fixture.Must(t, verify.Start())
		proof := filepath.Join(folder, "attempt-1-step-20-verified")
		fixture.Eventually(t, "the job dissents", func() bool { _, err := os.Stat(filepath.Join(proof, "dissent")); return err == nil })
		dissent := fixture.Reports("run", 15, pb.Grade_screened, nil)[0]
		dissent.GetReport().Dissent = &pb.Point{Attempt: 1, Step: 15}
		first.write(dissent)
		first.drain()
		fixture.Must(t, os.WriteFile(filepath.Join(proof, "go"), nil, 0o600))
		_ = verify.Wait()
	}) {
		t.Error("the heir of a refuted checkpoint is offered")
	}
}
