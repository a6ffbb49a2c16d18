package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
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

// damagedMessages returns the case file of the last of some messages from h2, each damaged on another link.
func damagedMessages(run string, attempt uint32, steps ...uint32) (records []*pb.Evidence) {
	file := &pb.CaseFile{}
	var chosen *pb.Point
	for i, step := range steps {
		at := &pb.Point{Attempt: attempt, Step: step}
		link := &pb.Link{At: at, Sender: fixture.Chip(run, 2), Receiver: fixture.Chip(run, (3+i)%4), Sent: "sent", Arrived: "other", ReceiverChosen: chosen}
		file.Links, chosen = slices.Insert(file.Links, 0, link), at
		file.Work = &pb.Work{Attempt: attempt, Step: step, Kind: pb.Work_message, Inputs: "sent"}
	}
	for host := range 2 {
		records = append(records, &pb.Evidence{Run: run, Sender: fixture.Chip(run, host), Body: &pb.Evidence_CaseFile{CaseFile: file}})
	}
	return records
}

func TestALoneSuspectFailsCheckUntilItsRepairIsRecorded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.certify("run", 10, pb.Grade_clean)
	c.write(slices.Concat(untraced("run", 15, 1), untraced("run", 16, 0, 2), damagedMessages("run", 1, 17, 18))...)
	c.drain()
	for _, node := range c.addresses {
		expect(t, "check h1 --service "+node, exitFinding, "h1 is the lone suspect", "step 15")
	}
	expect(t, "check h1w0"+c.service, exitFinding, "h1w0 is the lone suspect")
	expect(t, "check h1w0 --host --serials sound"+c.service, 0)
	for _, oneOfSeveral := range []string{"h0", "h2"} {
		expect(t, "check "+oneOfSeveral+c.service, 0)
		expect(t, "repair "+oneOfSeveral+" --note nothing"+c.service, exitFinding)
	}
	expect(t, "machines"+c.service, 0, "h1: lone suspect since", "h2: suspect since")
	first, err := client.Node(c.addresses[0]).Machine(t.Context(), &api.MachineRequest{Machine: "h1"})
	fixture.Must(t, err)

	expect(t, "repair h1 --note swapped"+c.service, 0, "No verdict stands against h1.", "since repaired")
	kill(c.nodes[0])
	c.start(0)
	c.leader(0)
	expect(t, "check h1 --service "+c.addresses[0], 0, `"swapped"`)
	expect(t, "machines h1"+c.service, 0, "h1: repaired since")
	expect(t, "status run"+c.service, exitFinding, "host h1 has since been repaired")
	expect(t, "repair h1 --note twice"+c.service, exitFinding)

	// A request that arrives late does not answer a newer case.
	c.write(untraced("run", 25, 1)...)
	c.drain()
	late := &api.RepairRequest{Machine: "h1", Note: "swapped", Suspicions: []string{first.Suspicions[0].Id}}
	_, err = client.Node(c.addresses[0]).Repair(t.Context(), late)
	fixture.Must(t, err)
	expect(t, "check h1"+c.service, exitFinding, "h1 is the lone suspect")
}

func TestARepairOfANamedChipAnswersItsEarlierSuspicions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(untraced("run", 15, 2)...)
	c.drain()
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	service := client.Node(c.addresses[0])
	record, err := service.Machine(t.Context(), &api.MachineRequest{Machine: "h2"})
	fixture.Must(t, err)
	// An earlier release's repair lists only verdicts.
	after, err := service.Repair(t.Context(), &api.RepairRequest{Machine: "h2", Note: "swapped", Verdicts: []string{record.Verdicts[0].Id}})
	fixture.Must(t, err)
	if !record.LoneSuspect || after.LoneSuspect || after.Named {
		t.Errorf("before the repair: %v; after it: %v", record, after)
	}
}

func TestStepsOnASuspectAreInDoubtUnlessTheyBeganAfterItsRepair(t *testing.T) {
	t.Parallel()
	c, chip := startCluster(t, 1), fixture.Chip("run", 1)
	c.write(untraced("run", 15, 1)...)
	c.drain()
	c.certifyOn("run", 2, time.Now(), chip)
	expect(t, "resume run --accept screened"+c.service, exitFinding)
	expect(t, "repair h1 --note swapped"+c.service, 0)
	expect(t, "resume run --accept screened"+c.service, exitFinding)
	mended := c.certifyOn("run", 3, time.Now(), chip)
	expect(t, "resume run --accept screened"+c.service, 0, mended)
	kill(c.nodes[0])
	c.start(0)
	c.leader(0)
	expect(t, "resume run --accept screened"+c.service, 0, mended)
}

