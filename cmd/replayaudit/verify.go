package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
		Use:   "verify RUN [--checkpoint PATH] -- COMMAND...",
		Short: "Prove a PyTorch job's checkpoint by running its steps again on other machines",
		Long: `Prove a PyTorch job's checkpoint by running its steps again on other machines.

COMMAND is the job's own launch command. Start it as you started the job, with as many ranks, but so
that no rank is on the host that it was on. Instead of training, the job goes back to the last proved
checkpoint and compares every step with the original, bit for bit. If all match, it writes the state
beside the original as PATH` + verifiedSuffix + `, which is certified clean, and this command prints that path.
If one does not, that step is replayed to name the chip.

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
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		run, target := args[0], *path
		if target == "" {
			newest, err := ask(ctx, q, apiconnect.AuditClient.NewestClean, &api.NewestCleanRequest{Run: run, Accept: pb.Grade_sampled})
			switch {
			case err != nil:
				return err
			case !newest.Available:
				return exitError{exitFinding, fmt.Errorf("%s; 'replayaudit checkpoints %s' lists them all", newest.Problem, run)}
			case newest.Grade == pb.Grade_clean:
				fmt.Fprintf(q.err, "The newest checkpoint, at %s, is clean already.\n", describeStep(newest))
				return q.print(newest, func() { fmt.Fprintln(q.out, newest.Path) }, nil)
			}
			target = newest.Path
		}
		target, err := filepath.Abs(target)
		if err != nil {
			return err
		}

		job := exec.CommandContext(ctx, args[1], args[2:]...)
		job.Cancel = func() error { return job.Process.Signal(syscall.SIGTERM) } // so that torchrun ends its workers
		job.Env = append(os.Environ(), "REPLAYAUDIT_VERIFY="+target)
		if service := cmd.Flag("service").Value.String(); service != "" {
			job.Env = append(job.Env, "REPLAYAUDIT_SERVICE="+service)
		}
		job.Stdout, job.Stderr = q.err, q.err
		if err := job.Start(); err != nil {
			return err
		}
		if err := job.Wait(); err != nil {
			return exitError{exitFinding, fmt.Errorf("%s was not proved (%w); 'replayaudit verdicts %s' shows whether a chip was named", target, err, run)}
		}
		return awaitCertificate(ctx, q, run, target+verifiedSuffix, *timeout)
	})
}

// awaitCertificate waits until the checkpoint at path has its final grade, and prints it if that is clean.
func awaitCertificate(ctx context.Context, q *query, run, path string, timeout time.Duration) error {
	const mostListed = 4096
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		all, err := listCheckpoints(ctx, q, run, mostListed)
		if err != nil {
			return err
		}
		all.Checkpoints = slices.DeleteFunc(all.Checkpoints, func(c *api.CheckpointStatus) bool {
			return c.Path != path || c.Grade == pb.Grade_pending
		})
		if len(all.Checkpoints) == 0 {
			continue
		}
		if c := all.Checkpoints[0]; c.Grade != pb.Grade_clean {
			return exitError{exitFinding, fmt.Errorf("%s is %s: %s", path, c.Grade, c.Problem)}
		}
		fmt.Fprintf(q.err, "Other machines reproduced %s bit for bit. It is clean.\n", describeStep(all.Checkpoints[0]))
		return q.print(all, func() { fmt.Fprintln(q.out, path) }, nil)
	}
	return exitError{exitFinding, fmt.Errorf("the job ended, but %s has no certificate; does the job use replayaudit.torch, with this run's name?", path)}
}
