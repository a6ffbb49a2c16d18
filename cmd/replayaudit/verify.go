package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// verifiedSuffix is added to a checkpoint's path for the copy that the library writes once it has proved it.
	verifiedSuffix = "-verified"
	keptCopies     = 3
	mostListed     = 4096
)

// ownGroup starts a verifier's job in a process group of its own.
var ownGroup = &syscall.SysProcAttr{Setpgid: true}

func init() {
	cmd := &cobra.Command{
		Use:   "verify RUN [--checkpoint PATH | --follow] -- COMMAND...",
		Short: "Prove a PyTorch job's checkpoint by running its steps again on other machines",
		Long: `Prove a PyTorch job's checkpoint by running its steps again on other machines.

COMMAND is the job's own launch command. Start it as you started the job, with as many ranks, but so
that no rank is on the host that it was on. Instead of training, the job goes back to the last proved
checkpoint and compares every step with the original, bit for bit. If all match, it writes the state
beside the original as PATH` + verifiedSuffix + `, which is certified clean, and this command prints that path.
(A framework's checkpoint is copied into the audit's folder instead.) If one does not, the checkpoints from
that step on are withdrawn until a proof gives them back, and the chip that differs is a suspect. Nobody
is named, since the verifier may be the one that erred, or may have been given another job.

With --follow, COMMAND must start all nodes, as srun does.

Exit codes:
  0  the checkpoint is clean
  1  it was not proved; the job says why`,
		Example: "  replayaudit verify my-run -- torchrun --nnodes 4 --nproc-per-node 8 train.py",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
				return errors.New("verify takes the name of one run, then --, then the command that starts the job")
			}
			return nil
		},
	}
	path := cmd.Flags().String("checkpoint", "", "the checkpoint to prove (default: the newest, even if withdrawn); on several nodes, give all the same")
	timeout := cmd.Flags().Duration("wait", time.Minute, "how long to wait for the certificate after the job has ended")
	follow := cmd.Flags().Bool("follow", false, "keep proving the newest checkpoint, beside a live run, until interrupted")
	keep := cmd.Flags().Uint("keep", keptCopies, "with --follow: how many of the run's clean copies stay on disk; 0 keeps all")
	hosts := cmd.Flags().StringSlice("hosts", nil, "with --follow: given to COMMAND as $REPLAYAUDIT_HOSTS, and rotated after each failure")
	cmd.MarkFlagsMutuallyExclusive("follow", "checkpoint")
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		v := verifier{q: q, run: args[0], command: args[1:], service: cmd.Flag("service").Value.String(), wait: *timeout}
		if *follow {
			v.hosts, v.need = *hosts, len(*hosts)
			return v.follow(ctx, int(*keep), nil)
		}
		target := *path
		if target == "" {
			newest, err := v.newest(ctx)
			if err != nil {
				return err
			}
			if newest.Grade == pb.Grade_clean {
				fmt.Fprintf(q.err, "The newest checkpoint, at %s, is clean already.\n", describeStep(newest))
				return v.print(newest)
			}
			target = newest.Path
		}
		proved, err := v.prove(ctx, target)
		if err != nil {
			return err
		}
		return v.print(proved)
	})
}

// verifier runs a job's command to prove its checkpoints. It keeps nothing that a restart would need: the
// service knows what to prove, and the run's folder what has been proved.
type verifier struct {
	q            *query
	run, service string
	command, env []string
	wait         time.Duration
	// The command gets the first need of the hosts, if there are any.
	hosts     []string
	need      int
	following bool
}

// follow proves the newest checkpoint again and again. After a failure it moves every rank to another host, as
// the difference may be its own, and waits longer each time. Once ended is closed it returns as soon as the
// newest checkpoint is clean, or after a few more failures.
func (v verifier) follow(ctx context.Context, keep int, ended <-chan struct{}) error {
	const shortestPause, longestPause, lastTries = 250 * time.Millisecond, 10 * time.Minute, 3
	v.following = true
	for pause, said, triesLeft := shortestPause, "", 0; ; {
		newest, err := v.newest(ctx)
		if err != nil || newest.Grade == pb.Grade_clean {
			if pause = 4 * shortestPause; err == nil && triesLeft > 0 {
				return nil
			}
		} else if err = v.proveAndPrune(ctx, newest, keep); err == nil {
			pause, said = shortestPause, ""
		} else if pause = min(4*pause, longestPause); len(v.hosts) > 0 {
			v.hosts = slices.Concat(v.hosts[1:], v.hosts[:1])
		}
		if err != nil && triesLeft > 0 {
			if triesLeft--; triesLeft == 0 {
				return err
			}
		}
		if err != nil && err.Error() != said && ctx.Err() == nil {
			said = err.Error()
			fmt.Fprintln(v.q.err, said)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ended:
			ended, pause, triesLeft = nil, shortestPause, lastTries
		case <-time.After(pause):
		}
	}
}

