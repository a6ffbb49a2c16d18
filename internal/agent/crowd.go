package agent

import (
	"math/rand/v2"
	"time"
)

// All hosts of a job write the same report in the same instant, and the service needs three.
// So the larger the job, the longer each agent takes. The first three still arrive within tens of
// milliseconds, and a job of any size makes about as many calls a second as one of a thousand hosts.
// Claims and case files wait only if the service has turned them away.
const (
	spreadPerHost = time.Millisecond
	// Many jobs of a few hundred hosts may report in the same second, so those take longer still.
	smallJobHosts        = 32
	spreadPerFurtherHost = 10 * time.Millisecond
	maxSpread            = 16 * time.Second
	restPerHost          = 4 * time.Millisecond
	maxRest              = 50 * time.Second // Less than an idle connection lives.
	firstBackOff         = 500 * time.Millisecond
	maxBackOff           = 8 * time.Second
)

// crowd is how many hosts send a record: all of the job's for a report, and as good as none otherwise.
type crowd uint32

// turn draws how long this host lets the others go first.
func (c crowd) turn() time.Duration {
	spread := max(time.Duration(c)*spreadPerHost, (time.Duration(c)-smallJobHosts)*spreadPerFurtherHost)
	return rand.N(min(spread, maxSpread) + 1)
}

// rest is the least time between two calls that only fetch feedback.
func (c crowd) rest() time.Duration { return min(time.Duration(c)*restPerHost, maxRest) }

// backOff draws how much longer to wait after the service was too busy so many times in a row.
func (c crowd) backOff(failures int) time.Duration {
	return rand.N(min(time.Duration(c)*spreadPerHost, firstBackOff<<min(failures-1, 8), maxBackOff) + 1)
}
