package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/delivery"
	"github.com/replayaudit/replayaudit/internal/drill"
	"github.com/replayaudit/replayaudit/internal/exports"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

func init() {
	cmd := &cobra.Command{
		Use:   "deliver RUN OUT",
		Short: "Write a run's final model, with its certificate, into a new folder",
		Long: `Write the model of a run's last checkpoint into the new folder OUT, with a certificate of its grade.
A Hugging Face model loads with from_pretrained. Any other is a state dict, in safetensors.
The checkpoint must be clean, unless you give --accept. One in doubt is never delivered.
OUT appears only once it is whole. Anyone can then check it, with 'replayaudit check-model' or 'sha256sum -c SHA256SUMS'.
It needs PyTorch, in the Python that this command was installed with, and no GPU.

Exit codes:
  0  the model is in OUT
  1  nothing was delivered; the last lines say why, and what to do`,
		Example: `  replayaudit deliver /shared/my-run /models/my-model
  replayaudit deliver /shared/my-run /models/draft --accept screened --step 1000 --add tokenizer.json`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 2 || args[1] == "" {
				return errors.New("deliver takes the name or folder of one run, and then a new folder for its model")
			}
			return nil
		},
	}
	// A lesser grade saves the proof, which takes as long as the unproved steps did. Off, as every screen misses some
	// errors. Give it for a model that need not be proved. See journal/delivering-a-model.md.
	accept, flags := acceptFlag(cmd, "clean"), cmd.Flags()
	step := flags.Uint32("step", 0, "deliver the checkpoint of this step, whatever has happened since, instead of the last")
	added := flags.StringArray("add", nil, "also deliver this file, such as a tokenizer or a model card; repeat it for more")
	// Certifies any framework's checkpoint. Off, as that has the optimizer too, and loads only in its framework. Give it if
	// no plain model can be made. See journal/delivering-a-model.md.
	asSaved := flags.Bool("as-saved", false, "deliver the checkpoint's own files, for its framework to convert")
	addQuery(cmd, func(ctx context.Context, q *query, args []string) (err error) {
		d := deliverer{q: q, run: args[0], added: *added, asSaved: *asSaved}
		if d.accept, err = accept(); err != nil {
			return err
		}
		if flags.Changed("step") {
			q.atStep = step
		}
		if err = d.deliver(ctx, args[1]); ctx.Err() != nil && err != nil {
			err = errors.New("interrupted, so nothing was delivered")
		}
		if exit := (exitError{}); err != nil && !errors.As(err, &exit) {
			return exitError{exitFinding, err}
		}
		return err
	})
}

func init() {
	cmd := &cobra.Command{
		Use:   "check-model FOLDER",
		Short: "Check a delivered model against its certificate, without the service",
		Long: `Check that a folder from 'replayaudit deliver' has just the files that its certificate lists, and print its grade.
A certificate is not signed. So get its SHA-256 from whoever delivered the model, and give it as --certificate.

Exit codes:
  0  the files are as they were delivered, and have the grade
  1  they are not, or their grade is lower than --accept
  2  bad usage`,
		Example: "  replayaudit check-model /models/my-model",
		Args:    cobra.ExactArgs(1),
	}
	accept := acceptFlag(cmd, "clean")
	wanted := cmd.Flags().String("certificate", "", "the SHA-256 that the certificate must have, as 'replayaudit deliver' printed it")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		grade, err := accept()
		if err != nil {
			return err
		}
		c, digest, err := delivery.Check(args[0])
		switch {
		case err != nil:
			return exitError{exitFinding, fmt.Errorf("%s fails the check: %w", args[0], err)}
		case cmd.Flags().Changed("certificate") && !strings.EqualFold(strings.TrimSpace(*wanted), digest):
			return exitError{exitFinding, fmt.Errorf("%s has another certificate, whose SHA-256 is %s", args[0], digest)}
		case pb.Grade(pb.Grade_value[c.Grade]) < max(grade, pb.Grade_sampled):
			return exitError{exitFinding, fmt.Errorf("the files of %s are as delivered, but their grade is %q; give --accept if that will do", args[0], c.Grade)}
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is as it was delivered: step %d of run %q, with the grade %s.\nIts certificate's SHA-256 is %s.\n",
			args[0], c.Step, c.Run, c.Grade, digest)
		return nil
	}
	root.AddCommand(cmd)
}

