package judge

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// answersVariable names the file to which a build writes its answers.
const answersVariable = "JUDGE_ANSWERS"

// The test builds this package again with every cap out of reach, and gives both judges the same histories.
func TestALongRunGetsTheSameAnswersAsWithNoCaps(t *testing.T) {
	t.Parallel()
	if path := os.Getenv(answersVariable); path != "" {
		mustWrite(t, path, []byte(strings.Join(answersOfLongRuns(t), "\n")))
		return
	}
	capped, uncapped := startBuild(t), startBuild(t, "-overlay", withoutCaps(t))
	got, want := capped(), uncapped()
	if got[0] != "forgot cases and checkpoints: true true" || want[0] != "forgot cases and checkpoints: false false" {
		t.Fatalf("the judge with caps %s; that without %s", got[0], want[0])
	}
	got, want = append(got, "no more"), append(want, "no more")
	for i := 1; i < len(want); i++ {
		if got[i] != want[i] {
			t.Fatalf("with caps:\n%s\nwithout:\n%s", got[i], want[i])
		}
	}
}

// startBuild plays the histories in a process of its own, where the race detector does not slow them tenfold.
func startBuild(t *testing.T, flags ...string) (answers func() []string) {
	path, output := filepath.Join(t.TempDir(), "answers"), &strings.Builder{}
	child := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-count=1", "-timeout=1h", "-run", t.Name()}, flags...)...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), answersVariable+"="+path), output, output
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	return func() []string {
		if err := child.Wait(); err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
		text, _ := os.ReadFile(path)
		return strings.Split(string(text), "\n")
	}
}

// withoutCaps returns an overlay for `go test`. It keeps only the length of a lineage, which is the workers' to choose.
func withoutCaps(t *testing.T) (overlay string) {
	limit, folder, replaced := regexp.MustCompile(`(?m)^((?:const |\t)(max\w+) += ).*$`), t.TempDir(), map[string]string{}
	sources, _ := filepath.Glob("*.go")
	for _, name := range slices.DeleteFunc(sources, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		replaced[name] = filepath.Join(folder, name)
		mustWrite(t, replaced[name], limit.ReplaceAllFunc(text, func(line []byte) []byte {
			if string(limit.FindSubmatch(line)[2]) == "maxAncestors" {
				return line
			}
			return limit.ReplaceAll(line, []byte("${1}1 << 24"))
		}))
	}
	overlay = filepath.Join(folder, "overlay.json")
	data, _ := json.Marshal(map[string]any{"Replace": replaced})
	mustWrite(t, overlay, data)
	return overlay
}

func mustWrite(t *testing.T, path string, data []byte) {
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

// answersOfLongRuns plays an exact run and a screened one, each of 3,000 attempts with a case in every one.
func answersOfLongRuns(t *testing.T) []string {
	random, exact, screened := rand.New(rand.NewPCG(1, 1)), newSession(t), newSession(t)
	newLongRun(random, 3000).deliver(exact, random, 40, false)
	answers := screened.playScreenedRun(rand.New(rand.NewPCG(2, 2)), 3000)
	j := screened.judge
	forgot := fmt.Sprint("forgot cases and checkpoints: ", len(j.cases.byWork) < 3000, j.checkpoints.forgotten != point{})
	return slices.Concat([]string{forgot}, exact.findings(), answers)
}

// playScreenedRun has hosts that come and go, dissents, failed samples, proofs and late findings. It returns the answers
// along the way, and then every grade.
func (s *session) playScreenedRun(random *rand.Rand, attempts uint32) (answers []string) {
	job, launched := s.chainFrom("1/1"), (*pb.Launch)(nil)
	save := func(grade pb.Grade) {
		job.lineage.Step, job.lineage.Grade = job.lineage.Step+1, grade
		reports := job.checkpoint()
		reports[0].Launch = launched
		s.send(reports...)
	}
	var proved *pb.Lineage
	catchUp := s.judge.Batch() // Nothing that is proposed depends on the doubts.
	for attempt := uint32(1); attempt <= attempts; attempt++ {
		guest := fmt.Sprintf("h%dw0", 10+attempt/500*3+random.Uint32N(3))
		launched = launchOn(attempt, []string{"h0w0", "h1w0", guest})
		if attempt%500 == 1 {
			save(pb.Grade_clean)
			proved = proto.CloneOf(job.lineage)
		}
		for range 1 + attempt%2 {
			save(pb.Grade_screened)
		}
		at := &pb.Point{Attempt: attempt, Step: job.lineage.Step + 1} // The job throws this step away.
		finding := &pb.Report{Lineage: job.lineage, Hosts: 4, Chips: 8, Dissent: at}
		if attempt%2 == 0 {
			finding.Dissent, finding.FailedSample = nil, &pb.Doubt{Chip: chipNamed(guest), At: at, Open: true, LastPassedSample: &pb.Point{Attempt: attempt, Step: at.Step - 1}}
		}
		s.send(reported(finding, "h0")...)
		switch attempt % 1000 {
		case 440:
			s.send(inquest(attempt, at.Step, guest+wrongChip[4:])...)
		case 940:
			s.send(suspicion(attempt, at.Step, guest)...)
		default:
			s.send(inquest(attempt, at.Step, []string{wrongChecker, noTwoAgreeing}[random.IntN(2)])...)
		}
		if attempt%1000 == 700 { // An applied step is left unresolved, 100 attempts late.
			s.send(inquest(attempt-100, 1, noTwoAgreeing)...)
		}
		if attempt%50 == 0 {
			catchUp()
			answers, catchUp = append(answers, s.answers(attempt)...), s.judge.Batch()
		}
		if attempt%1000 == 700 {
			job.lineage = proto.CloneOf(proved)
		}
		s.send(job.train(attempt+1, attempt+1)...)
	}
	for _, e := range s.ledger {
		if c := e.GetCertificate(); c != nil {
			answers = append(answers, fmt.Sprint(c.Path, " is ", c.Grade))
		}
	}
	return answers
}

// answers returns the suspects, the resume points, and how the newest 4,000 checkpoints stand.
func (s *session) answers(attempt uint32) (all []string) {
	say := func(what ...any) { all = append(all, fmt.Sprint("after attempt ", attempt, ": ", what)) }
	for _, v := range s.judge.Verdicts() {
		say("named", v.Chip, pointOf(v))
	}
	for _, each := range s.judge.Suspicions() {
		say("suspect", each.Host, pointOf(each.Work))
	}
	say("first bad", pointOf(s.judge.FirstBad()))
	for _, t := range []Tolerance{{}, {Doubtful: true}, {Withdrawn: true}} {
		for _, accept := range []pb.Grade{pb.Grade_clean, pb.Grade_screened} {
			for c := range s.judge.Tolerable(t, accept) {
				say("resume", t, accept, c.Path)
				break
			}
		}
	}
	listed := slices.Collect(s.judge.Checkpoints())
	for _, c := range listed[:min(len(listed), 4000)] {
		say(c.Path, "disputed", c.Dispute != "", "doubtful", c.Doubt.Reason != "", "withdrawn", c.Doubt.Withdrawn)
	}
	return all
}
