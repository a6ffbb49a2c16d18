package judge

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// TestTranscripts plays the files in testdata. Each command is followed by the entries that it
// caused, and by how many records the agents still have. -rewrite updates the files.
//
//	claims at=ATTEMPT/STEP [kind=]   each line is a claim that its own host sends:
//	                                 CHIP trained|replayed FINGERPRINT[/RESULT] [CHECKS [unconfirmed]]
//	case-file at= from=(HOST,…) [kind=] [suspects=] [note=]   the same lines, relayed by those hosts
//	          [doubt=CHIP joined=ATTEMPT [passed=ATTEMPT/STEP]]   with a doubt about that chip
//	link from= [replays=(CHIP[:FINGERPRINT],…)]   the case file of a message that left as SENT. Each line is a link:
//	                                 SENDER RECEIVER ATTEMPT/STEP [sender|receiver ATTEMPT/STEP at which it was chosen as relay]
//	suspects        the cases that status lists as unresolved
//	report at= from= [grade=] [after=(ATTEMPT/STEP,…)] [path=] [hosts=] [counted=] [reader=] [torn] [not-deterministic]
//	       [bad=ATTEMPT/STEP] the first bad step   [unsaved] without a checkpoint   [dissent=ATTEMPT/STEP [of-checkpoint]]
//	       [failed=ATTEMPT/STEP passed=ATTEMPT/STEP]   with an open doubt about a sample of h2w0
//	       [began=ATTEMPT on=(CHIP,…)]   with the first attempt and the chips of its launch
//	       [heard=ATTEMPT/STEP]   where the job stood when it heard of the lift
//	failover        a new node takes over from the ledger
//	resend          the agents send what they still have
//	named-elsewhere chip=
//	repair chip=    an operator answers every verdict against the chip
//	lift-halt       an operator lifts the halt
//	resume [accept=] [doubtful]   with the latter, a doubtful checkpoint will do
//	doubtful        the checkpoints that are in doubt, and which to verify
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		s := newSession(t)
		datadriven.RunTest(t, path, s.play)
	})
}

// session is one judge with a ledger that never fails, and agents that keep what is not settled.
type session struct {
	testing.TB
	judge     *Judge
	ledger    []*pb.Entry
	spooled   []*pb.Evidence
	elsewhere []string
}

func newSession(t testing.TB) *session {
	s := &session{TB: t}
	s.failover()
	return s
}

func (s *session) failover() {
	s.judge = New("run", func(serial string, _ float64) bool { return slices.Contains(s.elsewhere, serial) })
	for _, e := range s.ledger {
		s.judge.Apply(e)
	}
}

// send submits records, and returns the entries that followed.
func (s *session) send(records ...*pb.Evidence) []*pb.Entry {
	for _, ev := range records {
		if err := s.judge.Submit(ev); err != nil {
			s.Fatal(err)
		}
	}
	before := len(s.ledger)
	for entries := s.judge.Propose(); len(entries) > 0; entries = s.judge.Propose() {
		for _, e := range entries {
			s.judge.Apply(e)
		}
		s.ledger = append(s.ledger, entries...)
	}
	s.spooled = slices.DeleteFunc(append(s.spooled, records...), s.judge.Settled)
	return s.ledger[before:]
}

func (s *session) resend() []*pb.Entry {
	records := s.spooled
	s.spooled = nil
	return s.send(records...)
}

