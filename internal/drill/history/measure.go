package history

import (
	"math"
	"slices"
	"strings"
)

// Spread summarizes some durations, in seconds.
type Spread struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_s"`
	P99   float64 `json:"p99_s"`
	Max   float64 `json:"max_s"`
}

// SpreadOf returns the count, median, 99th percentile and maximum of times.
func SpreadOf(times []float64) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	sorted := slices.Sorted(slices.Values(times))
	at := func(share float64) float64 {
		return math.Round(sorted[int(math.Ceil(share*float64(len(sorted))))-1]*1e3) / 1e3
	}
	return Spread{len(sorted), at(0.5), at(0.99), at(1)}
}

// Waits lists, for each naming, the time from the chip's first corruption until a client saw it.
func (r *Run) Waits() []float64 {
	var waits []float64
	for _, n := range r.Namings() {
		if i := slices.IndexFunc(r.Injected, func(in Record) bool { return in.Chip == n.Chip }); i >= 0 {
			waits = append(waits, n.T-r.Injected[i].T)
		}
	}
	return waits
}

// CleanWaits lists, for each sound checkpoint from a step on, the time until a client saw it or a
// newer one clean. If none ever did, that is the time until the last answer.
func (r *Run) CleanWaits(fromStep int) (waits []float64) {
	answers := r.Answers
	for _, c := range r.Checkpoints {
		if c.Step < fromStep || len(answers) == 0 || r.Corruption(c.Point()) != nil {
			continue
		}
		for len(answers) > 1 && (answers[0].Grade != "clean" || answers[0].Compare(c.Point()) < 0) {
			answers = answers[1:]
		}
		waits = append(waits, answers[0].T-c.T)
	}
	return waits
}

// Unnamed lists the chips that corrupted training and were never named, nor singled out by their links.
func (r *Run) Unnamed() []string {
	known, chips := map[string]bool{}, []string{}
	for _, n := range r.Namings() {
		known[n.Chip] = true
	}
	for _, in := range r.Injected {
		suspected := in.OnLink() && slices.ContainsFunc(r.SuspectedPaths, func(s Record) bool { return s.Chip == in.Chip })
		if in.Taints() && !known[in.Chip] && !suspected {
			known[in.Chip], chips = true, append(chips, in.Chip)
		}
	}
	return chips
}

// CleanMoves lists, for each heal, how long it took until a node offered a newer clean checkpoint of run id
// than any before. A heal is skipped if there was nothing left to certify. If there was and nothing was
// certified, it counts until the last answer.
func (h *History) CleanMoves(id string) []float64 {
	r := h.Run(id)
	var moves []Answer
	for _, a := range r.Answers {
		if a.Grade == "clean" && (len(moves) == 0 || a.Compare(moves[len(moves)-1].Point) > 0) {
			moves = append(moves, a)
		}
	}
	due := Point{}
	if n := len(moves); n > 0 {
		due = moves[n-1].Point
	}
	stuck := len(r.Answers) > 0 && slices.ContainsFunc(r.Checkpoints, func(c Record) bool {
		return c.Point().Compare(due) > 0 && r.Corruption(c.Point()) == nil
	})
	var times []float64
	for _, e := range h.Events {
		if e.Kind != "healed" {
			continue
		}
		if i := slices.IndexFunc(moves, func(a Answer) bool { return a.T > e.T }); i >= 0 {
			times = append(times, moves[i].T-e.T)
		} else if stuck {
			times = append(times, r.Answers[len(r.Answers)-1].T-e.T)
		}
	}
	return times
}

// Restarts lists, for each crash of a machine of run id, how long it took until the next attempt began.
func (h *History) Restarts(id string) (times []float64) {
	attempts := h.Run(id).Attempts
	isOfRun := func(name string) bool { // A drill with one run leaves out its name.
		return strings.HasPrefix(name, id+"/") || strings.HasPrefix(name, "h") && !strings.Contains(name, "/")
	}
	for _, e := range h.Events {
		struck := e.Kind == "event" && e.Event == "crash" && slices.ContainsFunc(e.Struck, isOfRun)
		if i := slices.IndexFunc(attempts, func(a Record) bool { return a.T > e.T }); struck && i >= 0 {
			times = append(times, attempts[i].T-e.T)
		}
	}
	return times
}

// Rejoins lists how long each node took to serve again after a heal.
func (h *History) Rejoins() []float64 {
	var times []float64
	for _, e := range h.Events {
		if e.Kind == "serving" {
			times = append(times, e.WallS)
		}
	}
	return times
}
