package standing

import (
	"cmp"
	"slices"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// Index is a set of facts, each filed under what it is about. Adding one costs about as much as reading it.
// It does no locking. Every method but Add only reads, so those can share a read lock.
type Index struct {
	facts fact.Set
	nodes map[fact.ID]*node
	runs  map[string]*run
	cases map[string]*answers
	// accusations are the verdicts and suspicions, in the order of compareFindings.
	accusations []*finding
	moves       moves
}

// node has all that is known about an id. It exists as soon as any fact gives that id, so facts may come in any order.
type node struct {
	id fact.ID
	// run is nil until the fact itself is here.
	run *run
	// findings are in the order of compareFindings.
	findings []*finding

	// If it is a roster. base is nil for the first of a chain.
	isRoster bool
	base     *node

	// If it is a segment.
	segment           *factpb.Segment
	parents           []*node
	continues, roster *node
	provedSaves       []*node
	cleared           map[fact.Chip][]interval

	// If it is a checkpoint. heirs are the segments that loaded it.
	checkpoint               *factpb.Checkpoint
	savedIn                  *node
	heirs                    []*node
	grade                    pb.Grade
	hasProof, comparedPassed bool
}

func (c *node) step() uint32 { return c.checkpoint.GetState().GetStep() }

// attempt is that of a checkpoint's segment, or 0 if that is not known.
func (c *node) attempt() uint32 {
	if c.savedIn == nil {
		return 0
	}
	return c.savedIn.segment.GetAttempt()
}

func (c *node) isProved() bool { return c.hasProof || c.grade == pb.Grade_clean }

type run struct {
	checkpoints, segments []*node
	halts                 []*finding
	// hasUnread says that one of its facts is not understood.
	hasUnread bool
}

type finding struct {
	*factpb.Finding
	// id is that of the fact that holds it, and place its number in an outcome.
	id      fact.ID
	place   int
	run     *run
	answers *answers
	chips   []fact.Chip
}

// answers are the facts that refer to a case.
type answers struct {
	hasOutcome bool
	repairs    []*factpb.Repair
	excuses    []excuse
	// choices are those with the highest number. There are several only if two ledgers were merged.
	choices []*factpb.Trust
}

func compareFindings(a, b *finding) int { return cmp.Or(a.id.Compare(b.id), a.place-b.place) }

// NewIndex returns an index of some facts.
func NewIndex(facts ...*fact.Fact) *Index {
	ix := &Index{nodes: map[fact.ID]*node{}, runs: map[string]*run{}, cases: map[string]*answers{}, moves: newMoves()}
	for _, f := range facts {
		ix.Add(f)
	}
	return ix
}

// Facts returns the set, which must not be modified.
func (ix *Index) Facts() *fact.Set { return &ix.facts }

// Add reports whether the fact is new.
func (ix *Index) Add(f *fact.Fact) bool {
	if !ix.facts.Add(f) {
		return false
	}
	content := f.Content()
	r := entry(ix.runs, string(content.Run))
	if found := content.GetFinding(); found != nil {
		ix.addFinding(&finding{Finding: found, id: f.ID(), run: r})
	}
	for i, found := range content.GetOutcome().GetInstead() {
		ix.addFinding(&finding{Finding: found, id: f.ID(), place: i, run: r})
	}
	if s := content.GetSegment(); s != nil {
		ix.addSegment(ix.node(f.Ref()), r, s)
	}
	if c := content.GetCheckpoint(); c != nil {
		n := ix.node(f.Ref())
		n.run, n.checkpoint, n.savedIn = r, c, ix.node(c.State.Segment)
		r.checkpoints = append(r.checkpoints, n)
		n.fileAsProved()
	}
	// A part that this release cannot read may narrow what the rest says, so such a fact counts only against.
	if r.hasUnread = r.hasUnread || !f.Understood(); f.Understood() {
		ix.addInFavour(f)
	}
	return true
}

func (ix *Index) addSegment(n *node, r *run, s *factpb.Segment) {
	n.run, n.segment, n.continues, n.roster = r, s, ix.node(s.Continues.GetSegment()), ix.node(s.Roster)
	r.segments = append(r.segments, n)
	for _, id := range s.Parents {
		parent := ix.node(id)
		n.parents, parent.heirs = append(n.parents, parent), append(parent.heirs, n)
	}
}

func (ix *Index) addFinding(f *finding) {
	f.answers = entry(ix.cases, f.Case)
	for _, chip := range f.Accused {
		f.chips = append(f.chips, fact.ChipOf(chip.Host, chip.Serial))
	}
	fileIn := func(list *[]*finding) {
		if i, found := slices.BinarySearchFunc(*list, f, compareFindings); !found {
			*list = slices.Insert(*list, i, f)
		}
	}
	for _, steps := range f.Steps {
		fileIn(&ix.node(steps.Segment).findings)
	}
	if c := ix.node(f.Checkpoint); c != nil {
		fileIn(&c.findings)
	}
	switch f.Kind {
	case factpb.Finding_verdict, factpb.Finding_suspicion:
		fileIn(&ix.accusations)
	case factpb.Finding_halt:
		fileIn(&f.run.halts)
	}
}

// addInFavour files the facts without which a checkpoint would stand worse.
func (ix *Index) addInFavour(f *fact.Fact) {
	switch body := f.Content().Body.(type) {
	case *factpb.Fact_Roster:
		n := ix.node(f.Ref())
		n.isRoster, n.base = true, ix.node(body.Roster.Base)
		ix.moves.add(n, body.Roster)
	case *factpb.Fact_Certificate:
		c := ix.node(body.Certificate.Checkpoint)
		c.grade = min(cmp.Or(c.grade, pb.Grade_clean), body.Certificate.Grade) // If two ledgers differ, the lower holds.
		c.fileAsProved()
	case *factpb.Fact_Proof:
		c := ix.node(body.Proof.Checkpoint)
		c.hasProof, c.comparedPassed = true, c.comparedPassed || body.Proof.ComparedPassed
		c.fileAsProved()
	case *factpb.Fact_Clearance:
		ix.addClearance(body.Clearance)
	case *factpb.Fact_Outcome:
		entry(ix.cases, body.Outcome.Case).hasOutcome = true
	case *factpb.Fact_Repair:
		for _, name := range body.Repair.Cases {
			a := entry(ix.cases, name)
			a.repairs = append(a.repairs, body.Repair)
		}
	case *factpb.Fact_Trust:
		for _, name := range body.Trust.Halts {
			entry(ix.cases, name).addChoice(body.Trust)
		}
	}
}

// fileAsProved keeps a segment's provedSaves up to date with one of its checkpoints.
func (c *node) fileAsProved() {
	if s := c.savedIn; s != nil {
		if s.provedSaves = slices.DeleteFunc(s.provedSaves, func(other *node) bool { return other == c }); c.isProved() {
			s.provedSaves = append(s.provedSaves, c)
		}
	}
}

// node returns nil for an id that is left empty.
func (ix *Index) node(id []byte) *node {
	if len(id) == 0 {
		return nil
	}
	n := entry(ix.nodes, fact.ID(id))
	n.id = fact.ID(id)
	return n
}

// entry returns a map's value, and makes one if need be.
func entry[K comparable, V any](m map[K]*V, key K) *V {
	v := m[key]
	if v == nil {
		v = new(V)
		m[key] = v
	}
	return v
}
