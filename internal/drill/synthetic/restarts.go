package synthetic

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// AccusedEvery is the number of starts that have one named chip and one lone suspect.
	AccusedEvery = 25
	// reportsPerCall stands for those that reach a node while one append is under way.
	reportsPerCall = 16
	reporters      = 3
)

// Restart plays one more start as fast as the service takes it, with no agents. The job saves a checkpoint, may have a
// chip accused and repaired, and loses a host for a spare. It returns the hosts of the next start.
//
// Of the hosts' reports it sends only those that could tell the ledger something, in the order in which agents would.
// Only if keep is set does the checkpoint get files.
func (j *Job) Restart(ctx context.Context, service *client.Client, slots []int, keep bool) (next []int, err error) {
	var calls [][][]byte
	j.direct = func(hosts []int, chip int, e *pb.Evidence) {
		o, records := command{Run: j.ID, Chip: chip, Record: encode(e), ListingSlots: listingSlots(e)}, [][]byte{}
		for _, host := range hosts {
			pieces, _ := o.recordOf(host, j.launch)
			records = append(records, slices.Concat(pieces...))
		}
		calls = append(calls, records)
	}
	defer func() { j.direct = nil }()
	if j.lineage == nil {
		j.lineage = j.startLineage()
	}
	j.assignSlots(slots)
	j.beginAttempt()
	beating := j.slots[:min(len(slots), heartbeatHosts)]
	j.spool(beating, 0, j.report(nil))
	j.advance(j.step()+j.checkpointEvery(), false)
	saved, err := j.save(keep)
	if err != nil {
		return nil, err
	}
	report, hosts := j.report(saved), j.hostsWithNews(len(beating))
	j.spool(hosts[:reporters], 0, report)
	for some := range slices.Chunk(hosts[reporters:], reportsPerCall) {
		j.spool(some, 0, report)
	}
	slot := heartbeatHosts + j.rng.IntN(len(slots)-heartbeatHosts)
	isNamed, isSuspect := j.attempts%AccusedEvery == 0, j.attempts%AccusedEvery == AccusedEvery/2
	if isNamed || isSuspect {
		j.accuse(chip{slots[slot], 0}, isNamed)
	}
	if err = j.deliver(ctx, service, calls); err == nil && (isNamed || isSuspect) {
		err = repair(ctx, service, chip{slots[slot], 0}.of(j.ID).Serial)
	}
	next = slices.Clone(slots)
	next[slot] = j.Hosts + int(j.attempts) - 1
	return next, err
}

// hostsWithNews draws the order of the hosts' reports, and keeps the first few, and each that lists a chip for the first time.
func (j *Job) hostsWithNews(heardSlots int) (hosts []int) {
	parts := len(j.launch.Parts)
	isHeard, unheard := make([]bool, parts), max(0, parts-heardSlots)
	for part := range isHeard {
		isHeard[part] = part < heardSlots
	}
	for len(hosts) < reporters || unheard > 0 {
		slot := j.rng.IntN(len(j.slots))
		if !isHeard[slot%parts] {
			isHeard[slot%parts], unheard = true, unheard-1
		} else if len(hosts) >= reporters && !j.ownChipsAreNews(slot, isHeard) || slices.Contains(hosts, j.slots[slot]) {
			continue
		}
		hosts = append(hosts, j.slots[slot])
	}
	return hosts
}

func (j *Job) ownChipsAreNews(slot int, isHeard []bool) bool {
	for index := range j.WorkersPerHost {
		if !isHeard[(slot*j.WorkersPerHost+index)%len(isHeard)] {
			return true
		}
	}
	return false
}

// accuse spools the case of a chip's error in the next step. Without witnesses the chip is its lone suspect.
func (j *Job) accuse(c chip, withWitnesses bool) {
	file := j.raiseAlarms(j.step()+1, []injection{{chip: c, output: "weight_grad"}})[0]
	if withWitnesses {
		file.witnesses = j.chooseWitnesses(file, map[chip]bool{c: true})
		j.lineage.Convicted = append(j.lineage.Convicted[max(0, len(j.lineage.Convicted)+1-maxConvicted):], c.of(j.ID).Serial)
	}
	j.closeCase(file)
}

// deliver makes each call once, and then sends again what is held.
func (j *Job) deliver(ctx context.Context, service *client.Client, calls [][][]byte) error {
	var held [][]byte
	for _, records := range calls {
		response, err := client.Call(ctx, service, apiconnect.AuditClient.Submit, &api.SubmitRequest{Run: j.fullName, Membership: j.membership, Records: records})
		for i, record := range records {
			if err != nil || response.Receipts[i].Outcome != api.Receipt_settled {
				held = append(held, record)
			}
		}
	}
	for records := range slices.Chunk(held, api.MaxRecords/4) {
		if err := settle(ctx, service, &api.SubmitRequest{Run: j.fullName, Membership: j.membership, Records: records}); err != nil {
			return fmt.Errorf("attempt %d of run %s is not settled: %w", j.attempts, j.ID, err)
		}
	}
	return nil
}

func repair(ctx context.Context, service *client.Client, serial string) error {
	m, err := client.Call(ctx, service, apiconnect.AuditClient.Machine, &api.MachineRequest{Machine: serial})
	request := &api.RepairRequest{Machine: serial, Note: "swapped"}
	for _, v := range m.GetVerdicts() {
		request.Verdicts = append(request.Verdicts, v.Id)
	}
	for _, s := range m.GetSuspicions() {
		request.Suspicions = append(request.Suspicions, s.Id)
	}
	if len(request.Verdicts)+len(request.Suspicions) == 0 {
		return cmp.Or(err, fmt.Errorf("the service has nothing against %s", serial))
	}
	_, err = client.Call(ctx, service, apiconnect.AuditClient.Repair, request)
	return err
}
