package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// inRepository returns the absolute path of one of the project's files.
func inRepository(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("..", "..", name))
	fixture.Must(t, err)
	return path
}

func withPython(t *testing.T) string {
	return "PATH=" + inRepository(t, ".venv/bin") + ":" + os.Getenv("PATH")
}

func TestASupervisedRunOutlivesTwoFaultyChips(t *testing.T) {
	t.Parallel()
	example := inRepository(t, "examples/supervised")
	job, err := os.ReadFile(filepath.Join(example, "job.json"))
	fixture.Must(t, err)
	train := func(t *testing.T, onNamed string, faults ...string) (c *cluster, weights string) {
		c = startCluster(t, 1)
		for _, spare := range []string{"h4", "h5"} {
			background(t, "agent", "--spool", c.spool(spare), c.service[1:])
		}
		fixture.Must(t, os.WriteFile(filepath.Join(c.dir, "job.json"), bytes.ReplaceAll(job, []byte("replace_and_resume"), []byte(onNamed)), 0o666))
		args := strings.Fields("supervise supervised --hosts h0,h1,h2,h3,h4,h5 --need 4 --grace 1s --settle 1s" + c.service + " --")
		cmd := command(append(append(args, filepath.Join(example, "launch.sh")), faults...)...)
		// Without SERVICE the library starts no agents of its own, which would outlive the test.
		cmd.Dir, cmd.Env = c.dir, append(cmd.Env, withPython(t), "SERVICE=", "COORDINATOR="+freeAddresses(t, 1)[0])
		defer time.AfterFunc(3*time.Minute, func() { _ = cmd.Process.Signal(os.Interrupt) }).Stop()
		output, err := cmd.CombinedOutput()
		finishes := regexp.MustCompile(`"sha256": "(\w+)"`).FindAllSubmatch(output, -1)
		if err != nil || len(finishes) == 0 {
			t.Fatalf("%v:\n%s", err, regexp.MustCompile(`.*"kind": "step".*\n`).ReplaceAll(output, nil))
		}
		return c, string(finishes[len(finishes)-1][1])
	}
	_, want := train(t, "replace_and_resume")
	// In the first the job stops itself. In the second it trains on tainted, and has to be stopped.
	for _, onNamed := range []string{"replace_and_resume", "continue"} {
		t.Run(onNamed, func(t *testing.T) {
			t.Parallel()
			c, got := train(t, onNamed, "--faults", copyInto(t, t.TempDir(), filepath.Join(example, "faults.json")))
			if got != want {
				t.Errorf("the final weights are %s, and %s without faults", got, want)
			}
			expect(t, "verdicts supervised"+c.service, exitFinding, "h2w1 on host h2 computed", "h0w0 on host h0 computed")
			expect(t, "status supervised"+c.service, exitFinding, "2 chips named")
		})
	}
}

func copyInto(t *testing.T, dir, path string) string {
	data, err := os.ReadFile(path)
	fixture.Must(t, err)
	path = filepath.Join(dir, filepath.Base(path))
	writeProgram(t, path, data)
	return path
}

func TestASupervisorKnowsWhenToCallAPerson(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	supervise := func(run, flags, job string) string {
		return fmt.Sprintf("supervise %s --hosts h0,h1,h2,h3 --grace 0s --settle 0s %s%s -- %s", run, flags, c.service, job)
	}
	expect(t, supervise("new", "--need 4", "false"), exitFinding, "failed 3 times")
	expect(t, supervise("new", "--need 5", "true"), exitUsage, "--need")
	c.certify("floats", 10, pb.Grade_screened)
	expect(t, supervise("floats", "--need 4 --accept clean", "true"), exitFinding, "only screened")
	expect(t, supervise("floats", "--need 4 --accept screened", "printenv REPLAYAUDIT_RESUME"), 0, "step-10")

	cmd := command(strings.Fields(supervise("run", "--need 3 --removals-per-hour 0", "sh -c"))...)
	cmd.Args = append(cmd.Args, "touch "+filepath.Join(c.dir, "started")+"; sleep 600")
	var said strings.Builder
	cmd.Stderr = &said
	fixture.Must(t, cmd.Start())
	fixture.Eventually(t, "the job runs", func() bool { _, err := os.Stat(filepath.Join(c.dir, "started")); return err == nil })
	c.write(fixture.Inquest("run", 5, 2)...)
	if cmd.Wait() == nil || !strings.Contains(said.String(), "the limit is 0") {
		t.Errorf("past its limit, the supervisor said:\n%s", &said)
	}
	expect(t, supervise("next", "--need 3", "printenv REPLAYAUDIT_HOSTS"), exitFinding, "h0,h1,h3", "none of its evidence")
	expect(t, supervise("next", "--need 4", "true"), exitFinding, "only 3 are not named")
}

