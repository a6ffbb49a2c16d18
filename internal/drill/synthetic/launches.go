package synthetic

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// chipsPerPart is the library's.
const chipsPerPart = 1024

// idsOf returns a host's chips, as a launch lists them.
func (j *Job) idsOf(host int) []fact.Chip {
	if j.chipIDs[host] == nil {
		for index := range j.WorkersPerHost {
			c := chip{host, index}.of(j.ID)
			j.chipIDs[host] = append(j.chipIDs[host], fact.ChipOf(c.Host, c.Serial))
		}
	}
	return j.chipIDs[host]
}

// launchParts deals out the chips of a start on some hosts, as the library does. Each part is an encoded Evidence with
// nothing else. The host in slot i sends part i modulo their number. An exact job has none.
func (j *Job) launchParts(slots []int) (encoded [][]byte) {
	if j.Exact() {
		return nil
	}
	chips := len(slots) * j.WorkersPerHost
	parts := make([][]byte, min((chips+chipsPerPart-1)/chipsPerPart, len(slots)))
	for slot, host := range slots {
		for index, id := range j.idsOf(host) {
			i := (slot*j.WorkersPerHost + index) % len(parts)
			parts[i] = append(parts[i], id[:]...)
		}
	}
	l := &pb.Launch{FirstAttempt: j.lineage.Attempt, BeganS: float64(time.Now().UnixMicro()) / 1e6, TotalChips: uint32(chips)}
	for _, l.Chips = range parts {
		encoded = append(encoded, encode(&pb.Evidence{Launch: l}))
	}
	return encoded
}

// Launch gives each host its part of the list of chips, and starts the job's clock. Every process of the fleet needs
// all parts, so they share one file.
func (j *Job) Launch() error {
	defer j.Wake()
	parts := j.launchParts(j.slots)
	if parts == nil {
		return nil
	}
	o := command{Do: launch, PartsFile: filepath.Join(filepath.Dir(j.folder), fmt.Sprint("launch-", j.attempts)), slotOf: j.slotOf}
	for _, part := range parts {
		o.PartSizes = append(o.PartSizes, len(part))
	}
	err := os.WriteFile(o.PartsFile, slices.Concat(parts...), 0o644)
	if err == nil {
		j.fleet.send(j.ID, j.slots, o)
	}
	return err
}

// mapParts never unmaps them, since spooled records refer to them.
func (p *hosts) mapParts(o *command) error {
	file, err := os.Open(o.PartsFile)
	if err != nil {
		return err
	}
	defer file.Close()
	total := 0
	for _, size := range o.PartSizes {
		total += size
	}
	data, err := syscall.Mmap(int(file.Fd()), 0, total, syscall.PROT_READ, syscall.MAP_SHARED)
	if p.parts = nil; err != nil {
		return err
	}
	for _, size := range o.PartSizes {
		p.parts, data = append(p.parts, data[:size]), data[size:]
	}
	return nil
}

// listers returns how many of the first slots add their part to a record: all for a checkpoint that a naming could put
// in doubt, and a few in between.
func listers(e *pb.Evidence) int {
	switch r := e.GetReport(); {
	case r.GetEnded() || r.GetLineage().GetGrade() != pb.Grade_screened && r.GetLineage().GetGrade() != pb.Grade_sampled:
		return 0
	case r.Checkpoint != nil:
		return int(r.Hosts)
	}
	return heartbeatHosts
}
