package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// supervised is a supervisor whose job is a shell script, which runs in the cluster's folder.
type supervised struct {
	*exec.Cmd
	c *cluster
}

func (c *cluster) supervised(flags, script string) supervised {
	cmd := command(append(strings.Fields("supervise run --settle 0s --grace 0s "+flags+c.service+" -- sh -c"), script)...)
	log, err := os.Create(filepath.Join(c.dir, "supervise.log"))
	fixture.Must(c.t, err)
	cmd.Dir, cmd.Stderr = c.dir, log
	c.t.Cleanup(func() { kill(cmd); _ = log.Close() })
	return supervised{cmd, c}
}

func (s supervised) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(s.c.dir, name))
	return string(text)
}

func (s supervised) await(name, text string) {
	s.c.t.Helper()
	fixture.Eventually(s.c.t, fmt.Sprintf("%s has %q", name, text), func() bool { return strings.Contains(s.read(name), text) })
}

// isRunning waits for the number that a process writes to the file name, and reports whether it lives.
func (s supervised) isRunning(name string) bool {
	s.await(name, "\n")
	pid, err := strconv.Atoi(strings.TrimSpace(s.read(name)))
	fixture.Must(s.c.t, err)
	return syscall.Kill(pid, 0) == nil
}

func (s supervised) callsAPerson(text string) {
	s.c.t.Helper()
	s.await("supervise.log", text)
	if _ = s.Wait(); s.ProcessState.ExitCode() != exitFinding || s.isRunning("worker") {
		s.c.t.Errorf("its job lives, or its code is not 1: %v", s.ProcessState)
	}
}

// worker runs until the test's folder is deleted.
const worker = `echo $$ >worker; while [ -e worker ]; do sleep 0.1; done`

func TestNoWorkerOutlivesItsSupervisorEvenInASessionOfItsOwn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, ending := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP, syscall.SIGKILL} {
		s := c.supervised("--hosts h0 --need 1", `setsid sh -c 'trap "" TERM; `+worker+`'; true`)
		s.Path, s.Args = "/usr/bin/env", append([]string{"env", "--default-signal=HUP"}, s.Args...) // The tests may run under nohup.
		fixture.Must(t, s.Start())
		s.await("worker", "\n")
		fixture.Must(t, s.Process.Signal(ending))
		if ending != syscall.SIGKILL {
			s.callsAPerson("the job has ended")
		}
		fixture.Eventually(t, "the worker has ended", func() bool { return !s.isRunning("worker") })
		fixture.Must(t, os.Remove(filepath.Join(c.dir, "worker")))
	}
}

func TestWorkersGetTheirGraceThoughTheirShellDiesAndAgentsLiveOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	agent := fmt.Sprintf("setsid %s agent --spool own%s --exit-when-idle 10m & echo $! >agent; until [ -e own/agent.lock ]; do sleep 0.1; done; ", os.Args[0], c.service)
	s := c.supervised("--hosts h0 --need 1 --grace 10m", agent+`setsid sh -c 'trap "sleep 0.5; echo >saved; exit" TERM; `+worker+`'; true`)
	fixture.Must(t, s.Start())
	s.await("worker", "\n")
	fixture.Must(t, s.Process.Signal(syscall.SIGTERM))
	s.callsAPerson("the job has ended")
	if s.read("saved") == "" {
		t.Error("the worker had no time to save")
	}
	if !s.isRunning("agent") {
		t.Fatal("the agent was ended with the job")
	}
	pid, _ := strconv.Atoi(strings.TrimSpace(s.read("agent")))
	fixture.Must(t, syscall.Kill(pid, syscall.SIGKILL))
}

func TestASupervisorOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s := c.supervised("--hosts h0,h1,h2,h3 --need 3", "exec 2>/dev/null; echo $REPLAYAUDIT_HOSTS >>starts; "+worker)
	reader, writer, err := os.Pipe()
	fixture.Must(t, err)
	defer writer.Close()
	s.Stderr = writer
	fixture.Must(t, s.Start())
	s.await("starts", "h0,h1,h2")
	fixture.Must(t, reader.Close())
	c.write(fixture.Inquest("run", 5, 2)...)
	s.await("starts", "h0,h1,h3")
}