type deliverer struct {
	q       *query
	run     string
	accept  pb.Grade
	added   []string
	asSaved bool
}

func (d deliverer) deliver(ctx context.Context, out string) error {
	folder, err := d.q.visibleFolder(ctx, d.run)
	if err != nil {
		return err
	}
	chosen, status, err := d.choose(ctx, folder, true)
	if err != nil {
		return err
	}
	draft, err := delivery.Begin(out)
	if err != nil {
		return err
	}
	defer draft.Close()
	made, err := d.makeModel(ctx, draft, folder, chosen)
	c := &made.Certificate
	for _, path := range d.added {
		if err == nil {
			err = draft.Add(c, path)
		}
	}
	if err != nil {
		return err
	}
	c.Run, c.Attempt, c.Step, c.State, c.Graded = status.FullName, chosen.Attempt, chosen.Step, chosen.State, chosen.Time.AsTime()
	c.Grade, c.Meaning = chosen.Grade.String(), "Other hosts have repeated all of the run's steps that led to these weights, bit for bit."
	c.Release, c.Delivered = version.Release, time.Now().UTC().Truncate(time.Second)
	if chosen.Grade != pb.Grade_clean {
		c.Meaning = fmt.Sprintf("UNPROVED, and delivered with --accept: %s. These weights may hold an error that no check saw.", explainGrade(chosen))
		if chosen.Screening != nil {
			c.Screening, _ = api.JSON(chosen.Screening)
		}
	}
	if planned := status.Activity.GetPlannedSteps(); d.q.atStep == nil && chosen.Step < planned {
		c.Meaning += fmt.Sprintf(" The script ended its training early, at step %d of %d.", chosen.Step, planned)
	}
	// Only now are all of the checkpoint's files hashed, so that damage in the meantime counts too.
	digest, err := draft.Certify(c, func() error {
		now, _, err := d.choose(ctx, folder, false)
		if err == nil && (now.Path != chosen.Path || now.State != chosen.State || now.Grade != chosen.Grade) {
			err = fmt.Errorf("%s is damaged or no longer on offer; give the command again", chosen.Path)
		}
		return err
	})
	if err != nil {
		return err
	}
	// It is listed first, or a kill could leave a model that no doubt reaches.
	if err = exports.Add(folder, draft.Out, filepath.Join(draft.Path, delivery.CertificateName), made.Lineage); err != nil {
		fmt.Fprintf(d.q.err, "If a doubt about this model comes later, it will get no mark: %v.\n", err)
	}
	if err = draft.Publish(); err != nil {
		return err
	}
	for _, each := range made.Remarks {
		fmt.Fprintln(d.q.err, each)
	}
	if d.q.json {
		return json.NewEncoder(d.q.out).Encode(map[string]any{"certificate": c, "sha256": digest})
	}
	fmt.Fprintf(d.q.out, "Delivered %s to %s, in the format %q.\nIts grade is %s. %s\nIts certificate's SHA-256 is %s.\n",
		describeStep(chosen), out, c.Format, c.Grade, c.Meaning, digest)
	return nil
}

