package usable

import (
	"errors"
	"testing"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
)

var errDamaged = errors.New("damaged")

// against has each fact that speaks against a checkpoint, and its bar if the caller makes no allowance.
var against = []struct {
	bar Bar
	add func(*Facts)
}{
	{Uncertified, func(f *Facts) { f.Grade = pb.Grade_tainted }},
	{Uncertified, func(f *Facts) { f.Grade = pb.Grade_pending }},
	{Disputed, func(f *Facts) { f.Dispute = "late evidence" }},
	{Overwritten, func(f *Facts) { f.Overwritten = true }},
	{Withdrawn, func(f *Facts) { f.Doubt, f.Withdrawn = "a dissent", true }},
	{Doubtful, func(f *Facts) { f.Doubt = "a named chip" }},
	{LesserGrade, func(f *Facts) { f.Grade = min(f.Grade, pb.Grade_screened) }},
	{PassedOver, func(f *Facts) { f.PassedOver = true }},
	{OtherTraining, func(f *Facts) { f.OtherTraining = true }},
	{OriginUnread, func(f *Facts) { f.OriginUnread = true }},
	{BadFiles, func(f *Facts) { f.Files.Caller = errDamaged }},
}

func TestOnlyItsOwnAllowanceLiftsABarWhateverElseIsKnown(t *testing.T) {
	for allowed := range 1 << 5 {
		has := func(bit int) bool { return allowed>>bit&1 == 1 }
		terms := Terms{Accept: map[bool]pb.Grade{false: pb.Grade_clean}[has(0)], Doubtful: has(1), Withdrawn: has(2), ReadsFiles: has(3), Recheck: has(4)}
		lifted := map[Bar]bool{LesserGrade: has(0), Doubtful: has(1) || has(2), Withdrawn: has(2)}
		for known := range 1 << len(against) {
			facts, want := Facts{Grade: pb.Grade_clean}, None
			for i, each := range against {
				if known>>i&1 == 0 {
					continue
				} else if each.add(&facts); want == None && !lifted[each.bar] {
					want = each.bar
				}
			}
			if got, why := Decide(facts, terms), Explain(facts, terms); got != want || (why == nil) != (want == None) || why != nil && why.Error() == "" {
				t.Fatalf("%+v on %+v gives %d (%v), and not %d", facts, terms, got, why, want)
			}
		}
	}
}

func TestWhoseFindingOfTheFilesCounts(t *testing.T) {
	for name, each := range map[string]struct {
		files Files
		terms Terms
		want  error
	}{
		"the node's, over the ledger's":           {Files{Reported: errDamaged}, Terms{}, nil},
		"the node's, of damage":                   {Files{Here: errDamaged}, Terms{ReadsFiles: true}, errDamaged},
		"the ledger's, if the node cannot see":    {Files{Here: checkpoint.ErrUnseen, Reported: errDamaged}, Terms{}, errDamaged},
		"the certificate's, if nobody has one":    {Files{Here: checkpoint.ErrUnseen}, Terms{}, nil},
		"none, if no agent would tell":            {Files{Here: checkpoint.ErrUnseen, Unwatched: true}, Terms{}, errUnchecked},
		"none, while the node is looking":         {Files{Here: checkpoint.ErrUnfinished}, Terms{Recheck: true}, checkpoint.ErrUnfinished},
		"the ledger's, for a caller that reads":   {Files{Here: checkpoint.ErrUnfinished, Reported: errDamaged}, Terms{ReadsFiles: true}, errDamaged},
		"no other's, for a caller that rechecks":  {Files{Here: errDamaged}, Terms{Recheck: true}, nil},
		"the caller's own, even when it rechecks": {Files{Caller: errDamaged}, Terms{Recheck: true}, errDamaged},
	} {
		if got := Explain(Facts{Grade: pb.Grade_clean, Files: each.files}, each.terms); got != each.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
