package judge

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// point is a step of an attempt. Attempts only grow, so points are ordered in time.
type point struct{ attempt, step uint32 }

func (p point) compare(q point) int {
	return cmp.Or(cmp.Compare(p.attempt, q.attempt), cmp.Compare(p.step, q.step))
}

func later(p, q point) point {
	if p.compare(q) < 0 {
		return q
	}
	return p
}

func (p point) String() string { return fmt.Sprintf("step %d of attempt %d", p.step, p.attempt) }

// pointOf takes any message that has an attempt and a step.
func pointOf(m interface {
	GetAttempt() uint32
	GetStep() uint32
}) point {
	return point{m.GetAttempt(), m.GetStep()}
}

type chipKey struct{ host, name, serial string }

func keyOfChip(c *pb.Chip) chipKey { return chipKey{c.GetHost(), c.GetName(), c.GetSerial()} }

type workKey struct {
	point
	kind       pb.Work_Kind
	rank, part uint32
	inputs     string
}

func keyOfWork(w *pb.Work) workKey {
	return workKey{pointOf(w), w.GetKind(), w.GetRank(), w.GetPart(), w.GetInputs()}
}

// claimKey identifies a claim within one case.
type claimKey struct {
	chip                chipKey
	replay              bool
	fingerprint, result string
	checks              pb.Claim_Checks
}

func keyOfClaim(c *pb.Claim) claimKey {
	return claimKey{keyOfChip(c.Chip), c.Replay, c.Fingerprint, c.Result, c.Checks}
}

type checkpointKey struct {
	point
	path, state string
}

func keyOfReport(r *pb.Report) checkpointKey {
	return checkpointKey{pointOf(r.Lineage), r.Checkpoint.Path, r.Lineage.State}
}

func keyOfCertificate(c *pb.Certificate) checkpointKey {
	return checkpointKey{pointOf(c), c.Path, c.State}
}

type digest [sha256.Size]byte

// digestOf hashes a valid message. Protobuf's encoding is deterministic only within one build, so digests are
// compared only within one process; those in certificates are informational.
func digestOf(m proto.Message) digest {
	// Marshalling fails only on invalid UTF-8, which decoding has already refused.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	return sha256.Sum256(encoded)
}

// digestOfCaseFile hashes what two copies of a case file must have in common. It ignores the note, and the
// order of claims and suspects.
func digestOfCaseFile(file *pb.CaseFile) digest {
	var parts []string
	for _, c := range file.Claims {
		d := digestOf(c)
		parts = append(parts, "c"+string(d[:]))
	}
	for _, s := range file.Suspects {
		d := digestOf(s)
		parts = append(parts, "s"+string(d[:]))
	}
	slices.Sort(parts)
	for _, l := range file.Links {
		d := digestOf(l)
		parts = append(parts, "l"+string(d[:]))
	}
	if file.BlamesScript {
		parts = append(parts, "b")
	}
	if file.NotDeterministic {
		parts = append(parts, "n")
	}
	return sha256.Sum256([]byte(strings.Join(parts, "")))
}

// id derives an entry's id from its identifying parts, so that the id is the same whichever node proposes the
// entry, and however often.
func id(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return hex.EncodeToString(sum[:8])
}
