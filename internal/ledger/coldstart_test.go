package ledger

import (
	"fmt"
	"strings"
	"testing"
)

// stopped builds the reports of n0, n1, ... from one word each: "HISTORY:TERM:INDEX", "empty",
// "damaged", "running", or "-" for no answer. A final "!" marks the node that was given an override.
func stopped(disks string) (reports, []Peer) {
	var all roster
	for i := range strings.Fields(disks) {
		all.Voters = append(all.Voters, voter{Peer{fmt.Sprint("n", i), fmt.Sprint("host:", i+1)}, raftID(i + 1)})
	}
	rs := reports{}
	for i, word := range strings.Fields(disks) {
		r := report{voter: all.Voters[i], Phase: waiting, DiskState: &diskState{}}
		switch word, r.Override = strings.CutSuffix(word, "!"); word {
		case "-":
			continue
		case "empty":
		case "damaged":
			r.DiskState.Damage = "rot"
		case "running":
			r.Phase = running
		default:
			r.DiskState.Roster = all
			_, err := fmt.Sscan(strings.ReplaceAll(word, ":", " "), &r.DiskState.Roster.History, &r.DiskState.End.Term, &r.DiskState.End.Index)
			must(err)
		}
		rs[r.Name] = r
	}
	return rs, all.peers()
}

// The disks hold a roster of the first few nodes only, while the command line lists them all.
func TestPlanBootstrapWithMoreNodesOnTheCommandLine(t *testing.T) {
	for _, each := range []struct {
		disks   string
		voters  int
		removed string
		starts  bool
	}{
		{"h:5:9 - -", 1, "", false},
		{"h:5:9 empty -", 1, "", false},
		{"h:5:9 empty empty", 1, "", true},
		{"h:5:9 h:5:9 h:5:9 -", 3, "", false},
		{"h:5:9 h:5:9 h:5:9 -", 3, "n3", true},
		{"h:5:9 h:5:9 h:5:9 - -", 3, "n3", false},
		{"h:5:9 h:5:9 h:5:9 - -", 3, "n3 n4", true},
		{"h:5:9 h:5:9 empty -", 3, "n3", false}, // n2 may have heard that n3 is back, and then have been removed
		{"h:5:9 - -", 1, "n1 n2", false},        // they may have been added again
		{"h:5:9 - - empty empty", 1, "n1 n2", false},
		{"h:5:9! - -", 1, "", true},
	} {
		rs, peers := stopped(each.disks)
		for _, r := range rs {
			if h := r.DiskState; h.Roster.History != "" {
				h.Roster.Voters, h.Removed = h.Roster.Voters[:each.voters], strings.Fields(each.removed)
			}
		}
		if plan, err := planBootstrap(rs, peers); (err == nil) != each.starts || err == nil && len(plan.roster.Voters) != each.voters {
			t.Errorf("%v: got %d voters, %v", each, len(plan.roster.Voters), err)
		}
	}
}

// n2 was removed while it was down, and n5 took its place. Only the other two command lines say so.
func TestARemovedNodeHeedsTheOthersCommandLines(t *testing.T) {
	rs, peers := stopped("h:5:9 h:5:9 h:5:10 - - -")
	for name, r := range rs {
		r.DiskState.Roster.Voters, r.DiskState.Removed = r.DiskState.Roster.Voters[:3], []string{"n3", "n4"}
		r.Status.Cluster = peers
		rs[name] = r
	}
	if _, err := planBootstrap(rs, peers[:5]); err == nil || !strings.Contains(err.Error(), "n5") {
		t.Errorf("got %v", err)
	}
}

