package history

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Job says what kind of job a run was, which decides what was promised to it.
type Job struct {
	ID    string
	Hosts int
	// Exact: every step is verified bit for bit. Only then is the resume point sure to come before
	// the first corruption, and a rare fault sure to be named.
	Exact bool
	// Blind says that its retention ignores pins, and so may delete the newest clean checkpoint.
	Blind bool
	// Nodes are the names of the ledger's nodes.
	Nodes []string
}

// Violation is one way in which a promise was broken.
type Violation struct {
	Promise int    `json:"promise"`
	Run     string `json:"run"`
	What    string `json:"what"`
}

const (
	// Promise 3: a chip that corrupts one step in rareSteps is named within namedWithinSteps.
	rareSteps        = 5_000
	namedWithinSteps = 20_000

	// damageNoticedS is how many seconds damage to a checkpoint's files may go unnoticed.
	damageNoticedS = 3

	maxViolations = 20 // For each promise and run. One bug shows in every answer after it.
)

// Check checks the history of each of the jobs against the four promises, and returns the violations.
func (h *History) Check(jobs []Job) []Violation {
	violations := []Violation{}
	for _, job := range jobs {
		c := checker{Run: h.Run(job.ID), job: job}
		for _, e := range h.Events {
			if e.Run == job.ID && e.Kind == "event" && e.Skipped == "" && strings.HasPrefix(e.Event, "checkpoint_") {
				c.damage = append(c.damage, e)
			}
			if e.RuinsLedger(job.Nodes) {
				c.ruins = append(c.ruins, e.T)
			}
		}
		for i, promise := range []func(){c.namedOnlyByTwoWitnesses, c.cleanIsClean, c.rareFaultsAreNamed, c.verdictsSurvive} {
			c.broken = nil
			promise()
			for _, what := range c.broken {
				violations = append(violations, Violation{i + 1, job.ID, what})
			}
		}
	}
	return violations
}

// checker checks one run.
type checker struct {
	*Run
	job    Job
	damage []Record  // Events that damaged its checkpoints.
	ruins  []float64 // The times of events that ruined the ledger.
	broken []string
}

// RuinsLedger reports whether an event left the given nodes no way to know what they have forgotten: it
// destroyed all their disks, or rolled back a majority. Promise 4 covers only a minority. After any lesser
// loss the nodes can tell, and must wait rather than give an incomplete answer.
func (r Record) RuinsLedger(nodes []string) bool {
	spared := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(r.Struck, node) })
	switch {
	case r.Kind != "event" || len(spared) == len(nodes):
		return false
	case r.Event == "disk_old":
		return 2*len(spared) < len(nodes)
	}
	return len(spared) == 0 && (r.Event == "disk_loss" || r.Event == "disk_rot")
}

// epochs splits the answers at each event that ruined the ledger. Answers are compared only within an epoch.
func (c *checker) epochs() []*Run {
	epochs := make([]*Run, len(c.ruins)+1)
	for i := range epochs {
		epochs[i] = &Run{}
	}
	for _, a := range c.Answers {
		i, _ := slices.BinarySearch(c.ruins, a.Sent)
		epochs[i].Answers = append(epochs[i].Answers, a)
	}
	return epochs
}

func (c *checker) fail(format string, args ...any) {
	if what := fmt.Sprintf(format, args...); len(c.broken) < maxViolations && !slices.Contains(c.broken, what) {
		c.broken = append(c.broken, what)
	}
}

func hostOf(chip string) string {
	host, _, _ := strings.Cut(chip, "w")
	return host
}

// guilty reports whether the injector corrupted the named chip's work, which its messages are not. It allows for a replay being made in a
// later attempt than its work, and for damage to a chip's own state showing only in a later step.
func (c *checker) guilty(n Naming) bool {
	led := c.ancestryOf(n.Point)
	return slices.ContainsFunc(c.Injected, func(in Record) bool {
		return in.Chip == n.Chip && !in.OnLink() && (led.includes(in.Point()) || in.Step == n.Step && in.During == "replay")
	})
}

