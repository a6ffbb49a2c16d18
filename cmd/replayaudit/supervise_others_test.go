package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestASupervisorSwapsOutAHostThatAnotherRunSuspectsOrNames(t *testing.T) {
	t.Parallel()
	for said, evidence := range map[string][]*pb.Evidence{
		"h2 is another run's lone suspect":   untraced("other", 5, 2),
		"another run has named a chip of h2": fixture.Inquest("other", 5, 2),
	} {
		c := startCluster(t, 1)
		s := c.supervised("--hosts h0,h1,h2,h3 --need 3", "echo $REPLAYAUDIT_HOSTS >>starts; "+worker)
		fixture.Must(t, s.Start())
		s.await("starts", "h0,h1,h2")
		c.write(evidence...)
		s.await("supervise.log", said)
		s.await("starts", "h0,h1,h3")
	}
}

func TestASecondSupervisorOfARunIsRefusedUntilTheFirstHasEnded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.supervised("--hosts h0 --need 1", worker)
	fixture.Must(t, first.Start())
	first.await("worker", "\n")
	again := "supervise run --hosts h0,spare --need 1 --settle 0s --grace 0s" + c.service + " -- echo started"
	expect(t, again, exitFinding, "another supervisor")
	expect(t, strings.Replace(again, "run", "run --folder "+c.dir, 1), exitFinding, "another supervisor")
	fixture.Must(t, first.Process.Signal(syscall.SIGTERM))
	first.callsAPerson("the job has ended")
	expect(t, again, exitFinding, "started\n")
}

func TestASupervisorGivesUpAtMostOneCheckpointThatTheServiceHasNotHeardOf(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	known := c.certify("run", 40, pb.Grade_clean)
	supervise := "supervise run --hosts h0 --need 1 --settle 0s --grace 0s" + c.service + " -- printenv REPLAYAUDIT_RESUME"
	c.leave("attempt-2-step-60")
	expect(t, supervise, exitFinding, known.Path+"\n")
	c.leave("attempt-2-step-80")
	if started := expect(t, supervise, exitFinding, "up to step 80", "set REPLAYAUDIT_RESUME"); started != "" {
		t.Errorf("the job was started from %s", started)
	}
	for begin, starts := range map[string]bool{filepath.Join(c.job("run").Membership.Folder, "attempt-2-step-80"): true, "/base/step-12": false} {
		cmd := command(strings.Fields(supervise)...)
		cmd.Env = append(cmd.Env, "REPLAYAUDIT_RESUME="+begin)
		if said, _ := cmd.Output(); (string(said) == begin+"\n") != starts {
			t.Errorf("told to begin at %s, the job got %q", begin, said)
		}
	}
}

func TestNoSupervisorStartsBesideTheJobOfOneThatWasKilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.supervised("--hosts h0 --need 1 --grace 10m", "trap '' TERM; "+worker)
	fixture.Must(t, first.Start())
	first.await("worker", "\n")
	kill(first.Cmd)
	expect(t, "supervise run --hosts h0 --need 1 --grace 0s"+c.service+" -- true", exitFinding, "another supervisor")
}

func TestAJobThatFinishesThoughAnotherRunNamesItsHostHasEndedWell(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s := c.supervised("--hosts h0,h1,h2 --need 3 --grace 10m", worker)
	fixture.Must(t, s.Start())
	s.await("worker", "\n")
	c.certify("run", 10, pb.Grade_clean)
	c.write(fixture.Inquest("other", 5, 2)...)
	s.await("supervise.log", "another run has named")
	fixture.Must(t, os.Remove(filepath.Join(c.dir, "worker")))
	if s.Wait() != nil {
		t.Error(s.read("supervise.log"))
	}
}

func TestASpareThatARepairedHostDisplacesIsNoRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(fixture.Inquest("other", 5, 2)...)
	c.awaitVerdict(0, "other")
	s := c.supervised("--hosts h2,spare --need 1 --removals-per-hour 0", "echo $REPLAYAUDIT_HOSTS >>starts; "+worker+"; false")
	fixture.Must(t, s.Start())
	s.await("worker", "\n")
	expect(t, "repair h2 --note reseated"+c.service, 0)
	fixture.Must(t, os.Remove(filepath.Join(c.dir, "worker")))
	s.await("starts", "spare\nh2\n")
}

func TestAHostThatItsOwnRunNamedIsTheLastSpareAfterItsRepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 4, pb.Grade_clean)
	c.write(fixture.Inquest("run", 5, 2)...)
	c.awaitVerdict(0, "run")
	expect(t, "repair h2 --note reseated"+c.service, 0)
	s := c.supervised("--hosts h2,h0,h1 --need 3", "echo $REPLAYAUDIT_HOSTS >>starts; echo $$ >worker; sleep 1; false")
	fixture.Must(t, s.Start())
	if s.callsAPerson("failed 3 times"); !strings.HasPrefix(s.read("starts"), "h0,h1,h2\n") || strings.Contains(s.read("supervise.log"), "a chip of h2") {
		t.Errorf("it made the starts %q: %s", s.read("starts"), s.read("supervise.log"))
	}
}

