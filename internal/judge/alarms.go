package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// alarms are the open cases that hold back even certified checkpoints.
type alarms struct {
	// alarmed are those that hold an alarm, are contested, or are parked.
	alarmed map[workKey]bool
	// parked are those whose claims there is no room for, with up to two of the fingerprints that training was said
	// to have got. The case file brings the claims again.
	parked map[workKey][]string
	// alarmedSteps has each attempt's in order, and openAlarms the first of those.
	alarmedSteps map[uint32][]uint32
	openAlarms   map[uint32]uint32
}

func newAlarms() alarms {
	return alarms{map[workKey]bool{}, map[workKey][]string{}, map[uint32][]uint32{}, map[uint32]uint32{}}
}

func (a *alarms) raise(key workKey) {
	if !a.alarmed[key] {
		i, _ := slices.BinarySearch(a.alarmedSteps[key.attempt], key.step)
		steps := slices.Insert(a.alarmedSteps[key.attempt], i, key.step)
		a.alarmed[key], a.alarmedSteps[key.attempt], a.openAlarms[key.attempt] = true, steps, steps[0]
	}
}

// park takes the claims that the ledger has of a case. Their agents will not send those again.
func (a *alarms) park(key workKey, settled []*pb.Claim) {
	trained := a.parked[key]
	for _, c := range settled {
		if !c.Replay && len(trained) < 2 && !slices.Contains(trained, c.Fingerprint) {
			trained = append(trained, c.Fingerprint)
		}
	}
	a.raise(key)
	a.parked[key] = trained
}

func (a *alarms) isParked(key workKey) bool {
	_, parked := a.parked[key]
	return parked
}

// end takes a case's outcome, and reports whether its parked claims bear out the fingerprint that it found harmless.
func (a *alarms) end(key workKey, agreed string) (borneOut bool) {
	if !a.alarmed[key] {
		return true
	}
	i, _ := slices.BinarySearch(a.alarmedSteps[key.attempt], key.step)
	if steps := slices.Delete(a.alarmedSteps[key.attempt], i, i+1); len(steps) > 0 {
		a.alarmedSteps[key.attempt], a.openAlarms[key.attempt] = steps, steps[0]
	} else {
		delete(a.alarmedSteps, key.attempt)
		delete(a.openAlarms, key.attempt)
	}
	trained := a.parked[key]
	delete(a.alarmed, key)
	delete(a.parked, key)
	return !slices.ContainsFunc(trained, func(fingerprint string) bool { return fingerprint != agreed })
}
