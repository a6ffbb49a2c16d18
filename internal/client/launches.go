package client

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// onNamedChips returns a doubt for each start of the job that had a chip which was named afterwards, in any run.
// The service does not know which chips a run has had. Its folder does.
func onNamedChips(folder string, fleet *api.MachinesResponse) (notes []*api.NotedDoubt) {
	if len(fleet.Machines) == 0 {
		return nil
	}
	firsts := launchesIn(folder)
	for i, first := range firsts {
		if !hadNamedChip(filepath.Join(folder, "launches", strconv.Itoa(int(first))), fleet) {
			continue
		}
		last := uint32(math.MaxUint32)
		if i+1 < len(firsts) {
			last = firsts[i+1] - 1
		}
		if n := len(notes); n > 0 && (notes[n-1].LastAttempt == first-1 || n == maxNotes) { // To join them only widens the doubt.
			notes[n-1].LastAttempt = last
		} else {
			notes = append(notes, &api.NotedDoubt{After: &pb.Point{Attempt: first}, LastAttempt: last})
		}
	}
	return notes
}

// launchesIn returns the first attempt of each start of the job, in order.
func launchesIn(folder string) (firsts []uint32) {
	if folder == "" {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Join(folder, "launches"))
	for _, entry := range entries {
		name, isChips := strings.CutSuffix(entry.Name(), ".chips")
		if first, err := strconv.ParseUint(name, 10, 32); isChips && err == nil {
			firsts = append(firsts, uint32(first))
		}
	}
	slices.Sort(firsts)
	return firsts
}

// hadNamedChip reports whether a launch began on a chip that has a verdict, before any repair of it. The host must
// match too, since one of another run can give its own chips any serial.
func hadNamedChip(launch string, fleet *api.MachinesResponse) bool {
	hosts, _ := readListed(launch + ".hosts")
	serials, began := readListed(launch + ".chips")
	for _, m := range fleet.Machines {
		for _, v := range m.Verdicts {
			mended := func(r *api.Repair) bool { return slices.Contains(r.Verdicts, v.Id) && r.Time.AsTime().Before(began) }
			if !slices.ContainsFunc(m.Repairs, mended) && hosts.has(v.Host) && serials.has(v.Serial) {
				return true
			}
		}
	}
	return false
}

// listed holds names, each between two NULs.
type listed []byte

func (l listed) has(name string) bool { return bytes.Contains(l, []byte("\x00"+name+"\x00")) }

func readListed(path string) (names listed, written time.Time) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		names, _ = os.ReadFile(path)
		written = info.ModTime()
	}
	return names, written
}
