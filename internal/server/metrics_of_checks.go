package server

import (
	"cmp"

	"github.com/replayaudit/replayaudit/internal/api"
)

// setChecks gives what a run's audit covers and costs. A figure that the job has not given is left out.
func (run gauges) setChecks(r *api.RunStatus) {
	if s := cmp.Or(r.Unproved.GetCheckpoint().GetScreening(), r.Resume.GetScreening()); s != nil {
		run.set("run_coverage_ratio", "The share of matrix products that the checks see, by the newest usable certificate.", s.Coverage*s.Arithmetic)
	}
	if b := r.Budget; b != nil {
		odds := b.Odds
		if b.CannotName {
			odds = 0
		}
		run.set("run_checksum_ratio", "The share of steps whose matrix products have checksums.", b.Share)
		run.set("run_naming_odds", "That a chip which errs in a product once in 5,000 steps is named within 20,000. 0 if the job lacks the hosts or the reruns.", odds)
		if b.Cost > 0 {
			run.set("run_cost_ratio", "The time that the audit adds by its own clocks, as a share of the job's.", b.Cost)
		}
		if b.Limit > 0 {
			run.set("run_budget_ratio", "The share that it should add at most.", b.Limit)
		}
	}
	if log := r.Log; log != nil {
		reach := 0.0
		if log.On {
			reach = max(0, float64(r.Step)-float64(max(log.OldestStep, 1)-1))
		}
		run.flag("run_log_on", "The job keeps a replay log.", log.On)
		run.set("run_log_steps", "How many steps the replay log reaches back, with any gaps.", reach)
	}
}
