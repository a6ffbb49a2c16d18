package judge

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// Converted is a run's stream as facts.
type Converted struct {
	Run   []byte
	Facts []*fact.Fact
	// Checkpoints are by the ids of their certificates.
	Checkpoints map[string]fact.ID
}

// ToFacts converts the whole stream of a run. A longer stream may give other ids, so convert each only once.
//
// Findings have the ids of their verdicts, suspicions and halts as cases, so the repairs in the machines' stream
// carry over as they are. originOf gives the checkpoint that another run's conversion made of an origin, or any id
// that the ledger lacks if that run is not known. Overwrites are left out, as only a look at the files can tell.
func ToFacts(run string, entries []*pb.Entry, originOf func(*pb.Origin) fact.ID) (Converted, error) {
	cv := &converter{
		Converted: Converted{Run: sha256Of("run", run)[:fact.RandomBytes], Checkpoints: map[string]fact.ID{}},
		judge:     New(run, nil), originOf: originOf, certificates: map[string]*pb.Certificate{}, byStart: map[string]*oldSegment{},
	}
	cv.read(entries)
	cv.convertCheckpoints()
	cv.convertCases()
	cv.convertDoubts(entries)
	cv.convertHalts()
	return cv.Converted, cv.err
}

type converter struct {
	Converted
	err      error
	originOf func(*pb.Origin) fact.ID
	// judge decides the cases. What it holds about doubts and checkpoints is not used.
	judge *Judge

	// certificates has the last of each id, and order those ids as they came.
	certificates map[string]*pb.Certificate
	order        []string
	disputes     map[checkpointKey]string
	launches     []*oldLaunch // by first attempt
	halts        []*oldHalt

	segments []*oldSegment
	byStart  map[string]*oldSegment
	// roster is the last one made, and chips are its own.
	roster []byte
	chips  map[fact.Chip]bool
}

type oldLaunch struct {
	first       uint32
	beganUnixMs uint64
	parts       []*pb.Launch
}

type oldHalt struct {
	id    string
	upTo  point
	lifts []*pb.HaltLifted
}

// oldSegment is an attempt. If lineages differ on where one began, it is a segment for each of them.
type oldSegment struct {
	id      []byte
	attempt uint32
	from    point
}

func sha256Of(parts ...any) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return sum[:]
}

// add returns the new fact's id. After an error the facts are worthless.
func (cv *converter) add(content *factpb.Fact) []byte {
	content.Run = cv.Run
	f, err := fact.New(content)
	if err != nil {
		cv.err = cmp.Or(cv.err, err)
		return make([]byte, len(fact.ID{}))
	}
	cv.Facts = append(cv.Facts, f)
	return f.Ref()
}

func (cv *converter) read(entries []*pb.Entry) {
	cv.disputes = map[checkpointKey]string{}
	defer cv.judge.Batch()()
	for _, e := range entries {
		cv.judge.Apply(e)
		if n := len(cv.halts); n > 0 && e.GetHalt() == nil {
			cv.halts[n-1].upTo = pointOf(cv.judge.halts.doubt.UpTo)
		}
		switch c, d := e.GetCertificate(), e.GetDispute(); {
		case c != nil:
			if cv.certificates[c.Id] == nil {
				cv.order = append(cv.order, c.Id)
			}
			cv.certificates[c.Id] = c
		case d != nil:
			cv.disputes[checkpointKey{pointOf(d), d.Path, d.State}] = d.Reason
		case e.GetHalt() != nil:
			cv.halts = append(cv.halts, &oldHalt{id: cv.judge.HaltID(), upTo: pointOf(cv.judge.halts.doubt.UpTo)})
		case e.GetHaltLifted() != nil && len(cv.halts) > 0:
			h := cv.halts[len(cv.halts)-1]
			h.lifts = append(h.lifts, e.GetHaltLifted())
		case e.Launch != nil:
			i, found := slices.BinarySearchFunc(cv.launches, e.Launch.FirstAttempt, func(l *oldLaunch, first uint32) int { return cmp.Compare(l.first, first) })
			if !found {
				began := float64(e.Time.AsTime().UnixMilli()) // No later than this, whatever the host's clock said.
				if s := e.Launch.BeganS; s >= 0 {
					began = min(began, s*1000)
				}
				cv.launches = slices.Insert(cv.launches, i, &oldLaunch{first: e.Launch.FirstAttempt, beganUnixMs: uint64(max(began, 0))})
			}
			cv.launches[i].parts = append(cv.launches[i].parts, e.Launch)
		}
	}
}

