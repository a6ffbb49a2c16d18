package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Run is a [[run]] table: one training job. It needs hosts and steps. Where values are listed, the first is the default.
//
// Its JSON form is the trainer's JOB.json, which also takes folder, data_seed, anomalies (from step to kind) and
// fleet (the prefix of serials).
type Run struct {
	ID string `toml:"id" json:"id"`
	// 2 makes the copies ID-0 and ID-1. In other tables, run may name one copy, or all by their id.
	Count          int `toml:"count" json:"-"`
	Hosts          int `toml:"hosts" json:"hosts"`
	WorkersPerHost int `toml:"workers_per_host" json:"workers_per_host"`
	// Spares let a run go on without a named host. None by default, as not every drill names one; give some to those
	// that do. Gain not measured; no journal entry.
	SpareHosts int `toml:"spare_hosts" json:"-"`
	// One process for each host, and not for each chip.
	// Saves processes. Off, as a chip then cannot fail alone. Turn it on to fit many chips on one machine. Gain not
	// measured; no journal entry.
	Pack bool `toml:"pack" json:"-"`
	// The last step's number. Steps count from 1, and checkpoint N holds the state after step N.
	Steps        int    `toml:"steps" json:"steps"`
	MicroBatches int    `toml:"micro_batches" json:"micro_batches,omitempty"`
	ModelSeed    *int64 `toml:"model_seed" json:"model_seed,omitempty"`
	// 100 by default.
	MaxStepsPerS *float64 `toml:"max_steps_per_s" json:"max_steps_per_s,omitempty"`
	Width        int      `toml:"width" json:"width,omitempty"`
	Layers       int      `toml:"layers" json:"layers,omitempty"`
	Rows         int      `toml:"rows" json:"rows,omitempty"`
	// Any of momentum, dropout, grad_clip and uneven_batches; none by default.
	// This and the trainer's other switches below are explained in python/replayaudit/standin/config.py.
	Features List[string] `toml:"features" json:"features,omitempty"`
	// standin or llama. A llama needs `make torch`, and accept = "screened".
	Workload string `toml:"workload" json:"workload"`
	Dtype    string `toml:"dtype" json:"dtype"`
	// For a llama: ddp, fsdp, hsdp, tp, pp, fsdp+tp or ep.
	Parallel string `toml:"parallel" json:"parallel"`
	// For a llama: dense or moe.
	Model string `toml:"model" json:"model"`
	// For a llama: float or float8.
	Arithmetic string `toml:"arithmetic" json:"arithmetic"`
	// For a llama: torch.compile, activation checkpointing, and the screen's level.
	Compile   bool   `toml:"compile" json:"compile"`
	Recompute bool   `toml:"recompute" json:"recompute"`
	Level     string `toml:"level" json:"level,omitempty"`
	// sockets, or torch, which needs `make torch`.
	Exchange string `toml:"exchange" json:"exchange"`
	// full; replay, which has no self-check; or off, which runs no audit code and no agents.
	Audit string `toml:"audit" json:"audit"`
	// 0.05 by default with replay. At 1, the stand-in's checkpoints can be clean without the self-check.
	ReplayShare *float64 `toml:"replay_share" json:"replay_share,omitempty"`
	// The lowest grade to resume from: clean, screened or sampled. The drill accepts a doubtful checkpoint, but no
	// withdrawn one.
	Accept          string `toml:"accept" json:"-"`
	CheckpointEvery *int   `toml:"checkpoint_every" json:"checkpoint_every,omitempty"`
	CheckpointKeep  *int   `toml:"checkpoint_keep" json:"checkpoint_keep,omitempty"`
	Rescue          *bool  `toml:"rescue" json:"rescue,omitempty"`
	// honour_pin, or newest, which blindly deletes the oldest checkpoint.
	Retention string `toml:"retention" json:"retention"`
	// replace_and_resume, which also replaces a lone suspect that stopped the job; continue, tainted; or repair. If a
	// repairing job stops twice with no progress, its named hosts are replaced.
	OnNamed string `toml:"on_named" json:"on_named"`
	// rejoin; resume_recommended, which restarts the whole job; or resume_by_itself, with which a llama chooses its
	// own checkpoint.
	OnWorkerLoss string `toml:"on_worker_loss" json:"on_worker_loss"`
	// For synthetic hosts: a step's time, how many steps and restarts are in the ledger beforehand, and how many
	// steps' time a replay takes.
	Step            Seconds `toml:"step_s" json:"-"`
	StartStep       int     `toml:"start_step" json:"-"`
	Restarts        int     `toml:"restarts" json:"-"`
	ReplayCostSteps float64 `toml:"replay_cost_steps" json:"-"`

	table string // The id as the file has it, which all copies share.
}

// Exact reports whether every step is verified bit for bit, so that all four promises hold in full.
func (r Run) Exact() bool {
	replaysAll := r.ReplayShare != nil && *r.ReplayShare == 1
	return r.Workload != "llama" && (r.Audit == "full" || r.Audit == "replay" && replaysAll)
}

// UsesTorch reports whether the workers meet in torch.distributed, where a lost one cannot rejoin.
func (r Run) UsesTorch() bool { return r.Workload == "llama" || r.Exchange == "torch" }

// Pace is the most steps that the run takes in a second.
func (r Run) Pace() float64 {
	if r.MaxStepsPerS == nil {
		return 100
	}
	return *r.MaxStepsPerS
}

// Chips lists the chips of the hosts first to last.
func (r Run) Chips(first, last int) []string {
	var chips []string
	for host := first; host <= last; host++ {
		for chip := range r.WorkersPerHost {
			chips = append(chips, ChipName(host, chip))
		}
	}
	return chips
}