// choose returns the best copy of the state to deliver. Unlike a restart, it never makes do with an earlier state.
func (d deliverer) choose(ctx context.Context, folder string, quick bool) (*api.NewestCleanResponse, *api.RunStatus, error) {
	offer := func(grade pb.Grade) (*api.NewestCleanResponse, error) {
		answer, seen, err := d.q.resume(ctx, d.run, grade, false, quick)
		if answer.GetStale() {
			err = exitError{exitStale, errors.New("the service cannot tell now whether the run is in doubt; 'replayaudit status' says why")}
		} else if answer.GetAvailable() && !seen {
			err = fmt.Errorf("this machine cannot read %s", answer.Path)
		}
		return answer, err
	}
	all, err := listCheckpoints(ctx, d.q, d.run, mostListed)
	if err != nil {
		return nil, nil, err
	}
	d.q.listed = all.Checkpoints
	chosen, err := offer(pb.Grade_clean)
	last := chosen
	if err == nil && !(chosen.Available && d.q.atStep != nil && chosen.Step == *d.q.atStep) {
		last, err = offer(pb.Grade_sampled)
	}
	if err != nil {
		return nil, nil, err
	}
	status, err := askUpToDate(d.q, apiconnect.AuditClient.Status)(ctx, &api.StatusRequest{Run: d.run})
	if err != nil {
		return nil, nil, err
	}
	if err = d.whyNotFinal(folder, last, status.Runs[0]); err != nil {
		return nil, nil, err
	}
	unproved := chosen.Unproved
	if !chosen.Available || chosen.Step != last.Step || chosen.State != last.State {
		chosen = last
	}
	if chosen.Grade < d.accept {
		prove := "'replayaudit verify' can prove it, on other machines."
		if unproved.GetCheckpoint().GetPath() == chosen.Path {
			prove = cmp.Or(unproved.NoProof, "Prove it on other machines: "+unproved.VerifyCommand)
		}
		return nil, nil, fmt.Errorf("%s is %s, and not %s.\n    %s\n    To deliver it unproved, give --accept %s. Its certificate will say so",
			describeStep(chosen), chosen.Grade, d.accept, prove, chosen.Grade)
	}
	return chosen, status.Runs[0], nil
}

// whyNotFinal returns an error unless the offer is of the step that was asked for, or else the end of the run.
func (d deliverer) whyNotFinal(folder string, last *api.NewestCleanResponse, run *api.RunStatus) error {
	const see = "'replayaudit checkpoints' lists the run's, with their grades"
	if step := d.q.atStep; step != nil {
		if !last.Available || last.Step != *step {
			return fmt.Errorf("no checkpoint of step %d is usable and in no doubt, unless the run has given it up; %s", *step, see)
		}
		return nil
	}
	later, err := client.CheckpointsAfter(folder, client.Point{Attempt: last.Attempt, Step: last.Step})
	newest, other := d.q.listed.newest(), d.q.listed.laterThan(last.Attempt, last.Step, last.State)
	later = slices.DeleteFunc(later, func(p client.Point) bool { return p.Step <= last.Step && p.Attempt <= newest.GetAttempt() })
	why, began := "", identity.Look(folder)
	switch doubt := client.DoubtAhead(last); {
	case err != nil:
		return err
	case doubt != nil && !doubt.LeftBehind:
		return fmt.Errorf("the run is in doubt at %s: %s.\n    %s", describeStep(doubt.Newest), doubt.Newest.Doubt, waysToEnd(doubt))
	case run.Halted != "":
		return fmt.Errorf("the run is halted: %s; see 'replayaudit lift-halt --help'", run.Halted)
	case !last.Available:
		return fmt.Errorf("there is nothing to deliver: %s; %s", last.Problem, see)
	case run.FirstBad != nil:
		why = fmt.Sprintf("the job has trained on from %s, which is wrong", describeStep(run.FirstBad))
	case last.Rival != nil:
		why = explainRival(last.Rival)
	case len(last.Lost) > 0 && last.Lost[0].Step > last.Step:
		why = fmt.Sprintf("the checkpoint of %s cannot be used: %s", describeStep(last.Lost[0]), last.Lost[0].Problem)
	case run.Activity.GetState() != pb.Activity_ended:
		why = "the job has not said that it has ended"
	case !run.Activity.Finished:
		why = "the job stopped without saying that training is complete, as after a fault, a signal or an exit"
	case began.Unread != nil:
		return began.Unread
	case began.Attempt > run.Attempt:
		why = fmt.Sprintf("attempt %d has begun to train since, as the script's next phase does", began.Attempt)
	case other != nil:
		why = fmt.Sprintf("the run has since come to %s, which is not on offer", describeStep(other))
	case run.Step != last.Step:
		why = fmt.Sprintf("the job came to step %d, and no checkpoint of that is on offer", run.Step)
	case len(later) > 0:
		why = fmt.Sprintf("the run's folder has a checkpoint of step %d, which is not on offer", later[len(later)-1].Step)
	case last.Step == 0:
		why = "no step has been trained"
	default:
		return nil
	}
	return fmt.Errorf("%s may not be the run's final model: %s.\n    Let the job finish, or give --step %d to deliver that checkpoint all the same",
		describeStep(last), why, last.Step)
}