// stateOf returns the last of an ancestry's states, and makes the segments that led to it.
func (cv *converter) stateOf(steps []point) (state *factpb.State) {
	for i, last := range steps {
		from := point{}
		if i > 0 {
			from = steps[i-1]
		} else if len(steps) > maxAncestors { // It may not list all that led to it, but an earlier one will have.
			if n := slices.IndexFunc(cv.segments, func(s *oldSegment) bool { return s.attempt == last.attempt }); n >= 0 {
				state = &factpb.State{Segment: cv.segments[n].id, Step: last.step}
				continue
			}
			state = &factpb.State{Segment: sha256Of("forgotten", last.attempt)}
		}
		key := fmt.Sprint(last.attempt, state.GetSegment(), state.GetStep())
		if cv.byStart[key] == nil {
			cv.byStart[key] = &oldSegment{cv.addSegment(last.attempt, state), last.attempt, from}
			cv.segments = append(cv.segments, cv.byStart[key])
		}
		state = &factpb.State{Segment: cv.byStart[key].id, Step: last.step}
	}
	return state
}

// addSegment gives an attempt a state to go on from and not a parent, since a lineage does not say which save it loaded.
func (cv *converter) addSegment(attempt uint32, from *factpb.State) []byte {
	s := &factpb.Segment{Nonce: sha256Of("attempt", attempt)[:fact.RandomBytes], Attempt: attempt, Continues: from, StartStep: from.GetStep()}
	own := &oldLaunch{}
	for _, l := range cv.launches {
		if l.first <= attempt {
			own = l
		}
		for _, part := range l.parts {
			for _, o := range originsOf(part) {
				if o.GetAt().GetAttempt() == attempt {
					id := cv.originOf(o)
					s.Parents = append(s.Parents, id[:])
				}
			}
		}
	}
	slices.SortFunc(s.Parents, slices.Compare)
	s.Parents, s.Roster, s.BeganUnixMs = slices.CompactFunc(s.Parents, slices.Equal), cv.rosterOf(own), own.beganUnixMs
	return cv.add(&factpb.Fact{Body: &factpb.Fact_Segment{Segment: s}})
}

// rosterOf gives an attempt without a launch no chips. The findings list the steps that are in doubt all the same.
func (cv *converter) rosterOf(l *oldLaunch) []byte {
	chips := map[fact.Chip]bool{}
	for _, part := range l.parts {
		for _, chip := range fact.Chips(part.Chips) {
			chips[chip] = true
		}
	}
	without := func(some, others map[fact.Chip]bool) []fact.Chip {
		return slices.DeleteFunc(slices.Collect(maps.Keys(some)), func(chip fact.Chip) bool { return others[chip] })
	}
	if joined, left := without(chips, cv.chips), without(cv.chips, chips); cv.roster == nil || len(joined)+len(left) > 0 {
		chain, err := fact.Rosters(cv.Run, cv.roster, joined, left)
		cv.err = cmp.Or(cv.err, err)
		for _, f := range chain {
			cv.Facts, cv.roster, cv.chips = append(cv.Facts, f), f.Ref(), chips
		}
	}
	return cv.roster
}

func (cv *converter) convertCheckpoints() {
	copied, hasUnproved := map[original]bool{}, false
	for _, c := range cv.certificates {
		copied[originalOf(c)] = copied[originalOf(c)] || c.Grade == pb.Grade_clean
		hasUnproved = hasUnproved || c.Earned == pb.Grade_screened || c.Earned == pb.Grade_sampled
	}
	for _, name := range cv.order {
		c := cv.certificates[name]
		saved := &factpb.Checkpoint{State: cv.stateOf(listed(c)), Manifest: sha256Of("certificate", c.Id), EarlierSaves: c.EarlierSaves, Earned: c.Earned}
		saved.LastPassedSample = cv.stateAt(pointOf(c.LastPassedSample))
		id := cv.add(&factpb.Fact{Body: &factpb.Fact_Checkpoint{Checkpoint: saved}})
		cv.Checkpoints[c.Id] = fact.ID(id)
		cv.add(&factpb.Fact{Body: &factpb.Fact_Label{Label: &factpb.Label{Checkpoint: id, Path: c.Path}}})
		if c.Grade >= pb.Grade_sampled {
			cv.add(&factpb.Fact{Body: &factpb.Fact_Certificate{Certificate: &factpb.Certificate{Checkpoint: id, Grade: c.Grade, Unseen: c.Screening.GetUnseen()}}})
		}
		if dispute, isDisputed := cv.disputes[keyOfCertificate(c)]; isDisputed || c.Grade == pb.Grade_tainted {
			cv.addFinding(&factpb.Finding{Kind: factpb.Finding_rejected, Case: c.Id, Checkpoint: id, Detail: cmp.Or(dispute, c.Reason)})
		}
		// Only its path says that a clean checkpoint is a verifier's copy, and of which save.
		ofFramework := !strings.Contains(path.Base(c.Path), "-verified") && strings.Contains(path.Base(path.Dir(c.Path)), "-verified")
		if hasUnproved && copied[originalOf(c)] {
			cv.add(&factpb.Fact{Body: &factpb.Fact_Proof{Proof: &factpb.Proof{Checkpoint: id, ComparedPassed: c.Grade == pb.Grade_clean && !ofFramework}}})
		}
	}
}

