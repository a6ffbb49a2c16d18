package server

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/hardware"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/typed"
)

// Blame needs proof, and doubt does not. A host is named or a lone suspect only by a run that it is a member of. But
// it passes only if no accusation can be about it, whoever made that.

// accusedChip is a chip against which a verdict or a lone suspicion stands.
type accusedChip struct {
	host, name, serial string
	// id is the verdict's or the suspicion's.
	id string
}

// accusedChips returns all of them, in the same order on every node.
func (m *machines) accusedChips() (all []accusedChip) {
	m.mu.RLock()
	suspicions := slices.Concat(slices.Collect(maps.Values(m.suspicions))...)
	for _, v := range slices.Concat(m.standing, slices.Concat(slices.Collect(maps.Values(m.withheld))...)) {
		if m.repaired[v.Id] == nil {
			all = append(all, accusedChip{v.Host, v.Chip, v.Serial, v.Id})
		}
	}
	m.mu.RUnlock()
	for _, each := range suspicions {
		if !each.BlamesScript && !each.OnlyVerifiers && m.repairOfSuspicion(each) == nil {
			for _, chip := range each.Suspects {
				all = append(all, accusedChip{chip.Host, chip.Name, chip.Serial, each.ID})
			}
		}
	}
	slices.SortFunc(all, func(a, b accusedChip) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.serial, b.serial)) })
	return all
}

func (a accusedChip) isAmong(serials []string) bool {
	return slices.ContainsFunc(serials, func(serial string) bool { return hardware.Same(a.serial, serial) })
}

// standingAgainst returns the ids of what counts against a host for having these chips. With TLS nothing does, since
// a stranger can give its own chips any serial.
func (s *server) standingAgainst(accused []accusedChip, serials []string) (ids []string) {
	for _, a := range accused {
		if s.Credential == nil && a.isAmong(serials) {
			ids = append(ids, a.id)
		}
	}
	return ids
}

// weighAccusations makes a record undecided if one of them may be about its machine.
func (s *server) weighAccusations(accused []accusedChip, request *api.MachineRequest, record *api.MachineResponse) {
	name := request.Machine
	undecided := func(format string, args ...any) {
		record.Undecided, record.Reason = true, cmp.Or(record.Reason, fmt.Sprintf(format, args...))
	}
	asksOfAChip := slices.Equal(request.Serials, []string{name})
	noUUID := slices.IndexFunc(request.Serials, func(serial string) bool { return !hardware.IsUUID(serial) })
	var unseen []accusedChip // other hosts' chips that the request neither lists nor rules out
	for _, a := range accused {
		switch {
		case a.host == name:
			undecided("a run accuses %s, which has never called as its member. Start its agent, or record 'replayaudit repair' if it had no part in that run", name)
		case a.isAmong(request.Serials):
			undecided("it has the serial %s, which is accused on %s. Leave that chip out, or record 'replayaudit repair %[2]s'", a.serial, a.host)
		case !record.Known && typed.AlikeHosts(a.host, strings.TrimRight(name, "/")):
			record.Alike = cmp.Or(record.Alike, a.host)
			undecided("no run has had %s, but %s is accused. Give the name as the workers do", name, a.host)
		case !record.Known && !request.HostOnly && a.name != name && strings.EqualFold(a.name, name):
			undecided("the chip %s is accused. Give the name as the workers do", a.name)
		case slices.ContainsFunc(request.Serials, func(serial string) bool { return hardware.MayMean(serial, a.serial) }):
			undecided("that may mean %s, which is accused on %s. Give whole UUIDs", a.serial, a.host)
		case hardware.IsUUID(a.serial) && noUUID >= 0 && !asksOfAChip:
			undecided("%s is accused on %s, and %.60q is no UUID. Give the UUIDs that 'nvidia-smi -L' prints", a.serial, a.host, request.Serials[noUUID])
		case a.serial == "", hardware.IsCPUOf(a.host, a.serial):
		case request.Inventory == api.MachineRequest_all, request.Inventory == api.MachineRequest_gpus && hardware.IsGPU(a.serial):
		default:
			unseen = append(unseen, a)
		}
	}
	const wayOn = "Run 'replayaudit check' on that host, or give its --serials"
	for _, a := range unseen {
		if request.Inventory == api.MachineRequest_unreadable && hardware.IsGPU(a.serial) {
			undecided("its GPUs could not be listed, and %s is accused on %s. Give its --serials", a.serial, a.host)
		} else if request.Inventory == api.MachineRequest_none && !record.Known {
			undecided("no run has had %s, so it may have %s, which is accused on %s. "+wayOn+". If it is a chip, give --chip", name, a.serial, a.host)
		}
	}
	if len(unseen) == 0 || record.Undecided {
		return
	}
	pairs := make([]judge.ChipID, len(unseen))
	for i, a := range unseen {
		pairs[i] = judge.IDOf(name, a.serial)
	}
	for _, r := range s.recordedRuns() {
		r.entries.RLock()
		i := slices.IndexFunc(pairs, r.judge.HasHad)
		r.entries.RUnlock()
		if i >= 0 {
			undecided("it has had %s, which is accused on %s. If that chip has left it, give its --serials", unseen[i].serial, unseen[i].host)
			return
		}
	}
}
