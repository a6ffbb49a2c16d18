package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// A model of the cluster asks the real rules whether it may change, and later whether it may start. Any minority is
// down for each change. In the end a minority of the members gets old disks, and any nodes answer, members or not.
// Those that were removed may have been wiped.
func TestNoChangesOfNodesLetAMinorityOfOldDisksStart(t *testing.T) {
	random, starts := rand.New(rand.NewPCG(1, 2)), 0
	_, nodes := stopped("- - - - - - -")
	someOf := func(all []Peer, n int) []Peer {
		all = slices.Clone(all)
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return all[:n]
	}
	for range 3000 {
		var first roster
		held := map[string][]int{} // the indexes in log at which each node's disk has ended
		lastID := raftID(0)
		fresh := func(p Peer) voter { lastID++; return voter{p, lastID} }
		nodes := nodes[:5+random.IntN(3)]
		for _, p := range nodes[:1+random.IntN(len(nodes))] {
			first.History, first.Voters, held[p.Name] = "h", append(first.Voters, fresh(p)), []int{0}
		}
		log, story := []roster{first}, fmt.Sprint(len(first.Voters), " of ", len(nodes))
		for range random.IntN(16) {
			now, p := log[len(log)-1], nodes[random.IntN(len(nodes))]
			up := someOf(now.peers(), majority(len(now.Voters))+random.IntN(2)*random.IntN((len(now.Voters)+1)/2))
			rs, in := reports{}, voter{}
			for _, q := range up {
				rs[q.Name] = report{Status: Status{Ready: true}, Voters: now.Voters}
			}
			if !hasName(now.peers(), p.Name) {
				in = fresh(p)
			}
			if checkQuorumAfter(now, p.Name, in, rs) != nil || in != (voter{}) && checkGrowthIsKnown(log, p, rs) != nil {
				continue
			}
			next, _ := now.with(p.Name, in)
			log, story = append(log, next), fmt.Sprint(story, "; ", p.Name, " by ", slices.Sorted(maps.Keys(rs)))
			for _, q := range slices.Concat(up, []Peer{in.Peer}) {
				held[q.Name] = append(held[q.Name], len(log)-1)
			}
		}
		members := log[len(log)-1].peers()
		for range 20 {
			old, rs := someOf(members, (len(members)-1)/2), reports{}
			for _, p := range someOf(nodes, 1+random.IntN(len(nodes))) {
				disk, ends := &diskState{}, held[p.Name]
				if hasName(old, p.Name) {
					ends = ends[:random.IntN(len(ends)+1)]
				}
				if wiped := !hasName(members, p.Name) && random.IntN(2) == 0; len(ends) > 0 && !wiped {
					end := ends[len(ends)-1]
					disk.Roster, disk.End = log[end], position{5, uint64(end)}
					for _, q := range nodes {
						has := func(r roster) bool { return hasName(r.peers(), q.Name) }
						if !has(log[end]) && slices.ContainsFunc(log[:end], has) {
							disk.Removed = append(disk.Removed, q.Name)
						}
					}
				}
				rs[p.Name] = report{voter: fresh(p), Phase: waiting, DiskState: disk}
			}
			if plan, err := planBootstrap(rs, nodes); err == nil {
				if starts++; rs[plan.source].DiskState.End.Index != uint64(len(log)-1) {
					t.Fatalf("%s; old: %v; %v start from change %d", story, old, slices.Sorted(maps.Keys(rs)), rs[plan.source].DiskState.End.Index)
				}
			}
		}
	}
	if starts == 0 {
		t.Error("nothing ever started")
	}
}