// stateAt returns nil if no checkpoint descends from the point's attempt.
func (cv *converter) stateAt(p point) *factpb.State {
	if i := slices.IndexFunc(cv.segments, func(s *oldSegment) bool { return s.attempt == p.attempt }); i >= 0 {
		return &factpb.State{Segment: cv.segments[i].id, Step: p.step}
	}
	return nil
}

func (cv *converter) addFinding(f *factpb.Finding) {
	cv.add(&factpb.Fact{Body: &factpb.Fact_Finding{Finding: f}})
}

// addAbout adds a finding about all steps that follow `after` in time, up to last.
func (cv *converter) addAbout(after, last point, f *factpb.Finding) {
	var all []*factpb.Steps
	for _, s := range cv.segments {
		steps := &factpb.Steps{Segment: s.id, Through: math.MaxUint32}
		if s.attempt == after.attempt {
			steps.After = after.step
		}
		if s.attempt == last.attempt {
			steps.Through = last.step
		}
		if after.attempt <= s.attempt && s.attempt <= last.attempt && steps.After < steps.Through {
			all = append(all, steps)
		}
	}
	if len(all) == 0 && (f.Kind == factpb.Finding_verdict || f.Kind == factpb.Finding_suspicion) {
		cv.addFinding(f)
	}
	for f.Steps = range slices.Chunk(all, fact.MaxListed) {
		cv.addFinding(f)
	}
}

func (cv *converter) caseName(kind string, p point) string {
	return id(kind, cv.judge.run, p.attempt, p.step)
}

func endOfAttempt(attempt uint32) point { return point{attempt, math.MaxUint32} }

func (cv *converter) convertCases() {
	mark := func(kind factpb.Finding_Kind, firstSteps map[uint32]uint32) {
		for _, attempt := range slices.Sorted(maps.Keys(firstSteps)) {
			first := point{attempt, firstSteps[attempt]}
			cv.addAbout(point{attempt, max(first.step, 1) - 1}, endOfAttempt(attempt), &factpb.Finding{Kind: kind, Case: cv.caseName(kind.String(), first)})
		}
	}
	mark(factpb.Finding_spoiled, cv.judge.cases.spoiled.values)
	mark(factpb.Finding_alarm, cv.judge.cases.openAlarms)
}

func accusedOf(chips ...*pb.Chip) (accused []*factpb.Chip) {
	for _, chip := range chips[:min(len(chips), fact.MaxAccused)] {
		accused = append(accused, &factpb.Chip{Host: chip.Host, Serial: chip.Serial, Name: chip.Name})
	}
	return accused
}