func TestASupervisorFindsTheRunInAFrameworksOutputFolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s := c.supervised("--hosts h0,h1,h2,h3 --need 3 --folder out", "echo $REPLAYAUDIT_HOSTS >>starts; "+worker)
	fixture.Must(t, s.Start())
	s.await("starts", "h0,h1,h2")
	c.jobs["run"] = fixture.NewJob(t, "run", filepath.Join(c.dir, "out", "replayaudit"))
	c.write(fixture.Inquest("run", 5, 2)...)
	s.await("starts", "h0,h1,h3")
}

func TestASupervisorLeavesOutAChipThatAnotherRunNamesMeanwhile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s := c.supervised("--hosts h0,h1,h2,h3 --need 3", "echo $REPLAYAUDIT_HOSTS >>starts; "+worker)
	fixture.Must(t, s.Start())
	s.await("starts", "h0,h1,h2")
	c.write(fixture.Inquest("other", 5, 2)...)
	c.awaitVerdict(0, "other")
	reports := fixture.Reports("run", 0, pb.Grade_clean, fixture.Checkpoint(t, c.job("run").Membership.Folder, 0))
	for _, each := range reports {
		each.GetReport().Named = []*pb.Chip{fixture.Chip("other", 2)}
	}
	c.write(reports...)
	s.await("starts", "h0,h1,h3")
}

func TestASupervisorThatCannotSeeItsJobStopsItAndSaysWhy(t *testing.T) {
	t.Parallel()
	report := func(c *cluster) {
		reports := fixture.Reports("run", 10, pb.Grade_clean, fixture.Checkpoint(t, c.dir, 10))
		for _, each := range reports {
			each.GetReport().Hosts = 3
		}
		c.write(reports...)
	}
	for said, each := range map[string]struct {
		flags, script string
		then          func(*cluster)
	}{
		"since its host h":                      {"--hosts a0,a1,a2", "", report},
		"the named host h2 is not in --hosts":   {"--hosts h0,h1,a2", "", func(c *cluster) { c.write(fixture.Inquest("run", 5, 2)...) }},
		"its hosts train in":                    {"--hosts h0,h1,h2 --folder elsewhere", "", report},
		"none of its evidence has reached this": {"--hosts h0,h1,h2 --folder .", "echo 1 >t; touch -d -1hour t; mv t training; ", func(*cluster) {}},
		"run.json is damaged":                   {"--hosts h0,h1,h2 --folder .", "echo >run.json; ", func(*cluster) {}},
	} {
		c := startCluster(t, 1)
		s := c.supervised("--need 3 "+each.flags, "echo $$ >worker; "+each.script+strings.TrimPrefix(worker, "echo $$ >worker; "))
		fixture.Must(t, s.Start())
		s.await("worker", "\n")
		each.then(c)
		s.callsAPerson(said)
	}
}

func TestASupervisorDoesNotStartOverWhileTheStorageIsAway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	folder := c.job("run").Membership.Folder
	supervise := "supervise run --hosts h0 --need 1 --settle 0s --folder " + folder + c.service + " -- echo started"
	fixture.Must(t, os.RemoveAll(filepath.Dir(folder)))
	expect(t, supervise, exitFinding, "Mount its storage")
	fixture.Must(t, os.MkdirAll(folder, 0o777))
	expect(t, supervise, exitFinding, "Mount its storage")
	fixture.Must(t, os.Remove(folder))
	expect(t, supervise, exitFinding, "started\n", "none of its evidence")
}

func TestANewCheckpointOfStepZeroIsNoProgress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s := c.supervised("--hosts h0 --need 1", `echo $$ >worker; printf x >>starts; until [ -e "$(cat starts)" ]; do sleep 0.1; done; exit 1`)
	fixture.Must(t, s.Start())
	for attempt := range uint32(3) {
		starts := strings.Repeat("x", int(attempt)+1)
		s.await("starts", starts)
		reports := fixture.Reports("run", 0, pb.Grade_clean, fixture.Checkpoint(t, t.TempDir(), 0))
		reports[0].GetReport().Lineage.Attempt = attempt + 1
		c.write(reports...)
		c.drain()
		fixture.Must(t, os.WriteFile(filepath.Join(c.dir, starts), nil, 0o666))
	}
	s.callsAPerson("failed 3 times")
}

