package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func (c *cluster) restartAll() {
	for _, node := range c.nodes {
		kill(node)
	}
	for i := range c.nodes {
		c.start(i)
	}
	for i := range c.nodes {
		c.leader(i)
	}
}

// await repeats a command until it says the text.
func await(t *testing.T, args, text string) {
	t.Helper()
	fixture.Eventually(t, fmt.Sprintf("%s says %q", args, text), func() bool {
		time.Sleep(100 * time.Millisecond)
		output, _ := command(strings.Fields(args)...).CombinedOutput()
		return strings.Contains(string(output), text)
	})
}

func (c *cluster) expectMetric(node int, line string) {
	c.t.Helper()
	if metrics := get("http://" + c.addresses[node] + "/metrics"); !strings.Contains(metrics, line+"\n") {
		c.t.Errorf("the metrics lack %s", line)
	}
}

// beat has the first few hosts send heartbeats until stop is called.
func (c *cluster) beat(run string, step uint32, hosts int) (stop func()) {
	var beating sync.WaitGroup
	stopped := make(chan struct{})
	beating.Go(func() {
		for {
			c.write(fixture.Reports(run, step, pb.Grade_clean, nil)[:hosts]...)
			select {
			case <-stopped:
				return
			case <-time.After(200 * time.Millisecond):
			}
		}
	})
	stop = sync.OnceFunc(func() { close(stopped); beating.Wait() })
	c.t.Cleanup(stop)
	return stop
}

func TestSilenceIsTroubleUntilTheRunEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "--silent-after=3s")
	c.certify("finished", 10, pb.Grade_clean)
	for _, last := range fixture.Reports("finished", 20, pb.Grade_clean, nil) {
		last.GetReport().Ended = true
		c.write(last)
	}
	c.drain()
	c.certify("run", 10, pb.Grade_clean)

	// Two hosts of four cannot certify anything, however much they say.
	stop := c.beat("run", 20, 2)
	await(t, "status run"+c.service, "SILENT")
	stop()
	stop = c.beat("run", 30, 3)
	fixture.Eventually(t, "three hosts end the alarm", func() bool { return command(strings.Fields("status"+c.service)...).Run() == nil })
	expect(t, "end run"+c.service, exitFinding, "not silent")

	// The node that heard the last heartbeat does not live to miss the next.
	leader := c.leader(0)
	stop()
	kill(c.nodes[leader])
	await(t, "status run"+c.service, "SILENT")
	c.start(leader)
	c.restartAll()
	expect(t, "status run"+c.service, exitFinding, "SILENT", "replayaudit end run")
	expect(t, "status finished"+c.service, 0, "step 20", "it has ended")
	for node := range c.nodes {
		c.expectMetric(node, `replayaudit_run_silent{run="run"} 1`)
		c.expectMetric(node, `replayaudit_run_silent{run="finished"} 0`)
	}

	expect(t, "end run"+c.service, 0, "has ended")
	expect(t, "status"+c.service, 0)
	c.write(fixture.Reports("run", 40, pb.Grade_clean, nil)...) // The operator was wrong.
	await(t, "status run"+c.service, "SILENT")
}

// Each step takes longer than --silent-after, and the job closes no window.
func TestASlowJobIsNotSilentButAKilledOneIs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "--silent-after=5s")
	job := `{"id": "slow", "folder": "checkpoints", "hosts": 4, "workers_per_host": 1, "steps": 100, "max_steps_per_s": 0.1}`
	fixture.Must(t, os.WriteFile(filepath.Join(c.dir, "job.json"), []byte(job), 0o666))
	cmd := command(strings.Fields("supervise slow --hosts h0,h1,h2,h3 --need 4 --grace 0s" + c.service + " -- " + inRepository(t, "examples/supervised/launch.sh"))...)
	cmd.Dir, cmd.Env = c.dir, append(cmd.Env, withPython(t), "SERVICE=", "COORDINATOR="+freeAddresses(t, 1)[0])
	cmd.Stderr = t.Output()
	fixture.Must(t, cmd.Start())
	stop := sync.OnceFunc(func() { _ = cmd.Process.Signal(os.Interrupt); _ = cmd.Wait() })
	defer stop()
	await(t, "status slow"+c.service, "step 2 of attempt 1")
	stop()
	events, err := client.Node(c.addresses[0]).Watch(t.Context(), &api.WatchRequest{Run: "slow"})
	fixture.Must(t, err)
	await(t, "status slow"+c.service, "SILENT")
	for events.Receive() && events.Msg().GetActivity() == nil {
	}
	if first := events.Msg().GetActivity(); first.GetState() != pb.Activity_silent || first.Step < 2 {
		t.Errorf("want silence only after step 2, got %v", first)
	}
}

