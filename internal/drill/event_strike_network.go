package drill

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// networkRule builds the rule for a partition, net_noise or drop_evidence event.
func (e *event) networkRule(v victims) network.Rule {
	if e.Kind == "partition" {
		rule := network.Rule{Sides: map[string]int{}, OneWay: e.OneWay}
		for i, machines := range v.sides {
			for _, m := range machines {
				rule.Sides[m.netName] = i + 1
			}
		}
		return rule
	}
	rule := network.Rule{Struck: map[string]bool{}}
	for _, m := range v.machines {
		rule.Struck[m.netName] = true
	}
	if e.Kind == "drop_evidence" {
		rule.Drop = e.selection(v)
	} else {
		rule.Loss, rule.Duplicate, rule.Reorder = e.Loss, e.Duplicate, e.Reorder
		rule.Latency = time.Duration(e.LatencyMs * float64(time.Millisecond))
	}
	return rule
}

// selection picks the records that the event applies to, by run, step and chip.
func (e *event) selection(v victims) *network.Selection {
	s := &network.Selection{Runs: map[string]bool{}, FromStep: e.FromStep, ToStep: e.ToStep, Chips: map[string]bool{}}
	for _, j := range e.jobs {
		s.Runs[j.ID] = true
	}
	for _, m := range v.machines {
		s.Chips[m.chip] = true
	}
	return s
}

// redeliver sends records that agents have sent before once more, in random order.
func (e *event) redeliver(ctx context.Context, v victims) error {
	if e.drill.fleet != nil {
		return e.redeliverSynthetic(v)
	}
	service, err := client.New(e.drill.cluster.addresses())
	if err != nil {
		return err
	}
	err = errors.New("no such evidence had been sent")
	for _, j := range e.jobs {
		var records [][]byte
		for _, h := range j.hosts {
			if slices.ContainsFunc(v.machines, func(m machine) bool { return m.host == h || m.node != nil }) {
				records = append(records, h.uplink.Sent(e.selection(v).Has)...)
			}
		}
		e.rng.Shuffle(len(records), func(a, b int) { records[a], records[b] = records[b], records[a] })
		for batch := range slices.Chunk(records, 32) {
			var first pb.Evidence
			if err := proto.Unmarshal(batch[0], &first); err != nil {
				return err
			}
			request := &api.SubmitRequest{Run: first.Run, Membership: first.Membership, Records: batch}
			limited, cancel := context.WithTimeout(ctx, turnTimeout)
			for {
				_, err = client.Call(limited, service, apiconnect.AuditClient.Submit, request)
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
