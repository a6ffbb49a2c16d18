package agent

import (
	"math/rand/v2"
	"time"
)

// All hosts of a job write the same report at the same instant, but the service needs only three. So each
// agent delays a report by a random time, and the larger the job, the wider the spread. The first three still
// arrive within tens of milliseconds, and a job of any size makes about as many calls a second as one of a
// thousand hosts. Claims and case files are delayed only if the service has turned them away.
const (
	spreadPerHost = time.Millisecond
	// Many jobs of a few hundred hosts may report in the same second, so above smallJobHosts the spread grows
	// faster.
	smallJobHosts        = 32
	spreadPerFurtherHost = 10 * time.Millisecond
	maxSpread            = 16 * time.Second
	pollIntervalPerHost  = 4 * time.Millisecond
	maxPollInterval      = 50 * time.Second // less than the timeout of an idle connection
	firstBackOff         = 500 * time.Millisecond
	maxDoublings         = 4
	slowCallFactor       = 20
	maxBackOff           = 8 * time.Second
	// maxOwnWait bounds a wait that the service has not asked for, up to 20,000 hosts. The spools drain within about that after an outage.
	maxOwnWait = 20 * time.Second
)

// senders is how many hosts send the same record: all of the job's for a report, and 0 for any other.
type senders uint32

// delay picks the random time for which this host lets the others go first.
func (n senders) delay() time.Duration { return rand.N(n.spread() + 1) }

func (n senders) spread() time.Duration {
	return min(max(time.Duration(n)*spreadPerHost, (time.Duration(n)-smallJobHosts)*spreadPerFurtherHost), maxSpread)
}

// delayAfter is delay after so many calls in a row got no answer. A service that cannot answer cannot ask for patience
// either, and other jobs may be waiting for it too.
func (n senders) delayAfter(failures int) time.Duration {
	return rand.N(min(n.spread()<<min(failures, maxDoublings), n.longestWait()) + 1)
}

// delayIfHuge is the least wait after being turned away so many times in a row. A node's line is too short for a huge job.
func (n senders) delayIfHuge(times int) time.Duration {
	if n.longestWait() == maxOwnWait {
		return 0
	}
	return n.delayAfter(times)
}

// longestWait grows with a huge job, whose hosts' retries would otherwise keep any service overloaded.
func (n senders) longestWait() time.Duration { return max(maxOwnWait, time.Duration(n)*spreadPerHost) }

// pollDelayAfter is added to that for a call that would only fetch feedback.
func (n senders) pollDelayAfter(failures int) time.Duration {
	if n <= smallJobHosts {
		return 0
	}
	return min(n.spread()<<min(failures+1, maxDoublings), maxPollInterval-maxOwnWait)
}

// pauseAfter is the least pause after a call that took some time. So the hosts ask less of a service that is slow.
func (n senders) pauseAfter(took time.Duration) time.Duration {
	return min(slowCallFactor*took, n.spread()<<maxDoublings, n.longestWait())
}

// pollInterval is the least time between two calls that only fetch feedback.
func (n senders) pollInterval() time.Duration {
	return min(time.Duration(n)*pollIntervalPerHost, maxPollInterval)
}

// backOff picks the extra time to wait after the service was overloaded so many times in a row.
func (n senders) backOff(failures int) time.Duration {
	return rand.N(min(time.Duration(n)*spreadPerHost, firstBackOff<<min(failures-1, 8), maxBackOff) + 1)
}
