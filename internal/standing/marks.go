package standing

import "fmt"

// mark is one reason not to trust something. The zero value is none.
type mark struct {
	finding *Finding
	// at is the first step that it reaches. It is zero for a finding about a checkpoint.
	at Point
	// chip is the one whose clearance would answer it, if any.
	chip *Chip
}

func (m mark) kind() Kind {
	if m.finding == nil {
		return 0
	}
	return m.finding.Kind
}

// worse prefers the first in a tie. Callers go through marks in an order that depends only on the facts.
func worse(a, b mark) mark {
	if b.finding.weight() > a.finding.weight() {
		return b
	}
	return a
}

// weight orders findings by their levels. Within one, a failed sample says more than a verifier's word, and a verdict
// more than a suspicion. Then one about steps comes before one about contents, one with a reason before a bare note,
// and one about a suspect before one about its host.
func (f *Finding) weight() int {
	if f == nil {
		return 0
	}
	weight := int(f.Kind.level())
	for _, counts := range [...]bool{f.Kind == Missed || f.Kind == Verdict, f.Kind != Refuted, f.Detail != "", f.Kind != SuspectsHost} {
		if weight *= 2; counts {
			weight++
		}
	}
	return weight
}

// span marks some steps of a segment.
type span struct {
	interval
	mark
}

// worstIn returns the worst mark on the steps that follow `after`, up to and with `through`.
func worstIn(spans []span, after, through uint32) (worst mark) {
	for _, s := range spans {
		if first := max(s.after, after); first < min(s.through, through) {
			s.at.Step = first + 1
			worst = worse(worst, s.mark)
		}
	}
	return worst
}

func (m mark) reason() string {
	if m.finding == nil {
		return ""
	} else if m.finding.Detail != "" {
		return m.finding.Detail
	}
	step := fmt.Sprintf("step %d of attempt %d", m.at.Step, m.at.Attempt)
	switch m.finding.Kind {
	case Spoiled:
		return "it descends from " + step + ", which was wrong, or may have been"
	case Missed:
		return "it descends from " + step + ", which came after the last passed sample, and a later sample failed"
	case Dissent:
		return "a verifier differs from " + step + ", which led to it"
	case Doubted:
		return "the run's folder shows that a faulty or suspected chip worked on it"
	}
	return "it was rejected"
}
