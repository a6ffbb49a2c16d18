// Package synthetic simulates hosts that speak the real protocol but do no arithmetic. A Job decides what the
// workers of python/replayaudit would spool, and when. A Fleet of processes ships that with the real agent's
// code, each host on connections of its own.
//
// Every fault is noticed by construction. So a synthetic drill shows what load the service can carry, and
// says nothing about detection.
//
// job.go takes the steps, with launch.go for its lists of chips, checkpoints.go for what it saves, faults.go for the
// injections, and inquest.go and links.go for the evidence that follows. pytorch.go adds what a PyTorch job sends, and
// restarts.go plays a long history. fleet.go controls the processes, and hosts.go is one of them.
package synthetic

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// The library's own constants.
const (
	windowSteps     = 50
	maxAncestors    = 64
	maxConvicted    = 1024
	heartbeatHosts  = 8
	heartbeatPeriod = 2 * time.Second
)

// Job is one simulated run. It never waits for the service. Its methods must be called from one goroutine.
type Job struct {
	scenario.Run
	// OnLine gets the lines that a trainer would print. The job's clock stands still while it runs.
	OnLine func(line history.Record, convicted []string)

	fullName   string
	membership *pb.Membership
	folder     string
	fleet      *Fleet
	faults     *faults
	rng        *rand.Rand
	feedback   atomic.Pointer[pb.Feedback]

	slots  []int          // Host numbers.
	slotOf map[int]int    // By host number.
	joined map[int]uint32 // Each host's first attempt.
	ids    [][]byte       // By slot: its chips, as a launch lists them.
	launch *launch
	// direct, if set, gets what would be spooled.
	direct func(hosts []int, chip int, e *pb.Evidence)
	due    time.Time
	began  time.Time
	beatAt time.Time // when the next heartbeat is due

	lineage                *pb.Lineage
	attempts               uint32
	savedStep, rescuedStep int
	convictionStep         int
	onDisk                 []saved // Oldest first.

	accusedLinks map[linkEnd][]*pb.Link // Those of its last two faults, newest first.
	linksOf      map[linkEnd]int        // How many it has had in all.
}

// NewJob returns the job for a run of scenario s, with its checkpoints in folder, and adds its hosts to the
// fleet.
func NewJob(s *scenario.Scenario, run scenario.Run, folder string, fleet *Fleet) *Job {
	j := &Job{
		Run: run, folder: folder, fleet: fleet, rng: s.Rand("witnesses " + run.ID),
		joined: map[int]uint32{}, accusedLinks: map[linkEnd][]*pb.Link{}, linksOf: map[linkEnd]int{},
		faults: newFaults(s.Plan(run), s.Rand("injector "+run.ID).Uint64()),
	}
	j.membership = &pb.Membership{Folder: folder, Token: []byte(cryptorand.Text())}
	j.fullName = identity.Run(run.ID, j.membership)
	j.MicroBatches = cmp.Or(j.MicroBatches, 4)
	fleet.add(j)
	return j
}

func digest(items ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, items...))
	return hex.EncodeToString(sum[:16])
}

func orDefault[T any](value *T, otherwise T) T {
	if value == nil {
		return otherwise
	}
	return *value
}

func (j *Job) stepTime() time.Duration {
	return cmp.Or(j.Run.Step, scenario.Seconds(1/j.Pace())).Duration()
}

func (j *Job) checkpointEvery() int { return max(orDefault(j.CheckpointEvery, 100), 1) }

func (j *Job) step() int { return int(j.lineage.Step) }

func (j *Job) startLineage() *pb.Lineage {
	l := &pb.Lineage{State: digest(orDefault(j.ModelSeed, 0)), Grade: pb.Grade_clean}
	l.ReplayShare = orDefault(j.ReplayShare, 1/float64(windowSteps*j.MicroBatches))
	if j.Audit == "replay" && !j.Exact() {
		l.Grade, l.ReplayShare = pb.Grade_sampled, orDefault(j.ReplayShare, 0.05)
	} else if !j.Exact() {
		l.Grade = pb.Grade_screened
	}
	return l
}

// Load sets the state that the next Join goes on from: a checkpoint's, or for "" that of step 0.
func (j *Job) Load(path string) (err error) {
	j.lineage, j.savedStep = j.startLineage(), -1
	if path != "" {
		if j.lineage, err = load(path); err != nil {
			return fmt.Errorf("cannot resume from %s: %w", path, err)
		}
		j.savedStep = j.step()
	}
	return nil
}

// Join begins an attempt. slots has the number of the host in each position of the job.
func (j *Job) Join(slots []int) error {
	j.assignSlots(slots)
	j.Wake()
	j.rescuedStep = -windowSteps
	j.beginAttempt()
	_, err := j.checkpointIfDue()
	return err
}

func (j *Job) assignSlots(slots []int) {
	before, ids := j.slots, make([][]byte, len(slots))
	j.slotOf = maps.Clone(j.slotOf) // An earlier launch keeps the old one.
	if len(before) != len(slots) {
		before, j.slotOf = nil, make(map[int]int, len(slots))
	}
	copy(ids, j.ids)
	for slot, host := range slots {
		if before != nil && before[slot] == host {
			continue
		} else if before != nil && j.slotOf[before[slot]] == slot {
			delete(j.slotOf, before[slot])
		}
		j.slotOf[host], j.joined[host], ids[slot] = slot, cmp.Or(j.joined[host], j.attempts+1), nil
		for index := range j.WorkersPerHost {
			ids[slot] = append(ids[slot], chip{host, index}.id(j.ID)...)
		}
	}
	j.slots, j.ids = slices.Clone(slots), ids
	j.launch = j.newLaunch()
}

