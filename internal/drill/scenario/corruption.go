package scenario

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
)

// Corruption is a [[corruption]] table, which describes faulty hardware. Its JSON form is an entry of the
// injector's plan, {"seed": N, "corruptions": [...]}. Where values are listed, the first is the default.
type Corruption struct {
	ID  string `toml:"id" json:"id"`
	Run string `toml:"run" json:"-"`
	// Required: chips (h3w1), hosts (h3, h4..h9), host:all, which includes the spares, or distinct, which takes a new
	// chip each time, on a new host while there is one.
	Worker List[string] `toml:"worker" json:"-"`
	Chips  []string     `toml:"-" json:"chips"`
	// What goes wrong: any, input, activation, nonlinearity, weight_grad, bias_grad, grad_after_evidence,
	// reduction_sum, reduced_grad, optimizer_state, weights, evidence, tally, checkpoint, checker (the audit's own
	// keys), or a message as it is sent (to so many peers) or received.
	Output string `toml:"output" json:"output"`
	// Narrows output to one name in the stand-in's buffers.py, or in a llama to operators that match a pattern.
	Buffer string `toml:"buffer" json:"buffer,omitempty"`
	// written, or at_rest: at a drawn moment between the buffer's last write and its last read.
	When  string `toml:"when" json:"when"`
	Peers int    `toml:"peers" json:"peers,omitempty"`
	// flip, stuck_at_1, zero, swap, stale or cancel.
	Op string `toml:"op" json:"op"`
	// Numbered as in float32, and all by default. One is drawn for each element.
	Bits     List[int64] `toml:"bits" json:"bits,omitempty"`
	Elements int         `toml:"elements" json:"elements"`
	// Which elements: random, smallest, contiguous, stride32 or fixed.
	Pick string `toml:"pick" json:"pick"`
	// It fires in these steps. Or it fires at onset, and then every so many steps, or with the chance in rate. Or it
	// fires count times, evenly from onset to until.
	Steps List[int64] `toml:"steps" json:"steps,omitempty"`
	Onset int64       `toml:"onset" json:"onset,omitempty"`
	Every int64       `toml:"every" json:"every,omitempty"`
	Rate  *float64    `toml:"rate" json:"rate,omitempty"`
	Until int64       `toml:"until" json:"until,omitempty"`
	Count int64       `toml:"count" json:"-"`
	// train, or replay, which is work done to check others. With a replay_rate the default is both.
	During     List[string] `toml:"during" json:"during"`
	ReplayRate *float64     `toml:"replay_rate" json:"replay_rate,omitempty"`
	// What the chip gets when it does the work again: correct, identical or different.
	OnRecompute string `toml:"on_recompute" json:"on_recompute"`

	// Of is the id in the scenario. ID differs from it where "distinct" splits one corruption up.
	Of string `toml:"-" json:"-"`
}

// Rand returns a random number generator for one purpose, derived from the scenario's seed. Each purpose has
// its own stream, so that neither timing nor an added event changes what the others get.
func (s *Scenario) Rand(purpose string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(purpose))
	return rand.New(rand.NewPCG(uint64(s.Seed), h.Sum64()))
}

// Plan lists run r's corruptions as the injector takes them, with random chips chosen and each `count` turned
// into a list of steps.
func (s *Scenario) Plan(r Run) []Corruption {
	plan := []Corruption{}
	rng := s.Rand("plan " + r.ID)
	unused := shuffledChips(r, rng)
	for _, c := range s.Corruptions {
		if !r.Is(c.Run) {
			continue
		}
		c.Of = c.ID
		distinct := slices.Contains(c.Worker, "distinct")
		if c.Count > 0 || distinct {
			c.Steps = c.oneOffs(r, rng)
			c.Onset, c.Every, c.Rate, c.Until = 0, 0, nil, 0
		}
		if !distinct {
			c.Chips, c.Steps = c.chips(r, rng), slices.Compact(c.Steps)
			plan = append(plan, c)
			continue
		}
		for i, step := range c.Steps[:min(len(c.Steps), len(unused))] {
			one := c
			one.ID, one.Chips, one.Steps = fmt.Sprintf("%s.%d", c.ID, i), unused[:1], List[int64]{step}
			plan, unused = append(plan, one), unused[1:]
		}
	}
	return plan
}

// shuffledChips lists a run's chips in a random order that visits every host before it returns to one,
// because a host that was replaced cannot show a second fault.
func shuffledChips(r Run, rng *rand.Rand) []string {
	hosts, first := rng.Perm(r.Hosts), rng.IntN(r.WorkersPerHost)
	var chips []string
	for round := range r.WorkersPerHost {
		for _, host := range hosts {
			chips = append(chips, ChipName(host, (first+host+round)%r.WorkersPerHost))
		}
	}
	return chips
}