// Each word is a roster, with a digit for each node. The last is the one that is asked for.
func TestWhichGrowthNeedsEveryMember(t *testing.T) {
	for history, needsAll := range map[string]bool{
		"01234 0123 01234":                    false,
		"0 01 012 0123 01234 0123 01234":      false,
		"01234 0123 012 0123":                 false,
		"01234 0123 012 0125 01256":           false, // a cold start waits for new names
		"01234 0123 012 0123 01234":           true,
		"01234 0123 012 0123 01235":           true,
		"01234 0123 012 0123 013 0134 01345":  true,
		"0123456 012345 01234 012345 0123456": true,
	} {
		var past []roster
		for _, word := range strings.Fields(history) {
			var r roster
			for _, name := range word {
				r.Voters = append(r.Voters, voter{Peer{Name: string(name)}, raftID(name)})
			}
			past = append(past, r)
		}
		asked, past := past[len(past)-1].peers(), past[:len(past)-1]
		now, rs := past[len(past)-1].Voters, reports{}
		for _, s := range now {
			rs[s.Name] = report{Voters: now}
		}
		check := func() error { return checkGrowthIsKnown(past, asked[len(asked)-1], rs) }
		all := check()
		rs["0"] = report{Voters: now[:len(now)-1]}
		behind := check()
		delete(rs, "0")
		if down := check(); all != nil || (behind != nil) != needsAll || (down != nil) != needsAll {
			t.Errorf("%s: with all: %v; with one behind: %v; with one down: %v", history, all, behind, down)
		}
	}
}

func TestPlanBootstrap(t *testing.T) {
	for disks, want := range map[string]string{
		"empty empty empty":             "n0 bootstraps",
		"empty empty -":                 "no answer from n2",
		"h:5:9 h:5:10 h:5:10":           "n1 bootstraps",
		"h:5:99 h:5:99 h:6:10":          "n2 bootstraps", // a later term beats a longer log
		"empty h:5:9 h:5:8":             "n1 bootstraps",
		"h:5:9 h:5:9 -":                 "no answer from n2",
		"h:5:9 h:5:9 h:5:9 h:5:9 -":     "no answer from n4",
		"h:5:9 h:5:9 running":           "waiting for n2",
		"h:5:9 empty damaged":           "a majority of the disks is lost",
		"damaged":                       "a majority of the disks is lost",
		"damaged empty empty":           "a majority of the disks is lost",
		"empty h:1:1 empty":             "n1 bootstraps", // restored, or never used
		"h:5:9 empty! damaged":          "n0 bootstraps a new history",
		"h:5:8! h:5:9 -":                "n1 bootstraps a new history",
		"h:5:9! - -":                    "even an override needs 2",
		"h:5:9! h:5:9 h:5:9":            "n0 bootstraps",
		"h:9:99 h/x:6:9 h/x:6:10":       "n2 bootstraps", // n0 was left out by an override
		"h:5:9 h:5:9 other:7:1":         "different ledgers",
		"h:5:9 h:5:9 restored:1:1!":     "n2 bootstraps a new history",
		"h/x:5:9 h/y:5:9 h/x:5:9 h:1:1": "different ledgers",
	} {
		rs, peers := stopped(disks)
		plan, err := planBootstrap(rs, peers)
		if err != nil {
			if !strings.Contains(err.Error(), want) || strings.Contains(want, "bootstraps") {
				t.Errorf("%s: got %q, want %q", disks, err, want)
			}
			continue
		}
		got := plan.source + " bootstraps"
		if old := rs[plan.source].DiskState.Roster.History; old != "" && old != plan.roster.History {
			got += " a new history"
		}
		if got != want || len(plan.roster.Voters) != len(peers) {
			t.Errorf("%s: got %q with %d voters, want %q", disks, got, len(plan.roster.Voters), want)
		}
	}
}

func TestAnOverrideStartsNoEmptyLedgerInPlaceOfDamagedOnes(t *testing.T) {
	rs, peers := stopped("damaged! damaged empty")
	if _, err := planBootstrap(rs, peers); err == nil || !strings.Contains(err.Error(), "ledger backup") {
		t.Errorf("got %v", err)
	}
}

func TestAColdStartNotesTheRulesThatEachNodeKnows(t *testing.T) {
	rs, peers := reports{}, []Peer{{"a", "a:1"}, {"b", "b:1"}}
	for i, p := range peers {
		rs[p.Name] = report{voter: voter{p, raftID(i + 1)}, Phase: waiting, DiskState: &diskState{}, Rules: uint32(3 * i)}
	}
	plan, err := planBootstrap(rs, peers)
	if must(err); plan.roster.Rules["a"] != 0 || plan.roster.Rules["b"] != 3 {
		t.Errorf("the roster has %v", plan.roster.Rules)
	}
}
