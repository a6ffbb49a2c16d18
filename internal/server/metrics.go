package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/incident"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	scrapeTimeout = 4 * time.Second
	maxScrapes    = 8
)

// metricsHandler computes the metrics when it is scraped, so that judging pays nothing for them. Every node
// gives the same figures for the runs, so an alert does not depend on one node staying up.
func (s *server) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

type metrics struct{ *server }

// Describe sends nothing, which makes this an unchecked collector: Collect may then vary the labels.
func (metrics) Describe(chan<- *prometheus.Desc) {}

func (s metrics) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(s.alive, scrapeTimeout)
	defer cancel()
	status, err := s.statusOfRuns(ctx, &api.StatusRequest{})
	if err != nil {
		status = s.nodeStatus(true)
	}
	node := gauges{out: out}
	node.flag("ready", "This node is caught up and in touch with a majority.", !status.Stale)
	node.flag("ledger_full", "The ledger may refuse evidence, for its quota or a full disk.", s.mayMissEvidence())
	node.flag("leader", "This node judges.", s.leader.Load().here)
	node.set("shed_calls_ever", "Calls with reports, or for feedback, that this node has told to wait since it started.", float64(s.shedCalls.Load()))
	node.set("ledger_nodes", "The size of the cluster.", float64(len(status.Members)))
	node.set("ledger_size_bytes", "The size of this node's copy of the ledger.", status.LedgerMib*(1<<20))
	node.set("ledger_quota_bytes", "The size beyond which this node records nothing.", float64(s.ledger.Status().QuotaBytes))
	for _, c := range s.hookSenders {
		gauges{out, prometheus.Labels{"hook": c.Name}}.set("hook_waiting_verdicts",
			"Verdicts that the judging node has yet to deliver, because the hook fails or is at its limit.", float64(c.waiting.Load()))
	}
	named := s.machines.standingVerdicts()
	for _, v := range named[max(0, len(named)-maxPageSize):] {
		gauges{out, prometheus.Labels{"run": v.Run, "host": v.Host, "chip": v.Chip, "verdict": v.Id}}.set("machine_named",
			"A verdict that no repair has answered; the newest 1,000.", 1)
	}
	suspects := slices.DeleteFunc(s.loneSuspicions(func(*run, judge.Suspicion) bool { return true }), func(each *api.Suspicion) bool { return !isStanding(each) })
	suspects = s.machines.withNewHosts(suspects)
	for _, each := range suspects[max(0, len(suspects)-maxPageSize):] {
		gauges{out, prometheus.Labels{"run": each.Run, "host": each.Host, "suspicion": each.Id}}.set("machine_suspected",
			"A lone suspect that no repair has answered; the newest 1,000.", 1)
	}
	for _, r := range status.Runs {
		run := gauges{out, prometheus.Labels{"run": r.Run}}
		run.set("run_step", "The newest step that was reported.", float64(r.Step))
		run.set("run_attempt", "How many times the run has started.", float64(r.Attempt))
		run.set("run_chips", "The size of the job.", float64(r.Chips))
		run.set("run_named_chips", "Chips named in the run, repaired or not.", float64(r.Named))
		run.set("run_unresolved_cases", "Cases that nobody could be named for, up to 100.", float64(len(r.Unresolved)))
		run.set("run_unresolved_cases_ever", "All cases that nobody could be named for at first. It never falls.", float64(r.EverUnresolved))
		run.set("run_open_cases", "Cases whose evidence is still due, up to 100.", float64(len(r.Open)))
		run.set("run_lost_records", "Evidence that did not fit in its host's spool, or that an agent set aside.", float64(r.Dropped+r.SetAside))
		run.set("run_disputed_checkpoints", "Checkpoints that are no longer offered, because evidence against them came after their certificates.", float64(r.Disputes))
		run.flag("run_silent", "Too few hosts are heard from to certify anything, and the job has not said that it ended.", r.Activity.GetState() == pb.Activity_silent)
		run.flag("run_tainted", "The job has applied a step that was wrong or unresolved.", r.FirstBad != nil)
		run.flag("run_withdrawn", "The job has applied a step that a failed sample or a verifier has withdrawn.", s.trainsOnWithdrawn(r.FullName))
		run.flag("run_halted", "The run is certified no more, or is not deterministic.", r.Halted != "" || r.NotDeterministic)
		run.setChecks(r)
		if a := r.Recoverable; a != nil {
			run.flag("run_unrecoverable", "A supervised job would need a person after a naming: it has no spare, or is too long to recover without replays.", a.Headline == incident.NotRecoverable)
		}
		if status.Stale || r.Stale || s.mayMissEvidence() { // A metric cannot be marked stale, so it then recommends nothing.
			continue
		}
		run.set("run_lost_checkpoints", "Certified checkpoints newer than the resume point whose files are not usable, up to 16.", float64(len(r.Lost)))
		if c := r.Resume; c != nil {
			resume := gauges{out, prometheus.Labels{"run": r.Run, "grade": c.Grade.String()}}
			resume.set("resume_step", "The step of the recommended checkpoint, which is the newest clean one.", float64(c.Step))
			resume.set("resume_timestamp_seconds", "When that checkpoint was certified.", float64(c.Time.GetSeconds()))
		}
		if c := r.Unproved.GetCheckpoint(); c != nil {
			unproved := gauges{out, prometheus.Labels{"run": r.Run, "grade": c.Grade.String()}}
			unproved.set("unproved_step", "The step of a newer checkpoint that is certified but unproved, and so not recommended.", float64(c.Step))
			unproved.set("unproved_timestamp_seconds", "When that checkpoint was certified.", float64(c.Time.GetSeconds()))
		}
	}
}

func (s *server) trainsOnWithdrawn(fullName string) bool {
	r, _ := s.resolve(s.alive, fullName)
	if r == nil {
		return false
	}
	r.entries.RLock()
	defer r.entries.RUnlock()
	return r.judge.TrainsOnWithdrawn()
}

// gauges emits gauges that share their labels.
type gauges struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (g gauges) set(name, help string, value float64) {
	desc := prometheus.NewDesc("replayaudit_"+name, help, nil, g.labels)
	metric, err := prometheus.NewConstMetric(desc, prometheus.GaugeValue, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	g.out <- metric
}

func (g gauges) flag(name, help string, holds bool) {
	g.set(name, help, map[bool]float64{true: 1}[holds])
}
