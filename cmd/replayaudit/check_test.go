package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// nameAs has h2's chip named under a serial.
func (c *cluster) nameAs(serial string) {
	evidence := fixture.Inquest("run", 25, 2)
	for _, e := range evidence {
		for _, claim := range append(e.GetCaseFile().GetClaims(), e.GetClaim()) {
			if claim.GetChip().GetHost() == "h2" {
				claim.Chip.Serial = serial
			}
		}
		if e.Sender.Host == "h2" {
			e.Sender.Serial = serial
		}
	}
	c.write(evidence...)
	c.drain()
	c.awaitVerdict(0, "run")
}

// machineWith returns a PATH that has the command, a logger that prints, and an nvidia-smi that runs a script.
func machineWith(t *testing.T, script string) string {
	bin := t.TempDir()
	fixture.Must(t, os.Symlink(command().Path, filepath.Join(bin, "replayaudit")))
	fixture.Must(t, os.Symlink(installed(t, "echo"), filepath.Join(bin, "logger")))
	// Another test's fork may still hold a file open that this process wrote, and it could not be run then.
	fixture.Must(t, exec.Command("sh", "-c", `printf '#!/bin/sh\n%s\n' "$1" >"$0" && chmod +x "$0"`, filepath.Join(bin, "nvidia-smi"), script).Run())
	return "PATH=" + bin
}

func withGPU(t *testing.T, serial string) string {
	return machineWith(t, "echo 'GPU 0: NVIDIA H200 (UUID: "+serial+")'")
}

// exitsWithCode runs a command with more variables, and returns what it said.
func exitsWithCode(t *testing.T, cmd *exec.Cmd, code int, variables ...string) string {
	t.Helper()
	cmd.Env = slices.Concat(command().Env, variables)
	said, _ := cmd.CombinedOutput()
	if got := cmd.ProcessState.ExitCode(); got != code {
		t.Errorf("%v with %v: want exit %d, got %d and\n%s", cmd.Args, variables, code, got, said)
	}
	return string(said)
}

func TestCheckOnAHostGoesByItsOwnGPUs(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		c, kept := startCluster(t, 1), exitFinding
		ask := c.service
		if secure { // A stranger could give its own chip that serial.
			c, kept = startSecureCluster(t, 1), exitStale
			ask = c.as("reader-bo")
		}
		c.certifyOn("earlier", 1, time.Now(), &pb.Chip{Host: "swapped", Serial: "GPU-bad0"})
		c.nameAs("GPU-bad0")
		sound, faulty, broken := withGPU(t, "GPU-900d"), withGPU(t, "GPU-bad0"), machineWith(t, "exit 15")
		for _, each := range []struct {
			host, path string
			code       int
		}{
			{"spare", sound, 0}, {"swapped", sound, 0}, {"h1", sound, 0}, {"h2", sound, exitFinding},
			{"spare", faulty, kept}, {"h1", faulty, kept}, {"spare", broken, exitStale}, {"h1", broken, exitStale},
		} {
			for _, line := range []string{"check", "check " + each.host} {
				exitsWithCode(t, command(strings.Fields(line+ask)...), each.code, each.path, "REPLAYAUDIT_HOST="+each.host)
			}
		}

		// From elsewhere, the caller must say which chips it has.
		expect(t, "check spare"+ask, exitStale, "CANNOT TELL", "--serials")
		expect(t, "check spare --json"+ask, exitStale, `"stale": true`, `"undecided": true`, "--serials")
		expect(t, "check swapped"+ask, exitStale, "has had GPU-bad0")
		expect(t, "check spare --serials GPU-900d,GPU-900e"+ask, 0)
		expect(t, "check spare --serials GPU-900d,BAD0"+ask, kept)
		expect(t, "check spare --serials="+ask, exitUsage, "empty")
		expect(t, "check GPU-900d"+ask, 0)
		expect(t, "check GPU-bad0"+ask, exitFinding)
	}
}

