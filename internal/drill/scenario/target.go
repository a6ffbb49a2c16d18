package scenario

import (
	"fmt"
	"regexp"
	"strconv"
)

// Class is the sort of thing that a target names.
type Class int

// The classes of target.
const (
	NoTarget Class = iota
	Chip
	Host
	Node
	Link
	Culprit
	Auditor
	Others // Everyone who is on no other side of a partition.
)

// Target is what an event or a corruption strikes.
type Target struct {
	Text        string
	Class       Class
	Pick        string // "any", "all", "leader" or "follower"; empty if the numbers below say which.
	First, Last int    // Hosts, or a node.
	Chip        int
}

var (
	chipPattern  = regexp.MustCompile(`^(?:worker:)?h(\d{1,7})w(\d{1,4})$`)
	hostsPattern = regexp.MustCompile(`^(?:host:)?h(\d{1,7})(?:\.\.h?(\d{1,7}))?$`)
	nodePattern  = regexp.MustCompile(`^(?:service|ledger):(?:(\d{1,2})|(leader|follower|any|all))$`)

	wordTargets = map[string]Target{
		"worker:any": {Class: Chip, Pick: "any"},
		"worker:all": {Class: Chip, Pick: "all"},
		"host:any":   {Class: Host, Pick: "any"},
		"host:all":   {Class: Host, Pick: "all"},
		"link:all":   {Class: Link},
		"culprit":    {Class: Culprit},
		"auditor":    {Class: Auditor},
		"others":     {Class: Others},
	}
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(bytes []byte) error {
	text := string(bytes)
	number := func(digits string) int {
		n, _ := strconv.Atoi(digits) // The patterns admit only short numbers, or none.
		return n
	}
	if word, ok := wordTargets[text]; ok {
		*t = word
	} else if m := chipPattern.FindStringSubmatch(text); m != nil {
		*t = Target{Class: Chip, First: number(m[1]), Last: number(m[1]), Chip: number(m[2])}
	} else if m := hostsPattern.FindStringSubmatch(text); m != nil {
		setDefault(&m[2], m[1])
		*t = Target{Class: Host, First: number(m[1]), Last: number(m[2])}
	} else if m := nodePattern.FindStringSubmatch(text); m != nil {
		*t = Target{Class: Node, First: number(m[1]), Last: number(m[1]), Pick: m[2]}
	} else {
		return fmt.Errorf("unknown target %q; use one such as h3, h3w1, h4..h9, worker:any, host:all, ledger:0, service:leader, link:all, culprit or auditor", text)
	}
	t.Text = text
	return nil
}

// Side is one side of a partition.
type Side []Target

// UnmarshalTOML implements toml.Unmarshaler.
func (s *Side) UnmarshalTOML(value any) error {
	var texts List[string]
	if err := texts.UnmarshalTOML(value); err != nil {
		return err
	}
	*s = make(Side, len(texts))
	for i, text := range texts {
		if err := (*s)[i].UnmarshalText([]byte(text)); err != nil {
			return err
		}
	}
	return nil
}

// ExistsIn reports whether run r has the hosts or the chip that t names.
func (t Target) ExistsIn(r Run) bool {
	return t.First <= t.Last && t.Last < r.Hosts+r.SpareHosts && t.Chip < r.WorkersPerHost
}