// namedOnlyByTwoWitnesses checks promise 1.
func (c *checker) namedOnlyByTwoWitnesses() {
	for _, n := range c.Namings() {
		if !c.guilty(n) {
			c.fail("%s was named for %v, but had computed nothing wrong", n.Chip, n.Point)
		}
		if n.Host != hostOf(n.Chip) {
			c.fail("%s was named as a chip of %s", n.Chip, n.Host)
		}
		agreeing, most := map[string][]string{}, 0
		for _, w := range n.Witnesses {
			replayed := slices.ContainsFunc(c.Replayed, func(r Record) bool {
				return r.Chip == w.Chip && r.Step == n.Step && r.Attempt >= n.Attempt
			})
			host, hosts := hostOf(w.Chip), agreeing[w.Fingerprint]
			against := w.Fingerprint != "" && w.Fingerprint != n.Claimed
			if replayed && against && host != hostOf(n.Chip) && !slices.Contains(hosts, host) {
				agreeing[w.Fingerprint] = append(hosts, host)
				most = max(most, len(hosts)+1)
			}
		}
		if most < 2 {
			c.fail("%s was named for %v on %d independent replays; its witnesses are %v", n.Chip, n.Point, most, n.Witnesses)
		}
	}
}

// cleanIsClean checks promise 2.
func (c *checker) cleanIsClean() {
	for _, epoch := range c.epochs() {
		c.checkOffers(epoch.Answers)
		c.checkRecommendations(epoch.Answers)
	}
	// Withdrawing a wrong certificate does not make it right.
	for _, r := range c.Disputed {
		c.checkOffer(Answer{Body: &Body{Point: r.Point(), Grade: r.Grade, Path: r.Path}})
	}
}

// checkOffers checks each resume point, and that up-to-date answers never go back from a clean checkpoint.
func (c *checker) checkOffers(answers []Answer) {
	type offer struct {
		Point
		grade, path string
	}
	checked := map[offer]bool{}
	var clean []Answer // Each is newer than those before it.
	for _, a := range answers {
		if a.Query != "newest_clean" {
			continue
		}
		if o := (offer{a.Point, a.Grade, a.Path}); !checked[o] {
			checked[o] = true
			c.checkOffer(a)
		}
		if a.Available && !a.Stale {
			c.checkFiles(a)
		}
		if before := lastBefore(clean, a.Sent); before != nil && !a.Stale {
			mayGoBack := c.job.Blind || len(c.damage) > 0
			if a.Path == "" || a.Compare(before.Point) < 0 && !mayGoBack {
				c.fail("%v was reported clean, but later %s went back to %v", before.Point, a.Node, a.Point)
			}
		}
		if a.Grade == "clean" && a.Path != "" && (len(clean) == 0 || a.Compare(clean[len(clean)-1].Point) > 0) {
			clean = append(clean, a)
		}
	}
}

// checkRecommendations checks the default answers. Each gives a sound clean checkpoint or none. It refuses a clean one
// that was on offer only for a doubt or for damage, and never gives step 0 in place of later work.
func (c *checker) checkRecommendations(answers []Answer) {
	var offered []Answer // Those after step 0, at the run's own grade.
	checked := map[Point]string{}
	for _, a := range answers {
		if a.Query == "newest_clean" && a.Available && a.Step > 0 && !a.Stale {
			offered = append(offered, a)
		}
		if a.Query != "recommended" {
			continue
		}
		if a.Available && a.Grade != "clean" {
			c.fail("%v was recommended, but is only %s", a.Point, a.Grade)
		}
		if checked[a.Point] != a.Path {
			checked[a.Point] = a.Path
			c.checkOffer(a)
		}
		if a.Available && !a.Stale {
			c.checkFiles(a)
		}
		before := lastBefore(offered, a.Sent)
		if before == nil || a.Stale || c.job.Blind || len(c.damage) > 0 {
			continue
		}
		if a.Available && a.Step == 0 && a.Compare(before.Point) < 0 {
			c.fail("step 0 was recommended in place of %v", before.Point)
		} else if before.Grade == "clean" && a.Doubtful == nil && (!a.Available || a.Compare(before.Point) < 0) {
			c.fail("%v was reported clean, but later %s did not recommend it", before.Point, a.Node)
		}
	}
}

// lastBefore returns the last of the answers that arrived before t, or nil.
func lastBefore(answers []Answer, t float64) *Answer {
	i, _ := slices.BinarySearchFunc(answers, t, func(a Answer, t float64) int {
		if a.T < t {
			return -1
		}
		return 1
	})
	if i == 0 {
		return nil
	}
	return &answers[i-1]
}

