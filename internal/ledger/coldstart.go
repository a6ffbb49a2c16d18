package ledger

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A position is the end of a raft log. Of any set of logs, the one that ends last contains every
// committed entry that any of them contains.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// seedTerm ends the log of a new or restored ledger, until a leader first writes to it.
const seedTerm = 1

// A holding is what a stopped node found on its disk. It is zero for an empty disk.
type holding struct {
	Roster roster   `json:"roster,omitzero"`
	End    position `json:"end,omitzero"`
	Damage string   `json:"damage,omitempty"` // if set, the rest is zero
}

// A founding is the decision to begin a new generation from one node's disk.
type founding struct {
	founder string
	roster  roster
}

const overrideHint = "if that cannot be mended, `replayaudit ledger override` starts from the best disk that answers, and may lose acknowledged entries"

// planFounding decides how a cluster with no quorum starts again, or says why it must wait. Nodes
// that see the same reports reach the same founder. configured is used if no disk knows better.
//
// An acknowledged entry was on a majority of disks. Any disk may since have gone back in time
// without knowing it, so only the best log of all the seats is sure to contain that entry.
func planFounding(rs reports, configured []Peer) (founding, error) {
	names := slices.Sorted(maps.Keys(rs))
	for _, name := range names {
		if r := rs[name]; r.Phase != waiting || r.Holding == nil {
			return founding{}, fmt.Errorf("no quorum; waiting for %s, which is %s", name, cmp.Or(r.Status.Reason, "starting"))
		}
	}
	history, err := chooseHistory(rs, names)
	if err != nil {
		return founding{}, err
	}
	best := bestLog(rs, names, history)
	peers := best.Holding.Roster.peers()
	if len(peers) == 0 {
		peers = configured
	}
	if !slices.ContainsFunc(peers, func(p Peer) bool { return p.Name == best.Name }) {
		peers = append(slices.Clone(peers), best.Peer) // it was being removed, yet holds the best log
	}

	next := roster{History: cmp.Or(history, rand.Text()[:8]), ClusterID: uint64(newTicket())}
	if doubt := checkProof(rs, peers, best); doubt != nil {
		if !rs.overridden() {
			return founding{}, fmt.Errorf("%w; %s", doubt, overrideHint)
		}
		if answering := len(peers) - len(rs.silent(peers)); answering < majority(len(peers)) {
			return founding{}, fmt.Errorf("even an override needs %d of the %d nodes; start them, on empty disks if need be", majority(len(peers)), len(peers))
		}
		next.History += "/" + rand.Text()[:8] // disks that come back later are then set aside, not erased
	}
	for _, r := range rs {
		next.Generation = max(next.Generation, r.Holding.Roster.Generation+1)
	}
	for _, p := range peers {
		s := seat{p, newTicket()} // nobody holds a silent node's ticket; it is admitted when it returns
		if r, ok := rs[p.Name]; ok {
			s = r.seat
		}
		if next, err = next.with(p.Name, s); err != nil {
			return founding{}, err
		}
	}
	next.In = seat{}
	return founding{founder: best.Name, roster: next}, nil
}

// chooseHistory returns the history that all disks share or that overrode theirs. Between unrelated
// ledgers only an operator can choose, by giving the override to a node that holds the right one.
func chooseHistory(rs reports, names []string) (string, error) {
	var chosen string
	var all []string
	for _, name := range names {
		if h := rs[name].Holding.Roster.History; len(h) > len(chosen) {
			chosen = h
		}
	}
	related := true
	for _, name := range names {
		h := rs[name].Holding.Roster.History
		related = related && strings.HasPrefix(chosen, h)
		all = append(all, name+": "+cmp.Or(h, "none"))
	}
	if related {
		return chosen, nil
	}
	for _, name := range names {
		if r := rs[name]; r.Override && r.Holding.Roster.History != "" {
			return r.Holding.Roster.History, nil
		}
	}
	return "", fmt.Errorf("the disks hold different ledgers (%s); run `replayaudit ledger override` on a node that holds the right one",
		strings.Join(all, ", "))
}

// bestLog prefers, among equals, a node that has a seat, and then the first name.
func bestLog(rs reports, names []string, history string) (best report) {
	seated := func(r report) bool { return r.Holding.Roster.seat(r.Name) != seat{} }
	for _, name := range names {
		r := rs[name]
		if r.Holding.Roster.History != history {
			continue
		}
		if best.Holding == nil {
			best = r
		} else if order := r.Holding.End.compare(best.Holding.End); order > 0 || order == 0 && seated(r) && !seated(best) {
			best = r
		}
	}
	return best
}

// checkProof says why best might lack an acknowledged entry.
func checkProof(rs reports, peers []Peer, best report) error {
	if silent := rs.silent(peers); len(silent) > 0 {
		return fmt.Errorf("no quorum, and no answer from %s: a start must compare every node's disk", strings.Join(silent, ", "))
	}
	var lost []string
	unused := best.Holding.End.Term <= seedTerm
	for _, p := range peers {
		switch h := rs[p.Name].Holding; {
		case h.Damage != "":
			lost, unused = append(lost, p.Name+": "+h.Damage), false
		case h.Roster.History == "":
			lost = append(lost, p.Name+": empty")
		case h.Roster.History != best.Holding.Roster.History:
			lost, unused = append(lost, p.Name+": another history"), false
		}
	}
	if len(lost) >= majority(len(peers)) && !unused {
		return errors.New("a majority of the disks is lost (" + strings.Join(lost, "; ") + "): bring one back, or restore a backup")
	}
	return nil
}

// doomed reports whether so many of a running member's voters have given up their tickets that it
// can never have a quorum again. A silent voter may only be cut off, so it does not count.
func doomed(self report, rs reports) bool {
	possible := 0
	for _, voter := range self.Voters {
		r, answered := rs[voter.Name]
		if !answered || r.Ticket == voter.Ticket && (r.Phase != running || r.ClusterID == self.ClusterID) {
			possible++
		}
	}
	return possible < majority(len(self.Voters))
}