func (s *session) play(t *testing.T, d *datadriven.TestData) string {
	args := map[string][]string{}
	for _, arg := range d.CmdArgs {
		args[arg.Key] = arg.Vals
	}
	arg := func(key, otherwise string) string { return append(args[key], otherwise)[0] }
	at := parsePoint(arg("at", "1/1"))
	work := &pb.Work{Attempt: at.Attempt, Step: at.Step, Kind: pb.Work_Kind(pb.Work_Kind_value[arg("kind", "gradient")])}

	var entries []*pb.Entry
	switch d.Cmd {
	case "claims":
		entries = s.send(ownClaims(parseClaims(work, d.Input))...)
	case "case-file":
		h := &pb.CaseFile{Work: work, Claims: parseClaims(work, d.Input), Note: arg("note", "")}
		for _, name := range args["suspects"] {
			h.Suspects = append(h.Suspects, chipNamed(name))
		}
		if d.HasArg("doubt") {
			h.Doubts = []*pb.Doubt{{Chip: chipNamed(arg("doubt", "")), At: at, FirstAttempt: number(arg("joined", "1"))}}
			if d.HasArg("passed") {
				h.Doubts[0].LastPassedSample = parsePoint(arg("passed", ""))
			}
		}
		entries = s.send(relayed(h, args["from"]...)...)
	case "doubtful":
		var out strings.Builder
		for c := range s.judge.Checkpoints() {
			if c.Doubt.Reason != "" {
				fmt.Fprintln(&out, c.Path, map[bool]string{true: "withdrawn", false: "doubtful"}[c.Doubt.Withdrawn])
			}
		}
		return out.String() + "verify " + cmp.Or(s.judge.Doubtful().ToProve.GetPath(), "nothing")
	case "link":
		entries = s.send(relayed(parseLinks(d.Input, args["replays"]), args["from"]...)...)
	case "suspects":
		var names []string
		for _, c := range s.judge.Cases() {
			for _, chip := range c.Suspects {
				if c.Outcome == pb.Case_unresolved {
					names = append(names, chip.Name)
				}
			}
		}
		return fmt.Sprint(names)
	case "report":
		r := reportAt(at)
		r.Lineage.Grade, r.Lineage.NotDeterministic = pb.Grade(pb.Grade_value[arg("grade", "clean")]), d.HasArg("not-deterministic")
		for _, p := range args["after"] {
			r.Lineage.Ancestors = append(r.Lineage.Ancestors, parsePoint(p))
		}
		r.Hosts, r.ChipsCounted = number(arg("hosts", "4")), number(arg("counted", "8"))
		r.Checkpoint.Path = arg("path", r.Checkpoint.Path)
		r.Checkpoint.Files[0].ReaderHost, r.Checkpoint.Files[0].Matches = arg("reader", "h1"), !d.HasArg("torn")
		if d.HasArg("bad") {
			r.Lineage.Grade, r.Lineage.FirstBad = pb.Grade_tainted, parsePoint(arg("bad", ""))
		}
		if halt := s.judge.Lifted(); d.HasArg("heard") {
			r.Lineage.Lifts = []*pb.HeardLift{{Halt: halt, At: parsePoint(arg("heard", ""))}}
		}
		if d.HasArg("unsaved") {
			r.Checkpoint = nil
		}
		if d.HasArg("dissent") {
			r.Dissent = parsePoint(arg("dissent", ""))
		}
		if d.HasArg("of-checkpoint") {
			r.DissentDetails = &pb.Dissent{OfCheckpoint: true}
		}
		if d.HasArg("failed") {
			r.FailedSample = &pb.Doubt{Open: true, Chip: chipNamed("h2w0"), At: parsePoint(arg("failed", "")), LastPassedSample: parsePoint(arg("passed", ""))}
		}
		records := reported(r, args["from"]...)
		for _, record := range records {
			record.RelayedFor = args["for"]
			if d.HasArg("began") {
				record.Launch = launchOn(number(arg("began", "")), args["on"])
			}
		}
		entries = s.send(records...)
	case "resend":
		entries = s.resend()
	case "failover":
		s.failover()
	case "named-elsewhere":
		s.elsewhere = append(s.elsewhere, chipNamed(arg("chip", "")).Serial)
	case "repair":
		for _, v := range s.judge.Verdicts() {
			if v.Chip == arg("chip", "") {
				s.judge.Repair(v.Id)
			}
		}
	case "lift-halt":
		lifted, err := s.judge.LiftHalt(s.judge.HaltID(), "looked into", "ana", "")
		if entries = []*pb.Entry{lifted}; err != nil {
			return err.Error()
		}
		s.judge.Apply(entries[0])
		s.ledger = append(s.ledger, entries...)
	case "resume":
		for c := range s.judge.Tolerable(Tolerance{Doubtful: d.HasArg("doubtful")}, pb.Grade(pb.Grade_value[arg("accept", "clean")])) {
			return fmt.Sprintf("%s (%s)", c.Path, c.Grade)
		}
		return "nothing to resume from"
	default:
		t.Fatalf("unknown command %q", d.Cmd)
	}
	var out strings.Builder
	for _, e := range entries {
		fmt.Fprintln(&out, describe(e))
	}
	return fmt.Sprintf("%s%d held", &out, len(s.spooled))
}

func describe(e *pb.Entry) string {
	because := func(reason string) string { return strings.TrimSuffix(": "+reason, ": ") }
	switch body := e.Body.(type) {
	case *pb.Entry_Verdict:
		var witnesses []string
		for _, w := range body.Verdict.Witnesses {
			witnesses = append(witnesses, w.Chip)
		}
		return fmt.Sprintf("NAMED %s by %s", body.Verdict.Chip, strings.Join(witnesses, ", "))
	case *pb.Entry_Case:
		c := body.Case
		text := fmt.Sprintf("case %d/%d %s%s", c.Work.Attempt, c.Work.Step, c.Outcome, because(c.Reason))
		for _, suspect := range c.Suspects {
			text += "\n  suspect " + suspect.Name
		}
		if c.Work.Kind == pb.Work_message && LoneSuspect(c) != "" {
			text += "\n  LONE SUSPECT " + LoneSuspect(c)
		}
		return text
	case *pb.Entry_Certificate:
		c := body.Certificate
		if c.Grade == pb.Grade_sampled {
			return fmt.Sprintf("checkpoint %d/%d sampled, with a chance of %.2f to miss", c.Attempt, c.Step, c.MissChance)
		}
		return fmt.Sprintf("checkpoint %d/%d %s%s", c.Attempt, c.Step, c.Grade, because(c.Reason))
	case *pb.Entry_Taint:
		return fmt.Sprintf("%s says tainted from %d/%d", body.Taint.Host, body.Taint.FirstBad.Attempt, body.Taint.FirstBad.Step)
	case *pb.Entry_Dispute:
		return fmt.Sprintf("DISPUTED %d/%d%s", body.Dispute.Attempt, body.Dispute.Step, because(body.Dispute.Reason))
	case *pb.Entry_Halt:
		return "HALT" + because(body.Halt.Reason)
	}
	if r := e.HaltReach; r != nil {
		return fmt.Sprintf("the halt reaches %d/%d", r.UpTo.Attempt, r.UpTo.Step)
	}
	if e.Launch != nil {
		return "launch"
	}
	return kindOf(e)
}