// oneOffs lists the steps at which c fires.
func (c Corruption) oneOffs(r Run, rng *rand.Rand) []int64 {
	if len(c.Steps) > 0 {
		return c.Steps
	}
	first, last := max(c.Onset, int64(r.StartStep)+1), cmp.Or(c.Until, int64(r.Steps))
	steps := []int64{first}
	if c.Every == 0 && c.Rate == nil {
		for i := int64(1); i < c.Count; i++ {
			steps = append(steps, first+i*(last-first)/(c.Count-1))
		}
		return steps
	}
	for step := first + 1; step <= last && int64(len(steps)) < cmp.Or(c.Count, maxOneOffs); step++ {
		if c.Every > 0 && (step-first)%c.Every == 0 || c.Rate != nil && rng.Float64() < *c.Rate {
			steps = append(steps, step)
		}
	}
	return steps
}

const maxOneOffs = 1_000_000

func (c Corruption) chips(r Run, rng *rand.Rand) []string {
	var chips []string
	for _, text := range c.Worker {
		var t Target
		_ = t.UnmarshalText([]byte(text)) // Parse has checked it.
		switch t.Pick {
		case "all":
			t.Class, t.Last = Host, r.Hosts+r.SpareHosts-1
		case "any":
			t.First, t.Chip = rng.IntN(r.Hosts), rng.IntN(r.WorkersPerHost)
			t.Last = t.First
		}
		if t.Class == Chip {
			chips = append(chips, ChipName(t.First, t.Chip))
		} else {
			chips = append(chips, r.Chips(t.First, t.Last)...)
		}
	}
	return chips
}

func (s *Scenario) checkCorruption(p *problems, index int) {
	c := &s.Corruptions[index]
	setDefault(&c.ID, fmt.Sprintf("corruption-%d", index+1))
	setDefault(&c.Output, "any")
	setDefault(&c.When, "written")
	setDefault(&c.Op, "flip")
	setDefault(&c.Elements, 1)
	setDefault(&c.Pick, "random")
	setDefault(&c.OnRecompute, "correct")
	if len(c.During) == 0 && c.ReplayRate != nil || slices.Equal(c.During, List[string]{"both"}) {
		c.During = List[string]{"train", "replay"}
	} else if len(c.During) == 0 {
		c.During = List[string]{"train"}
	}

	p.require(!slices.ContainsFunc(s.Corruptions[:index], func(o Corruption) bool { return o.ID == c.ID }), "the id %q is used twice", c.ID)
	p.require(len(s.RunsOf(c.Run)) > 0, "unknown run %q", c.Run)
	p.require(len(c.Worker) > 0, "worker is missing")
	for _, r := range s.RunsOf(c.Run) {
		for _, text := range c.Worker {
			var t Target
			if text == "distinct" {
				p.require(c.Count <= int64(r.Hosts*r.WorkersPerHost), "count = %d is more distinct chips than run %q has", c.Count, r.ID)
			} else if t.UnmarshalText([]byte(text)) != nil || t.Class != Chip && t.Class != Host || !t.ExistsIn(r) {
				p.add("unknown worker %q; use a chip or host of run %q, host:all or distinct", text, r.ID)
			}
		}
	}
	p.oneOf("output", c.Output, "input", "activation", "nonlinearity", "weight_grad", "bias_grad", "grad_after_evidence",
		"reduction_sum", "reduced_grad", "optimizer_state", "weights", "evidence", "tally", "checkpoint", "checker", "received", "sent", "any")
	p.oneOf("when", c.When, "written", "at_rest")
	p.oneOf("op", c.Op, "flip", "stuck_at_1", "zero", "swap", "stale", "cancel")
	p.oneOf("pick", c.Pick, "random", "smallest", "contiguous", "stride32", "fixed")
	p.oneOf("on_recompute", c.OnRecompute, "correct", "identical", "different")
	for _, during := range c.During {
		p.oneOf("during", during, "train", "replay")
	}
	for _, bit := range c.Bits {
		p.within("bits", float64(bit), 0, 31)
	}
	for _, step := range c.Steps {
		p.within("steps", float64(step), 0, unbounded)
	}
	p.within("peers", float64(c.Peers), 0, unbounded)
	p.require(c.Peers == 0 || c.Output == "sent", "peers goes only with output = \"sent\", not %q", c.Output)
	p.within("elements", float64(c.Elements), 1, unbounded)
	p.within("onset", float64(c.Onset), 0, unbounded)
	p.within("every", float64(c.Every), 0, unbounded)
	p.within("count", float64(c.Count), 0, maxOneOffs)
	p.require(c.Until == 0 || c.Until >= c.Onset, "until = %d comes before onset", c.Until)
	if c.Rate != nil {
		p.within("rate", *c.Rate, 0, 1)
	}
	if c.ReplayRate != nil {
		p.within("replay_rate", *c.ReplayRate, 0, 1)
	}
}