// Wake restarts the job's schedule from now, after a pause that a fault has forced on it.
func (j *Job) Wake() {
	j.fleet.announce(j)
	j.due = time.Now()
	j.began, j.beatAt = cmp.Or(j.began, j.due), j.due.Add(heartbeatPeriod)
}

func (j *Job) beginAttempt() {
	l, line := j.lineage, history.Record{Kind: "attempt", FromStep: j.step()}
	if l.Attempt > 0 {
		line.FromAttempt = new(int(l.Attempt))
		if len(l.Ancestors) >= maxAncestors-1 {
			l.FirstAttempt = cmp.Or(l.FirstAttempt, l.Ancestors[0].Attempt)
		}
		l.Ancestors = append(l.Ancestors[max(0, len(l.Ancestors)+1-maxAncestors):], &pb.Point{Attempt: l.Attempt, Step: l.Step})
	}
	j.attempts++
	l.Attempt = j.attempts
	j.emit(line)
}

func (j *Job) emit(line history.Record, convicted ...string) {
	start := time.Now()
	line.Attempt = int(j.lineage.Attempt)
	j.OnLine(line, convicted)
	if held := time.Since(start); held > 10*time.Millisecond { // An event was staged.
		j.due = j.due.Add(held)
	}
}

// work lets d pass, and sends heartbeats meanwhile. It follows a fixed schedule, so a late step does not make
// later ones late.
func (j *Job) work(ctx context.Context, d time.Duration) error {
	j.due = j.due.Add(d)
	for j.beatAt.Before(j.due) && process.Sleep(ctx, time.Until(j.beatAt)) {
		j.spool(j.slots[:min(len(j.slots), heartbeatHosts)], 0, j.report(nil))
		j.beatAt = time.Now().Add(heartbeatPeriod)
	}
	if wait := time.Until(j.due); wait > 0 {
		process.Sleep(ctx, wait)
	}
	j.fleet.noteLate(time.Since(j.due))
	return cmp.Or(ctx.Err(), j.fleet.Err())
}

// Done reports whether the last step has been taken.
func (j *Job) Done() bool { return j.step() >= j.Steps }

// Step takes one step, and reports whether an inquest stopped the job. Faults strike as the step begins and
// are noticed as it ends, which is the worst case.
func (j *Job) Step(ctx context.Context) (stopped bool, err error) {
	step := j.step() + 1
	injections := j.inject(step)
	if err := j.work(ctx, j.stepTime()); err != nil {
		return false, err
	}
	spoiled := false
	if len(injections) > 0 {
		if spoiled, stopped, err = j.inquest(ctx, step, injections); stopped || err != nil {
			return stopped, err
		}
	}
	j.advance(step, spoiled)
	if saved, err := j.checkpointIfDue(); err != nil {
		return false, err
	} else if !saved && step%windowSteps == 0 {
		j.spoolReport(nil)
	}
	j.emit(history.Record{Kind: "step", Step: step})
	return false, nil
}

func (j *Job) advance(step int, spoiled bool) {
	l := j.lineage
	if spoiled && l.Grade != pb.Grade_tainted {
		l.Grade, l.FirstBad = pb.Grade_tainted, &pb.Point{Attempt: l.Attempt, Step: uint32(step)}
	}
	l.Step = uint32(step)
	l.State = digest(orDefault(j.ModelSeed, 0), step, l.FirstBad.GetAttempt(), l.FirstBad.GetStep())
	if l.Digest = digest(l.Digest, l.State); j.isPyTorch() {
		j.screen()
	}
}

// Finish reports the last step.
func (j *Job) Finish() {
	j.spoolEnd()
	sum := sha256.Sum256([]byte(j.lineage.State))
	j.emit(history.Record{Kind: "finished", Step: j.step(), SHA256: hex.EncodeToString(sum[:]), WallS: time.Since(j.began).Seconds()})
}

func (j *Job) report(c *pb.Checkpoint) *pb.Evidence {
	chips := uint32(j.Hosts * j.WorkersPerHost)
	report := &pb.Report{Lineage: proto.CloneOf(j.lineage), Hosts: uint32(j.Hosts), Chips: chips, ChipsCounted: chips, Checkpoint: c}
	return &pb.Evidence{Body: &pb.Evidence_Report{Report: report}}
}

func (j *Job) spoolReport(c *pb.Checkpoint) { j.spool(j.slots, 0, j.report(c)) }

func (j *Job) spoolEnd() {
	last := j.report(nil)
	last.GetReport().Ended = true
	j.spool(j.slots, 0, last)
}

// spool has chip number `chip` of each host write the same record.
func (j *Job) spool(hosts []int, chip int, e *pb.Evidence) {
	if j.Audit != "off" {
		e.Run, e.Membership, e.WrittenS, e.Format = j.fullName, j.membership, nowS(), version.Evidence
		if j.isPyTorch() && e.GetReport() != nil {
			e.Log = logState
		}
		if j.direct != nil {
			j.direct(hosts, chip, e)
		} else {
			j.fleet.spool(j, hosts, chip, e)
		}
	}
}

// chip is one of a run's chips, by number.
type chip struct{ host, index int }

func (c chip) name() string { return scenario.ChipName(c.host, c.index) }

func (c chip) of(run string) *pb.Chip {
	return &pb.Chip{Host: scenario.HostName(c.host), Name: c.name(), Serial: run + "/" + c.name()}
}

func (j *Job) isConvicted(c chip) bool {
	return slices.Contains(j.lineage.Convicted, c.of(j.ID).Serial)
}
