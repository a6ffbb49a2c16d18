package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// launch tells the service which chips the run has.
func (r loggedRun) launch(chips ...*pb.Chip) {
	reports, listed := fixture.Reports("run", 50, pb.Grade_screened, nil), &pb.Launch{FirstAttempt: 1}
	for _, chip := range chips {
		id := judge.IDOf(chip.Host, chip.Serial).Packed()
		listed.Chips = append(listed.Chips, id[:]...)
	}
	for _, e := range reports {
		e.Launch = listed
	}
	r.write(reports...)
	r.drain()
}

// clear records a look back that has matched all of a chip's steps.
func (r loggedRun) clear(chip *pb.Chip) {
	found := &pb.LookBack{Id: chip.Name, Chip: chip, GradientsMatched: []*pb.Stretch{{Attempt: 1, Through: 50}}, Replayers: spares("s0")}
	_, err := client.Node(r.addresses[0]).RecordLookBack(r.t.Context(), &api.RecordLookBackRequest{Run: r.job("run").Run, LookBack: found})
	fixture.Must(r.t, err)
}

// swap gives the records of h2's chip to another.
func swap(records []*pb.Evidence, chip *pb.Chip) []*pb.Evidence {
	for _, e := range records {
		for _, each := range slices.Concat(e.GetCaseFile().GetSuspects(), []*pb.Chip{e.Sender, e.GetClaim().GetChip()}) {
			if each.GetHost() == "h2" {
				each.Name, each.Serial = chip.Name, chip.Serial
			}
		}
	}
	return records
}

func TestNoLookBackClearsAChipWhoseSumsAnotherRunHasCaught(t *testing.T) {
	t.Parallel()
	r, chip := startLoggedRun(t), fixture.Chip("run", 2)
	r.launch(chip)
	r.name(2).clear(chip)
	expect(t, "resume run --accept screened"+r.service, 0, r.paths[50]+"\n")
	records := swap(untraced("other", 5, 2), chip)
	records[0].GetCaseFile().Doubts = []*pb.Doubt{{Chip: chip, At: &pb.Point{Attempt: 1, Step: 5}, FirstAttempt: 1, LastPassedSample: &pb.Point{Attempt: 1}}}
	r.write(records...)
	r.drain()
	expect(t, "resume run --accept screened"+r.service, exitFinding, "DOUBTFUL")
	expect(t, "status run"+r.service, exitFinding, "outside the chip's gradients")
}

func TestAFaultyCPUPutsTheOtherProcessesOfItsHostInDoubt(t *testing.T) {
	t.Parallel()
	for _, finding := range []string{"named in run", "named in other", "suspected in run", "suspected in other"} {
		t.Run(finding, func(t *testing.T) {
			t.Parallel()
			r, words, cpus := startLoggedRun(t), strings.Fields(finding), []*pb.Chip{}
			for n := range 2 {
				cpus = append(cpus, &pb.Chip{Host: "h2", Name: fmt.Sprint("h2/cpu", n), Serial: fmt.Sprint("h2/cpu", n)})
			}
			r.launch(cpus...)
			records := fixture.Inquest(words[2], 51, 2)
			if words[0] == "suspected" {
				records = untraced(words[2], 51, 2)
			}
			r.write(swap(records, cpus[0])...)
			r.awaitStatus("DOUBTFUL")
			r.clear(cpus[0])
			expect(t, "resume run --accept screened"+r.service, exitFinding, "the CPU of h2")
			r.clear(cpus[1])
			expect(t, "resume run --accept screened"+r.service, 0, r.paths[50]+"\n")
		})
	}
}

func TestStatusSaysWhatAScoreMeansForRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	reports := fixture.Reports("run", 10, pb.Grade_screened, fixture.Checkpoint(t, c.dir, 10))
	for _, e := range reports {
		e.Log = &pb.LogState{On: true, ScoredStep: 5}
	}
	c.write(reports...)
	c.drain()
	expect(t, "status run"+c.service, 0, "as after step 5", "REPLAYAUDIT_EVALUATIONS_ONLY_REPORTED=1")
}

func TestAFailedHostTestOutlastsItsRunsFolderAndTheNode(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, everyStep("erred-")...).name(2)
	expect(t, r.testHost("h2", "h2"), exitFinding, "Host h2 FAILED")
	folder := r.job("run").Membership.Folder
	fixture.Must(t, os.Rename(folder, folder+".archived"))
	kill(r.nodes[0])
	r.start(0)
	r.leader(0)
	expect(t, "repair h2w0 --note mended"+r.service, exitFinding, "nothing was recorded", "Host h2 FAILED")
	node := client.Node(r.addresses[0])
	record, err := node.Machine(t.Context(), &api.MachineRequest{Machine: "h2"})
	fixture.Must(t, err)
	_, err = node.Repair(t.Context(), &api.RepairRequest{Machine: "h2", Note: "mended", Verdicts: []string{record.Verdicts[0].Id}})
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a direct call got %v", err)
	}
}