func TestALateTaintStopsTheJobThatDescendsFromIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	older, newer := c.certify("run", 10, pb.Grade_clean), c.certify("run", 20, pb.Grade_clean)
	starts := filepath.Join(c.dir, "starts")
	args := strings.Fields("supervise run --hosts h0,h1,h2,h3 --need 4 --grace 0s --settle 0s" + c.service + " -- sh -c")
	supervisor := background(t, append(args, "echo $REPLAYAUDIT_RESUME >>"+starts+"; sleep 600")...)
	defer func() { _ = supervisor.Process.Signal(os.Interrupt); _ = supervisor.Wait() }()
	startedFrom := func(paths ...string) bool {
		log, _ := os.ReadFile(starts)
		return string(log) == strings.Join(paths, "\n")+"\n"
	}
	fixture.Eventually(t, "the job runs", func() bool { return startedFrom(newer.Path) })

	heartbeat := fixture.Reports("run", 21, pb.Grade_clean, nil)
	lineage := heartbeat[0].GetReport().Lineage
	lineage.Attempt, lineage.Ancestors = 2, []*pb.Point{{Attempt: 1, Step: 20}}
	c.write(append(heartbeat, untraced("run", 15, 1)...)...)
	fixture.Eventually(t, "it starts again from before the bad step", func() bool { return startedFrom(newer.Path, older.Path) })
	time.Sleep(time.Second)
	if !startedFrom(newer.Path, older.Path) {
		t.Error("the new job was stopped for the old one's taint")
	}
}

func TestNobodyStartsOverInAFolderThatTheServiceDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	folder := filepath.Join(t.TempDir(), "checkpoints")
	fixture.NewJob(t, "run", folder)
	supervise := "supervise run --hosts h0 --need 1 --settle 0s --accept sampled --folder " + folder + c.service
	expect(t, "resume "+folder+c.service, exitUnknownRun)
	expect(t, supervise+" -- printenv REPLAYAUDIT_ACCEPT REPLAYAUDIT_OFFERED_BY", exitFinding, "sampled\n"+c.addresses[0], "none of its evidence")

	fixture.Must(t, os.Mkdir(filepath.Join(folder, "attempt-1-step-10"), 0o777))
	expect(t, "resume "+folder+c.service, exitFinding, "has checkpoints")
	expect(t, supervise+" -- true", exitFinding, "nowhere to resume from")

	// Without its label the folder leads to no run at all.
	fixture.Must(t, os.Remove(filepath.Join(folder, "run.json")))
	batch := exec.Command("bash", "-c", `replayaudit() { return 4; }; scontrol() { :; }; srun() { echo started; }; . "$0"`,
		inRepository(t, "examples/slurm/train.sbatch"))
	batch.Dir = filepath.Dir(folder)
	if output, err := batch.CombinedOutput(); err == nil || len(output) > 0 {
		t.Errorf("train.sbatch ended with %v, and said: %s", err, output)
	}
}

func TestASupervisorDoesNotStartOverIfEveryCheckpointIsWithdrawn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.screenBetweenSamples()
	records := untraced("run", 55, 2)
	records[0].GetCaseFile().Doubts = []*pb.Doubt{{
		Chip: fixture.Chip("run", 2), At: &pb.Point{Attempt: 1, Step: 55}, FirstAttempt: 1, LastPassedSample: &pb.Point{Attempt: 1, Step: 1},
	}}
	c.write(records...)
	c.drain()
	expect(t, "supervise run --hosts h0 --need 1 --grace 0s --settle 0s"+c.service+" -- true", exitFinding, "nowhere to resume from", "withdrawn")
}