func number(text string) uint32 {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		panic(err)
	}
	return uint32(n)
}

func parsePoint(text string) *pb.Point {
	attempt, step, _ := strings.Cut(text, "/")
	return &pb.Point{Attempt: number(attempt), Step: number(step)}
}

// chipNamed takes a name such as h2w1, or h2w1=SERIAL.
func chipNamed(text string) *pb.Chip {
	name, serial, given := strings.Cut(text, "=")
	if !given {
		serial = "sn-" + name
	}
	host, _, _ := strings.Cut(name, "w")
	return &pb.Chip{Host: host, Name: name, Serial: serial}
}

func launchOn(firstAttempt uint32, names []string) *pb.Launch {
	l := &pb.Launch{FirstAttempt: firstAttempt}
	for _, name := range names {
		id := IDOf(chipNamed(name).Host, chipNamed(name).Serial)
		l.Chips = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.Chips, id.Serial), id.Host)
	}
	return l
}

func parseClaims(work *pb.Work, lines string) (claims []*pb.Claim) {
	for line := range strings.Lines(lines) {
		fields := append(strings.Fields(line), "unchecked")
		fingerprint, result, differs := strings.Cut(fields[2], "/")
		if !differs {
			result = fingerprint
		}
		claims = append(claims, &pb.Claim{
			Work: work, Chip: chipNamed(fields[0]), Replay: fields[1] == "replayed",
			Fingerprint: fingerprint, Result: result, Checks: pb.Claim_Checks(pb.Claim_Checks_value[fields[3]]),
			ResultUnconfirmed: slices.Contains(fields, "unconfirmed"),
		})
	}
	return claims
}

func parseLinks(lines string, replays []string) *pb.CaseFile {
	h := &pb.CaseFile{}
	for line := range strings.Lines(lines) {
		f := append(strings.Fields(line), "")
		l := &pb.Link{Sender: chipNamed(f[0]), Receiver: chipNamed(f[1]), At: parsePoint(f[2]), Sent: "SENT", Arrived: "ARRIVED"}
		switch f[3] {
		case "sender":
			l.SenderChosen = parsePoint(f[4])
		case "receiver":
			l.ReceiverChosen = parsePoint(f[4])
		}
		h.Links = append(h.Links, l)
	}
	at := h.Links[0].At
	h.Work, h.Suspects = &pb.Work{Attempt: at.Attempt, Step: at.Step, Kind: pb.Work_message, Inputs: "SENT"}, endsOf(h.Links[:1])
	for _, replay := range replays {
		name, fingerprint, _ := strings.Cut(replay, ":")
		h.Claims = append(h.Claims, &pb.Claim{Work: h.Work, Chip: chipNamed(name), Replay: true, Fingerprint: cmp.Or(fingerprint, "SENT")})
	}
	return h
}

func ownClaims(claims []*pb.Claim) (records []*pb.Evidence) {
	for _, c := range claims {
		records = append(records, &pb.Evidence{Run: "run", Sender: c.Chip, Body: &pb.Evidence_Claim{Claim: c}})
	}
	return records
}

func relayed(h *pb.CaseFile, hosts ...string) (records []*pb.Evidence) {
	for _, host := range hosts {
		records = append(records, &pb.Evidence{Run: "run", Sender: chipNamed(host + "w0"), Body: &pb.Evidence_CaseFile{CaseFile: h}})
	}
	return records
}

func reported(r *pb.Report, hosts ...string) (records []*pb.Evidence) {
	for _, host := range hosts {
		body := &pb.Evidence_Report{Report: proto.CloneOf(r)}
		records = append(records, &pb.Evidence{Run: "run", Sender: chipNamed(host + "w0"), Body: body})
	}
	return records
}

// reportAt returns a flawless report with a checkpoint.
func reportAt(at *pb.Point) *pb.Report {
	name := fmt.Sprintf("%d-%d", at.Attempt, at.Step)
	return &pb.Report{
		Lineage: &pb.Lineage{Attempt: at.Attempt, Step: at.Step, State: name, Grade: pb.Grade_clean, ReplayShare: 0.05},
		Hosts:   4, Chips: 8, ChipsCounted: 8,
		Checkpoint: &pb.Checkpoint{
			Path:  "/saved/" + name,
			Files: []*pb.File{{Name: "shard", Digest: name, WriterHost: "h0", ReaderHost: "h1", Matches: true}},
		},
	}
}
