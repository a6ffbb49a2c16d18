package network

import (
	"time"

	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Rule is a fault as plain data, so that processes of synthetic hosts can apply it too.
type Rule struct {
	// Sides, numbered from 1, makes it a partition. A machine on no side reaches all.
	Sides  map[string]int
	OneWay bool
	// Otherwise it acts on all that is sent by or to the machines in Struck.
	Struck                   map[string]bool
	Cut                      bool
	Loss, Duplicate, Reorder float64
	Latency                  time.Duration
	Drop                     *Selection
}

// Selection picks records by run, step and sender.
type Selection struct {
	Runs             map[string]bool
	FromStep, ToStep int             // ToStep is 0 for no limit.
	Chips            map[string]bool // "" stands for all.
}

// Has reports whether the selection includes record r.
func (s *Selection) Has(r *pb.Evidence) bool {
	step := int(max(r.GetClaim().GetWork().GetStep(), r.GetCaseFile().GetWork().GetStep(), r.GetReport().GetLineage().GetStep()))
	return s.Runs[identity.Name(r.Run)] && step >= s.FromStep && (s.ToStep == 0 || step <= s.ToStep) && (s.Chips[""] || s.Chips[r.GetSender().GetName()])
}

// Fault converts the rule to a Fault.
func (r Rule) Fault() Fault {
	if r.Sides != nil {
		return Fault{Cut: true, On: func(from, to string) bool {
			a, b := r.Sides[from], r.Sides[to]
			return a > 0 && b > 0 && (a < b || a > b && !r.OneWay)
		}}
	}
	f := Fault{
		On:  func(from, to string) bool { return r.Struck[from] || r.Struck[to] },
		Cut: r.Cut, Loss: r.Loss, Duplicate: r.Duplicate, Reorder: r.Reorder, Latency: r.Latency,
	}
	if r.Drop != nil {
		f.Drop = r.Drop.Has
	}
	return f
}
