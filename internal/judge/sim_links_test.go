package judge

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// TestSimulationOfLinks has chips damage messages. Its workers are careless: they pick any chip as a
// relay or a witness, often use no relay, and list links in any order. Like those of release 0.3,
// they have witnesses fetch the message again, which must name nobody.
func TestSimulationOfLinks(t *testing.T) {
	runSchedules(t, (*world).playFaultyLinks, "case: a path is the lone suspect", "case: unresolved", "due: a suspect by links", "node: crashed")
}

func (w *world) playFaultyLinks() {
	w.buildJob()
	w.buildService()
	w.restart(nil)
	var accused []*pb.Link
	for range 10 + w.IntN(50) {
		accused = w.damageMessages(accused)
		w.state.lineage.Step++
		w.report(nil)
		w.disturbJob()
		w.stepService()
	}
	w.drain()
	faulty := slices.DeleteFunc(slices.Clone(w.chips), func(c *chip) bool { return !c.faulty() })
	if len(faulty) == 1 {
		w.checkSuspectedByLinks(faulty[0], accused)
	}
	w.checkViews()
}

// damageMessages runs one step's exchange, and returns all links that have been accused so far.
func (w *world) damageMessages(accused []*pb.Link) []*pb.Link {
	l, before := w.state.lineage, len(accused)
	for _, c := range w.chips {
		if !c.faulty() || !w.chance(0.3) {
			continue
		}
		sends := w.chance(0.5)
		for _, peer := range some(w, pick(w, 1, 1, 3), w.chips) {
			link := &pb.Link{At: &pb.Point{Attempt: l.Attempt, Step: l.Step + 1}, Sender: c.Chip, Receiver: peer.Chip, Sent: right, Arrived: fmt.Sprint(w.Uint32())}
			if !sends {
				link.Sender, link.Receiver = link.Receiver, link.Sender
			}
			// Either end may be the other's relay, chosen just now or at any time before.
			chosen := &pb.Point{Attempt: l.Attempt, Step: pick(w, l.Step, uint32(w.IntN(int(l.Step)+1)))}
			link.SenderChosen, link.ReceiverChosen = pick(w, nil, chosen), pick(w, nil, chosen)
			if peer != c {
				accused = append(accused, link)
			}
		}
	}
	for i, link := range accused[before:] {
		others := slices.DeleteFunc(some(w, len(accused), accused), func(other *pb.Link) bool { return other == link })
		w.reportLink(append([]*pb.Link{link}, others...), i)
	}
	return accused
}

func (w *world) reportLink(links []*pb.Link, number int) {
	link := links[0]
	work := &pb.Work{Attempt: link.At.Attempt, Step: link.At.Step, Kind: pb.Work_message, Part: uint32(number), Inputs: link.Sent}
	d := &dispute{work: work, link: link, caseFiles: map[digest][]*pb.Evidence{}}
	h := &pb.CaseFile{Work: work, Links: links, Suspects: endsOf(links[:1])}
	for _, end := range h.Suspects {
		d.claims = append(d.claims, &pb.Claim{Work: work, Chip: end, Fingerprint: link.Arrived})
	}
	for _, c := range some(w, pick(w, 0, 2, 4, 6), w.chips) {
		h.Claims = append(h.Claims, w.claim(d, c, true, c.replayChance))
	}
	w.disputes = append(w.disputes, d)
	for _, host := range some(w, 5, w.hosts) {
		relayed := proto.CloneOf(h)
		if host.chips[0].faulty() && w.chance(0.3) { // it makes up a link against the other end
			made := proto.CloneOf(link)
			made.At.Step, made.Sender, made.Arrived = 0, pick(w, w.chips...).Chip, fmt.Sprint(w.Uint32())
			relayed.Links = append(relayed.Links, made)
		}
		ev := w.spool(host.chips[0], &pb.Evidence{Body: &pb.Evidence_CaseFile{CaseFile: relayed}})
		key := digestOfCaseFile(relayed)
		d.caseFiles[key], w.about[ev] = append(d.caseFiles[key], ev), d
		w.stepService()
	}
}

// farEnd returns the other end of a link that a chip sent or received on, or nil.
func farEnd(l *pb.Link, chip string) (far *pb.Chip, chosen *pb.Point) {
	switch {
	case l.Sender.Name == chip:
		return l.Receiver, l.ReceiverChosen
	case l.Receiver.Name == chip:
		return l.Sender, l.SenderChosen
	}
	return nil, nil
}

// isThirdLink reports whether a link of a chip ends a series of three, to different hosts, in which each
// later one goes to a relay that was chosen after the one before was accused.
func isThirdLink(third *pb.Link, chip string, all []*pb.Link) bool {
	follows := func(later, earlier *pb.Link) bool {
		relay, chosen := farEnd(later, chip)
		far, _ := farEnd(earlier, chip)
		return far != nil && chosen != nil && later.Sender.Host != later.Receiver.Host && far.Host != relay.Host &&
			pointOf(earlier.At).compare(pointOf(chosen)) <= 0
	}
	return slices.ContainsFunc(all, func(second *pb.Link) bool {
		return follows(third, second) && slices.ContainsFunc(all, func(first *pb.Link) bool { return follows(second, first) && follows(third, first) })
	})
}

func (w *world) checkPathSuspect(c *pb.Case) {
	w.tally["case: a path is the lone suspect"]++
	chip := c.Suspects[0].Name
	d := w.disputes[slices.IndexFunc(w.disputes, func(d *dispute) bool { return proto.Equal(d.work, c.Work) })]
	var all []*pb.Link
	for _, other := range w.disputes {
		all = append(all, other.link)
	}
	w.require(isThirdLink(d.link, chip, all), "promise 1: %s is the lone suspect without two more links, to hosts that were chosen after its first", chip)
	if !w.chipOf(chip).faulty() {
		// Three links are all that the rule asks for, so faulty chips on three hosts can frame a fourth.
		hosts := map[string]bool{}
		for _, c := range w.chips {
			if c.faulty() {
				hosts[c.Host] = true
			}
		}
		w.require(len(hosts) > 2, "promise 1: the healthy %s is the lone suspect for the messages of %d faulty hosts", chip, len(hosts))
		w.tally["healthy chip suspected: both its relays were faulty too"]++
	}
}

// checkSuspectedByLinks is for a job with one faulty chip.
func (w *world) checkSuspectedByLinks(c *chip, all []*pb.Link) {
	reader := w.newNode()
	for _, e := range w.ledger {
		reader.Apply(e)
	}
	for _, d := range w.disputes {
		if isThirdLink(d.link, c.Name, all) && w.onlyFile(d) != nil {
			w.tally["due: a suspect by links"]++
			w.require(slices.ContainsFunc(reader.Suspicions(), func(s Suspicion) bool { return s.Host == c.Host }),
				"promise 3: the host of %s was never the lone suspect for %s", c.Name, pointOf(d.work))
		}
	}
}
