package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// failingVerifier says what it was asked to prove, and where. As a job it ends well.
const failingVerifier = `[ -z "$REPLAYAUDIT_VERIFY" ] || { echo "asked for ${REPLAYAUDIT_VERIFY##*/} on $REPLAYAUDIT_HOSTS." >&2; exit 1; }`

// proofsAskedFor runs a supervisor that must end by calling a person. It stops at any order to begin again.
func (c *cluster) proofsAskedFor(flags string) (asked []string) {
	s := c.supervised(flags, failingVerifier)
	if _ = s.Run(); s.ProcessState.ExitCode() != exitFinding {
		c.t.Errorf("it ended with %v: %s", s.ProcessState, s.read("supervise.log"))
	}
	before, _, _ := strings.Cut(s.read("supervise.log"), "beginning again")
	for _, found := range regexp.MustCompile(`asked for (.*)\.`).FindAllStringSubmatch(before, -1) {
		asked = append(asked, found[1])
	}
	return asked
}

func TestASupervisorWithNowhereToResumeFromTriesAProofWithoutTheNamedHost(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]struct {
		flags     string
		step      uint32
		hasTrails bool
		proofs    int
	}{
		"a PyTorch job":             {"", 50, true, 2},
		"another job":               {"", 50, false, 0},
		"a long job":                {"", 20_001, true, 0},
		"a long job, with --verify": {" --verify", 20_001, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			path := c.save(each.step, pb.Grade_screened, func(*pb.Report) {})
			if each.hasTrails {
				fixture.Must(t, os.Mkdir(filepath.Join(filepath.Dir(path), "trails"), 0o777))
			}
			c.write(fixture.Inquest("run", each.step+1, 2)...)
			c.awaitVerdict(0, "run")
			want := []string{filepath.Base(path) + " on s0,s1,s2", filepath.Base(path) + " on h1,s0,s1"}[:each.proofs]
			if asked := c.proofsAskedFor("--hosts h0,h1,h2,s0,s1,s2 --need 3" + each.flags); !slices.Equal(asked, want) {
				t.Errorf("it asked for %q", asked)
			}
		})
	}
}

func TestAJobsOwnHostsVerifyItAtItsEndIfTooFewSparesAreLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(fixture.Inquest("other", 5, 2)...)
	c.awaitVerdict(0, "other")
	c.save(10, pb.Grade_screened, func(*pb.Report) {})
	asked := c.proofsAskedFor("--hosts h0,h1,h2,s0 --need 2 --verify")
	if len(asked) == 0 || !strings.HasSuffix(asked[0], " on h1,s0") {
		t.Errorf("it asked for %q", asked)
	}
}

func TestTheBestModelThatTrainerWillLoadIsProvedOnTheWay(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save(10, pb.Grade_screened, func(*pb.Report) {})
	c.save(20, pb.Grade_screened, func(*pb.Report) {})
	path := c.save(30, pb.Grade_screened, func(*pb.Report) {})
	fixture.Must(t, os.Mkdir(filepath.Join(filepath.Dir(path), "trails"), 0o777))
	fixture.Must(t, os.WriteFile(filepath.Join(path, "trainer_state.json"), []byte(`{"best_metric": NaN, "best_model_checkpoint": "out-1/checkpoint-10"}`), 0o666))
	c.write(fixture.Inquest("run", 31, 2)...)
	c.awaitVerdict(0, "run")
	asked := c.proofsAskedFor("--hosts h0,h1,h2,s0,s1,s2 --need 3")
	if want := []string{"step-10 on s0,s1,s2", "step-10 on h1,s0,s1"}; len(asked) != 4 || !slices.Equal(asked[:2], want) || !strings.HasPrefix(asked[2], "step-30") {
		t.Errorf("it asked for %q", asked)
	}
}

func TestASecondVerifierIsAskedAboutWhatOneHasNotReproduced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save(50, pb.Grade_screened, func(*pb.Report) {})
	c.dissent(0, "a")
	if asked := c.proofsAskedFor("--hosts h0,h1,h2,s0,s1,s2 --need 3 --verify"); len(asked) == 0 || !strings.HasPrefix(asked[0], "step-50") {
		t.Errorf("it asked for %q", asked)
	}
}

func TestAJobWithoutALogGoesBackForAChipThatIsNamedAfterItHasLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save(10, pb.Grade_clean, func(*pb.Report) {})
	c.save(50, pb.Grade_screened, func(*pb.Report) {})
	s := c.supervised("--hosts h0,h1,h3 --need 3", `echo "$REPLAYAUDIT_OFFERED;" >>offers; `+worker)
	fixture.Must(t, s.Start())
	s.await("offers", "step-50;")
	c.save(60, pb.Grade_screened, func(r *pb.Report) { r.Lineage.Attempt, r.Lineage.Ancestors = 2, []*pb.Point{{Attempt: 1, Step: 50}} })
	c.write(fixture.Inquest("run", 51, 2)...)
	s.await("offers", "step-10;")
}
