package judge

import (
	"cmp"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestMalformedRecordsAreRefused(t *testing.T) {
	records := inquest(1, 5, wrongChip)
	claim, caseFile, report := records[0], records[3], reported(reportAt(&pb.Point{Attempt: 1}), "h0")[0]
	for _, bad := range []struct {
		want   string
		from   *pb.Evidence
		damage func(*pb.Evidence)
	}{
		{"run's name", claim, func(ev *pb.Evidence) { ev.Run = "../up" }},
		{"came to the judge of", claim, func(ev *pb.Evidence) { ev.Run = "other" }},
		{"sender: a chip needs", claim, func(ev *pb.Evidence) { ev.Sender = nil }},
		{"holds no claim", claim, func(ev *pb.Evidence) { ev.Body = nil }},
		{"only a case file may relay", claim, func(ev *pb.Evidence) { ev.Sender = chipNamed("h9w0") }},
		{"needs an attempt", claim, func(ev *pb.Evidence) { ev.GetClaim().Work = nil }},
		{"needs a fingerprint", claim, func(ev *pb.Evidence) { ev.GetClaim().Fingerprint = "" }},
		{"unknown checks", claim, func(ev *pb.Evidence) { ev.GetClaim().Checks = 9 }},
		{"about other work", caseFile, func(ev *pb.Evidence) { ev.GetCaseFile().Claims[1].Work.Step++ }},
		{"needs claims, links or suspects", caseFile, func(ev *pb.Evidence) { ev.GetCaseFile().Claims = nil }},
		{"at most 512 claims", caseFile, func(ev *pb.Evidence) { ev.GetCaseFile().Claims = slices.Repeat(ev.GetCaseFile().Claims, 200) }},
		{"needs a lineage", report, func(ev *pb.Evidence) { ev.GetReport().Lineage = nil }},
		{"unknown grade", report, func(ev *pb.Evidence) { ev.GetReport().Lineage.Grade = 5 }},
		{"tolerance of NaN", report, func(ev *pb.Evidence) { ev.GetReport().Lineage.Screening = &pb.Screening{Tolerance: math.NaN()} }},
		{"odds of 2", report, func(ev *pb.Evidence) { ev.GetReport().Lineage.Screening = &pb.Screening{Budget: &pb.Budget{Odds: 2}} }},
		{"a finite number", report, func(ev *pb.Evidence) { ev.GetReport().Lineage.Budget = &pb.Budget{Costs: []float64{math.NaN()}} }},
		{"at most 16 things", report, func(ev *pb.Evidence) { ev.GetReport().Lineage.Screening = &pb.Screening{Unseen: make([]string, 17)} }},
		{"at most 256 bytes", report, func(ev *pb.Evidence) {
			ev.GetReport().Lineage.Screening = &pb.Screening{Unseen: []string{strings.Repeat("x", 257)}}
		}},
		{"replay share", report, func(ev *pb.Evidence) { ev.GetReport().Lineage.ReplayShare = math.NaN() }},
		{"8 chips in 0 hosts", report, func(ev *pb.Evidence) { ev.GetReport().Hosts = 0 }},
		{"must be absolute", report, func(ev *pb.Evidence) { ev.GetReport().Checkpoint.Path = "here" }},
		{"plain name", report, func(ev *pb.Evidence) { ev.GetReport().Checkpoint.Files[0].Name = "../key" }},
		{"the limit is", report, func(ev *pb.Evidence) { ev.GetReport().Checkpoint.Files[0].Digest = strings.Repeat("f", 1<<20) }},
	} {
		ev := proto.CloneOf(bad.from)
		bad.damage(ev)
		if err := New("run", nil).Submit(ev); err == nil || !strings.Contains(err.Error(), bad.want) {
			t.Errorf("got the error %v, and want one with %q", err, bad.want)
		}
	}
}

func TestRederiveRefusesDoctoredVerdicts(t *testing.T) {
	s := newSession(t)
	s.send(inquest(1, 5, "h2w1 trained BAD\nh0w0 replayed GOOD\nh1w0 replayed GOOD\nh3w0 replayed ODD failed")...)
	sound := s.judge.Verdicts()[0]
	if err := Rederive(sound); err != nil {
		t.Fatal(err)
	}
	for name, doctor := range map[string]func(*pb.Verdict){
		"another chip":           func(v *pb.Verdict) { v.Chip = "h0w0" },
		"another step":           func(v *pb.Verdict) { v.Step++ },
		"no claims":              func(v *pb.Verdict) { v.Claims = nil },
		"an empty claim":         func(v *pb.Verdict) { v.Claims[0] = &pb.Claim{} },
		"one witness":            func(v *pb.Verdict) { v.Witnesses, v.Claims = v.Witnesses[:1], v.Claims[:2] },
		"witnesses on one host":  func(v *pb.Verdict) { v.Claims[2].Chip.Host, v.Witnesses[1].Host = "h0", "h0" },
		"a replay of other work": func(v *pb.Verdict) { v.Claims[2].Work.Rank++ },
		"a claim in its favour":  func(v *pb.Verdict) { v.Claims[3].Fingerprint, v.Claims[3].Checks = "BAD", pb.Claim_passed },
		"never closed":           func(v *pb.Verdict) { v.ClosedBy = nil },
	} {
		v := proto.CloneOf(sound)
		if doctor(v); Rederive(v) == nil {
			t.Errorf("a verdict with %s passes", name)
		}
	}
}

func TestRederiveAcceptsAnOldVerdictOnLinksAndRefusesDoctoredOnes(t *testing.T) {
	old := &pb.Verdict{}
	text, err := os.ReadFile("testdata/verdict-on-links.txtpb")
	if err := cmp.Or(err, prototext.Unmarshal(text, old), Rederive(old)); err != nil {
		t.Fatal(err)
	}
	for name, doctor := range map[string]func(*pb.Verdict){
		"the other end":               func(v *pb.Verdict) { v.Claims[0].Chip, v.Chip, v.Host = v.Links[0].Receiver, "h3w0", "h3" },
		"no links":                    func(v *pb.Verdict) { v.Links = nil },
		"one link":                    func(v *pb.Verdict) { v.Links = v.Links[:1] },
		"two links":                   func(v *pb.Verdict) { v.Links = v.Links[:2] },
		"one chip on two hosts":       func(v *pb.Verdict) { v.Links[2].Receiver.Serial = v.Links[1].Receiver.Serial },
		"only one relay":              func(v *pb.Verdict) { v.Links[1].ReceiverChosen = nil },
		"two links to one host":       func(v *pb.Verdict) { v.Links[1].Receiver = chipNamed("h3w1") },
		"a peer that was not chosen":  func(v *pb.Verdict) { v.Links[0].ReceiverChosen = nil },
		"a claim that did not arrive": func(v *pb.Verdict) { v.Claimed, v.Claims[0].Fingerprint = "ODD", "ODD" },
		"never closed":                func(v *pb.Verdict) { v.ClosedBy = nil },
	} {
		v := proto.CloneOf(old)
		if doctor(v); Rederive(v) == nil {
			t.Errorf("a verdict with %s passes", name)
		}
	}
}

// FuzzRecords decodes any bytes as records, and sends them into a run that has an open case and a
// checkpoint that lacks one report. The first two come from whom they say, and the last from two
// other hosts, so that the fuzzer need not guess a matching pair.
func FuzzRecords(f *testing.F) {
	opening := append(inquest(1, 5, wrongChip)[:2], reported(reportAt(&pb.Point{Attempt: 1, Step: 9}), "h0", "h1")...)
	var seeds [][]byte
	for _, ev := range slices.Concat(inquest(1, 5, wrongChip)[1:4], inquest(1, 5, wrongChecker)[3:4], opening[2:3]) {
		encoded, err := proto.Marshal(ev)
		if err != nil {
			f.Fatal(err)
		}
		seeds = append(seeds, encoded)
	}
	for i := range seeds {
		f.Add(seeds[i], seeds[(i+1)%len(seeds)], seeds[(i+2)%len(seeds)])
	}
	f.Fuzz(func(t *testing.T, first, second, twice []byte) {
		s := newSession(t)
		s.send(opening...)
		for i, encoded := range [][]byte{first, second, twice, twice} {
			ev := &pb.Evidence{}
			if proto.Unmarshal(encoded, ev) != nil {
				continue
			}
			if i >= 2 {
				ev.Sender = chipNamed([]string{"h7w0", "h8w0"}[i-2])
			}
			if s.judge.Submit(ev) == nil {
				s.send(ev)
			}
		}
		s.failover()
		s.resend()
		for _, v := range s.judge.Verdicts() {
			if err := Rederive(v); err != nil || len(v.Witnesses) < 2 {
				t.Errorf("%v: %v", err, v)
			}
		}
		for _, e := range s.ledger {
			if _, err := proto.Marshal(e); err != nil {
				t.Errorf("an entry cannot be encoded: %v", err)
			}
		}
		// The alarm is for a chip whose result no sound claim shares, unless the fuzzer sent one.
		backed := slices.ContainsFunc(s.judge.Cases()[0].Heard, func(c *pb.Claim) bool { return c.Replay && c.Result == "BAD" })
		for c := range s.judge.Resumable(pb.Grade_sampled) {
			if c.Attempt == 1 && c.Step >= 5 && !backed {
				t.Errorf("a checkpoint after the alarm is offered: %v", c)
			}
		}
	})
}