func TestTheGradeOfStepZeroIsNotTheRuns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	start := c.certify("run", 0, pb.Grade_screened)
	expect(t, "resume run --accept best"+c.service, 0, start.Path)
	newest := c.certify("run", 20, pb.Grade_sampled)
	expect(t, "resume run --accept best"+c.service, 0, newest.Path)
	expect(t, "status run"+c.service, 0, "step 20 of attempt 1")
	expect(t, "resume run --accept screened"+c.service, 0, start.Path)
}

func TestWhatTheJobHasWithdrawnIsNotOfferedBeforeTheServiceHearsOfIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	fixture.Must(t, os.MkdirAll(filepath.Join(c.job("run").Membership.Folder, "withdrawn", "1-25-1"), 0o777))
	expect(t, "resume run --accept screened"+c.service, 0, paths[20]+"\n")
	expect(t, "supervise run --hosts h0 --need 1 --settle 0s"+c.service+" -- printenv REPLAYAUDIT_RESUME", exitFinding, paths[20]+"\n", "step 50 is in doubt")
}

func TestASupervisorCallsNoJobThatItKnowsNothingOfASuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	supervise := "supervise run --hosts h0 --need 1 --settle 0s" + c.service + " -- true"
	expect(t, supervise, exitFinding, "none of its evidence")

	// Nor is a later start of a run that it does know.
	c.certify("run", 10, pb.Grade_clean)
	expect(t, supervise, 0)
	fixture.Must(t, os.WriteFile(filepath.Join(c.job("run").Membership.Folder, "training"), []byte("2"), 0o666))
	expect(t, supervise, exitFinding, "none of its evidence")
}

// The evidence that is missing may say that the job ended tainted.
func TestAJobWhoseLastCheckpointTheServiceHasNotHeardOfIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	supervise := "supervise run --hosts h0 --need 1 --settle 0s --grace 0s" + c.service + " -- mkdir -p "
	for _, name := range []string{"attempt-1-step-20", "trails/attempt-1-step-20"} {
		path := filepath.Join(c.job("run").Membership.Folder, name)
		expect(t, supervise+path, exitFinding, "has not heard of step 20")
		fixture.Must(t, os.Remove(path))
	}
}

func TestAJobThatTheServiceNeverHeardOfIsNoSuccess(t *testing.T) {
	t.Parallel()
	c, folder := startCluster(t, 1), t.TempDir()
	fixture.Must(t, os.WriteFile(filepath.Join(folder, "training"), []byte("1"), 0o666))
	expect(t, "supervise run --hosts h0 --need 1 --settle 0s --folder "+folder+c.service+" -- true", exitFinding, "none of its evidence")
}

func TestASupervisorKeepsOnWithAJobThatAdvancesUnderOneName(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, 1), t.TempDir()
	saved := fixture.Checkpoint(t, c.job("run").Membership.Folder, 10)
	certify := func(step uint32) {
		c.write(fixture.Reports("run", step, pb.Grade_clean, saved)...)
		c.drain()
	}
	certify(10)
	// Each start waits for a newer certificate of the same path, and fails. The fourth would succeed.
	job := `n=$(ls | grep -c started); [ $n = 3 ] && exit; touch started$n; until [ -e saved$n ]; do sleep 0.1; done; exit 1`
	cmd := command(append(strings.Fields("supervise run --hosts h0 --need 1 --settle 0s"+c.service+" -- sh -c"), job)...)
	var said strings.Builder
	cmd.Dir, cmd.Stderr = dir, &said
	fixture.Must(t, cmd.Start())
	for n := range uint32(3) {
		fixture.Eventually(t, "the job runs", func() bool { _, err := os.Stat(fmt.Sprint(dir, "/started", n)); return err == nil })
		certify(20 + 10*n)
		fixture.Must(t, os.WriteFile(fmt.Sprint(dir, "/saved", n), nil, 0o666))
	}
	if err := cmd.Wait(); err != nil {
		t.Errorf("%v:\n%s", err, &said)
	}
}
