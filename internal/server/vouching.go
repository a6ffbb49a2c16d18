package server

import (
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
)

const maxAccusations = 100

// An accused host may never call, as when its agent is down. It then counts as a member if the two hosts that closed
// its case share another run with it. They could accuse it there, so this gives nobody a new power.

// admitVouchedHosts applies that rule to the verdicts and lone suspects of all runs.
func (s *server) admitVouchedHosts() {
	if s.Credential == nil {
		return
	}
	s.mu.RLock()
	runs := slices.Collect(maps.Values(s.runs))
	s.mu.RUnlock()
	s.machines.mu.RLock()
	suspicions := maps.Clone(s.machines.suspicions)
	s.machines.mu.RUnlock()
	for _, r := range runs {
		m := &r.members
		consider := func(host string, closedBy []string) {
			shared := func(other *run) bool { return other.members.lists(host, closedBy[0], closedBy[1]) }
			if len(closedBy) == 2 && !m.has(host) && s.machines.isEnrolled(host) && slices.ContainsFunc(runs, shared) {
				m.Lock()
				defer m.Unlock()
				m.vouched[host] = true
				m.release(&s.machines)
			}
		}
		m.RLock()
		withheld := slices.Clone(m.withheld)
		m.RUnlock()
		for _, v := range withheld {
			consider(v.Host, v.closedBy)
		}
		for _, each := range suspicions[r] {
			consider(each.Host, each.ClosedBy)
		}
	}
}

// lists reports whether all of the hosts have themselves called as members.
func (m *members) lists(hosts ...string) bool {
	m.RLock()
	defer m.RUnlock()
	return !slices.ContainsFunc(hosts, func(host string) bool { return !m.hosts[host] })
}

// accusations returns the unrepaired verdicts against a host that are withheld from its record, in one run or in all.
func (s *server) accusations(host, ofRun string) (found []*api.Verdict) {
	if s.Credential == nil {
		return nil
	}
	for _, r := range s.recordedRuns() {
		r.members.RLock()
		for _, v := range r.members.withheld {
			if v.Host == host && (ofRun == "" || v.RunFullName == ofRun) && len(found) < maxAccusations && s.machines.repairOf(v.Id) == nil {
				found = append(found, v.Verdict)
			}
		}
		r.members.RUnlock()
	}
	return found
}
