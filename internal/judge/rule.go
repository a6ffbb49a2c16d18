package judge

import (
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// minWitnesses is the first promise: one comparison is never enough.
	minWitnesses = 2
	maxWitnesses = 8
)

// bench applies the rules of naming to the claims of one case. It is all that stands between a
// healthy machine and a verdict.
type bench struct {
	heard  []*pb.Claim
	claims []*pb.Claim // the heard ones first
	// backers has, for each fingerprint, up to two hosts that made a sound claim of it.
	backers map[string][]string
	// shared lists the fingerprints that have two backers.
	shared []string
}

func newBench(c *pb.Case) *bench {
	b := &bench{heard: c.Heard, claims: slices.Concat(c.Heard, c.Unheard), backers: map[string][]string{}}
	for _, claim := range b.claims {
		hosts := b.backers[claim.Fingerprint]
		if !sound(claim) || len(hosts) == 2 || slices.Contains(hosts, claim.Chip.Host) {
			continue
		}
		b.backers[claim.Fingerprint] = append(hosts, claim.Chip.Host)
		if len(hosts) == 1 {
			b.shared = append(b.shared, claim.Fingerprint)
		}
	}
	return b
}

func sound(c *pb.Claim) bool { return c.Checks != pb.Claim_failed }

// independent reports whether two claims come from different machines. Equal serials would mean
// one chip under two names.
func independent(a, b *pb.Claim) bool {
	return a.Chip.Host != b.Chip.Host && (a.Chip.Serial == "" || a.Chip.Serial != b.Chip.Serial)
}

// canTestify reports whether w is a sound and independent replay of what c did.
func canTestify(w, c *pb.Claim) bool {
	everyReplicaDoesIt := w.Work.Kind == pb.Work_copy || w.Work.Kind == pb.Work_update
	return sound(w) && (w.Replay || everyReplicaDoesIt) && independent(w, c)
}

// convict returns the witnesses against the i-th claim, or nil if its chip cannot be named for it.
func (b *bench) convict(i int, barred func(*pb.Chip) bool) []*pb.Claim {
	accused := b.claims[i]
	if !sound(accused) {
		// Its own checks speak against it, so there is no need to wait for the case file.
		return b.outvote(accused, b.claims, barred)
	}
	if i >= len(b.heard) {
		// Only a case file shows that no claim in its favour is still on its way.
		return nil
	}
	return b.outvote(accused, b.heard, barred)
}

// outvote picks from pool the witnesses that agree against a claim, if nothing speaks for it.
func (b *bench) outvote(accused *pb.Claim, pool []*pb.Claim, barred func(*pb.Chip) bool) []*pb.Claim {
	// Two chips can be wrong alike, so any sign of a second camp is enough to name nobody.
	secondCamp := len(b.shared) > 1 || slices.ContainsFunc(b.backers[accused.Fingerprint],
		func(host string) bool { return host != accused.Chip.Host })
	if secondCamp {
		return nil
	}
	var witnesses []*pb.Claim
	for _, w := range pool {
		agrees := w.Fingerprint != accused.Fingerprint && slices.Contains(b.shared, w.Fingerprint)
		if len(witnesses) < maxWitnesses && agrees && canTestify(w, accused) && !barred(w.Chip) &&
			!slices.ContainsFunc(witnesses, func(other *pb.Claim) bool { return !independent(w, other) }) {
			witnesses = append(witnesses, w)
		}
	}
	if len(witnesses) < minWitnesses {
		return nil
	}
	return witnesses
}

// acquit returns the fingerprint that was claimed for training, if the claims show that training
// got the right numbers.
func (b *bench) acquit() (trained string, ok bool) {
	i := slices.IndexFunc(b.heard, func(c *pb.Claim) bool { return !c.Replay })
	if i < 0 {
		return "", false
	}
	trained = b.heard[i].Fingerprint
	for _, c := range b.claims {
		// A chip that is named for other work can still show that this was right.
		witnesses := b.outvote(c, b.heard, func(*pb.Chip) bool { return false })
		if c.Replay {
			ok = c.Fingerprint == trained || witnesses != nil || slices.Equal(b.shared, []string{c.Fingerprint})
		} else {
			confirms := func(w *pb.Claim) bool { return canTestify(w, c) && w.Fingerprint == trained && w.Result == c.Result }
			confirmed := slices.ContainsFunc(b.heard, confirms) && !slices.ContainsFunc(b.shared, func(f string) bool { return f != trained })
			ok = c.Fingerprint == trained && (confirmed || misreported(c, witnesses))
		}
		if !ok {
			return "", false
		}
	}
	return trained, true
}

// doubt tells the operator why a closed case has neither an acquittal nor a conviction.
func (b *bench) doubt() string {
	hosts := map[string]bool{}
	for _, c := range b.claims {
		hosts[c.Chip.Host] = true
	}
	switch {
	case len(b.claims) == 0:
		return "the error cannot be traced to one chip"
	case len(b.shared) == 1 && !slices.ContainsFunc(b.claims, func(c *pb.Claim) bool { return c.Fingerprint != b.shared[0] }):
		return "the fingerprints agree, but no other host's replay confirms the output that training used"
	case len(hosts) < 3:
		return fmt.Sprintf("naming takes the accused's host and two others, but claims came from %d", len(hosts))
	case len(b.shared) == 0:
		return "no two hosts got the same result with their checks passing; is the job deterministic?"
	case len(b.shared) > 1:
		return "two different results were each confirmed by two hosts"
	}
	return "too few witnesses count, or another host backs the disputed result"
}

// exactlyChecked reports whether c is a gradient for training that passed the exact self-check.
func exactlyChecked(c *pb.Claim) bool {
	return (c.Work.Kind == pb.Work_micro_batch || c.Work.Kind == pb.Work_gradient) && !c.Replay && c.Checks == pb.Claim_passed
}

func sameResult(c *pb.Claim, witnesses []*pb.Claim) bool {
	return slices.ContainsFunc(witnesses, func(w *pb.Claim) bool { return w.Result == c.Result })
}

// misreported reports whether all that is wrong with a convicted claim is its fingerprint. The
// chip is faulty, but training came to no harm.
func misreported(c *pb.Claim, witnesses []*pb.Claim) bool {
	return exactlyChecked(c) && c.Result != "" && sameResult(c, witnesses)
}

// spoils reports whether a convicted claim shows that training got wrong numbers.
func spoils(c *pb.Claim, witnesses []*pb.Claim) bool { return !c.Replay && !misreported(c, witnesses) }
