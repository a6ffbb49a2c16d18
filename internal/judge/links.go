package judge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// A message that arrived different from how it was sent accuses a link: either end may be faulty. The workers
// then route that end's messages through a relay, a chip on another host, and after its next fault through
// another. A fault on that third link makes the end the lone suspect. It is never named: a bad cable, port or
// card leaves the same records as a bad chip, and no replay can tell them apart. See "Links" in docs/protocol.md.
//
// A link's case file lists that link first, and then all other accused links. So the case needs no
// earlier record, and it does not matter in what order case files arrive, whether an earlier one was lost, or
// which node saw it.

// end is a chip, as one end of links in either direction.
type end chipKey

func endOf(chip *pb.Chip) end { return end(keyOfChip(chip)) }

// far returns the other end of l, or nil if l does not touch this one.
func (e end) far(l *pb.Link) *pb.Chip {
	switch e {
	case endOf(l.Sender):
		return l.Receiver
	case endOf(l.Receiver):
		return l.Sender
	}
	return nil
}

// relayChosen says when the far end was chosen as this end's relay. It is nil if it was not.
func (e end) relayChosen(l *pb.Link) *pb.Point {
	if e == endOf(l.Sender) {
		return l.ReceiverChosen
	}
	return l.SenderChosen
}

// follows reports whether the far end of l is a relay on another host, which was chosen after earlier was
// accused and before l was.
func (e end) follows(l, earlier *pb.Link) bool {
	chosen := e.relayChosen(l)
	return chosen != nil && l.Sender.Host != l.Receiver.Host && e.apart(l, earlier) &&
		pointOf(earlier.At).compare(pointOf(chosen)) <= 0 && pointOf(chosen).compare(pointOf(l.At)) < 0
}

// apart reports whether the far ends of two links are on different hosts. A chip that was moved to another
// host still counts once.
func (e end) apart(a, b *pb.Link) bool {
	x, y := e.far(a), e.far(b)
	return x.Host != y.Host && x.Serial != y.Serial
}

// farHosts counts the hosts at the other end of this one's links.
func (e end) farHosts(links []*pb.Link) int {
	hosts := map[string]bool{}
	for _, l := range links {
		if far := e.far(l); far != nil {
			hosts[far.Host] = true
		}
	}
	return len(hosts)
}

// twoHostsExplain reports whether every link has an end on the given host, or on one other host. If not, the
// network itself may be faulty, and it would strike three links of some healthy chip sooner or later.
func twoHostsExplain(host string, links []*pb.Link) bool {
	without := func(host string, links []*pb.Link) []*pb.Link {
		return slices.DeleteFunc(slices.Clone(links), func(l *pb.Link) bool { return l.Sender.Host == host || l.Receiver.Host == host })
	}
	rest := without(host, links)
	return len(rest) == 0 || len(without(rest[0].Sender.Host, rest)) == 0 || len(without(rest[0].Receiver.Host, rest)) == 0
}

// firstAccusation looks for three links that single out this end of links[0], the third of them. It returns
// the newest link that can be the first, or nil.
//
// Their far ends must be on three hosts, so two faulty chips cannot frame a healthy one. The second and third
// must be relays, each chosen after the link before was accused, so three can do it only by being drawn.
// And each must be accused on fewer hosts than this end is, or it might be the faulty one.
func (e end) firstAccusation(links []*pb.Link) (first *pb.Link) {
	third := links[0]
	spread := e.farHosts(links)
	against := slices.DeleteFunc(slices.Clone(links), func(l *pb.Link) bool {
		return e.far(l) == nil || spread <= endOf(e.far(l)).farHosts(links)
	})
	if !slices.Contains(against, third) {
		return nil
	}
	for _, l := range against {
		isSecond := func(second *pb.Link) bool { return e.follows(second, l) && e.follows(third, second) }
		newer := first == nil || pointOf(l.At).compare(pointOf(first.At)) > 0
		if newer && e.apart(l, third) && slices.ContainsFunc(against, isSecond) {
			first = l
		}
	}
	return first
}

// singledOut returns the end of links[0] that three links single out, and the first of the three, or nil.
// A link to another chip that is named, and was not yet repaired then, is explained by that, and does not count.
func singledOut(all []*pb.Link, named func(*pb.Chip, point) bool) (*pb.Chip, *pb.Link) {
	for _, chip := range endsOf(all[:1]) {
		links := slices.DeleteFunc(slices.Clone(all), func(l *pb.Link) bool {
			explains := func(other *pb.Chip) bool { return keyOfChip(other) != keyOfChip(chip) && named(other, pointOf(l.At)) }
			return explains(l.Sender) || explains(l.Receiver)
		})
		if len(links) == 0 || links[0] != all[0] || !twoHostsExplain(chip.Host, links) {
			continue
		}
		if first := endOf(chip).firstAccusation(links); first != nil {
			return chip, first
		}
	}
	return nil, nil
}

