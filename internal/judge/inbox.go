package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// maxHeldWeight is about how many claims are held. Past it some cases are left with their
	// agents for now, and past twice as much all new records are.
	maxHeldWeight = 1 << 15
	// maxBundleRecords bounds what is held about one piece of work.
	maxBundleRecords = 256
)

// inbox holds the claims and case files that are not settled.
type inbox struct {
	byWork map[workKey]*bundle
	// due are the bundles from which an entry may follow.
	due      []*bundle
	weight   int
	arrivals uint64
}

// bundle is the held records about one piece of work.
type bundle struct {
	work    *pb.Work
	records []record
	arrival uint64
	due     bool
	// summary is its case, if that is decided and only waits for a summary to fill.
	summary *pb.Case
}

type record struct {
	*pb.Evidence
	digest digest
}

func (r record) weight() int {
	return 1 + len(r.GetCaseFile().GetClaims()) + len(r.GetCaseFile().GetSuspects()) + len(r.GetCaseFile().GetLinks())
}

func (in *inbox) hold(ev *pb.Evidence) {
	if in.weight >= 2*maxHeldWeight {
		return
	}
	var work *pb.Work
	r := record{Evidence: ev}
	if h := ev.GetCaseFile(); h != nil {
		work, r.digest = h.Work, digestOfCaseFile(h)
	} else {
		work, r.digest = ev.GetClaim().Work, digestOf(ev.GetClaim())
	}
	key := keyOfWork(work)
	b := in.byWork[key]
	if b == nil {
		in.arrivals++
		b = &bundle{work: work, arrival: in.arrivals}
		in.byWork[key] = b
	}
	// Claims leave half of the room to the case files that will settle them.
	room := maxBundleRecords
	if ev.GetClaim() != nil {
		room /= 2
	}
	same := func(other record) bool { return other.digest == r.digest && other.Sender.Host == ev.Sender.Host }
	if len(b.records) < room && !slices.ContainsFunc(b.records, same) {
		b.records = append(b.records, r)
		in.weight += r.weight()
	}
	in.touch(key)
}

// touch has the next proposal look at a case again.
func (in *inbox) touch(key workKey) {
	b := in.byWork[key]
	if b == nil {
		return
	}
	if b.summary = nil; !b.due {
		b.due = true
		in.due = append(in.due, b)
	}
}

// reconsider has the cases that wait for a summary tried again, when one may lead to a verdict or a halt after all.
func (in *inbox) reconsider() {
	for _, b := range in.due {
		b.summary = nil
	}
}

// release lets go of the records of b for which done is true.
func (in *inbox) release(b *bundle, done func(*pb.Evidence) bool) {
	b.records = slices.DeleteFunc(b.records, func(r record) bool {
		if !done(r.Evidence) {
			return false
		}
		in.weight -= r.weight()
		return true
	})
	if key := keyOfWork(b.work); len(b.records) == 0 && in.byWork[key] == b {
		delete(in.byWork, key)
	}
}

func (in *inbox) drop(key workKey) {
	if b := in.byWork[key]; b != nil {
		b.summary = nil
		in.release(b, func(*pb.Evidence) bool { return true })
	}
}

// thin brings a full inbox well below its limit, if enough bundles are expendable. It takes them from
// all over. Were it always the oldest, one host's copies could push out another's just before they met.
func (in *inbox) thin(expendable func(*bundle) bool) {
	if in.weight <= maxHeldWeight {
		return
	}
	const stride = 8
	bundles := slices.DeleteFunc(in.oldestFirst(), func(b *bundle) bool { return !expendable(b) })
	for first := 0; first < stride && in.weight > maxHeldWeight; first++ {
		for i := first; i < len(bundles); i += stride {
			in.drop(keyOfWork(bundles[i].work))
		}
	}
}

func (in *inbox) oldestFirst() []*bundle {
	return slices.SortedFunc(maps.Values(in.byWork), func(a, b *bundle) int { return cmp.Compare(a.arrival, b.arrival) })
}

// admit returns what the bundle adds to its case: the claims that their own hosts sent, and a
// case file that enough hosts sent alike.
func (b *bundle) admit(hostsToClose int) (news *pb.Case, note string) {
	news = &pb.Case{Work: b.work}
	senders := map[digest][]string{}
	for _, r := range b.records {
		h := r.GetCaseFile()
		if h == nil {
			news.Unheard = append(news.Unheard, r.GetClaim())
			continue
		}
		senders[r.digest] = append(senders[r.digest], r.Sender.Host)
		if news.ClosedBy == nil && len(senders[r.digest]) == hostsToClose {
			news.Heard, news.Suspects, news.Links, note = h.Claims, h.Suspects, h.Links, h.Note
			news.ClosedBy = slices.Clone(senders[r.digest])
		}
	}
	return news, note
}
