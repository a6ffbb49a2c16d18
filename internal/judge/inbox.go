package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// maxHeldWeight is roughly how many claims the inbox holds. Above it, the inbox evicts bundles; above
	// twice as much, it takes no new records. Agents keep such records and send them again.
	maxHeldWeight = 1 << 15
	// maxBundleRecords bounds what is held about one piece of work.
	maxBundleRecords = 256
)

// inbox holds the claims and case files that are not settled.
type inbox struct {
	byWork map[workKey]*bundle
	// due are the bundles that the next proposal must review.
	due []*bundle
	// weight is the total weight of the held records.
	weight int
	// arrivals counts the bundles created so far, and so orders them by age.
	arrivals uint64
}

// bundle is the held records about one piece of work.
type bundle struct {
	work    *pb.Work
	records []record
	arrival uint64
	due     bool
	// summary is the bundle's case, if that is decided and is only waiting for a Summary entry.
	summary *pb.Case
}

type record struct {
	*pb.Evidence
	digest digest
}

// weight estimates the memory that a record takes, in claims.
func (r record) weight() int {
	return 1 + len(r.GetCaseFile().GetClaims()) + len(r.GetCaseFile().GetSuspects()) + len(r.GetCaseFile().GetLinks())
}

// hold adds a claim or a case file to the bundle for its work, unless the same host has already sent it.
func (in *inbox) hold(ev *pb.Evidence) {
	if in.weight >= 2*maxHeldWeight {
		return
	}
	var work *pb.Work
	r := record{Evidence: ev}
	if file := ev.GetCaseFile(); file != nil {
		work, r.digest = file.Work, digestOfCaseFile(file)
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
	// Claims may fill only half of a bundle, so that there is room for the case files that settle them.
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

// touch marks a bundle, if there is one, for review by the next proposal.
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

// reconsider has the cases that are waiting for a summary decided again. After a repair or a lifted halt, one
// of them may lead to a new verdict or halt.
func (in *inbox) reconsider() {
	for _, b := range in.due {
		b.summary = nil
	}
}

// release removes the records of b for which done is true, and b itself once it is empty.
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

// shed drops expendable bundles until the inbox is under its limit. It takes every eighth bundle and not
// simply the oldest. Otherwise, under overload, each host's copy of a case file could always be dropped just
// before a second host's copy arrived, and no case would ever close.
func (in *inbox) shed(expendable func(*bundle) bool) {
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

// admit returns what the bundle adds to its case: the claims that their own hosts sent, and a case file of
// which hostsToClose hosts sent the same copy. note is that case file's note.
func (b *bundle) admit(hostsToClose int) (update *pb.Case, note string) {
	update = &pb.Case{Work: b.work}
	senders := map[digest][]string{}
	for _, r := range b.records {
		file := r.GetCaseFile()
		if file == nil {
			update.Unheard = append(update.Unheard, r.GetClaim())
			continue
		}
		senders[r.digest] = append(senders[r.digest], r.Sender.Host)
		if update.ClosedBy == nil && len(senders[r.digest]) == hostsToClose {
			update.Heard, update.Suspects, update.Links, note = file.Claims, file.Suspects, file.Links, file.Note
			update.ClosedBy, update.BlamesScript, update.NotDeterministic = slices.Clone(senders[r.digest]), file.BlamesScript, file.NotDeterministic
		}
	}
	return update, note
}