func (v verifier) proveAndPrune(ctx context.Context, target *api.CheckpointStatus, keep int) error {
	proved, err := v.prove(ctx, target.Path)
	if pruning := v.prune(ctx, keep, target); err == nil {
		return errors.Join(v.print(proved), pruning)
	}
	return err
}

// prune deletes all but the newest clean copies, and what failed or interrupted proofs have left. That includes a
// copy of tried that has the mark of a proof but no certificate, as the mark would keep it from getting one.
func (v verifier) prune(ctx context.Context, keep int, tried *api.CheckpointStatus) error {
	all, err := listCheckpoints(ctx, v.q, v.run, mostListed)
	folder := v.folder(ctx)
	if err != nil || all.Stale || folder == "" {
		return err
	}
	mark := func(name string) string { return filepath.Join(folder, name, "proved") }
	marked := func(name string) bool { _, err := os.Stat(mark(name)); return err == nil }
	spared, kept := map[string]bool{}, 0
	enough := func() bool { return keep > 0 && kept == keep }
	for _, c := range all.Checkpoints {
		if name := copyName(c); c.Grade == pb.Grade_clean && !spared[name] && !enough() {
			if spared[name] = true; marked(name) {
				kept++
			}
		}
	}
	copies, err := fs.Glob(os.DirFS(folder), "attempt-*-step-*"+verifiedSuffix)
	for _, name := range copies {
		if !spared[name] && (enough() || !marked(name) || name == copyName(tried)) {
			// The mark goes first, so that no later proof begins at half a copy.
			err = errors.Join(err, os.RemoveAll(mark(name)), os.RemoveAll(filepath.Join(folder, name)))
		}
	}
	return err
}

// copyName names the folder, within the run's, that has the proved copy of a checkpoint.
func copyName(c *api.CheckpointStatus) string {
	return fmt.Sprintf("attempt-%d-step-%d%s", c.GetAttempt(), c.GetStep(), verifiedSuffix)
}

// folder returns the run's folder, or "" if the service does not say.
func (v verifier) folder(ctx context.Context) string {
	status, _ := ask(ctx, v.q, apiconnect.AuditClient.Status, &api.StatusRequest{Run: v.run})
	if len(status.GetRuns()) == 0 {
		return ""
	}
	return status.Runs[0].Folder
}

// newest returns the newest checkpoint that is offered, or that a proof would give back.
func (v *verifier) newest(ctx context.Context) (_ *api.CheckpointStatus, err error) {
	if v.q.folder != "" { // Its run may have only just begun.
		if v.run, err = v.q.runIn(ctx, v.q.folder); err != nil {
			return nil, err
		}
	}
	offer, err := ask(ctx, v.q, apiconnect.AuditClient.NewestClean, &api.NewestCleanRequest{Run: v.run, Accept: pb.Grade_sampled})
	if err != nil {
		return nil, err
	}
	c := offer.Doubtful.GetNewest()
	// A job can go back only to a clean checkpoint, so prove what came before a difference that stands.
	before := offer.Doubtful.GetVerifiersAgree() && v.following && offer.Available && offer.Step > 0 && offer.Grade != pb.Grade_clean
	if c.GetWithdrawn() && !before && (!offer.Available || cmp.Or(cmp.Compare(c.Attempt, offer.Attempt), cmp.Compare(c.Step, offer.Step)) > 0) {
		return c, nil
	}
	if !offer.Available {
		return nil, exitError{exitFinding, fmt.Errorf("%s; 'replayaudit checkpoints %s' lists them all", offer.Problem, v.run)}
	}
	return &api.CheckpointStatus{
		Attempt: offer.Attempt, Step: offer.Step, Grade: offer.Grade, Path: offer.Path, State: offer.State, Time: offer.Time, Available: true,
	}, nil
}

