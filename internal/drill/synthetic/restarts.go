package synthetic

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// AccusedEvery is the number of starts that have one named chip and one lone suspect.
	AccusedEvery = 25
	// reportsPerCall stands for those that reach a node while one append is under way.
	reportsPerCall = 16
	reporters      = 3
)

// Sink takes the evidence of restarts.
type Sink interface {
	// Submit may leave records held, unless mustSettle is set.
	Submit(ctx context.Context, request *api.SubmitRequest, mustSettle bool) error
	// Repair answers all that stands against the chip with a serial.
	Repair(ctx context.Context, serial string) error
}

// Service is the Sink of a running service.
type Service struct{ *client.Client }

// Submit implements Sink.
func (s Service) Submit(ctx context.Context, request *api.SubmitRequest, mustSettle bool) error {
	if !mustSettle {
		if _, err := client.Call(ctx, s.Client, apiconnect.AuditClient.Submit, request); err == nil {
			return nil
		}
	}
	return settle(ctx, s.Client, request)
}

// Restart plays one more start as fast as the sink takes it, with no agents. The job saves a checkpoint, may have a
// chip accused and repaired, and loses a host for a spare. It returns the hosts of the next start.
//
// Of the hosts' reports it sends only the first with each part of the list of chips, in the order in which agents would.
// If brief is set, those that come after the certificate have nothing but their part, and no file is written. The
// ledger is the same.
func (j *Job) Restart(ctx context.Context, sink Sink, slots []int, brief bool) (next []int, err error) {
	var calls []func() [][]byte
	j.direct = func(hosts []int, chip int, e *pb.Evidence) {
		o := command{Run: j.ID, Chip: chip, Record: encode(e), ListingSlots: listingSlots(e)}
		for some := range slices.Chunk(hosts, reportsPerCall) {
			calls = append(calls, func() (records [][]byte) {
				for _, host := range some {
					pieces, _ := o.recordOf(host, j.launch)
					records = append(records, slices.Concat(pieces...))
				}
				return records
			})
		}
	}
	defer func() { j.direct = nil }()
	// send makes the calls side by side. A record that is held stays with the judge, so only the last need settle.
	send := func(mustSettle bool) {
		var all errgroup.Group
		for _, records := range calls {
			all.Go(func() error {
				return sink.Submit(ctx, &api.SubmitRequest{Run: j.fullName, Membership: j.membership, Records: records()}, mustSettle)
			})
		}
		calls, err = nil, cmp.Or(err, all.Wait())
	}
	if j.lineage == nil {
		j.lineage = j.startLineage()
	}
	j.assignSlots(slots)
	j.beginAttempt()
	beating := j.slots[:min(len(slots), heartbeatHosts)]
	j.spool(beating, 0, j.report(nil))
	send(false)
	j.advance(j.step()+j.checkpointEvery(), false)
	saved, unsaved := j.save(!brief)
	if unsaved != nil {
		return nil, unsaved
	}
	report, hosts := j.report(saved), j.hostsWithNews(len(beating))
	j.spool(hosts[:reporters], 0, report)
	send(len(hosts) == reporters)
	if rest := hosts[reporters:]; len(rest) > 0 {
		if l := j.lineage; brief {
			report.GetReport().Checkpoint.Files, report.GetReport().Lineage = nil, &pb.Lineage{Attempt: l.Attempt, Step: l.Step, State: l.State, Grade: l.Grade}
		}
		j.spool(rest[1:], 0, report)
		send(false)
		j.spool(rest[:1], 0, report)
		send(true)
	}
	slot := heartbeatHosts + j.rng.IntN(len(slots)-heartbeatHosts)
	isNamed, isSuspect := j.attempts%AccusedEvery == 0, j.attempts%AccusedEvery == AccusedEvery/2
	if isNamed || isSuspect {
		j.accuse(chip{slots[slot], 0}, isNamed)
		if send(true); err == nil {
			err = sink.Repair(ctx, chip{slots[slot], 0}.of(j.ID).Serial)
		}
	}
	for ; len(j.onDisk) > j.checkpointsKept(); j.onDisk = j.onDisk[1:] {
		err = cmp.Or(err, os.RemoveAll(j.onDisk[0].path))
	}
	next = slices.Clone(slots)
	next[slot] = j.Hosts + int(j.attempts) - 1
	return next, err
}

// hostsWithNews draws the order of the hosts' reports, and keeps the first few, and the first with each part.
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
		} else if len(hosts) >= reporters || slices.Contains(hosts, j.slots[slot]) {
			continue
		}
		hosts = append(hosts, j.slots[slot])
	}
	return hosts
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

// Repair implements Sink.
func (s Service) Repair(ctx context.Context, serial string) error {
	service := s.Client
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
	for range 100 { // As the command does, since another run's repair may come first.
		if _, err = client.Call(ctx, service, apiconnect.AuditClient.Repair, request); err == nil || !process.Sleep(ctx, 20*time.Millisecond) {
			break
		}
	}
	return err
}
