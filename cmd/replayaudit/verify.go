package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// verifiedSuffix is added to a checkpoint's path for the copy that the library writes once it has proved it.
const verifiedSuffix = "-verified"

func init() {
	cmd := &cobra.Command{
		Use:   "verify RUN [--checkpoint PATH | --follow] -- COMMAND...",
		Short: "Prove a PyTorch job's checkpoint by running its steps again on other machines",
		Long: `Prove a PyTorch job's checkpoint by running its steps again on other machines.

COMMAND is the job's own launch command. Start it as you started the job, with as many ranks, but so
that no rank is on the host that it was on. Instead of training, the job goes back to the last proved
checkpoint and compares every step with the original, bit for bit. If all match, it writes the state
beside the original as PATH` + verifiedSuffix + `, which is certified clean, and this command prints that path.
(A framework's checkpoint is copied into the audit's folder instead.) If one does not, that step is
replayed to name the chip. If that cannot settle it, verify again on yet other hosts.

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
	path := cmd.Flags().String("checkpoint", "", "the checkpoint to prove (default: the newest certified one); on several nodes, give all the same")
	timeout := cmd.Flags().Duration("wait", time.Minute, "how long to wait for the certificate after the job has ended")
	follow := cmd.Flags().Bool("follow", false, "keep proving the newest checkpoint, beside a live run, until interrupted")
	keep := cmd.Flags().Uint("keep", 3, "with --follow: how many of the clean copies that it makes stay on disk; 0 keeps all")
	cmd.MarkFlagsMutuallyExclusive("follow", "checkpoint")
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		v := verifier{q: q, run: args[0], command: args[1:], service: cmd.Flag("service").Value.String(), wait: *timeout}
		if *follow {
			return v.follow(ctx, int(*keep))
		}
		target := *path
		if target == "" {
			newest, proved, err := v.newest(ctx)
			if err != nil {
				return err
			}
			if proved != nil {
				fmt.Fprintf(q.err, "The newest checkpoint, at %s, is clean already.\n", describeStep(proved))
				return v.print(proved)
			}
			target = newest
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
	command      []string
	wait         time.Duration
}

// follow proves the newest checkpoint again and again. It waits longer after each failure in a row.
func (v verifier) follow(ctx context.Context, keep int) error {
	const shortestPause, longestPause = time.Second, 10 * time.Minute
	var made []string
	for pause, said := shortestPause, ""; ; {
		target, proved, err := v.newest(ctx)
		if err != nil || proved != nil {
			pause = shortestPause
		} else if proved, err = v.prove(ctx, target); err != nil {
			pause = min(4*pause, longestPause)
		} else {
			pause, said = shortestPause, ""
			made, err = append(made, proved.Path), v.print(proved)
			if keep > 0 && len(made) > keep {
				made, err = made[1:], errors.Join(err, removeCopy(made[0]))
			}
		}
		if err != nil && err.Error() != said && ctx.Err() == nil {
			said = err.Error()
			fmt.Fprintln(v.q.err, said)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
	}
}

// removeCopy deletes a clean copy. It first deletes the mark by which later proofs would begin there.
func removeCopy(path string) error {
	if !strings.HasSuffix(path, verifiedSuffix) {
		path = filepath.Dir(path) // a framework's
	}
	if err := os.Remove(filepath.Join(path, "proved")); err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// newest returns the path of the newest usable checkpoint, and its clean copy if it has one.
func (v verifier) newest(ctx context.Context) (path string, proved *api.CheckpointStatus, err error) {
	newest, err := ask(ctx, v.q, apiconnect.AuditClient.NewestClean, &api.NewestCleanRequest{Run: v.run, Accept: pb.Grade_sampled})
	if err != nil {
		return "", nil, err
	}
	if !newest.Available {
		return "", nil, exitError{exitFinding, fmt.Errorf("%s; 'replayaudit checkpoints %s' lists them all", newest.Problem, v.run)}
	}
	proved, err = v.find(ctx, func(c *api.CheckpointStatus) bool {
		return c.Attempt == newest.Attempt && c.Step == newest.Step && c.Grade == pb.Grade_clean
	})
	return newest.Path, proved, err
}

// prove runs the job, waits until the copy that it leaves has its final grade, and returns it if that is clean.
func (v verifier) prove(ctx context.Context, target string) (*api.CheckpointStatus, error) {
	target, err := filepath.Abs(target)
	if err != nil {
		return nil, err
	}
	job := exec.CommandContext(ctx, v.command[0], v.command[1:]...)
	job.Cancel = func() error { return job.Process.Signal(syscall.SIGTERM) } // so that torchrun ends its workers
	job.Env = append(os.Environ(), "REPLAYAUDIT_VERIFY="+target)
	if v.service != "" {
		job.Env = append(job.Env, "REPLAYAUDIT_SERVICE="+v.service)
	}
	job.Stdout, job.Stderr = v.q.err, v.q.err
	// A framework's checkpoint is copied into the audit's folder, under a name that tells its attempt and step.
	// Look those up now, since the run may write another checkpoint to the same path.
	original, _ := v.find(ctx, func(c *api.CheckpointStatus) bool { return c.Path == target })
	inFolder := fmt.Sprintf("/attempt-%d-step-%d%s/%s", original.GetAttempt(), original.GetStep(), verifiedSuffix, filepath.Base(target))
	if err := job.Start(); err != nil {
		return nil, err
	}
	if err := job.Wait(); err != nil {
		return nil, exitError{exitFinding, fmt.Errorf("%s was not proved (%w); 'replayaudit verdicts %s' shows whether a chip was named", target, err, v.run)}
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

// find returns the run's newest checkpoint that fits, or nil.
func (v verifier) find(ctx context.Context, fits func(*api.CheckpointStatus) bool) (*api.CheckpointStatus, error) {
	const mostListed = 4096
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