// prove runs the job, waits until the copy that it leaves has its final grade, and returns it if that is clean.
func (v verifier) prove(ctx context.Context, target string) (*api.CheckpointStatus, error) {
	target, err := filepath.Abs(resolved(target))
	if err != nil {
		return nil, err
	}
	target = resolved(target)
	if folder := v.folder(ctx); folder != "" {
		if filepath.Dir(target) != resolved(folder) && lacksLauncher(v.command) {
			return nil, errors.New("this command would train, and overwrite the run's checkpoints; put -m replayaudit.launch before the script")
		}
		// A framework's retention spares the checkpoint that this file names. The job says so if that failed.
		pin := filepath.Join(folder, "verifying")
		_ = os.WriteFile(pin, []byte(target), 0o666)
		defer os.Remove(pin)
	}
	job := exec.CommandContext(ctx, v.command[0], v.command[1:]...)
	job.SysProcAttr, job.WaitDelay = ownGroup, time.Minute
	job.Cancel = func() error { return syscall.Kill(-job.Process.Pid, syscall.SIGTERM) } // so that torchrun ends its workers
	job.Env = slices.Concat(os.Environ(), v.env, []string{"REPLAYAUDIT_VERIFY=" + target})
	if v.service != "" {
		job.Env = append(job.Env, "REPLAYAUDIT_SERVICE="+v.service)
	}
	if v.need > 0 {
		job.Env = append(job.Env, "REPLAYAUDIT_HOSTS="+strings.Join(v.hosts[:v.need], ","))
	}
	job.Stdout, job.Stderr = v.q.err, v.q.err
	// A framework's checkpoint is copied into the audit's folder, under a name that tells its attempt and step.
	// Look those up now, since the run may write another checkpoint to the same path.
	original, _ := v.find(ctx, func(c *api.CheckpointStatus) bool { return resolved(c.Path) == target })
	inFolder := "/" + copyName(original) + "/" + filepath.Base(target)
	if err := job.Start(); err != nil {
		return nil, err
	}
	if err := job.Wait(); err != nil {
		return nil, exitError{exitFinding, fmt.Errorf("%s was not proved (%w); 'replayaudit status %s' shows whether it is withdrawn", target, err, cmp.Or(v.q.folder, v.run))}
	}
	for deadline := time.Now().Add(v.wait); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		c, err := v.find(ctx, func(c *api.CheckpointStatus) bool {
			return (c.Path == target+verifiedSuffix || strings.HasSuffix(c.Path, inFolder)) && c.Grade != pb.Grade_pending
		})
		switch {
		case err != nil:
			return nil, err
		case c == nil:
		case c.Grade != pb.Grade_clean:
			return nil, exitError{exitFinding, fmt.Errorf("%s is %s: %s", c.Path, c.Grade, c.Problem)}
		default:
			fmt.Fprintf(v.q.err, "Other machines reproduced %s bit for bit. It is clean.\n", describeStep(c))
			return c, nil
		}
	}
	return nil, exitError{exitFinding, fmt.Errorf("the job ended, but the copy of %s has no certificate; does the job use replayaudit.torch, with this run's name?", target)}
}

// resolved spells a path as the library does, without links or "..", if this machine can see it.
func resolved(path string) string {
	if spelt, err := filepath.EvalSymlinks(path); err == nil {
		return spelt
	}
	return path
}

var (
	torchrunScript = regexp.MustCompile(`(?:torchrun|torch\.distributed\.run) (?:\S+ )*?(\S+\.py\b|-m )`)
	usesLauncher   = regexp.MustCompile(`(-m|--module) ?replayaudit\.`)
	usesLibrary    = regexp.MustCompile(`(?m)^\s*(import|from) replayaudit`)
)

// lacksLauncher reports whether a command has torchrun start a module, or a script that knows nothing of the audit, without the launcher.
func lacksLauncher(command []string) bool {
	line := strings.Join(command, " ")
	found := torchrunScript.FindStringSubmatch(line)
	if found == nil || usesLauncher.MatchString(line) {
		return false
	}
	script, err := os.ReadFile(found[1])
	return found[1] == "-m " || err == nil && !usesLibrary.Match(script)
}

// find returns the run's newest checkpoint that fits, or nil.
func (v verifier) find(ctx context.Context, fits func(*api.CheckpointStatus) bool) (*api.CheckpointStatus, error) {
	all, err := listCheckpoints(ctx, v.q, v.run, mostListed)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(all.Checkpoints, fits); i >= 0 {
		return all.Checkpoints[i], nil
	}
	return nil, nil
}

func (v verifier) print(c *api.CheckpointStatus) error {
	list := &api.CheckpointsResponse{Checkpoints: []*api.CheckpointStatus{c}}
	return v.q.print(list, func() { fmt.Fprintln(v.q.out, c.Path) }, nil)
}
