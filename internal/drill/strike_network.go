package drill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func (e *event) networkFault(v victims) network.Fault {
	if e.Kind == "partition" {
		side := map[string]int{} // From 1; a machine on no side reaches all.
		for i, machines := range v.sides {
			for _, m := range machines {
				side[m.party] = i + 1
			}
		}
		return network.Fault{Cut: true, On: func(from, to string) bool {
			a, b := side[from], side[to]
			return a > 0 && b > 0 && (a < b || a > b && !e.OneWay)
		}}
	}
	struck := map[string]bool{}
	for _, m := range v.machines {
		struck[m.party] = true
	}
	fault := network.Fault{On: func(from, to string) bool { return struck[from] || struck[to] }}
	if e.Kind == "drop_evidence" {
		fault.Drop = e.concerns(v)
	} else {
		fault.Loss, fault.Duplicate, fault.Reorder = e.Loss, e.Duplicate, e.Reorder
		fault.Latency = time.Duration(e.LatencyMs * float64(time.Millisecond))
	}
	return fault
}

// concerns returns a test for the records of the event's run, steps and, if it strikes any, chips.
func (e *event) concerns(v victims) func(*pb.Evidence) bool {
	return func(r *pb.Evidence) bool {
		step := max(r.GetClaim().GetWork().GetStep(), r.GetHearing().GetWork().GetStep(), r.GetReport().GetLineage().GetStep())
		return e.Covers(int(step)) &&
			slices.ContainsFunc(e.jobs, func(j *job) bool { return j.ID == r.Run }) &&
			slices.ContainsFunc(v.machines, func(m machine) bool { return m.chip == "" || m.chip == r.GetSender().GetName() })
	}
}

// redeliver sends records again that agents have sent before, in a drawn order.
func (e *event) redeliver(ctx context.Context, v victims) error {
	service, err := client.New(e.drill.cluster.addresses())
	if err != nil {
		return err
	}
	err = errors.New("no such evidence had been sent")
	for _, j := range e.jobs {
		var records [][]byte
		for _, h := range j.hosts {
			if slices.ContainsFunc(v.machines, func(m machine) bool { return m.host == h || m.node != nil }) {
				records = append(records, h.uplink.Sent(e.concerns(v))...)
			}
		}
		e.draws.Shuffle(len(records), func(a, b int) { records[a], records[b] = records[b], records[a] })
		for batch := range slices.Chunk(records, 32) {
			limited, cancel := context.WithTimeout(ctx, turnPatience)
			for {
				_, err = client.Call(limited, service, apiconnect.AuditClient.Submit, &api.SubmitRequest{Run: j.ID, Records: batch})
				if err == nil || !process.Sleep(limited, pollPeriod) {
					break
				}
			}
			if cancel(); err != nil {
				return err
			}
		}
	}
	return err
}