func TestASupervisorDoesNotStartOverDirectlyBelowABareMountPoint(t *testing.T) {
	t.Parallel()
	c, mount := startCluster(t, 1), filepath.Join(t.TempDir(), "mount")
	folder := filepath.Join(mount, "run")
	c.jobs["run"] = fixture.NewJob(t, "run", folder)
	c.certifyIn(c.job("run"), 10)
	fixture.Must(t, errors.Join(os.Rename(mount, mount+"-away"), os.Mkdir(mount, 0o777)))
	supervise := func(flag string) string {
		return "supervise run --hosts h0 --need 1 --settle 0s --grace 0s" + flag + c.service + " -- echo started"
	}
	for _, then := range []func() error{
		func() error { return nil },
		func() error { return os.Mkdir(filepath.Join(mount, "logs"), 0o777) },
		func() error { // It had them long before.
			return errors.Join(os.Chtimes(filepath.Join(mount, "logs"), time.Time{}, time.Unix(1e9, 0)), os.Chtimes(mount, time.Time{}, time.Unix(1e9, 0)))
		},
	} {
		fixture.Must(t, then())
		expect(t, supervise(" --folder "+folder), exitFinding, "Mount its storage")
		expect(t, supervise(""), exitFinding, "Mount its storage")
	}
	anew := command(strings.Fields(supervise(" --folder " + folder))...)
	anew.Env = append(anew.Env, "REPLAYAUDIT_RESUME=from-scratch")
	if said, _ := anew.Output(); string(said) != "started\n" {
		t.Errorf("told to begin anew, the job says %q", said)
	}
}

func TestASupervisorLeavesOutAHostThatOnlyTheRunsFolderConvicts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	folder := c.job("run").Membership.Folder
	fixture.Must(t, errors.Join(os.Mkdir(folder+"/launches", 0o777), os.WriteFile(folder+"/launches/refused", []byte(`{"GPU-1": "h0"}`), 0o666),
		os.WriteFile(folder+"/convicted", append(make([]byte, 16), "GPU-0\x00GPU-1"...), 0o666)))
	startsOn := func(hosts, first string) {
		t.Helper()
		args := "supervise run --need 1 --settle 0s --grace 0s --hosts " + hosts + c.service + " -- printenv REPLAYAUDIT_HOSTS"
		if said := expect(t, args, 0); said != first+"\n" {
			t.Errorf("of %s, the job got %q", hosts, said)
		}
	}
	startsOn("h0,spare", "spare")
	startsOn("h0", "h0")
	fixture.Must(t, os.Remove(folder+"/convicted"))
	startsOn("h0,spare", "h0")
}

func TestACrashAfterAPersonsPathDoesNotGoBackToTheLastGrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 40, pb.Grade_clean)
	c.leave("attempt-1-step-60")
	c.leave("attempt-2-step-85")
	progress := fixture.Reports("run", 90, pb.Grade_clean, nil)
	progress[0].GetReport().Lineage.Attempt = 2
	c.write(progress...)
	await(t, "status run --json"+c.service, `"step": 90`)
	supervise := "supervise run --hosts h0 --need 1 --settle 0s --grace 0s" + c.service + " -- printenv REPLAYAUDIT_RESUME AND_FAIL"
	expect(t, supervise, exitFinding, "step-40\n") // Two saves that were cut short are no sign of that.
	c.leave("attempt-1-step-80")
	if started := expect(t, supervise, exitFinding, "up to step 85"); started != "" {
		t.Errorf("the job was started from %s", started)
	}
	fixture.Must(t, os.Remove(filepath.Join(c.job("run").Membership.Folder, "attempt-1-step-60"))) // The path alone is enough.
	cmd, begin := command(strings.Fields(supervise)...), filepath.Join(c.job("run").Membership.Folder, "attempt-1-step-80")
	cmd.Env = append(cmd.Env, "REPLAYAUDIT_RESUME="+begin)
	if said, _ := cmd.Output(); string(said) != strings.Repeat(begin+"\n", 3) {
		t.Errorf("the job's three starts got %q", said)
	}
}

func TestASupervisorWaitsForTheFirstEvidenceOfAJobThatHasTrained(t *testing.T) {
	t.Parallel()
	c, folder := startCluster(t, 1), t.TempDir()
	job := fixture.NewJob(t, "run", folder)
	fixture.Must(t, os.WriteFile(filepath.Join(folder, "training"), []byte("1"), 0o666))
	s := c.supervised("--hosts h0 --need 1 --grace 10m --folder "+folder, "echo from $REPLAYAUDIT_RESUME >>starts; "+worker)
	fixture.Must(t, s.Start())
	s.await("supervise.log", "waiting for the run's first evidence")
	fixture.Must(t, s.Process.Signal(syscall.SIGSTOP)) // It must not see only one host's report.
	path := c.certifyIn(job, 10)
	fixture.Must(t, s.Process.Signal(syscall.SIGCONT))
	s.await("starts", "from "+path)
}

func TestAnOrderToBeginAnewDoesNotCoverALaterLossOfTheStorage(t *testing.T) {
	t.Parallel()
	c, mount := startCluster(t, 1), filepath.Join(t.TempDir(), "mount")
	s := c.supervised("--hosts h0 --need 1 --folder "+mount+"/run", "[ ! -e once ] || exit 1; touch once; "+worker+"; false")
	s.Env = append(s.Env, "REPLAYAUDIT_RESUME=from-scratch")
	fixture.Must(t, s.Start())
	s.await("worker", "\n")
	c.certifyIn(fixture.NewJob(t, "run", mount+"/run"), 10)
	fixture.Must(t, errors.Join(os.Rename(mount, mount+"-away"), os.Remove(filepath.Join(c.dir, "worker"))))
	s.await("supervise.log", "Mount its storage")
}