func TestASupervisorKeepsTheOperatorsGradeApartFromItsOwn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	proved := c.certify("run", 10, pb.Grade_clean)
	supervise := "supervise run --hosts h0 --need 1 --settle 0s" + c.service + " -- "
	expect(t, supervise+"printenv REPLAYAUDIT_ACCEPT REPLAYAUDIT_OFFERED_LATER", 0, "clean\n1:best\n")

	c.certify("run", 20, pb.Grade_screened)
	cmd := command(append(strings.Fields(supervise+"sh -c"), "echo $REPLAYAUDIT_RESUME $REPLAYAUDIT_ACCEPT $REPLAYAUDIT_OFFERED_LATER")...)
	cmd.Env = append(cmd.Env, "REPLAYAUDIT_ACCEPT=clean")
	if said, err := cmd.Output(); err != nil || string(said) != proved.Path+" clean\n" {
		t.Errorf("with REPLAYAUDIT_ACCEPT=clean the job got %q: %v", said, err)
	}
}

func TestASupervisorNeitherDropsNorRepeatsAnOrderToBeginElsewhere(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	ordered := func() string {
		cmd := command(strings.Fields("supervise run --hosts h0 --need 1 --settle 0s" + c.service + " -- printenv REPLAYAUDIT_RESUME REPLAYAUDIT_OFFERED")...)
		cmd.Env = append(cmd.Env, "REPLAYAUDIT_RESUME=/base/step-12")
		said, _ := cmd.CombinedOutput()
		return string(said)
	}
	if said := ordered(); !strings.Contains(said, "\n/base/step-12\n\n") {
		t.Errorf("a new run did not get the order: %s", said)
	}
	c.certify("run", 20, pb.Grade_clean)
	if said := ordered(); !strings.Contains(said, "unset it") || strings.Contains(said, "starting the job") {
		t.Errorf("a run with checkpoints was not refused: %s", said)
	}
}

func TestASupervisorSwapsOutAnyLoneSuspect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s := c.supervised("--hosts h0,h1,h2,h3 --need 3", "echo $REPLAYAUDIT_HOSTS >>starts; "+worker)
	fixture.Must(t, s.Start())
	s.await("starts", "h0,h1,h2")
	c.write(untraced("run", 5, 2)...)
	s.await("supervise.log", "h2 is the lone suspect")
	s.await("starts", "h0,h1,h3")
}

func TestASupervisorStopsAJobWhoseEveryCheckpointTwoVerifiersRefute(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s := c.supervised("--hosts h0,h1,h2 --need 3", worker)
	fixture.Must(t, s.Start())
	s.await("worker", "\n")
	c.certify("run", 50, pb.Grade_screened)
	c.dissent(0, "a")
	c.dissent(1, "a")
	s.await("supervise.log", "two verifiers agree")
	s.callsAPerson("nowhere to resume from")
}

func TestAnOutageDoesNotUseUpTheTimeThatEvidenceHasToArrive(t *testing.T) {
	t.Parallel()
	const grace = 5 * time.Second
	c := startCluster(t, 1)
	s := c.supervised(fmt.Sprint("--hosts h0 --need 1 --folder . --grace ", grace), worker)
	fixture.Must(t, s.Start())
	s.await("worker", "\n")
	c.signal(0, syscall.SIGSTOP)
	training, longAgo := filepath.Join(c.dir, "training"), time.Now().Add(-time.Hour)
	fixture.Must(t, errors.Join(os.WriteFile(training, []byte("1"), 0o666), os.Chtimes(training, longAgo, longAgo)))
	time.Sleep(grace)
	back := time.Now()
	c.signal(0, syscall.SIGCONT)
	if s.callsAPerson("none of its evidence has reached"); time.Since(back) < grace-time.Second {
		t.Errorf("the job was stopped %v after the service came back", time.Since(back))
	}
}

func TestNoSecondJobIsStartedAfterTheKeeperHasCrashed(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1).supervised("--hosts h0 --need 1", "printf x >>starts; kill -ABRT $PPID; "+worker)
	fixture.Must(t, s.Start())
	s.await("supervise.log", "the job may be running still")
	if s.await("worker", "\n"); s.read("starts") != "x" {
		t.Error("it was started again")
	}
}
