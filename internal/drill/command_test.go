package drill_test

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
)

func command(t *testing.T, text, out string) *exec.Cmd {
	path, err := binary()
	if err != nil {
		t.Fatalf("%v; run make first", err)
	}
	file := filepath.Join(t.TempDir(), "scenario.toml")
	if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return exec.CommandContext(t.Context(), path, "drill", file, "--out", out)
}

const shortRun = "drain_s = 0\nservice = { ledger_nodes = 1 }\n[[run]]\nid = 'job'\nhosts = 3\nsteps = 5\n"

func TestExitCodes(t *testing.T) {
	t.Parallel()
	out := t.TempDir() // Every case reuses it.
	for _, c := range []struct {
		text, says string
		code       int
	}{
		{shortRun, "promise 4 held", 0},
		{shortRun + "[[event]]\nkind = 'crash'\ntarget = 'h0'\nat_step = 9", "skipped: crash h0: what it waits for never happened", 0},
		{shortRun + "colour = 'red'", `unknown key "run.colour"`, 2},
		{shortRun + "width = 1000000", "run job cannot go on", 2},
	} {
		cmd := command(t, c.text, out)
		output, _ := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() != c.code || !bytes.Contains(output, []byte(c.says)) {
			t.Errorf("want exit code %d and %q, got %v:\n%s", c.code, c.says, cmd.ProcessState, output)
		}
	}
}

func TestNoProcessOutlivesTheDrill(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		out := t.TempDir()
		text := strings.Replace(shortRun, "steps = 5", "steps = 100000", 1) + "[[event]]\nkind = 'stall'\ntarget = 'h1'\nat_step = 2\nfor_s = 600"
		cmd := command(t, text, out)
		console, _ := cmd.StdoutPipe()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		for lines := bufio.NewScanner(console); lines.Scan() && !strings.Contains(lines.Text(), "event: stall"); {
		}
		if running := processesIn(out); len(running) != 7 {
			t.Errorf("want a node, 3 agents and 3 workers, got %q", running)
		}
		_ = cmd.Process.Signal(signal)
		if cmd.Wait() == nil {
			t.Errorf("the drill exited with 0 after %v", signal)
		}
		for range 100 {
			if len(processesIn(out)) > 0 {
				time.Sleep(100 * time.Millisecond)
			}
		}
		if left := processesIn(out); len(left) > 0 {
			t.Errorf("left after %v: %q", signal, left)
		}
	}
}

func processesIn(out string) (commands []string) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if text, _ := os.ReadFile(file); bytes.Contains(text, []byte(out+"/drill-disks")) {
			commands = append(commands, string(text))
		}
	}
	return commands
}