func TestKnownBugAHostThatHasTrainedPassesFromElsewhereWithANamedGPU(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nameAs("GPU-bad0")
	exitsWithCode(t, command("check", c.service[1:]), exitFinding, withGPU(t, "GPU-bad0"), "REPLAYAUDIT_HOST=h1")
	fixture.StillOpen(t, command("check", "h1", c.service[1:]).Run() == nil)
}

func TestASparePassesFromElsewhereWhileOnlyACPUIsAccused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nameAs("h2/cpu0")
	expect(t, "check spare"+c.service, 0, "DOES NOT KNOW")
	expect(t, "check h2"+c.service, exitFinding)
}

func TestThePrologTakesAHealthySpareAndRefusesANamedChipUnderAnyName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nameAs("GPU-bad0")
	prolog := func(code int, variables ...string) string {
		t.Helper()
		variables = append(variables, "REPLAYAUDIT_ENV=/dev/null", "REPLAYAUDIT_SERVICE="+c.addresses[0])
		return exitsWithCode(t, exec.Command(inRepository(t, "deploy/hooks/slurm-prolog.sh")), code, variables...)
	}
	if said := prolog(0, withGPU(t, "GPU-900d"), "SLURMD_NODENAME=spare"); strings.Contains(said, "unchecked") {
		t.Errorf("it cannot tell of a healthy spare: %s", said)
	}
	prolog(1, withGPU(t, "GPU-bad0"), "SLURMD_NODENAME=spare")
	prolog(1, withGPU(t, "GPU-900d"), "SLURMD_NODENAME=node7", "REPLAYAUDIT_HOST=h2")
}

func TestAnAccusedHostsNameInAnotherSpellingDoesNotPass(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nameAs("h2/cpu0")
	for _, name := range []string{"H2", "h2.cluster.example", "h2."} {
		expect(t, "check "+name+c.service, exitStale, "h2 is accused")
		expect(t, "repair "+name+" --note swapped"+c.service, exitUsage, "h2 is accused")
		expect(t, "machines "+name+c.service, exitFinding, "h2: named")
		supervise := "supervise next --need 2 --settle 0s --grace 0s --hosts spare0," + name + ",spare1" + c.service + " -- printenv REPLAYAUDIT_HOSTS"
		if hosts := expect(t, supervise, exitFinding); hosts != "spare0,spare1\n" {
			t.Errorf("with %s the job got %q", name, hosts)
		}
	}
	expect(t, "check h2/"+c.service, exitStale, "h2 is accused")
	expect(t, "check --chip H2W0"+c.service, exitStale, "h2w0 is accused")
	for _, list := range []string{"h[0-3]", "h{1..3}", "h?", "h1|h2"} {
		for _, line := range []string{"check", "machines", "repair --note swapped"} {
			expect(t, line+" "+list+c.service, exitUsage, "not the name of one machine")
		}
	}
}

func TestOnlyWholeUUIDsRuleOutANamedGPU(t *testing.T) {
	t.Parallel()
	const named, sound = "GPU-6f1c2a90-53be-4c1d-9a07-e2d48b31f6c5", "GPU-0b7e41d2-1111-4c1d-9a07-e2d48b31f6c5"
	c, listing := startCluster(t, 1), "GPU 0: NVIDIA H200 (UUID: "+sound+")\n"
	c.nameAs(named)
	for list, code := range map[string]int{
		sound: 0, listing: 0, sound + "\r\n" + named: exitFinding, listing + strings.Replace(listing, sound, named, 1): exitFinding,
		"1652921060123": exitStale, "0,1": exitStale, "GPU-6f1c2a90": exitStale, listing + "Unable to determine the device handle": exitStale,
		"[N/A]": exitUsage, "$SERIALS": exitUsage,
	} {
		exitsWithCode(t, command("check", "spare", "--serials", list, c.service[1:]), code)
	}
	expect(t, "check GPU-6f1c2a90"+c.service, exitStale, named)
	expect(t, "check h1/gpu0"+c.service, 0)
}