// decideLink is decide for a damaged message. It works out the suspects itself, whomever the workers list.
func (j *Judge) decideLink(c *pb.Case) {
	if len(c.Links) == 0 || c.Outcome == pb.Case_convicted {
		return // Its case file is still to come, or an earlier release has named a chip for it.
	}
	link := c.Links[0]
	c.Outcome, c.Suspects, c.Reason = pb.Case_unresolved, endsOf(c.Links[:1]), fmt.Sprintf(
		"a message from %s reached %s damaged; it takes faults on three links to tell which end to suspect",
		link.Sender.Name, link.Receiver.Name)
	chip, first := singledOut(c.Links, func(chip *pb.Chip, at point) bool {
		return j.wasFaulty(chip, pointOf(c.Work), at) || j.isNamedElsewhere(chip, 0)
	})
	if chip == nil {
		return
	}
	// All three faults must be later than any repair of the chip. So test the first.
	if _, counts := j.mayName(&pb.Claim{Chip: chip, Work: &pb.Work{Attempt: first.At.Attempt, Step: first.At.Step}}); counts {
		c.Suspects, c.Reason = []*pb.Chip{chip}, fmt.Sprintf(
			"three links of %s damaged messages; they share only the network path of host %s: its card, cable or switch port, or the chip",
			chip.Name, chip.Host)
	}
}

// rejudgeLink is rejudge for a damaged message. Releases up to 0.3 named the end that three links singled out, if
// two other hosts had the message sent again and got it whole. Their ledgers must still verify.
func rejudgeLink(v *pb.Verdict, disqualified func(*pb.Claim) bool) *pb.Verdict {
	chip, _ := singledOut(v.Links, func(*pb.Chip, point) bool { return false })
	if chip == nil {
		return nil
	}
	accused, heard := &pb.Claim{Work: v.Claims[0].Work, Chip: chip, Fingerprint: v.Links[0].Arrived}, v.Claims[1:]
	witnesses := newVote(&pb.Case{Heard: heard}).outvote(accused, heard, disqualified)
	if witnesses == nil || witnesses[0].Fingerprint != v.Links[0].Sent {
		return nil
	}
	derived := newVerdict(v.Run, v.Follows, accused, witnesses, heard, v.ClosedBy)
	derived.Links = v.Links
	return derived
}

// cleared reports whether an unresolved case suspects both ends of a link that this run has since explained:
// one end was named, or later links have singled it out.
func (j *Judge) cleared(c *pb.Case) bool {
	return c.Outcome == pb.Case_unresolved && len(c.Links) > 0 && LoneSuspect(c) == "" && slices.ContainsFunc(endsOf(c.Links[:1]), func(end *pb.Chip) bool {
		n := j.named[keyOfChip(end)]
		return n != nil && (!n.repaired || pointOf(c.Work).compare(j.lastBeforeRepair(n)) <= 0) ||
			pointOf(c.Work).compare(j.suspicions.singledOutAt[keyOfChip(end)]) <= 0
	})
}

func endsOf(links []*pb.Link) (ends []*pb.Chip) {
	for _, l := range links {
		ends = append(ends, l.Sender, l.Receiver)
	}
	return ends
}

func validateLinks(file *pb.CaseFile) error {
	if (file.Work.Kind == pb.Work_message) != (len(file.Links) > 0) || len(file.Links) > maxCaseFileClaims {
		return fmt.Errorf("the case file of a message, and no other, must have 1 to %d links", maxCaseFileClaims)
	}
	for i, l := range file.Links {
		if l.Sent == "" || l.Arrived == "" || l.Sent == l.Arrived || l.At.GetAttempt() == 0 {
			return errors.New("a link needs an attempt, and two fingerprints that differ")
		}
		if i == 0 && (pointOf(l.At) != pointOf(file.Work) || l.Sent != file.Work.Inputs) {
			return errors.New("a case file's first link must be that of its work")
		}
		if err := errors.Join(validateChip(l.Sender), validateChip(l.Receiver), checkLength("a fingerprint", l.Sent, l.Arrived)); err != nil {
			return fmt.Errorf("link: %w", err)
		}
	}
	return nil
}
