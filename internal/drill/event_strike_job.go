package drill

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/disk"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

var newestWritten = scenario.Checkpoint{Which: "newest"}

// findCheckpoint picks among the checkpoints that are still on disk. Of several with the same
// step, it takes the one written last.
func (j *job) findCheckpoint(c scenario.Checkpoint) (history.Record, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	all := slices.Backward(j.checkpoints)
	if c.Which == "oldest" {
		all = slices.All(j.checkpoints)
	}
	for _, r := range all {
		if c.Which == "step" && r.Step != c.Step || c.Which == "newest_clean" && r.Path != j.resume.GetPath() {
			continue
		}
		if _, err := os.Stat(r.Path); err == nil {
			return r, nil
		}
	}
	if c.Which == "step" {
		return history.Record{}, fmt.Errorf("run %s has no checkpoint %d on disk", j.ID, c.Step)
	}
	return history.Record{}, fmt.Errorf("run %s has no %s checkpoint on disk", j.ID, c.Which)
}

// oneJob picks the run that the event acts on, if its `run` key matches several.
func (e *event) oneJob() *job { return cmp.Or(e.moment.job, e.jobs[e.rng.IntN(len(e.jobs))]) }

// restartJob stages a rollback or remap_ranks event, by asking the job's scheduler for a restart.
func (e *event) restartJob(s *occurrence) error {
	j, o := e.oneJob(), &restartRequest{dataSeed: e.DataSeed, remap: e.Kind == "remap_ranks", rollback: e.Kind == "rollback"}
	if j.isOver() {
		return errors.New("the run had ended")
	}
	if e.Checkpoint == (scenario.Checkpoint{Which: "step"}) {
		o.from = &history.Record{}
	} else if e.Checkpoint.Which != "newest_clean" {
		from, err := j.findCheckpoint(e.Checkpoint)
		if err != nil {
			return err
		}
		o.from, s.record.Attempt, s.record.Step = &from, from.Attempt, from.Step
	}
	s.record.Run = j.ID
	j.mu.Lock()
	if other := j.restartRequest; other != nil { // Two events at once share one restart.
		o = &restartRequest{cmp.Or(o.from, other.from), cmp.Or(o.dataSeed, other.dataSeed), o.rollback || other.rollback, o.remap || other.remap}
	}
	j.restartRequest = o
	j.mu.Unlock()
	j.wakeScheduler()
	return nil
}

// damageCheckpoint tears, corrupts or deletes a checkpoint. If the job has not written that one yet, it
// waits.
func (e *event) damageCheckpoint(s *occurrence, release func()) error {
	j := e.oneJob()
	c, err := j.findCheckpoint(e.Checkpoint)
	for more := true; err != nil && more; {
		release()
		more = process.Sleep(e.drill.trained, 10*time.Millisecond)
		c, err = j.findCheckpoint(e.Checkpoint)
	}
	if err != nil {
		return err
	}
	s.record.Run, s.record.Attempt, s.record.Step, s.record.Path = j.ID, c.Attempt, c.Step, c.Path
	switch e.Kind {
	case "checkpoint_torn":
		return disk.Tear(c.Path, e.rng)
	case "checkpoint_rot":
		return disk.Rot(c.Path, 1, 1, e.rng)
	}
	return os.RemoveAll(c.Path)
}

// hangStorage makes the folders of all the event's runs hang, for the nodes and for the jobs.
func (e *event) hangStorage(s *occurrence) error {
	for _, j := range e.jobs {
		if j.synthetic == nil {
			return errors.New("only a synthetic job can wait for its storage")
		}
		s.undos = append(s.undos, j.synthetic.HoldSaves())
		undo, err := disk.Hang(j.path("checkpoints"))
		if err != nil {
			return err
		}
		s.undos = append(s.undos, undo)
	}
	return nil
}

// anomalySteps lists the steps that a data_anomaly event gives unusual data. They are fixed before the job
// starts, because a step must have the same data each time that it runs. So times are converted to steps at
// the run's pace.
func (j *job) anomalySteps(index int) []int {
	e := j.drill.scenario.Events[index]
	if e.Kind != "data_anomaly" {
		return nil
	}
	steps := func(t scenario.Seconds) int { return int(float64(t) * j.Pace()) }
	first := 1
	switch {
	case e.AtStep != nil:
		first = *e.AtStep
	case e.At != nil:
		first = steps(*e.At)
	case e.On != "":
		if i := slices.IndexFunc(j.plan, func(c scenario.Corruption) bool { return e.Of == "" || c.Of == e.Of }); i >= 0 {
			first = int(cmp.Or(append(slices.Clone(j.plan[i].Steps), j.plan[i].Onset)...))
		}
	}
	starts := []int{max(first+steps(e.Delay), 1)}
	if e.Every > 0 {
		gaps, last := j.drill.scenario.Rand(fmt.Sprint("gaps ", index)), cmp.Or(e.UntilStep, steps(e.Until), j.Steps)
		for starts[len(starts)-1] <= min(last, j.Steps) {
			starts = append(starts, starts[len(starts)-1]+1+steps(e.Every*scenario.Seconds(gaps.ExpFloat64())))
		}
		starts = starts[min(1, len(starts)-1) : len(starts)-1]
	}
	all := slices.Clone(starts)
	for _, start := range starts {
		for step := start + 1; e.For != nil && step < start+steps(*e.For) && step <= j.Steps; step++ {
			all = append(all, step)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// recordAnomalies adds each anomalous step to the history when the job reaches it.
func (e *event) recordAnomalies() {
	for _, j := range e.jobs {
		e.heals.Go(func() {
			for _, step := range j.anomalySteps(e.index) {
				reached := func() bool { return locked(j, func() bool { return j.highest >= step }) }
				for !reached() && process.Sleep(e.drill.trained, 20*time.Millisecond) {
				}
				if !reached() {
					e.skip(fmt.Errorf("run %s never reached step %d", j.ID, step))
					return
				}
				e.drill.history.Add(history.Record{Kind: "event", Run: j.ID, Event: e.Kind, Target: e.Target.Text, Step: step})
				j.logf("anomaly", "event: step %d has odd but correct data (%s)", step, e.Anomaly)
			}
		})
	}
	e.heals.Wait()
}
