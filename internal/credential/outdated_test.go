package credential

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAListGivesWayOnlyToAMajorityThatWasAskedAfterIt(t *testing.T) {
	node, old, next := newKey(t), newKey(t), newKey(t)
	keeping := func(key *Credential) map[string]string { return map[string]string{"node-n0": key.Fingerprint()} }
	must(t, node.SetRevoked(keeping(old)))
	before := node.Revoked()
	if node.HeedOthers(before, []map[string]string{keeping(next), keeping(old)}, 2); !node.isRevoked(next.pair.Leaf) {
		t.Error("one node's word lets a key in")
	}
	if node.HeedOthers(before, []map[string]string{keeping(next), keeping(next)}, 2); node.isRevoked(next.pair.Leaf) {
		t.Error("a key that the majority takes is refused")
	}
	must(t, node.SetRevoked(keeping(node)))
	if node.HeedOthers(before, []map[string]string{keeping(next), keeping(next)}, 2); !node.isRevoked(next.pair.Leaf) {
		t.Error("earlier answers undo a revocation")
	}
	must(t, node.SetRevoked(map[string]string{"node-n0": ""}))
	if node.HeedOthers(node.Revoked(), []map[string]string{nil, nil}, 2); !node.isRevoked(next.pair.Leaf) {
		t.Error("a holder with no good key is let in")
	}
}

func TestAnOverrideLetsInLaterAndNamedKeysWhileItHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, stolen, named := newKey(t), newKey(t), newKey(t)
		must(t, node.SetRevoked(map[string]string{"node-n0": node.Fingerprint()}))
		time.Sleep(time.Hour)
		later := newKey(t)
		node.HeedOverride([]Key{named.Key()}, time.Now().Add(time.Minute))
		if !node.isRevoked(stolen.pair.Leaf) || node.isRevoked(named.pair.Leaf) || node.isRevoked(later.pair.Leaf) {
			t.Error("it must refuse the stolen key, and only that")
		}
		if time.Sleep(time.Minute); !node.isRevoked(named.pair.Leaf) || !node.isRevoked(later.pair.Leaf) {
			t.Error("an override that has ended lets keys in")
		}
	})
}