func (cv *converter) convertDoubts(entries []*pb.Entry) {
	firstAttempt, closed := map[chipKey]uint32{}, map[point]bool{} // Until a chip's first attempt is known, all count.
	for _, e := range entries {
		if d := e.GetDoubt(); d.GetChip() != nil && !d.Open {
			firstAttempt[keyOfChip(d.Chip)] = min(d.FirstAttempt, cmp.Or(firstAttempt[keyOfChip(d.Chip)], math.MaxUint32))
			closed[pointOf(d.At)] = closed[pointOf(d.At)] || d.LastPassedSample != nil
		}
	}
	for _, e := range entries {
		switch d, at := e.GetDoubt(), pointOf(e.GetDoubt().GetAt()); {
		case d != nil && d.Chip == nil:
			steps := dissentSpan(d)
			cv.addAbout(steps.after, steps.last, &factpb.Finding{Kind: factpb.Finding_dissent, Case: cv.caseName("dissent", at)})
			if d.Dissent.GetOfCheckpoint() {
				cv.convertRefutation(at)
			}
		case d.GetOpen() && !closed[at]: // Its auditor may have erred, so no clearance of this chip answers it.
			cv.addAbout(pointOf(d.LastPassedSample), endOfAttempt(at.attempt), &factpb.Finding{Kind: factpb.Finding_missed, Case: cv.caseName("open sample", at)})
		case d.GetLastPassedSample() != nil && !d.Open:
			cv.addAbout(pointOf(d.LastPassedSample), endOfAttempt(at.attempt), &factpb.Finding{Kind: factpb.Finding_missed, Case: cv.caseName("sample", at), Accused: accusedOf(d.Chip)})
		}
	}
	for _, v := range cv.judge.Verdicts() {
		chip := &pb.Chip{Host: v.Host, Name: v.Chip, Serial: v.Serial}
		cv.addAbout(point{attempt: firstAttempt[keyOfChip(chip)]}, endOfAttempt(v.Attempt),
			&factpb.Finding{Kind: factpb.Finding_verdict, Case: v.Id, Accused: accusedOf(chip), Reach: factpb.Finding_serial})
	}
	for _, s := range cv.judge.Suspicions() {
		first := uint32(math.MaxUint32)
		for _, chip := range s.Suspects {
			first = min(first, firstAttempt[keyOfChip(chip)])
		}
		if inTraining(s.Work.Kind) {
			cv.addAbout(point{attempt: first}, endOfAttempt(s.Work.Attempt),
				&factpb.Finding{Kind: factpb.Finding_suspicion, Case: s.ID, Accused: accusedOf(s.Suspects...), Reach: factpb.Finding_host})
		}
	}
	knowingly := map[uint32]bool{}
	for _, name := range cv.order {
		if c := cv.certificates[name]; len(c.Named) > 0 && c.Grade != pb.Grade_clean && !knowingly[c.Attempt] {
			knowingly[c.Attempt] = true
			cv.addAbout(point{attempt: c.Attempt}, endOfAttempt(c.Attempt),
				&factpb.Finding{Kind: factpb.Finding_verdict, Case: cv.caseName("named", endOfAttempt(c.Attempt)), Accused: accusedOf(c.Named...), Reach: factpb.Finding_none})
		}
	}
}

// convertRefutation holds a dissent about a checkpoint against every save of that step, and against the attempts
// that began there, unless one of those saves has been proved.
func (cv *converter) convertRefutation(at point) {
	name, hasCopy := cv.caseName("refuted", at), false
	for _, each := range cv.order {
		if c, id := cv.certificates[each], cv.Checkpoints[each]; pointOf(c) == at {
			hasCopy = hasCopy || c.Grade == pb.Grade_clean
			cv.addFinding(&factpb.Finding{Kind: factpb.Finding_refuted, Case: name, Checkpoint: id[:]})
		}
	}
	for _, s := range cv.segments {
		if s.from == at && !hasCopy {
			cv.addAbout(point{s.attempt, at.step}, point{s.attempt, at.step + 1}, &factpb.Finding{Kind: factpb.Finding_dissent, Case: name, Detail: reasonRefutedOrigin})
		}
	}
}

func (cv *converter) convertHalts() {
	var all []string
	number := uint32(0)
	for _, h := range cv.halts {
		all = append(all, h.id)
		cv.addFinding(&factpb.Finding{Kind: factpb.Finding_halt, Case: h.id, LastAttempt: h.upTo.attempt})
		for _, lift := range h.lifts {
			number++
			t := &factpb.Trust{Halts: []string{h.id}, Number: number, Operator: lift.Operator, Note: lift.Note}
			if h.upTo.step < math.MaxUint32 {
				t.LiftedAt = cv.stateAt(h.upTo)
			}
			for _, name := range cv.order {
				c, id := cv.certificates[name], cv.Checkpoints[name]
				if n := len(lift.TrustedSteps); n > 0 && c.Path == lift.Trusted && pointOf(c) == pointOf(lift.TrustedSteps[n-1]) {
					t.Halts, t.Checkpoint = all, id[:]
				}
			}
			cv.add(&factpb.Fact{Body: &factpb.Fact_Trust{Trust: t}})
		}
	}
}
