package server

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/replayaudit/replayaudit/internal/api"
)

// An agent knows only its own job's size, so many jobs that report together can overload a node, and their retries
// would keep it so. A crowded node therefore takes routine calls at a fixed rate. It turns the others away undecoded, and
// tells each its place in the line. Their records stay in the spools. See journal/fifty-runs-at-once.md.
const (
	// With so many routine calls unanswered a node is crowded, and at twice as many it takes no more.
	crowdedCalls = 128
	crowdedFor   = time.Second
	// routineCallsPerCore, each second, leave most of a core free.
	routineCallsPerCore = 300
	// Each run may make so many calls with reports whatever the others do, for its heartbeats and its certificates.
	callsPerRun, burstPerRun = 4, 16
	maxRunsAdmitted          = 4096
	minWait                  = 500 * time.Millisecond
)

// isUrgent reports whether a call accuses anything: a chip, a step or a checkpoint's files. It is then never turned away.
func isUrgent(request *api.SubmitRequest) bool {
	return slices.ContainsFunc(request.Records, api.Accuses) || slices.ContainsFunc(request.Checked, func(c *api.FileCheck) bool { return c.Problem != "" })
}

// admission decides which routine calls a node takes.
type admission struct {
	mu           sync.Mutex
	unanswered   int
	crowdedUntil time.Time
	// lineEnds is when the last of those that were turned away is to come back.
	lineEnds time.Time
	all      *rate.Limiter
	byRun    map[string]*rate.Limiter
}

func newAdmission(cores int) *admission {
	perS := routineCallsPerCore * cores
	return &admission{all: rate.NewLimiter(rate.Limit(perS), perS/10), byRun: map[string]*rate.Limiter{}}
}

// enter returns 0 if a call is taken, and the caller must then call leave. Otherwise it returns how long the agent should wait.
func (a *admission) enter(now time.Time, run string, hasRecords bool) (wait time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unanswered >= crowdedCalls {
		a.crowdedUntil = now.Add(crowdedFor)
	}
	isCrowded := now.Before(a.crowdedUntil) || now.Before(a.lineEnds)
	if !isCrowded {
		clear(a.byRun)
	} else if a.byRun[run] == nil && len(a.byRun) < maxRunsAdmitted {
		a.byRun[run] = rate.NewLimiter(callsPerRun, burstPerRun)
	}
	if own := a.byRun[run]; !isCrowded || hasRecords && own != nil && own.AllowN(now, 1) || a.unanswered < 2*crowdedCalls && a.all.AllowN(now, 1) {
		a.unanswered++
		return 0
	}
	if wait = max(0, a.lineEnds.Sub(now)) + time.Duration(float64(time.Second)/float64(a.all.Limit())); wait > api.MaxWait-minWait {
		return api.MaxWait - rand.N(api.MaxWait/2)
	}
	a.lineEnds = now.Add(wait)
	return minWait + wait
}

func (a *admission) leave() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unanswered--
}

// pause returns how long an agent that was served should refrain from asking for feedback, so that those in line come first.
func (a *admission) pause(now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return min(2*max(0, a.lineEnds.Sub(now)), api.MaxWait)
}
