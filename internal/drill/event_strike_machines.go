package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/disk"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// strikeMachines stages the events that act on processes and disks.
func (e *event) strikeMachines(occ *occurrence, machines []machine) error {
	machines = slices.Clone(machines)
	for i, m := range machines {
		if m.chip != "" && (e.Kind == "power_loss" || strings.HasPrefix(e.Kind, "disk_")) {
			machines[i] = m.job.hostMachine(m.host) // A chip has no power supply or disk of its own.
		}
	}
	machines = slices.CompactFunc(machines, func(a, b machine) bool { return a.name == b.name })
	if !slices.ContainsFunc(machines, func(m machine) bool { return m.chip == "" || !m.job.isOver() }) {
		return errors.New("the run had ended")
	}
	if e.drill.fleet != nil && slices.ContainsFunc(machines, func(m machine) bool { return m.host != nil }) {
		return e.strikeSynthetic(occ, machines)
	}
	// Freeze all victims first, so that they fail in the same instant and none can react to another's
	// failure.
	var thaws []func()
	if !slices.Contains([]string{"stall", "clock_skew", "disk_full", "disk_slow"}, e.Kind) {
		for _, m := range machines {
			thaws = append(thaws, each(m.programs, (*process.Program).Freeze)...)
		}
	}
	defer (&occurrence{undos: thaws}).undo()
	for _, m := range machines {
		if err := e.strike(occ, m); err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
	}
	return nil
}

// strike stages the event on one machine, and records in occ how to undo it. The kinds that the first switch
// does not return from go on to kill the machine's programs.
func (e *event) strike(occ *occurrence, m machine) error {
	recordUndo := func(undo func(), err error) error {
		if err == nil {
			occ.undos = append(occ.undos, undo)
		}
		return err
	}
	switch e.Kind {
	case "stall":
		occ.undos = append(occ.undos, each(m.programs, (*process.Program).Freeze)...)
		return nil
	case "clock_skew":
		return errors.Join(each(m.programs, func(p *process.Program) error { return recordUndo(p.Skew(e.Offset.Duration())) })...)
	case "disk_full":
		if m.node != nil {
			return recordUndo(m.node.FillDisk())
		}
		return recordUndo(disk.BlockWrites(filepath.Join(m.dir, "outbox")))
	case "disk_slow":
		return recordUndo(slowDisk(m, time.Duration(e.LatencyMs*float64(time.Millisecond))), nil)
	case "disk_old":
		if _, err := os.Stat(e.copyPath(m)); err != nil {
			return errors.New("no copy of its disk had been taken; copy_at_s must come first")
		}
	case "power_loss": // Its peers get no packets from it, not even to close their connections.
		e.drill.disturb(occ, network.Rule{Struck: map[string]bool{m.netName: true}, Cut: true})
	}

	restarts := each(m.programs, (*process.Program).Down)
	hostIsGone := m.host != nil && m.chip == "" && e.losesHosts()
	if hostIsGone && m.job.replace(m.host) {
		return nil
	}
	occ.undos = append(occ.undos, restarts...)
	switch {
	case e.Kind == "disk_loss" || hostIsGone: // With no spare, a new machine takes its name.
		return disk.Wipe(m.dir)
	case e.Kind == "disk_old":
		return disk.Copy(e.copyPath(m), m.dir)
	case e.Kind == "disk_rot":
		const files, flipsPerFile = 64, 4
		return disk.Rot(m.dir, files, flipsPerFile, e.rng)
	case e.Kind == "power_loss" && m.host != nil:
		return disk.LoseUnsynced(m.dir, e.rng)
	}
	return nil
}

func (e *event) copyPath(m machine) string {
	return e.drill.diskPath("copies", fmt.Sprint(e.index), m.netName)
}

// copyDisks copies every disk that a disk_old event may come to strike.
func (e *event) copyDisks(ctx context.Context) {
	if !e.drill.sleepUntil(ctx, e.CopyAt) {
		return
	}
	for _, m := range e.drill.allMachines() {
		otherClass := (m.node != nil) != (e.Target.Class == scenario.Node)
		otherRun := m.job != nil && !m.job.Is(e.Run)
		hasNoDisk := m.job != nil && m.job.synthetic != nil
		if otherClass || otherRun || hasNoDisk {
			continue
		}
		thaws := each(m.programs, (*process.Program).Freeze)
		time.Sleep(5 * time.Millisecond) // A write that is under way ends first.
		partial := e.copyPath(m) + ".partial"
		err := disk.Copy(m.dir, partial)
		(&occurrence{undos: thaws}).undo()
		if err = errors.Join(err, os.Rename(partial, e.copyPath(m))); err != nil {
			e.drill.console.note("", "cannot copy the disk of %s: %v", m.name, err)
		}
	}
}

// slowDisk simulates a slow disk, by pausing the node or the host's agent for latency after each write to its
// disk.
func slowDisk(m machine, latency time.Duration) (undo func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	writer, dir := m.programs[len(m.programs)-1], m.dir // A node has one program, and a host's last is its agent.
	if m.host != nil {
		dir = filepath.Join(dir, "outbox")
	}
	go func() {
		defer close(ended)
		for last := disk.LastWrite(dir); process.Sleep(ctx, 3*time.Millisecond); {
			if now := disk.LastWrite(dir); now.After(last) {
				thaw := writer.Freeze()
				process.Sleep(ctx, latency)
				last = disk.LastWrite(dir)
				thaw()
			}
		}
	}()
	return func() { cancel(); <-ended }
}
