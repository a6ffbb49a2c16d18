package synthetic

import (
	"context"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// These match the library's constants in python/replayaudit/replay.
const (
	witnesses     = 4
	panel         = 16
	candidates    = 64
	relays        = 5
	maxDissenters = 480
	oldNewsSteps  = 200
)

// caseFile is a case file under construction, and the chips involved in it.
type caseFile struct {
	*pb.CaseFile
	worker    chip // Whose work it is, unless every replica does it.
	accused   []injection
	witnesses []chip
}

// replicated reports whether the work is of a kind that every replica does.
func (file *caseFile) replicated() bool {
	return file.Work.Kind == pb.Work_copy || file.Work.Kind == pb.Work_update
}

func (s injection) kind() pb.Work_Kind {
	switch {
	case s.inReplay:
	case s.output == "grad_after_evidence":
		return pb.Work_gradient
	case s.output == "reduction_sum":
		return pb.Work_hop
	case s.output == "reduced_grad":
		return pb.Work_copy
	case s.output == "weights", s.output == "optimizer_state":
		return pb.Work_update
	}
	return pb.Work_micro_batch
}

func (s injection) spoils() bool { return !s.inReplay && s.output != "evidence" }

// inquest simulates the workers' response to a step's injections: it raises the alarms, has witnesses replay,
// spools the case files, and does what on_named says.
func (j *Job) inquest(ctx context.Context, step int, injections []injection) (spoiled, stopped bool, err error) {
	spoiled = slices.ContainsFunc(injections, injection.spoils)
	if j.lineage.Grade == pb.Grade_tainted && step < j.convictionStep+oldNewsSteps {
		injections = slices.DeleteFunc(injections, func(s injection) bool { return j.isConvicted(s.chip) })
	}
	if len(injections) == 0 || j.Audit == "off" {
		return spoiled, false, nil
	}
	caseFiles := j.raiseAlarms(step, injections)
	j.emit(history.Record{Kind: "alarm", Step: step, Reason: "a self-check failed"})

	accused := map[chip]bool{}
	for _, s := range injections {
		accused[s.chip] = true
	}
	for _, file := range caseFiles {
		file.witnesses = j.chooseWitnesses(file, accused)
		j.emitReplays("replay_started", file)
	}
	if slices.ContainsFunc(caseFiles, func(file *caseFile) bool { return !file.replicated() }) {
		if err := j.work(ctx, time.Duration(j.ReplayCostSteps*float64(j.stepTime()))); err != nil {
			return false, false, err
		}
	}
	var convicted []string
	unresolved := false
	for _, file := range caseFiles {
		j.closeCase(file)
		unresolved = unresolved || file.Note != ""
		for _, s := range file.accused {
			if file.Note == "" && !j.isConvicted(s.chip) {
				j.lineage.Convicted = append(j.lineage.Convicted, s.of(j.ID).Serial)
			}
			if file.Note == "" {
				convicted, j.convictionStep = append(convicted, s.name()), step
			}
		}
	}
	j.lineage.Convicted = j.lineage.Convicted[max(0, len(j.lineage.Convicted)-maxConvicted):]
	return j.respond(step, spoiled || unresolved, unresolved, convicted)
}

// raiseAlarms opens a case file for each piece of corrupted work, and spools the claims whose checks fail.
func (j *Job) raiseAlarms(step int, injections []injection) (caseFiles []*caseFile) {
	byWork := map[string]*caseFile{}
	for _, s := range injections {
		if s.onLink() {
			caseFiles = append(caseFiles, j.accuseLinks(step, s)...)
			continue
		}
		file := &caseFile{worker: s.chip, CaseFile: &pb.CaseFile{Work: &pb.Work{Attempt: j.lineage.Attempt, Step: uint32(step), Kind: s.kind()}}}
		if s.inReplay { // It was auditing its neighbour.
			file.worker.host = j.slots[(j.slotOf[s.host]+1)%j.Hosts]
		}
		if !file.replicated() {
			file.Work.Rank = uint32(j.slotOf[file.worker.host]*j.WorkersPerHost + s.index)
		}
		if file.Work.Kind == pb.Work_micro_batch {
			file.Work.Part = uint32(j.rng.IntN(j.MicroBatches))
		}
		file.Work.Inputs = digest(j.lineage.State, file.Work.Kind, file.Work.Rank, s.inReplay)
		if known := byWork[file.Work.Inputs]; known != nil {
			file = known
		} else {
			byWork[file.Work.Inputs], caseFiles = file, append(caseFiles, file)
		}

		claim := j.claim(file, s.chip, s.inReplay)
		claim.Fingerprint = digest(claim.Fingerprint, s.chip)
		if s.inReplay {
			file.Claims = append(file.Claims, j.claim(file, file.worker, false))
			j.emit(history.Record{Kind: "replayed", Step: step, Chip: s.name(), Of: new(file.worker.name())})
		}
		if s.inReplay || s.output != "evidence" {
			claim.Checks, claim.Result = pb.Claim_failed, claim.Fingerprint[:16]
			j.spoolClaim(s.chip, claim)
		}
		if len(file.accused) < maxDissenters {
			file.Claims, file.accused = append(file.Claims, claim), append(file.accused, s)
		}
	}
	return caseFiles
}

// claim returns what a healthy chip would claim.
func (j *Job) claim(file *caseFile, c chip, replay bool) *pb.Claim {
	right := digest(file.Work.Inputs, file.Work.Part)
	return &pb.Claim{Work: file.Work, Chip: c.of(j.ID), Replay: replay, Fingerprint: right, Result: right[:16], Checks: pb.Claim_passed}
}

func (j *Job) spoolClaim(c chip, claim *pb.Claim) {
	if !j.isPyTorch() {
		j.spool([]int{c.host}, c.index, &pb.Evidence{Body: &pb.Evidence_Claim{Claim: claim}})
	}
}

// chooseWitnesses picks healthy chips, each on a different host.
func (j *Job) chooseWitnesses(file *caseFile, accused map[chip]bool) (chosen []chip) {
	if len(file.accused) == 0 { // A link's case has no replays.
		return nil
	}
	wanted := witnesses
	if file.replicated() {
		wanted = panel
	}
	first, stride := j.rng.IntN(j.Hosts), max(1, j.Hosts/candidates)
	for i := 0; i < min(candidates, j.Hosts) && len(chosen) < wanted; i++ {
		host := j.slots[(first+i*stride)%j.Hosts]
		if host == file.worker.host || host == file.accused[0].host {
			continue
		}
		for index := range j.WorkersPerHost {
			if c := (chip{host, index}); !accused[c] && !j.isConvicted(c) {
				chosen = append(chosen, c)
				break
			}
		}
	}
	return chosen
}

func (j *Job) emitReplays(kind string, file *caseFile) {
	var of *string
	if !file.replicated() {
		of = new(file.worker.name())
	}
	for _, w := range file.witnesses {
		j.emit(history.Record{Kind: kind, Step: int(file.Work.Step), Chip: w.name(), Of: of})
	}
}

// closeCase adds the witnesses' claims, and has several hosts spool the case file.
func (j *Job) closeCase(file *caseFile) {
	j.emitReplays("replayed", file)
	for _, w := range file.witnesses {
		claim := j.claim(file, w, !file.replicated())
		file.Claims = append(file.Claims, claim)
		j.spoolClaim(w, claim)
	}
	if len(file.witnesses) < 2 && len(file.accused) > 0 {
		file.Note, file.Suspects = "too few hosts to be witnesses", []*pb.Chip{file.accused[0].of(j.ID)}
	}
	if j.isPyTorch() {
		j.castDoubts(file)
	}
	j.spool(j.slots[:min(relays, j.Hosts)], 0, &pb.Evidence{Body: &pb.Evidence_CaseFile{CaseFile: file.CaseFile}})
}

// respond writes a rescue checkpoint if one is due, and then stops, repairs or continues.
func (j *Job) respond(step int, spoiled, unresolved bool, convicted []string) (stillSpoiled, stopped bool, err error) {
	stopped = j.OnNamed == "replace_and_resume" || j.OnNamed == "repair" && unresolved
	mayRescue := orDefault(j.Rescue, true) && j.lineage.Grade != pb.Grade_tainted && j.savedStep != j.step()
	if mayRescue && (stopped || j.step() >= j.rescuedStep+windowSteps) {
		j.rescuedStep, err = j.step(), j.checkpoint(true)
	}
	switch {
	case stopped:
		j.spoolEnd()
		j.emit(history.Record{Kind: "stopped", Step: step}, convicted...)
	case spoiled && j.OnNamed == "repair":
		j.beginAttempt()
		spoiled = false
	}
	return spoiled, stopped, err
}