// newestClean is the service's, but passes over the checkpoints after q.atStep, if that is set, and
// those of that step that the run has given up for others.
func (q *query) newestClean(ctx context.Context, request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
	for {
		answer, err := ask(ctx, q, apiconnect.AuditClient.NewestClean, request)
		if err != nil || q.atStep == nil || !answer.Available || answer.Step < *q.atStep ||
			answer.Step == *q.atStep && !q.listed.replaced(answer.Attempt, answer.Step, answer.State) {
			return answer, err
		}
		id := checkpoint.ID(&pb.Checkpoint{Path: answer.Path, Files: answer.Files})
		if request.Unusable = append(request.Unusable, &api.FileCheck{Id: id, Problem: "it is of a later step, or was given up"}); len(request.Unusable) >= api.MaxUnusable {
			return nil, fmt.Errorf("more than %d checkpoints follow step %d", api.MaxUnusable, *q.atStep)
		}
	}
}

// waysToEnd is client.WaysOn, without the ways that only accept a doubt.
func waysToEnd(d *api.Doubtful) string {
	switch {
	case d.ErredAt != nil:
		return client.WaysOn(d)
	case d.LookBackCommand != "":
		return "Wait for 'replayaudit supervise' to end the doubt, or replay that chip's steps on other hosts: " + d.LookBackCommand
	case d.VerifyCommand != "" && !d.BeyondProof:
		return "Prove its steps on other machines: " + d.VerifyCommand
	}
	return strings.TrimSpace(d.NoProof + " 'replayaudit status' says how the run can go on")
}

// model is what the library says of the files that it has written. Its certificate has only what is about those.
type model struct {
	delivery.Certificate
	Lineage json.RawMessage
	Remarks []string
}

func (d deliverer) makeModel(ctx context.Context, draft *delivery.Draft, folder string, chosen *api.NewestCleanResponse) (made model, err error) {
	all, err := listCheckpoints(ctx, d.q, d.run, mostListed)
	if err != nil {
		return made, err
	}
	var relatives []string // Oldest first, so that the original of a proved copy leads.
	for _, c := range slices.Backward(all.Checkpoints) {
		if c.Available && (client.Point{Attempt: c.Attempt, Step: c.Step}).Compare(client.Point{Attempt: chosen.Attempt, Step: chosen.Step}) >= 0 {
			relatives = append(relatives, c.Path)
		}
	}
	order, _ := json.Marshal(map[string]any{
		"checkpoint": chosen.Path, "attempt": chosen.Attempt, "folder": folder, "relatives": relatives, "as_saved": d.asSaved, "out": draft.Path,
	})
	binary, _ := os.Executable()
	python, err := drill.FindPython(binary)
	if err != nil {
		return made, err
	}
	var said bytes.Buffer
	module := exec.CommandContext(ctx, python, "-P", "-m", "replayaudit.torch.delivery")
	module.Stdin, module.Stderr, module.ExtraFiles = bytes.NewReader(order), &said, []*os.File{draft.Lock}
	module.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	printed, err := module.Output()
	if strings.Contains(said.String(), "ModuleNotFoundError") {
		return made, fmt.Errorf("%s lacks PyTorch or safetensors; run: pip install 'replayaudit[torch]'", python)
	} else if err != nil {
		return made, errors.New(cmp.Or(strings.TrimSpace(said.String()), fmt.Sprintf("%s ended with %v", filepath.Base(python), err)))
	}
	err = json.Unmarshal(printed, &made)
	return made, err
}
