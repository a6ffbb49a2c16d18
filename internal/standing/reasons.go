package standing

import (
	"cmp"
	"fmt"

	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

const reasonAbandoned = "the run was halted, and an operator chose a checkpoint that this one did not lead to"

func missing(n *node, what string) marks {
	problem := fmt.Sprintf("its history cannot be followed: %s %s is not in this record, and may be in another service's", what, n.id)
	return marks{lasting: mark{level: Unknown, problem: problem}}
}

func (r *run) unreadMarks() marks {
	if !r.hasUnread {
		return marks{}
	}
	return marks{lasting: mark{level: Unknown, problem: "a later release has recorded something about its history; upgrade to read that"}}
}

// reason puts a mark on a checkpoint in words.
func (m mark) reason(on *node) string {
	f := m.finding
	if f == nil {
		return m.problem
	}
	where, it := "", "it"
	if m.at.segment != nil {
		where = fmt.Sprintf("step %d of attempt %d", m.step, m.at.segment.Attempt)
	} else if where = "checkpoint " + m.at.id.String(); m.at.checkpoint != nil {
		where = describe(m.at)
	}
	if m.at.run != nil && m.at.run != on.run {
		where += " of another run"
	}
	if m.at != on {
		it = "it descends from " + where + ", which"
	}
	var text string
	switch f.Kind {
	case factpb.Finding_alarm:
		text = "an alarm about " + where + " has yet to be heard"
	case factpb.Finding_spoiled:
		text = it + " was wrong, or may have been"
	case factpb.Finding_rejected:
		text = it + " was rejected"
	case factpb.Finding_missed:
		text = it + " came after the last passed sample, and a later sample failed"
	case factpb.Finding_dissent:
		text = it + " gave another result when it was run again"
	case factpb.Finding_refuted:
		text = it + " holds something that a verifier differs from"
	case factpb.Finding_verdict:
		text = fmt.Sprintf("%s worked on %s, and is named", cmp.Or(f.Accused[0].Name, "a chip of "+f.Accused[0].Host), where)
	case factpb.Finding_suspicion:
		text = fmt.Sprintf("host %s worked on %s, and is the only suspect of an error", f.Accused[0].Host, where)
	case factpb.Finding_halt:
		text = it + " came before a halt, and no operator has trusted that step"
	case factpb.Finding_unfollowed:
		text = it + " is from another service, and that may know more"
	default:
		text = it + " has a finding that only a later release can read"
	}
	if f.Detail != "" {
		text += ": " + f.Detail
	}
	return text
}

func describe(c *node) string {
	return fmt.Sprintf("the checkpoint at step %d of attempt %d", c.step(), c.attempt())
}
