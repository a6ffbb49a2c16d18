package server_test

import (
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/server"
)

func (n *node) status() *api.StatusResponse {
	n.t.Helper()
	status, err := n.Status(n.t.Context(), &api.StatusRequest{})
	fixture.Must(n.t, err)
	return status
}

func (n *node) scrape() string {
	n.t.Helper()
	response, err := http.Get("http://" + n.address + "/metrics")
	fixture.Must(n.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	fixture.Must(n.t, err)
	return string(text)
}

// suspicion returns two copies of a case file that has only suspects.
func suspicion(step uint32, hosts ...int) (records []*pb.Evidence) {
	file := &pb.CaseFile{Work: &pb.Work{Attempt: 1, Step: step, Kind: pb.Work_exchange}}
	for _, host := range hosts {
		file.Suspects = append(file.Suspects, fixture.Chip("run", host))
	}
	for host := range 2 {
		records = append(records, &pb.Evidence{Run: "run", Sender: fixture.Chip("run", host), Body: &pb.Evidence_CaseFile{CaseFile: file}})
	}
	return records
}

func TestStepZeroIsNotGivenWhileAnAlarmHoldsTheRestBack(t *testing.T) {
	n, folder := alone(t), t.TempDir()
	n.certify(folder, 0, pb.Grade_clean)
	n.certify(folder, 50, pb.Grade_clean)
	claims := fixture.Inquest("run", 30, 2)
	if n.submit(claims[0]); n.newest(pb.Grade_clean).Available {
		t.Error("the run is given up for an alarm that may be harmless")
	}
	if n.submit(claims...); !n.newest(pb.Grade_clean).Available {
		t.Error("step 0 is not given, though all after it is convicted")
	}
}

func TestARepairAnswersOnlyTheSuspicionsThatItLists(t *testing.T) {
	n := alone(t)
	n.submit(fixture.Inquest("run", 30, 2)...)
	record, err := n.Machine(t.Context(), &api.MachineRequest{Machine: "h2"})
	fixture.Must(t, err)
	n.submit(suspicion(40, 2)...)
	record, err = n.Repair(t.Context(), &api.RepairRequest{Machine: "h2", Verdicts: []string{record.Verdicts[0].Id}, Note: "late"})
	if fixture.Must(t, err); record.Named || !record.LoneSuspect {
		t.Errorf("after a repair of the verdict alone: %v", record)
	}
}

func TestALoneSuspectStaysInStatusAndMetricsAfterManyCases(t *testing.T) {
	n, records := alone(t), suspicion(1, 2)
	for step := range uint32(110) {
		records = append(records, suspicion(2+step, 0, 1)...)
	}
	n.submit(records...)
	if !slices.ContainsFunc(n.status().Runs[0].Unresolved, func(c *api.Case) bool { return c.LoneSuspect == "h2" }) {
		t.Error("status does not list it")
	}
	for _, want := range []string{`replayaudit_machine_suspected{host="h2"`, `replayaudit_run_unresolved_cases_ever{run="run"} 111`} {
		if !strings.Contains(n.scrape(), want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestTheCaseOfTheLastStepStaysInStatusAfterABacklogOfEarlierOnes(t *testing.T) {
	n := alone(t)
	n.submit(suspicion(500, 0, 1)...)
	var backlog []*pb.Evidence
	for step := range uint32(110) {
		backlog = append(backlog, suspicion(1+step, 0, 1)...)
	}
	n.submit(backlog...)
	if first := n.status().Runs[0].Unresolved[0]; first.Work.Step != 500 {
		t.Errorf("status begins with step %d", first.Work.Step)
	}
}

func TestAnOperatorsEndCoversTheAttemptsThatHadBegun(t *testing.T) {
	endedAt := time.Now().Add(-time.Hour)
	for _, c := range []struct {
		began              time.Duration
		byOperator, silent bool
	}{{-time.Minute, true, false}, {time.Minute, true, true}, {-time.Minute, false, true}} {
		ended := &pb.Activity{State: pb.Activity_ended, Attempt: 2, Since: timestamppb.New(endedAt), ByOperator: c.byOperator}
		seen := identity.FolderState{Run: "run", Attempt: 1000, Since: endedAt.Add(c.began)}
		if got := server.UnheardAttempt("run", ended, seen, time.Second); (got != nil) != c.silent {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}

func TestACheckpointThatIsPutBackIsFoundBehindManyLostOnes(t *testing.T) {
	t.Parallel()
	n, folder := startNode(t, openLedger(t), server.Config{NoFileChecks: true}), t.TempDir()
	var all []*pb.Checkpoint
	for step := range uint32(13) {
		all = append(all, n.certify(folder, 1+step, pb.Grade_clean))
	}
	n.reportAs("away", all[1:]...)
	n.reportAs("", all[2])
	n.recommends(all[2])
}

func TestABlindAgentPassesTheCheckOfFilesOn(t *testing.T) {
	t.Parallel()
	n := startNode(t, openLedger(t), server.Config{NoFileChecks: true})
	n.certify(t.TempDir(), 1, pb.Grade_clean)
	isAsked := func(agent string, blind bool) bool {
		response, err := n.Submit(t.Context(), &api.SubmitRequest{Run: "run", Agent: agent, Blind: blind})
		fixture.Must(t, err)
		return len(response.Check) > 0
	}
	fixture.Eventually(t, "the first agent has the task", func() bool { return isAsked("first", false) })
	if isAsked("first", true) || !isAsked("second", false) {
		t.Error("the blind agent has kept it")
	}
}

func TestNoAnswerOfAFullLedgerIsFresh(t *testing.T) {
	t.Parallel()
	config, folder := ledger.Config{Dir: t.TempDir(), Log: quiet}, t.TempDir()
	start := func(t *testing.T) *node {
		l, err := ledger.Open(t.Context(), config)
		fixture.Must(t, err)
		t.Cleanup(l.Close)
		return startNode(t, l, server.Config{})
	}
	t.Run("with room", func(t *testing.T) {
		n := start(t)
		if n.certify(folder, 10, pb.Grade_clean); n.status().Stale || !strings.Contains(n.scrape(), "replayaudit_resume_step") {
			t.Error("nothing is recommended")
		}
	})
	config.QuotaBytes = 1024
	n := start(t)
	fixture.Eventually(t, "the ledger is full", func() bool { return n.status().Full })
	listed, err := n.Checkpoints(t.Context(), &api.CheckpointsRequest{Run: "run"})
	fixture.Must(t, err)
	events, err := n.Watch(t.Context(), &api.WatchRequest{Run: "run", After: 1000})
	fixture.Must(t, err)
	if !n.status().Stale || !listed.Stale || !events.Receive() || !events.Msg().Stale || strings.Contains(n.scrape(), "replayaudit_resume_step") {
		t.Error("status, checkpoints, a watch or the metrics are fresh")
	}
	if !strings.Contains(n.scrape(), "replayaudit_ledger_full 1") {
		t.Error("no alert can fire")
	}
}

func TestAWitnessIsBarredOnlyByAnotherRunsEarlierError(t *testing.T) {
	t.Parallel()
	for otherS, want := range map[float64]int{0: 0, 100: 0, 300: 1} {
		n := startNode(t, openLedger(t), server.Config{})
		own, other := fixture.Inquest("run", 30, 2), fixture.Inquest("other", 30, 3)
		other[0].GetClaim().Chip.Serial = own[1].GetClaim().Chip.Serial
		for i := range own {
			own[i].WrittenS, other[i].WrittenS = 200, otherS
		}
		n.submit(other...)
		n.submit(own...)
		if got, err := n.Verdicts(t.Context(), &api.VerdictsRequest{Run: "run"}); err != nil || len(got.Verdicts) != want {
			t.Errorf("with the witness's own error at %v s: %v, %v", otherS, got, err)
		}
	}
}

func TestNoMachineIsClearedInARunThatIsNotKnown(t *testing.T) {
	if _, err := alone(t).Machine(t.Context(), &api.MachineRequest{Machine: "h2", Run: "misspelt"}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Error(err)
	}
}

func TestASuspectIsKeptOutUnderANewHostNameOnThatHostsOwnWord(t *testing.T) {
	for _, run := range []string{"run", "later"} {
		n, chip := startNode(t, openLedger(t), server.Config{}), fixture.Chip("run", 2)
		n.submit(suspicion(7, 2)...)
		id, reports := judge.IDOf("renamed", chip.Serial), fixture.Reports(run, 15, pb.Grade_screened, nil)
		reports[0].GetReport().Lineage.Attempt = 2
		reports[0].Launch = &pb.Launch{FirstAttempt: 2, Chips: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.Serial), id.Host)}
		record := func(machine string) *api.MachineResponse {
			record, err := n.Machine(t.Context(), &api.MachineRequest{Machine: machine, HostOnly: true})
			fixture.Must(t, err)
			return record
		}
		if n.submit(reports...); record("renamed").LoneSuspect {
			t.Error("another host's word keeps it out")
		}
		reports[0].Sender = &pb.Chip{Host: "renamed", Name: "renamed-w0", Serial: "its other chip"}
		if n.submit(reports[0]); !record("renamed").LoneSuspect || record("h0").LoneSuspect {
			t.Fatalf("in run %q it passes, or a healthy host does not", run)
		}
		_, err := n.Repair(t.Context(), &api.RepairRequest{Machine: "renamed", Suspicions: []string{record("renamed").Suspicions[0].Id}, Note: "swapped"})
		if fixture.Must(t, err); record("renamed").LoneSuspect || record("h2").LoneSuspect {
			t.Error("a repair under the new name does not let it back in")
		}
		if n.submit(suspicion(8, 2)...); record("renamed").LoneSuspect || !record("h2").LoneSuspect {
			t.Error("a later suspicion does not go to the host that has the chip by then")
		}
	}
}

func TestVerifyIsOfferedOnlyWhereAProofCanPass(t *testing.T) {
	t.Parallel()
	for job, change := range map[string]func(*pb.Report){
		"provable":           func(*pb.Report) {},
		"audited in mid-run": func(r *pb.Report) { r.Lineage.TakenAsGiven = true },
		"on one device":      func(r *pb.Report) { r.Hosts, r.Chips, r.ChipsCounted = 1, 1, 1 },
	} {
		n, reports := startNode(t, openLedger(t), server.Config{}), fixture.Reports("run", 10, pb.Grade_screened, fixture.Checkpoint(t, t.TempDir(), 10))
		for _, e := range reports {
			change(e.GetReport())
		}
		n.submit(reports...)
		if got := n.newest(pb.Grade_clean).Unproved; got == nil || (got.VerifyCommand != "") != (job == "provable") {
			t.Errorf("a job that is %s gets %v", job, got)
		}
	}
}
func TestTheMetricsSayWhileAJobTrainsOnAWithdrawnStep(t *testing.T) {
	n, dissent := alone(t), fixture.Reports("run", 20, pb.Grade_screened, nil)[0]
	expect := func(value string) {
		t.Helper()
		if !strings.Contains(n.scrape(), `replayaudit_run_withdrawn{run="run"} `+value) {
			t.Error("it is not", value)
		}
	}
	n.certify(t.TempDir(), 20, pb.Grade_screened)
	expect("0")
	dissent.GetReport().Dissent = &pb.Point{Attempt: 1, Step: 15}
	n.submit(dissent)
	expect("1")
	restarted := fixture.Reports("run", 30, pb.Grade_screened, nil)
	l := restarted[0].GetReport().Lineage
	l.Attempt, l.Ancestors = 2, []*pb.Point{{Attempt: 1, Step: 10}}
	n.submit(restarted...)
	expect("0")
}
