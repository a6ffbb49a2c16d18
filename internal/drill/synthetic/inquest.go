package synthetic

import (
	"context"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// As in the library's court.py and inquest.py.
const (
	witnesses     = 4
	panel         = 16
	candidates    = 64
	relays        = 5
	maxDissenters = 480
	oldNewsSteps  = 200
)

// caseFile is the file on one piece of disputed work.
type caseFile struct {
	*pb.CaseFile
	worker    chip // Whose work it is, unless every replica does it.
	accused   []strike
	witnesses []chip
}

func (h *caseFile) replicated() bool {
	return h.Work.Kind == pb.Work_copy || h.Work.Kind == pb.Work_update
}

func (s strike) kind() pb.Work_Kind {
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

func (s strike) spoils() bool { return !s.inReplay && s.output != "evidence" }

// inquest raises the alarms, has witnesses replay, spools the case files, and does as on_named says.
func (j *Job) inquest(ctx context.Context, step int, strikes []strike) (spoiled, stopped bool, err error) {
	spoiled = slices.ContainsFunc(strikes, strike.spoils)
	if j.lineage.Grade == pb.Grade_tainted && step < j.convictionStep+oldNewsSteps {
		strikes = slices.DeleteFunc(strikes, func(s strike) bool { return j.isConvicted(s.chip) })
	}
	if len(strikes) == 0 || j.Audit == "off" {
		return spoiled, false, nil
	}
	caseFiles := j.raiseAlarms(step, strikes)
	j.tell(history.Record{Kind: "alarm", Step: step, Reason: "a self-check failed"})

	accused := map[chip]bool{}
	for _, s := range strikes {
		accused[s.chip] = true
	}
	for _, h := range caseFiles {
		h.witnesses = j.summon(h, accused)
		j.tellReplays("replay_started", h)
	}
	if slices.ContainsFunc(caseFiles, func(h *caseFile) bool { return !h.replicated() }) {
		if err := j.work(ctx, time.Duration(j.ReplayCostSteps*float64(j.stepTime()))); err != nil {
			return false, false, err
		}
	}
	var convicted []string
	unresolved := false
	for _, h := range caseFiles {
		j.hear(h)
		unresolved = unresolved || h.Note != ""
		for _, s := range h.accused {
			if h.Note == "" && !j.isConvicted(s.chip) {
				j.lineage.Convicted = append(j.lineage.Convicted, s.of(j.ID).Serial)
			}
			if h.Note == "" {
				convicted, j.convictionStep = append(convicted, s.name()), step
			}
		}
	}
	j.lineage.Convicted = j.lineage.Convicted[max(0, len(j.lineage.Convicted)-maxConvicted):]
	return j.respond(step, spoiled || unresolved, unresolved, convicted)
}

func (j *Job) raiseAlarms(step int, strikes []strike) (caseFiles []*caseFile) {
	byWork := map[string]*caseFile{}
	for _, s := range strikes {
		if s.onLink() {
			caseFiles = append(caseFiles, j.accuseLinks(step, s)...)
			continue
		}
		h := &caseFile{worker: s.chip, CaseFile: &pb.CaseFile{Work: &pb.Work{Attempt: j.lineage.Attempt, Step: uint32(step), Kind: s.kind()}}}
		if s.inReplay { // It was auditing its neighbour.
			h.worker.host = j.slots[(j.slotOf[s.host]+1)%j.Hosts]
		}
		if !h.replicated() {
			h.Work.Rank = uint32(j.slotOf[h.worker.host]*j.WorkersPerHost + s.index)
		}
		if h.Work.Kind == pb.Work_micro_batch {
			h.Work.Part = uint32(j.draws.IntN(j.MicroBatches))
		}
		h.Work.Inputs = digest(j.lineage.State, h.Work.Kind, h.Work.Rank, s.inReplay)
		if known := byWork[h.Work.Inputs]; known != nil {
			h = known
		} else {
			byWork[h.Work.Inputs], caseFiles = h, append(caseFiles, h)
		}

		claim := j.claim(h, s.chip, s.inReplay)
		claim.Fingerprint = digest(claim.Fingerprint, s.chip)
		if s.inReplay {
			h.Claims = append(h.Claims, j.claim(h, h.worker, false))
			j.tell(history.Record{Kind: "replayed", Step: step, Chip: s.name(), Of: new(h.worker.name())})
		}
		if s.inReplay || s.output != "evidence" {
			claim.Checks, claim.Result = pb.Claim_failed, claim.Fingerprint[:16]
			j.spoolClaim(s.chip, claim)
		}
		if len(h.accused) < maxDissenters {
			h.Claims, h.accused = append(h.Claims, claim), append(h.accused, s)
		}
	}
	return caseFiles
}

// claim is what a sound chip would say.
func (j *Job) claim(h *caseFile, c chip, replay bool) *pb.Claim {
	right := digest(h.Work.Inputs, h.Work.Part)
	return &pb.Claim{Work: h.Work, Chip: c.of(j.ID), Replay: replay, Fingerprint: right, Result: right[:16], Checks: pb.Claim_passed}
}

func (j *Job) spoolClaim(c chip, claim *pb.Claim) {
	j.spool([]int{c.host}, c.index, &pb.Evidence{Body: &pb.Evidence_Claim{Claim: claim}})
}

// summon picks sound chips, each on a host of its own.
func (j *Job) summon(h *caseFile, accused map[chip]bool) (chosen []chip) {
	if len(h.accused) == 0 { // The first accusation of a link needs no replay.
		return nil
	}
	wanted := witnesses
	if h.replicated() {
		wanted = panel
	}
	first, stride := j.draws.IntN(j.Hosts), max(1, j.Hosts/candidates)
	for i := 0; i < min(candidates, j.Hosts) && len(chosen) < wanted; i++ {
		host := j.slots[(first+i*stride)%j.Hosts]
		if host == h.worker.host || host == h.accused[0].host {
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

func (j *Job) tellReplays(kind string, h *caseFile) {
	var of *string
	if !h.replicated() {
		of = new(h.worker.name())
	}
	for _, w := range h.witnesses {
		j.tell(history.Record{Kind: kind, Step: int(h.Work.Step), Chip: w.name(), Of: of})
	}
}

func (j *Job) hear(h *caseFile) {
	j.tellReplays("replayed", h)
	for _, w := range h.witnesses {
		claim := j.claim(h, w, !h.replicated())
		if h.Claims = append(h.Claims, claim); len(h.Links) > 0 {
			claim.Fingerprint = h.Links[0].Sent
		} else {
			j.spoolClaim(w, claim)
		}
	}
	if len(h.witnesses) < 2 && len(h.accused) > 0 {
		h.Note, h.Suspects = "too few hosts to be witnesses", []*pb.Chip{h.accused[0].of(j.ID)}
	}
	j.spool(j.slots[:min(relays, j.Hosts)], 0, &pb.Evidence{Body: &pb.Evidence_CaseFile{CaseFile: h.CaseFile}})
}

func (j *Job) respond(step int, spoiled, unresolved bool, convicted []string) (stillSpoiled, stopped bool, err error) {
	stopped = j.OnNamed == "replace_and_resume" || j.OnNamed == "repair" && unresolved
	mayRescue := orDefault(j.Rescue, true) && j.lineage.Grade != pb.Grade_tainted && j.savedStep != j.step()
	if mayRescue && (stopped || j.step() >= j.rescuedStep+windowSteps) {
		j.rescuedStep, err = j.step(), j.checkpoint(true)
	}
	switch {
	case stopped:
		j.spoolEnd()
		j.tell(history.Record{Kind: "stopped", Step: step}, convicted...)
	case spoiled && j.OnNamed == "repair":
		j.beginAttempt()
		spoiled = false
	}
	return spoiled, stopped, err
}