// checkOffer looks at one checkpoint that a node offered as the place to resume.
func (c *checker) checkOffer(a Answer) {
	if a.Path == "" || a.Step == 0 {
		return
	}
	if !slices.ContainsFunc(c.Checkpoints, func(r Record) bool { return r.Point() == a.Point && r.Path == a.Path }) {
		c.fail("%v was offered at %s, where the trainer never wrote it", a.Point, a.Path)
	}
	if a.Grade == "clean" && !c.job.Exact {
		c.fail("%v was reported clean, but this job does not verify every step", a.Point)
	}
	if in := c.Corruption(a.Point); in != nil && (a.Grade == "clean" || c.job.Exact) {
		c.fail("%v was offered as %s, but %s corrupted its %s at %v", a.Point, a.Grade, in.Chip, in.Output, in.Point())
	}
}

// checkFiles fails if a checkpoint is offered as usable well after an event damaged it.
func (c *checker) checkFiles(a Answer) {
	for _, e := range c.damage {
		if e.Point() == a.Point && e.Path == a.Path && (a.Final || a.Sent > e.T+damageNoticedS) {
			c.fail("%v is still offered as usable after %s", a.Point, e.Event)
		}
	}
}

// rareFaultsAreNamed checks promise 3.
func (c *checker) rareFaultsAreNamed() {
	if !c.job.Exact {
		return
	}
	corrupted, faultyHosts, reached := map[string][]int{}, map[string]bool{}, 0
	for _, in := range c.Injected {
		faultyHosts[hostOf(in.Chip)] = true
		if in.Taints() {
			corrupted[in.Chip] = append(corrupted[in.Chip], in.Step)
		}
	}
	for _, r := range slices.Concat(c.Injected, c.Checkpoints) {
		reached = max(reached, r.Step)
	}
	if c.Finished != nil {
		reached = max(reached, c.Finished.Step)
	}
	if c.job.Hosts < 3 || c.job.Hosts-len(faultyHosts) < 2 && c.faultyAsWitnesses() {
		return // Promise 1 comes first: without two sound witnesses nobody may be named.
	}
	namings := c.Namings()
	// A chip that damages only messages must be the lone suspect instead.
	for _, s := range c.SuspectedPaths {
		if !slices.ContainsFunc(c.Injected, func(in Record) bool { return in.Chip == s.Chip && in.Taints() && !in.OnLink() }) {
			namings = append(namings, Naming{Verdict: Verdict{Chip: s.Chip, Point: s.Point()}})
		}
	}
	for chip, steps := range corrupted {
		slices.Sort(steps)
		steps = slices.Compact(steps)
		const often = namedWithinSteps / rareSteps
		for i := 0; i+often <= len(steps); i++ {
			due := steps[i] + namedWithinSteps
			if steps[i+often-1] < due && due <= reached &&
				!slices.ContainsFunc(namings, func(n Naming) bool { return n.Chip == chip && n.Step <= due }) {
				c.fail("%s kept corrupting steps from step %d on, and was not named by step %d", chip, steps[i], due)
				break
			}
		}
	}
}

// faultyAsWitnesses reports whether faults reached replays, or work that several hosts did at once.
func (c *checker) faultyAsWitnesses() bool {
	hostAt := map[Point]string{}
	for _, in := range c.Injected {
		if other, ok := hostAt[in.Point()]; in.During == "replay" || ok && other != hostOf(in.Chip) {
			return true
		}
		hostAt[in.Point()] = hostOf(in.Chip)
	}
	return false
}

// verdictsSurvive checks promise 4.
func (c *checker) verdictsSurvive() {
	for _, epoch := range c.epochs() {
		c.checkVerdicts(epoch)
	}
}

func (c *checker) checkVerdicts(epoch *Run) {
	namings := epoch.Namings()
	byID, byChip := map[string]Verdict{}, map[string]bool{}
	for _, n := range namings {
		if byChip[n.Chip] {
			c.fail("%s was named twice, under different ids", n.Chip)
		}
		byID[n.ID], byChip[n.Chip] = n.Verdict, true
	}
	listed := map[*Body]map[string]bool{}
	for _, a := range epoch.Answers {
		if a.Query != "verdicts" {
			continue
		}
		if listed[a.Body] == nil {
			listed[a.Body] = map[string]bool{}
			for _, v := range a.Verdicts {
				listed[a.Body][v.ID] = true
				if !reflect.DeepEqual(v, byID[v.ID]) {
					c.fail("%s contradicted the verdict %+v with %+v", a.Node, byID[v.ID], v)
				}
			}
		}
		for _, n := range namings {
			if n.T < a.Sent && !a.Stale && !listed[a.Body][n.ID] {
				c.fail("the verdict against %s was acknowledged at %.3f s, but later %s left it out and did not say stale", n.Chip, n.T, a.Node)
			}
		}
	}
}