func TestALateTaintWithdrawsACheckpointAndRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	good, bad := c.certify("run", 10, pb.Grade_clean), c.certify("run", 20, pb.Grade_clean)
	c.certify("run", 30, pb.Grade_clean)
	expect(t, "status"+c.service, 0)

	late := fixture.Reports("run", 20, pb.Grade_tainted, bad)[0]
	late.Sender = fixture.Chip("run", 3)
	c.write(late)
	c.drain()
	fixture.Eventually(t, "retention is told to keep the older checkpoint, and all after it", func() bool {
		feedback, _ := os.ReadFile(filepath.Join(c.spool("h3"), "runs", c.job("run").Run+".json"))
		return strings.Contains(string(feedback), good.Path) && !strings.Contains(string(feedback), "step-30")
	})
	c.restartAll()
	expect(t, "resume run"+c.service, 0, good.Path)
	expect(t, "status"+c.service, exitFinding, "DISPUTED: the clean checkpoint at step 30", "DISPUTED: the clean checkpoint at step 20",
		"reported as tainted by h3", "tainted from step 20")
	expect(t, "checkpoints run"+c.service, 0, "30    clean  no")
	c.expectMetric(0, `replayaudit_run_disputed_checkpoints{run="run"} 2`)

	events, err := client.Node(c.addresses[0]).Watch(t.Context(), &api.WatchRequest{Run: "run"})
	fixture.Must(t, err)
	var disputed []uint32
	for i := 0; i < 10 && len(disputed) < 2 && events.Receive(); i++ {
		if d := events.Msg().GetDisputed(); d != nil {
			disputed = append(disputed, d.Step)
		}
	}
	if !slices.Equal(disputed, []uint32{20, 30}) {
		t.Errorf("a watcher heard of disputes at %v", disputed)
	}
}

// untraced is what two hosts spool when a step is wrong and nobody can be named.
func untraced(run string, step uint32, suspects ...int) (records []*pb.Evidence) {
	caseFile := &pb.CaseFile{Work: &pb.Work{Attempt: 1, Step: step, Kind: pb.Work_exchange}}
	for _, host := range suspects {
		caseFile.Suspects = append(caseFile.Suspects, fixture.Chip(run, host))
	}
	for host := range 2 {
		records = append(records, &pb.Evidence{Run: run, Sender: fixture.Chip(run, host), Body: &pb.Evidence_CaseFile{CaseFile: caseFile}})
	}
	return records
}

func TestASupervisorLeavesALoneSuspectOutAndResumesBeforeItsStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_screened)
	c.certify("run", 20, pb.Grade_screened)
	c.write(append(untraced("run", 15, 1), untraced("run", 16, 0, 2)...)...)
	c.drain()
	// The job that is started here reports nothing, so the run stays tainted and the supervisor gives up.
	supervise := "supervise run --hosts h0,h1,h2,h3 --accept screened --accept-doubtful --grace 0s --settle 0s" + c.service
	expect(t, supervise+" --need 3 -- printenv REPLAYAUDIT_HOSTS REPLAYAUDIT_RESUME", exitFinding,
		"h0,h2,h3\n", "step-10\n", "leaving out the lone suspect", "no verdict")
	expect(t, supervise+" --need 4 -- printenv REPLAYAUDIT_HOSTS", exitFinding, "h0,h2,h3,h1\n", "no spare is left")
	expect(t, "verdicts run"+c.service, 0, "Nobody is named")
	expect(t, "status run"+c.service, exitFinding, "host h1 is not named, but is best left out")
}
