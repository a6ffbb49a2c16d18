package judge

import (
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// minWitnesses is how many independent replays it takes to name a chip. One is never enough, because it
	// cannot show which of the two chips is wrong.
	minWitnesses = 2
	// maxWitnesses bounds the size of a verdict.
	maxWitnesses = 8
)

// vote applies the rules for naming a chip to the claims of one case. These rules are the only thing that
// protects a healthy chip from a verdict; see "Naming" in docs/protocol.md.
type vote struct {
	heard  []*pb.Claim // those in a case file that two hosts sent
	claims []*pb.Claim // all claims, the heard ones first
	// backers has, for each fingerprint, up to two hosts that made a sound claim of it.
	backers map[string][]string
	// shared lists the fingerprints that have two backers.
	shared []string
}

func newVote(c *pb.Case) *vote {
	v := &vote{heard: c.Heard, claims: slices.Concat(c.Heard, c.Unheard), backers: map[string][]string{}}
	for _, claim := range v.claims {
		hosts := v.backers[claim.Fingerprint]
		if !sound(claim) || len(hosts) == 2 || slices.Contains(hosts, claim.Chip.Host) {
			continue
		}
		v.backers[claim.Fingerprint] = append(hosts, claim.Chip.Host)
		if len(hosts) == 1 {
			v.shared = append(v.shared, claim.Fingerprint)
		}
	}
	return v
}

// sound reports whether a claim's own checks did not fail.
func sound(c *pb.Claim) bool { return c.Checks != pb.Claim_failed }

// inTraining reports whether later steps depend on a piece of work. A wrong shard spoils only its own
// checkpoint, and that checkpoint's reports say so.
func inTraining(kind pb.Work_Kind) bool { return kind != pb.Work_shard }

// independent reports whether two claims come from different machines. Equal serials would mean
// one chip under two names.
func independent(a, b *pb.Claim) bool {
	return a.Chip.Host != b.Chip.Host && (a.Chip.Serial == "" || a.Chip.Serial != b.Chip.Serial)
}

// canWitness reports whether w is a sound and independent replay of the work of c.
func canWitness(w, c *pb.Claim) bool {
	everyReplicaDoesIt := w.Work.Kind == pb.Work_copy || w.Work.Kind == pb.Work_update || w.Work.Kind == pb.Work_shard
	return sound(w) && (w.Replay || everyReplicaDoesIt) && independent(w, c)
}

// convict returns the witnesses against the i-th claim, or nil if its chip cannot be named for it.
func (v *vote) convict(i int, disqualified func(*pb.Claim) bool) []*pb.Claim {
	accused := v.claims[i]
	if !sound(accused) {
		// Its own checks failed, so there is no need to wait for the case file.
		return v.outvote(accused, v.claims, disqualified)
	}
	if i >= len(v.heard) {
		// A claim that passed its checks is judged only from a case file. Without one, a claim that supports
		// it could still be on its way.
		return nil
	}
	return v.outvote(accused, v.heard, disqualified)
}

// outvote returns the independent witnesses in pool that agree with each other and against the accused claim.
// It returns nil if there are too few, or if any other host supports the accused.
func (v *vote) outvote(accused *pb.Claim, pool []*pb.Claim, disqualified func(*pb.Claim) bool) []*pb.Claim {
	// Two chips can be wrong in the same way. So name nobody if two fingerprints each have two hosts, or if
	// another host got the accused's fingerprint.
	conflicting := len(v.shared) > 1 || slices.ContainsFunc(v.backers[accused.Fingerprint],
		func(host string) bool { return host != accused.Chip.Host })
	if conflicting {
		return nil
	}
	var witnesses []*pb.Claim
	for _, w := range pool {
		agrees := w.Fingerprint != accused.Fingerprint && slices.Contains(v.shared, w.Fingerprint)
		if len(witnesses) < maxWitnesses && agrees && canWitness(w, accused) && !disqualified(w) &&
			!slices.ContainsFunc(witnesses, func(other *pb.Claim) bool { return !independent(w, other) }) {
			witnesses = append(witnesses, w)
		}
	}
	if len(witnesses) < minWitnesses {
		return nil
	}
	return witnesses
}

// acquit reports whether the claims show that training got the right numbers, and if so returns the
// fingerprint that was claimed for training.
func (v *vote) acquit() (trained string, ok bool) {
	i := slices.IndexFunc(v.heard, func(c *pb.Claim) bool { return !c.Replay })
	if i < 0 {
		return "", false
	}
	trained = v.heard[i].Fingerprint
	for _, c := range v.claims {
		// A chip that was named for other work still counts here: its agreement can show that training was
		// right, and that names nobody.
		witnesses := v.outvote(c, v.heard, func(*pb.Claim) bool { return false })
		if c.Replay {
			ok = c.Fingerprint == trained || witnesses != nil || slices.Equal(v.shared, []string{c.Fingerprint})
		} else {
			confirms := func(w *pb.Claim) bool { return canWitness(w, c) && w.Fingerprint == trained && w.Result == c.Result }
			confirmed := slices.ContainsFunc(v.heard, confirms) && !slices.ContainsFunc(v.shared, func(f string) bool { return f != trained })
			ok = c.Fingerprint == trained && (confirmed || misreported(c, witnesses))
		}
		if !ok {
			return "", false
		}
	}
	return trained, true
}

// whyUnresolved tells the operator why a closed case is neither harmless nor convicted.
func (v *vote) whyUnresolved() string {
	hosts := map[string]bool{}
	for _, c := range v.claims {
		hosts[c.Chip.Host] = true
	}
	switch {
	case len(v.claims) == 0:
		return "the error cannot be traced to one chip"
	case len(v.shared) == 1 && !slices.ContainsFunc(v.claims, func(c *pb.Claim) bool { return c.Fingerprint != v.shared[0] }):
		return "the fingerprints agree, but no other host's replay confirms the output that training used"
	case len(hosts) < 3:
		return fmt.Sprintf("naming takes the accused's host and two others, but claims came from %d", len(hosts))
	case len(v.shared) == 0:
		return "no two hosts got the same result with their checks passing; is the job deterministic?"
	case len(v.shared) > 1:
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
