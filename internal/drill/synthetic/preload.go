package synthetic

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Preload puts the run's history up to start_step into the ledger, through the ordinary API of service, and
// returns the lines that a trainer would have printed. slots are the numbers of the job's hosts. The next
// Step goes on from there. Only the newest checkpoints get files.
//
// The restarts are spread evenly over the checkpoints. At each, the first host leaves and another joins at the end, so
// that every rank moves.
func (j *Job) Preload(ctx context.Context, slots []int, service *client.Client) (lines []history.Record, err error) {
	var hosts []int
	for gone := range j.Restarts {
		hosts = append(hosts, j.Hosts+j.SpareHosts+gone)
	}
	hosts = append(hosts, slots...)
	j.lineage, j.rescuedStep = j.startLineage(), -windowSteps
	every, keep := j.checkpointEvery(), cmp.Or(j.checkpointsKept(), 4)
	out := loader{service: service, job: j}
	for step := 0; step <= j.StartStep && out.err == nil; step += every {
		var parts [][]byte
		if restarts := max(step/every-1, 0) * j.Restarts / max(j.StartStep/every-1, 1); int(j.attempts) <= restarts {
			j.slots = hosts[j.attempts:][:j.Hosts]
			lines = append(lines, j.nextAttempt())
			parts = j.launchParts(j.slots)
		}
		j.advance(step, false)
		c, err := j.save(step+keep*every > j.StartStep)
		if err != nil {
			return nil, err
		}
		lines = append(lines, history.Record{Kind: "checkpoint", Attempt: int(j.attempts), Step: step, Path: c.Path})
		out.report(ctx, c, parts)
	}
	if out.flush(ctx); out.err != nil {
		return nil, fmt.Errorf("cannot load the history of run %s: %w", j.ID, out.err)
	}
	j.assignSlots(slots)
	j.advance(j.StartStep, false)
	return lines, nil
}

// loader submits records in large calls.
type loader struct {
	service *client.Client
	job     *Job
	records [][]byte
	bytes   int
	err     error
}

// report has just enough hosts report a checkpoint: three, or one for each part of a new launch.
func (l *loader) report(ctx context.Context, c *pb.Checkpoint, parts [][]byte) {
	const reporters, recordsPerCall = 3, 144
	j, e := l.job, l.job.report(c)
	e.Run = j.fullName
	shared := encode(e)
	for slot, host := range j.slots[:min(max(reporters, len(parts)), j.Hosts)] {
		record := append(encode(&pb.Evidence{Sender: chip{host: host}.of(j.ID)}), shared...)
		if len(parts) > 0 {
			record = append(record, parts[slot%len(parts)]...)
		}
		if l.records, l.bytes = append(l.records, record), l.bytes+len(record); len(l.records) == recordsPerCall || l.bytes > api.MaxRecordBytes {
			l.flush(ctx)
		}
	}
	if len(parts) > 0 { // A real job's starts are minutes apart.
		l.flush(ctx)
	}
}

// flush submits the records repeatedly until all are settled.
func (l *loader) flush(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request := &api.SubmitRequest{Run: l.job.fullName, Membership: l.job.membership, Records: l.records}
	for l.records, l.bytes = nil, 0; l.err == nil && len(request.Records) > 0; {
		response, err := client.Call(ctx, l.service, apiconnect.AuditClient.Submit, request)
		if err == nil && !slices.ContainsFunc(response.Receipts, func(r *api.Receipt) bool { return r.Outcome != api.Receipt_settled }) {
			return
		}
		if !process.Sleep(ctx, 20*time.Millisecond) {
			l.err = cmp.Or(err, ctx.Err())
		}
	}
}