func TestHooksHearOfASuspectNetworkPathOnceUntilItsRepair(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var posted []string
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event struct {
			Host string
			Step int
			Lone bool
		}
		err := json.NewDecoder(r.Body).Decode(&event)
		mu.Lock()
		defer mu.Unlock()
		posted = append(posted, fmt.Sprintf("%s %v %v", r.Header.Get("Replayaudit-Event"), event, err))
	}))
	defer receiver.Close()
	log, program := filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "hook")
	writeProgram(t, program, []byte("#!/bin/sh\necho $REPLAYAUDIT_EVENT $REPLAYAUDIT_HOST $REPLAYAUDIT_STEP ${REPLAYAUDIT_VERDICT:+id} >>"+log))
	c := startCluster(t, 1, "--webhook", receiver.URL, "--hook", program)
	var wantRun, wantPosted []string
	hear := func(run, post string) {
		t.Helper()
		wantRun, wantPosted = append(wantRun, run), append(wantPosted, post+" <nil>")
		fixture.Eventually(t, "the hooks have heard just "+strings.Join(wantRun, ", "), func() bool {
			lines, _ := os.ReadFile(log)
			mu.Lock()
			defer mu.Unlock()
			return slices.Equal(slices.Compact(strings.Split(strings.TrimSpace(string(lines)), "\n")), wantRun) && slices.Equal(slices.Compact(slices.Clone(posted)), wantPosted)
		})
	}

	c.write(slices.Concat(damagedMessages("run", 1, 1), damagedMessages("run", 1, 1, 2), damagedMessages("run", 1, 1, 2, 3))...)
	hear("suspect h2 3", "suspect {h2 3 true}")
	expect(t, "verdicts run"+c.service, 0)
	c.write(damagedMessages("run", 1, 4, 5, 6)...)
	refused := untraced("run", 6, 1)
	refused[0].GetCaseFile().BlamesScript = true // Its copies share this.
	c.write(refused...)
	c.drain()
	c.write(fixture.Inquest("other", 7, 3)...)
	hear("verdict h3 7 id", "verdict {h3 7 false}")
	expect(t, "repair h2 --note cable"+c.service, 0)
	c.write(damagedMessages("run", 1, 8, 9, 10)...)
	hear("suspect h2 10", "suspect {h2 10 true}")
}

// Both verifiers may have had a changed job. A proof ends that suspicion, but would not undo a drain.
func TestNothingDrainsAHostThatOnlyVerifiersDifferFrom(t *testing.T) {
	t.Parallel()
	log, program := filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "hook")
	writeProgram(t, program, []byte("#!/bin/sh\necho $REPLAYAUDIT_HOST >>"+log))
	c := startCluster(t, 1, "--hook", program)
	c.screenBetweenSamples()
	c.dissent(0, "a")
	c.dissent(3, "a")
	expect(t, "check h2"+c.service, 0, "No verdict stands against h2", "two verifiers agree") // The prolog goes by these.
	if strings.Contains(get("http://"+c.addresses[0]+"/metrics"), "replayaudit_machine_suspected{") {
		t.Error("the alert for a lone suspect fires")
	}
	c.certify("unrelated", 10, pb.Grade_clean)
	expect(t, "supervise unrelated --hosts h2,h9 --need 1 --settle 0s"+c.service+" -- printenv REPLAYAUDIT_HOSTS", 0, "h2\n")

	c.write(untraced("other", 15, 1)...) // Suspects are delivered oldest first.
	var heard []byte
	fixture.Eventually(t, "the hook has heard of h1", func() bool {
		heard, _ = os.ReadFile(log)
		return strings.Contains(string(heard), "h1")
	})
	if strings.Contains(string(heard), "h2") {
		t.Errorf("the hook has heard of %q", heard)
	}
}

func TestThePrologRefusesALoneSuspectEvenWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c, bin, self := startCluster(t, 3), t.TempDir(), command()
	c.write(untraced("run", 15, 2)...)
	c.drain()
	expect(t, "check h2 --service "+c.addresses[0], exitFinding)
	fixture.Must(t, os.Symlink(self.Path, filepath.Join(bin, "replayaudit")))
	kill(c.nodes[1])
	kill(c.nodes[2])
	prolog := exec.Command(inRepository(t, "deploy/hooks/slurm-prolog.sh"))
	prolog.Env = append(self.Env, "PATH="+bin, "REPLAYAUDIT_ENV=/dev/null", "REPLAYAUDIT_SERVICE="+c.addresses[0], "SLURMD_NODENAME=h2")
	if said, _ := prolog.CombinedOutput(); prolog.ProcessState.ExitCode() != 1 {
		t.Errorf("it passes a lone suspect: %s", said)
	}
}

func TestASupervisorTakesASuspectNetworkPathOutOfARunningJobUntilItsRepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.certify("other", 10, pb.Grade_clean)
	starts, want := filepath.Join(c.dir, "starts"), ""
	supervise := func(run string) (stop func()) {
		args := strings.Fields("supervise " + run + " --hosts h0,h1,h2,h3,h4 --need 4 --grace 0s --settle 0s" + c.service + " -- sh -c")
		supervisor := background(t, append(args, "echo $REPLAYAUDIT_HOSTS >>"+starts+"; sleep 600")...)
		return func() { _ = supervisor.Process.Signal(os.Interrupt); _ = supervisor.Wait() }
	}
	startsOn := func(hosts string) {
		t.Helper()
		want += hosts + "\n"
		fixture.Eventually(t, "the job starts on "+hosts, func() bool {
			log, _ := os.ReadFile(starts)
			return string(log) == want
		})
	}

	stop := supervise("run")
	defer func() { stop() }()
	startsOn("h0,h1,h2,h3")
	c.write(damagedMessages("run", 2, 11, 12, 13)...)
	startsOn("h0,h1,h3,h4")
	stop()
	stop = supervise("other")
	startsOn("h0,h1,h3,h4")
	stop()
	expect(t, "repair h2 --note cable"+c.service, 0)
	stop = supervise("run")
	startsOn("h0,h1,h2,h3")
}
