package drill

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// trainer is a kind of training job. Its processes print the lines and end with the exit codes that
// scenarios/README.md lists; the rest of the drill knows nothing else about them.
type trainer interface {
	// prepare writes what the workers read as they start.
	prepare(j *job) error
	// command returns how to start worker w in the given slot, from the checkpoint resume if that is not "".
	command(j *job, w *worker, slot int, resume string) process.Command
	// close frees what the trainer holds.
	close()
}

// A trainer's exit codes. Any other is a bug in it.
const (
	exitFinished = 0
	exitBadInput = 2
	exitStopped  = 3
	exitPeerLost = 4
)

// trainersFor returns each run's trainer, or says why this build cannot play the scenario.
func trainersFor(s *scenario.Scenario, binary string) ([]trainer, error) {
	if s.Mode == "synthetic" {
		return make([]trainer, len(s.Runs)), nil
	}
	python, err := FindPython(binary)
	if err != nil {
		return nil, err
	}
	var trainers []trainer
	for _, r := range s.Runs {
		if r.UsesTorch() {
			const probe = "import importlib.util as u, sys; sys.exit(not (u.find_spec('torch') and u.find_spec('transformers')))"
			if exec.Command(python, "-c", probe).Run() != nil {
				return nil, fmt.Errorf("run %q needs PyTorch; run it from a checkout, after 'make torch'", r.ID)
			}
		}
		trainers = append(trainers, &standin{python: python})
	}
	return trainers, nil
}

// FindPython returns the Python that was installed beside the given binary, or else the one on PATH.
func FindPython(binary string) (string, error) {
	beside := filepath.Dir(binary)
	for _, name := range []string{filepath.Join(beside, "python"), filepath.Join(beside, "python3"), "python3"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("there is no python beside %s or on PATH; run make, and use .venv/bin/replayaudit", binary)
}

// A drill that finds nothing certified starts its job again. A path overrides this order.
var standinEnv = []string{"OPENBLAS_NUM_THREADS=1", "REPLAYAUDIT_RESUME=from-scratch"}

type standin struct {
	python string
	forker *process.Forker // Only for a Llama, whose imports take longer than its training.
}

func (s *standin) close() {
	if s.forker != nil {
		s.forker.Close()
	}
}

func (s *standin) prepare(j *job) (err error) {
	if j.Workload == "llama" && s.forker == nil {
		s.forker, err = process.StartForker([]string{s.python, "-m", "replayaudit.standin.llama_forker"}, standinEnv)
		if err != nil {
			return err
		}
	}
	config := struct {
		scenario.Run
		Folder    string         `json:"folder"`
		DataSeed  *int64         `json:"data_seed,omitempty"`
		Anomalies map[int]string `json:"anomalies,omitempty"`
	}{j.Run, j.path("checkpoints"), j.dataSeed, j.anomalies}
	plan := map[string]any{"seed": j.drill.scenario.Rand("injector " + j.ID).Uint32(), "corruptions": j.plan}
	return errors.Join(writeJSON(j.path("job.json"), config), writeJSON(j.path("faults.json"), plan))
}

// command passes no --service. With one, the library would start an agent of its own whenever the drill's is
// down, and that agent would outlive the drill.
func (s *standin) command(j *job, w *worker, slot int, resume string) process.Command {
	args := []string{
		j.path("job.json"), "--host", w.host.name, "--slot", strconv.Itoa(slot),
		"--coordinator", j.coordinator, "--spool", w.host.spool,
	}
	if j.Pack {
		args = append(args, "--pack")
	} else {
		args = append(args, "--chip", strconv.Itoa(w.chip))
	}
	if resume != "" {
		args = append(args, "--resume", resume)
	}
	if len(j.plan) > 0 {
		args = append(args, "--faults", j.path("faults.json"))
	}
	if len(j.pauseOn) > 0 {
		args = append(args, "--pause-on", strings.Join(j.pauseOn, ","))
	}
	if s.forker != nil {
		return process.Command{Args: args, Forker: s.forker}
	}
	return process.Command{Args: append([]string{s.python, "-m", "replayaudit.standin"}, args...), Env: standinEnv}
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
