package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// service models the agents, the network, the nodes and the ledger. There is no leader: every node
// takes evidence and proposes, however far behind it is, and only the fence keeps them in order.
type service struct {
	ledger   []*pb.Entry
	nodes    []*node
	inFlight []message
	// pace is how many events may come between two of the job's.
	pace        int
	budgetLimit int
	// disqualifiedSerial was named in another run.
	disqualifiedSerial string
	everSpooled        []*pb.Evidence
	// repairs are the verdicts that an operator has recorded a repair for, and repairChance is how likely the
	// next one is.
	repairs      []string
	repairChance float64
}

type node struct {
	*Judge
	applied int
	// toAnswer are records whose agents wait to hear whether they are settled.
	toAnswer []*pb.Evidence
	// told lists the disputes of which this node has had a record since it started.
	told []*dispute

	proposed      []*pb.Entry
	proposedAt    int
	toldAtPropose []*dispute
}

type message struct {
	to      int
	records []*pb.Evidence
}

func (w *world) buildService() {
	w.pace = pick(w, 1, 4, 12)
	// A small limit gets short schedules to where a flood would get a long run.
	w.budgetLimit = pick(w, 0, 1, maxBudget)
	w.repairChance = pick(w, 0, 0.3)
	if c := pick(w, w.chips...); c.faulty() {
		w.disqualifiedSerial = c.Serial
	}
	for range 1 + w.IntN(3) {
		w.nodes = append(w.nodes, w.newNode())
	}
}

func (w *world) newNode() *node {
	j := New("run", func(serial string, _ float64) bool { return serial == w.disqualifiedSerial })
	j.cases.budget, j.cases.budgetLimit = w.budgetLimit, w.budgetLimit
	return &node{Judge: j}
}

// stepService runs a few random events of the service.
func (w *world) stepService() {
	w.repair()
	for range w.IntN(w.pace + 1) {
		i := w.IntN(len(w.nodes))
		switch n, roll := w.nodes[i], w.IntN(100); {
		case roll < 25:
			w.inFlight = append(w.inFlight, message{i, some(w, 1+w.IntN(8), pick(w, w.hosts...).outbox)})
		case roll < 28:
			w.tally["network: old records again"]++
			w.inFlight = append(w.inFlight, message{i, some(w, 3, w.everSpooled)})
		case roll < 55:
			w.deliver()
		case roll < 63:
			w.propose(n)
		case roll < 71:
			w.append(n, 1+w.IntN(3))
		case roll < 77:
			w.catchUp(n, n.applied+1+w.IntN(4))
		case roll < 85:
			w.answer(n)
		case roll < 97:
			w.serve(n)
		default:
			w.tally["node: crashed"]++
			w.logf("node %d crashes", i)
			w.nodes[i] = w.newNode()
		}
	}
}

// repair has the operator record a repair. The chip stays as faulty as before.
func (w *world) repair() {
	if c := pick(w, w.chips...); w.chance(w.repairChance) {
		if n := w.namings[c.Name]; n != nil && !slices.Contains(w.repairs, n.Id) {
			w.logf("%s is repaired", c.Name)
			w.repairs = append(w.repairs, n.Id)
		}
	}
}

// deliver takes any message, not the oldest, and may lose it or leave a copy behind.
func (w *world) deliver() {
	if len(w.inFlight) == 0 {
		return
	}
	i := w.IntN(len(w.inFlight))
	m := w.inFlight[i]
	if w.chance(0.9) {
		w.inFlight = slices.Delete(w.inFlight, i, i+1)
	}
	if w.chance(0.9) {
		w.submit(w.nodes[m.to], m.records)
	}
}

func (w *world) submit(n *node, records []*pb.Evidence) {
	// Repairs come by another stream, in which a node may be behind, or ahead.
	for _, verdict := range w.repairs {
		if w.draining || w.chance(0.7) {
			n.Repair(verdict)
		}
	}
	for _, ev := range records {
		err := n.Submit(ev)
		w.require(err == nil, "a well-formed record was refused: %v", err)
		if d := w.about[ev]; d != nil {
			n.told = append(n.told, d)
		}
	}
	n.toAnswer = append(n.toAnswer, records...)
}

func (w *world) propose(n *node) {
	n.proposed, n.proposedAt, n.toldAtPropose = n.Propose(), n.applied, n.told
}

// append adds up to limit proposed entries. The node learns of them only when it catches up.
func (w *world) append(n *node, limit int) {
	entries := n.proposed
	n.proposed = nil
	switch {
	case len(entries) == 0:
	case n.proposedAt != len(w.ledger):
		w.tally["append: fenced off"]++
	default:
		if limit < len(entries) {
			w.tally["append: cut short"]++
		}
		for _, e := range entries[:min(limit, len(entries))] {
			w.logf("entry %d: %v", len(w.ledger), e)
			w.checkEntry(e, n.toldAtPropose)
			w.ledger = append(w.ledger, e)
		}
	}
}

func (w *world) catchUp(n *node, to int) {
	for ; n.applied < min(to, len(w.ledger)); n.applied++ {
		n.Apply(w.ledger[n.applied])
	}
}

func (w *world) answer(n *node) {
	for _, ev := range n.toAnswer {
		if !n.Settled(ev) {
			continue
		}
		if d := w.about[ev]; d != nil {
			d.known = true
		}
		h := w.chipOf(ev.Sender.Name).host
		if w.draining || w.chance(0.9) { // or else the answer is lost
			h.outbox = slices.DeleteFunc(h.outbox, func(other *pb.Evidence) bool { return other == ev })
		}
	}
	n.toAnswer = nil
}

// serve is the loop of a node that nothing interrupts.
func (w *world) serve(n *node) {
	for rounds := 0; ; rounds++ {
		w.require(rounds < 1000, "liveness: the judge never stops proposing")
		w.catchUp(n, len(w.ledger))
		if w.propose(n); len(n.proposed) == 0 {
			break
		}
		w.append(n, len(n.proposed))
	}
	w.answer(n)
}

// drain has a fresh node take over, and the agents send all that they have, twice.
func (w *world) drain() {
	w.draining, w.inFlight = true, nil
	w.nodes[0] = w.newNode()
	for range 2 {
		for _, h := range some(w, len(w.hosts), w.hosts) {
			w.submit(w.nodes[0], slices.Clone(h.outbox))
			w.serve(w.nodes[0])
		}
	}
	w.draining = false
}

// recommended asks a node, which may be behind, where to resume.
func (w *world) recommended(n *node) *savedState {
	for c := range n.Resumable(pb.Grade_clean) {
		return w.checkpoints[pointOf(c)]
	}
	return nil
}