// HostName is a name such as "h3".
func HostName(host int) string { return "h" + strconv.Itoa(host) }

// ChipName is a name such as "h3w1".
func ChipName(host, chip int) string { return HostName(host) + "w" + strconv.Itoa(chip) }

// HostOf is the name of a chip's host.
func HostOf(chip string) string {
	host, _, _ := strings.Cut(chip, "w")
	return host
}

// RunsOf lists the runs that a `run` key means: one run, all copies of one, or, if it is empty, all.
func (s *Scenario) RunsOf(id string) []Run {
	var runs []Run
	for _, r := range s.Runs {
		if r.Is(id) {
			runs = append(runs, r)
		}
	}
	return runs
}

// Is reports whether a `run` key with this value includes r.
func (r Run) Is(id string) bool { return id == "" || id == r.ID || id == r.table }

var runID = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,119}$`)

func (s *Scenario) checkRuns(p *problems) {
	p.require(len(s.Runs) > 0, "there is no [[run]]")
	tables := s.Runs
	s.Runs = nil
	for i, r := range tables {
		p.table = fmt.Sprintf("run %d: ", i+1)
		r.check(p)
		r.table = r.ID
		for n := range min(max(r.Count, 1), maxCopies) {
			if r.Count > 0 {
				r.ID = fmt.Sprintf("%s-%d", r.table, n)
			}
			p.require(!slices.ContainsFunc(s.Runs, func(o Run) bool { return o.ID == r.ID }), "the id %q is used twice", r.ID)
			s.Runs = append(s.Runs, r)
		}
	}
}

const maxCopies = 10_000

func (r *Run) check(p *problems) {
	setDefault(&r.WorkersPerHost, 1)
	setDefault(&r.Workload, "standin")
	setDefault(&r.Exchange, "sockets")
	setDefault(&r.Audit, "full")
	setDefault(&r.Accept, "clean")
	setDefault(&r.Retention, "honour_pin")
	setDefault(&r.OnNamed, "replace_and_resume")
	setDefault(&r.OnWorkerLoss, "rejoin")
	setDefault(&r.Dtype, "float32")
	setDefault(&r.Parallel, "ddp")
	setDefault(&r.Model, "dense")
	setDefault(&r.Arithmetic, "float")
	r.Pack = r.Pack && !r.UsesTorch() // torch.distributed needs a process for each chip.

	p.require(runID.MatchString(r.ID), "id %q must be made of letters, digits, '.', '_' and '-'", r.ID)
	p.within("count", float64(r.Count), 0, maxCopies)
	p.within("hosts", float64(r.Hosts), 1, 1<<20)
	p.within("workers_per_host", float64(r.WorkersPerHost), 1, 1024)
	p.within("spare_hosts", float64(r.SpareHosts), 0, 1<<20)
	p.within("steps", float64(r.Steps), 1, unbounded)
	p.within("micro_batches", float64(r.MicroBatches), 0, unbounded)
	p.within("width", float64(r.Width), 0, unbounded)
	p.within("layers", float64(r.Layers), 0, unbounded)
	p.within("rows", float64(r.Rows), 0, unbounded)
	if r.Pace() == 0 { // No limit.
		r.MaxStepsPerS = new(unbounded)
	}
	p.within("max_steps_per_s", r.Pace(), 0, unbounded)
	p.within("step_s", float64(r.Step), 0, unbounded)
	p.within("start_step", float64(r.StartStep), 0, unbounded)
	p.require(r.Restarts == 0 || r.Restarts > 0 && r.CheckpointEvery != nil && r.Restarts < r.StartStep/max(*r.CheckpointEvery, 1),
		"restarts needs checkpoint_every, and more checkpoints than restarts before start_step")
	if r.ReplayShare != nil {
		p.within("replay_share", *r.ReplayShare, 0, 1)
	}
	for _, feature := range r.Features {
		p.oneOf("feature", feature, "momentum", "dropout", "grad_clip", "uneven_batches")
	}
	p.oneOf("workload", r.Workload, "standin", "llama")
	p.oneOf("dtype", r.Dtype, "float32", "bfloat16", "float16")
	p.oneOf("parallel", r.Parallel, "ddp", "fsdp", "hsdp", "tp", "pp", "fsdp+tp", "ep")
	p.oneOf("model", r.Model, "dense", "moe")
	p.oneOf("arithmetic", r.Arithmetic, "float", "float8")
	if r.Level != "" {
		p.oneOf("level", r.Level, "light", "standard", "full")
	}
	p.require(r.Parallel != "ep" || r.Model == "moe", "parallel = \"ep\" spreads experts, so it needs model = \"moe\"")
	p.require(r.Workload == "llama" || !r.Compile && !r.Recompute && r.Model == "dense" && r.Arithmetic == "float" && r.Level == "",
		"compile, recompute, model, arithmetic and level go only with workload = \"llama\"")
	p.oneOf("exchange", r.Exchange, "sockets", "torch")
	p.oneOf("audit", r.Audit, "off", "replay", "full")
	p.oneOf("accept", r.Accept, "clean", "screened", "sampled")
	p.oneOf("retention", r.Retention, "honour_pin", "newest")
	p.oneOf("on_named", r.OnNamed, "continue", "repair", "replace_and_resume")
	p.oneOf("on_worker_loss", r.OnWorkerLoss, "rejoin", "resume_recommended", "resume_by_itself")
	p.require(r.OnWorkerLoss != "resume_by_itself" || r.Workload == "llama", "only a llama can resume by itself")
}
