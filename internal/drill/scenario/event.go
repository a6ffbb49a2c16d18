package scenario

import (
	"fmt"
	"slices"
)

// Event is a fault or a change that the drill stages from outside the product.
type Event struct {
	Kind   string `toml:"kind"`
	Run    string `toml:"run"`
	Target Target `toml:"target"`

	AtStep    *int     `toml:"at_step"`
	At        *Seconds `toml:"at_s"`
	Every     Seconds  `toml:"every_s"`
	UntilStep int      `toml:"until_step"`
	Until     Seconds  `toml:"until_s"`
	On        string   `toml:"on"`
	Of        string   `toml:"of"`
	Delay     Seconds  `toml:"delay_s"`
	For       *Seconds `toml:"for_s"` // Nil: for good.

	Offset    Seconds `toml:"offset_s"`
	CopyAt    Seconds `toml:"copy_at_s"`
	LatencyMs float64 `toml:"latency_ms"`
	Sides     []Side  `toml:"sides"`
	// Cuts one direction only. Off, as a plain partition cuts both; turn it on to drill a node that is heard but
	// cannot hear. Gain not measured; no journal entry.
	OneWay     bool       `toml:"one_way"`
	Loss       float64    `toml:"loss"`
	Duplicate  float64    `toml:"duplicate"`
	Reorder    float64    `toml:"reorder"`
	FromStep   int        `toml:"from_step"`
	ToStep     int        `toml:"to_step"`
	Checkpoint Checkpoint `toml:"checkpoint"`
	DataSeed   *int64     `toml:"data_seed"`
	Anomaly    string     `toml:"anomaly"`
}

// Checkpoint picks one of a run's checkpoints.
type Checkpoint struct {
	Which string // "step", "newest", "oldest" or "newest_clean".
	Step  int
}

// UnmarshalTOML implements toml.Unmarshaler.
func (c *Checkpoint) UnmarshalTOML(value any) error {
	if step, ok := value.(int64); ok && step >= 0 {
		*c = Checkpoint{Which: "step", Step: int(step)}
		return nil
	}
	if c.Which, _ = value.(string); !slices.Contains([]string{"newest", "oldest", "newest_clean"}, c.Which) {
		return fmt.Errorf("unknown checkpoint %v; use a step, newest, oldest or newest_clean", value)
	}
	return nil
}

var (
	machineKinds = []string{"crash", "stall", "power_loss", "clock_skew", "disk_loss", "disk_old", "disk_full", "disk_slow", "disk_rot"}
	networkKinds = []string{"partition", "net_noise", "drop_evidence", "redeliver"}
	jobKinds     = []string{"rollback", "remap_ranks", "data_anomaly", "checkpoint_torn", "checkpoint_rot", "checkpoint_delete"}
)

// Targets lists the target and the members of every side.
func (e Event) Targets() []Target { return append(slices.Concat(e.Sides...), e.Target) }

// IsRandom reports whether chance, and not the scenario's author, decides the event's time or target.
func (e Event) IsRandom() bool {
	return e.Every > 0 || slices.ContainsFunc(e.Targets(), func(t Target) bool { return t.Pick == "any" })
}

// NeedsProxies reports whether any event acts on the links, or listens to them.
func (s *Scenario) NeedsProxies() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool {
		return slices.Contains(networkKinds, e.Kind) || e.Kind == "power_loss" || e.On == "verdict_proposed"
	})
}

func (s *Scenario) checkEvent(p *problems, e *Event) {
	p.oneOf("kind", e.Kind, slices.Concat(machineKinds, networkKinds, jobKinds)...)
	s.checkTrigger(p, e)
	runs := s.RunsOf(e.Run)
	p.require(len(runs) > 0, "unknown run %q", e.Run)

	switch e.Kind {
	case "partition":
		if len(e.Sides) == 0 && e.Target.Class != NoTarget {
			e.Sides = []Side{{e.Target}}
		}
		if len(e.Sides) == 1 {
			e.Sides = append(e.Sides, Side{{Text: "others", Class: Others}})
		}
		empty := func(side Side) bool { return len(side) == 0 }
		p.require(len(e.Sides) > 0 && !slices.ContainsFunc(e.Sides, empty), "a partition needs sides, each with a target")
	case "net_noise", "drop_evidence", "redeliver":
		setDefault(&e.Target, Target{Text: "link:all", Class: Link})
	case "data_anomaly":
		p.oneOf("anomaly", e.Anomaly, "overflow", "loss_spike", "zero_grad", "denormal")
	case "disk_slow":
		setDefault(&e.LatencyMs, 100)
	}
	setDefault(&e.Checkpoint.Which, "newest_clean")
	p.require(e.Target.Class != NoTarget || !slices.Contains(machineKinds, e.Kind), "%s needs a target", e.Kind)
	p.require(e.Target.Class != Others, `"others" belongs in sides`)
	for _, t := range e.Targets() {
		switch t.Class {
		case Node:
			p.require(t.Last < s.Service.Nodes(), "unknown target %q: the %d nodes are numbered from 0", t.Text, s.Service.Nodes())
		case Host, Chip:
			p.require(len(runs) == 0 || slices.ContainsFunc(runs, t.ExistsIn), "unknown target %q: the run has no such machine", t.Text)
		case Culprit:
			p.require(len(s.Corruptions) > 0, "the target culprit needs a corruption")
		}
	}
	p.within("loss", e.Loss, 0, 1)
	p.within("duplicate", e.Duplicate, 0, 1)
	p.within("reorder", e.Reorder, 0, 1)
	p.within("latency_ms", e.LatencyMs, 0, unbounded)
	p.within("copy_at_s", float64(e.CopyAt), 0, unbounded)
	p.within("offset_s", float64(e.Offset), -2*unbounded, 2*unbounded)
}

func (s *Scenario) checkTrigger(p *problems, e *Event) {
	if e.On != "" {
		p.oneOf("on", e.On, "injected", "alarm", "replay_started", "first_replay_done", "verdict_proposed", "verdict_acked", "resumed")
	}
	if e.Of != "" {
		i := slices.IndexFunc(s.Corruptions, func(c Corruption) bool { return c.ID == e.Of })
		p.require(i >= 0, "unknown corruption %q in of", e.Of)
		if i >= 0 {
			setDefault(&e.Run, s.Corruptions[i].Run)
		}
	}
	if e.AtStep == nil && e.At == nil && e.On == "" && e.Every == 0 {
		p.require(e.Kind == "drop_evidence" && e.FromStep+e.ToStep > 0, "say when it happens, with at_step, at_s, every_s or on")
	}
	p.within("every_s", float64(e.Every), 0, unbounded)
	p.within("delay_s", float64(e.Delay), 0, unbounded)
	if e.At != nil {
		p.within("at_s", float64(*e.At), 0, unbounded)
	}
	if e.AtStep != nil {
		p.within("at_step", float64(*e.AtStep), 0, unbounded)
	}
	if e.For != nil {
		p.within("for_s", float64(*e.For), 0, unbounded)
	}
}
