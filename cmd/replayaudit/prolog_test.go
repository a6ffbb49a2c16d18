package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestThePrologRefusesANamedHostEvenWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c, bin := startCluster(t, 3), t.TempDir()
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	self := command()
	fixture.Must(t, os.Symlink(self.Path, filepath.Join(bin, "replayaudit")))
	kill(c.nodes[1])
	kill(c.nodes[2])
	for host, wanted := range map[string]int{"h2": 1, "h1": 0} {
		prolog := exec.Command(inRepository(t, "deploy/hooks/slurm-prolog.sh"))
		prolog.Env = append(self.Env, "PATH="+bin, "REPLAYAUDIT_ENV=/dev/null", "REPLAYAUDIT_SERVICE="+c.addresses[0], "SLURMD_NODENAME="+host)
		said, _ := prolog.CombinedOutput()
		if code := prolog.ProcessState.ExitCode(); code != wanted {
			t.Errorf("for %s it exits with %d: %s", host, code, said)
		}
	}
}

func TestThePrologWaitsForANodeBehindThoseThatHang(t *testing.T) {
	t.Parallel()
	c, bin, self, hanging := startCluster(t, 1), t.TempDir(), command(), ""
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	fixture.Must(t, os.Symlink(self.Path, filepath.Join(bin, "replayaudit")))
	for range 3 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		fixture.Must(t, err)
		defer silent.Close()
		hanging += silent.Addr().String() + ","
	}
	var all sync.WaitGroup
	for range 16 { // Each begins at a random node.
		prolog := exec.Command(inRepository(t, "deploy/hooks/slurm-prolog.sh"))
		prolog.Env = slices.Concat(self.Env, []string{"PATH=" + bin, "REPLAYAUDIT_ENV=/dev/null", "REPLAYAUDIT_SERVICE=" + hanging + c.addresses[0], "SLURMD_NODENAME=h2"})
		all.Go(func() {
			if said, err := prolog.CombinedOutput(); err == nil {
				t.Errorf("it passes a named host: %s", said)
			}
		})
	}
	all.Wait()
}

func TestThePrologReadsWindowsLineEndsAndDrainsNobodyWithoutItsFile(t *testing.T) {
	t.Parallel()
	c, bin, self := startSecureCluster(t, 1), t.TempDir(), command()
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	fixture.Must(t, os.Symlink(self.Path, filepath.Join(bin, "replayaudit")))
	lines := "REPLAYAUDIT_SERVICE=" + c.addresses[0] + "\r\nREPLAYAUDIT_CREDENTIAL=" + filepath.Join(c.secrets, "host-h2") + "\r\n"
	fixture.Must(t, os.WriteFile(filepath.Join(bin, "windows"), []byte(lines), 0o600))
	fixture.Must(t, os.WriteFile(filepath.Join(bin, "marked"), []byte("\ufeff"+lines), 0o600))
	fixture.Must(t, os.WriteFile(filepath.Join(bin, "returns"), []byte(strings.ReplaceAll(lines, "\n", "")), 0o600))
	for file, wanted := range map[string]int{"windows": 1, "marked": 1, "returns": 1, "missing": 0} {
		prolog := exec.Command(inRepository(t, "deploy/hooks/slurm-prolog.sh"))
		prolog.Env = append(self.Env, "PATH="+bin, "REPLAYAUDIT_ENV="+filepath.Join(bin, file), "REPLAYAUDIT_SERVICE=unset", "SLURMD_NODENAME=h2")
		if said, _ := prolog.CombinedOutput(); prolog.ProcessState.ExitCode() != wanted {
			t.Errorf("with the %s file it exits with %d: %s", file, prolog.ProcessState.ExitCode(), said)
		}
	}
}

func TestAPrologThatCannotTellPassesTheHostAndLogsAnError(t *testing.T) {
	t.Parallel()
	bin, self := t.TempDir(), command()
	fixture.Must(t, os.Symlink(self.Path, filepath.Join(bin, "replayaudit")))
	fixture.Must(t, os.Symlink(installed(t, "echo"), filepath.Join(bin, "logger")))
	prolog := exec.Command(inRepository(t, "deploy/hooks/slurm-prolog.sh"))
	prolog.Env = append(self.Env, "PATH="+bin, "REPLAYAUDIT_ENV=/dev/null", "REPLAYAUDIT_SERVICE="+freeAddresses(t, 1)[0],
		"REPLAYAUDIT_CREDENTIAL="+filepath.Join(bin, "mislaid"), "SLURMD_NODENAME=h2", "SLURM_JOB_ID=7")
	logged, err := prolog.Output()
	if err != nil || !regexp.MustCompile(`daemon.err .* h2 takes job 7 unchecked: .*mislaid`).Match(logged) {
		t.Errorf("it ends with %v, and logs %q", err, logged)
	}
}

func TestThePrologReadsItsFileAsSystemdDoes(t *testing.T) {
	t.Parallel()
	c, bin, self := startCluster(t, 1), t.TempDir(), command()
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	fixture.Must(t, os.Symlink(self.Path, filepath.Join(bin, "replayaudit")))
	for _, value := range []string{"@, @", "@,", "@ @", ` "@" `, "'@'", "@,\\\n@"} {
		lines := "; the site's nodes (all of them)\nSERVE_FLAGS=--name n0\n REPLAYAUDIT_SERVICE=" + strings.ReplaceAll(value, "@", c.addresses[0])
		fixture.Must(t, os.WriteFile(filepath.Join(bin, "env"), []byte(lines), 0o600))
		for host, wanted := range map[string]int{"h2": 1, "h1": 0} {
			prolog := exec.Command(inRepository(t, "deploy/hooks/slurm-prolog.sh"))
			prolog.Env = append(self.Env, "PATH="+bin, "REPLAYAUDIT_ENV="+filepath.Join(bin, "env"), "REPLAYAUDIT_SERVICE=unset", "SLURMD_NODENAME="+host)
			if said, _ := prolog.CombinedOutput(); prolog.ProcessState.ExitCode() != wanted {
				t.Errorf("with %q it exits with %d for %s: %s", value, prolog.ProcessState.ExitCode(), host, said)
			}
		}
	}
}
