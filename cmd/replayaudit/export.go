package main

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/drill"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/version"
)

func init() {
	export := &cobra.Command{
		Use:   "export VERDICT",
		Short: "Write a verdict's evidence to one file, for the chip's vendor",
		Long: `Write a verdict's evidence to one ZIP file: the chip's serial and the claims; and for a PyTorch job the
operator, its first wrong value, versions, and a reproducer. See docs/runbook.md.

Run it as the job's user, on a healthy machine like the job's that sees the run's folder. The
reproducer gets made-up inputs, unless --with-data asks for the job's own weights and data.

Exit codes:
  0  the bundle is written, with a reproducer if the job saved a call
  1  the job saved a call, but this machine could not make a reproducer of it`,
		Example: "  replayaudit export df32aa59c7a509d1 --out h2w1.zip\n  replayaudit export df32aa59c7a509d1 --service out/replayaudit  # a job that has its own service",
		Args:    cobra.ExactArgs(1),
	}
	out := export.Flags().String("out", "", "the file to write (default verdict-ID.zip)")
	// Lets the vendor repeat a fault that depends on the values. Off, as they are the job's weights and data. Give it
	// if made-up inputs do not show the fault and you may share the real ones. Gain not measured; no journal entry.
	withData := export.Flags().Bool("with-data", false, "include the call's real inputs, which are confidential")
	compileSaved := compileFlag(export)
	addQuery(export, func(ctx context.Context, q *query, args []string) error {
		answer, err := ask(ctx, q, apiconnect.AuditClient.Verdict, &api.VerdictRequest{Id: args[0]})
		if err != nil {
			return err
		}
		v, bundle := answer.Verdict, cmp.Or(*out, "verdict-"+answer.Verdict.Id+".zip")
		// This must match the library's RunFolder.convicted_call_path.
		call := filepath.Join(answer.Folder, "evidence", filepath.Base(fmt.Sprintf("%d-%d-%s.call", v.Attempt, v.Step, v.Work.GetInputs())))
		answer.Folder, answer.Doubtful = "", nil // The run's paths and other suspects are not for the vendor.
		if err := writeBundle(bundle, answer); err != nil {
			return err
		}
		fmt.Fprintf(q.out, "Wrote %s, about %s (serial %s).\n", bundle, v.Chip, v.Serial)
		if _, err := os.Stat(call); storage.IsAbsent(err) {
			fmt.Fprintf(q.out, "It has the verdict and its claims. There is no reproducer, since this machine sees no saved call at %s.\n", call)
			return nil
		} else if err != nil {
			return exitError{exitFinding, fmt.Errorf("the bundle has no reproducer: %w", err)}
		}
		flags := []string{"--add", call}
		if *withData {
			flags = append(flags, "--with-data")
		}
		if err := runBundleModule(ctx, bundle, *compileSaved, flags...); err != nil {
			return exitError{exitFinding, errors.New("the bundle has no reproducer")}
		}
		return nil
	})

	reproduce := &cobra.Command{
		Use:   "reproduce BUNDLE",
		Short: "Run a bundle's reproducer many times on this machine's chip",
		Long: `Run the reproducer of a bundle from 'replayaudit export' many times on this machine's chip, and
compare every bit of each result. CUDA_VISIBLE_DEVICES chooses the GPU. It needs neither the job nor
the service. Any call but a plain matrix product or an elementwise operator is run only with --compile.

Exit codes:
  0  every run was right
  1  a run was wrong
  2  it cannot tell; the last line says why`,
		Example: "  replayaudit reproduce h2w1.zip --times 10000",
		Args:    cobra.ExactArgs(1),
	}
	times := reproduce.Flags().Uint32("times", 1000, "how many times to run it")
	compileBundled := compileFlag(reproduce)
	reproduce.RunE = func(cmd *cobra.Command, args []string) error {
		if *times == 0 {
			return errors.New("--times must be at least 1")
		}
		return runBundleModule(cmd.Context(), args[0], *compileBundled, "--times", fmt.Sprint(*times))
	}
	root.AddCommand(reproduce)
}

func compileFlag(cmd *cobra.Command) *bool {
	// Reproduces any operator, such as attention or a compiled kernel, and not only elementwise ones and plain
	// products. Off, as a crafted call could take over this process. Give it only if you trust every host of the job.
	// Gain not measured. See journal/bugs/a-crafted-call-reaches-other-memory.md and
	// journal/bugs/export-runs-code-from-a-saved-call.md.
	return cmd.Flags().Bool("compile", false, "run any operator, and compile a kernel's source if the call has one; whoever wrote the call can then do anything as you")
}

func writeBundle(path string, answer *api.VerdictResponse) error {
	if !mayReplace(path, answer.Verdict.Id) {
		return fmt.Errorf("%s exists, and is not a bundle of this verdict; delete it, or give another --out", path)
	}
	verdict, err := api.JSON(answer)
	var indented, bundle bytes.Buffer
	if err = cmp.Or(err, json.Indent(&indented, verdict, "", " ")); err != nil {
		return err
	}
	archive := zip.NewWriter(&bundle)
	file, err := archive.Create("verdict.json")
	if err != nil {
		return err
	}
	_, err = indented.WriteTo(file)
	return errors.Join(err, archive.SetComment("replayaudit "+version.Release), archive.Close(), os.WriteFile(path, bundle.Bytes(), 0o600))
}

// mayReplace reports whether writing a verdict's bundle at path destroys nothing but an earlier one.
func mayReplace(path, id string) bool {
	if info, err := os.Stat(path); storage.IsAbsent(err) || err == nil && info.Size() == 0 {
		return true
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		return false
	}
	defer archive.Close()
	verdict, err := fs.ReadFile(archive, "verdict.json")
	return err == nil && bytes.Contains(verdict, []byte(id))
}

// runBundleModule runs the library's bundle tool, in the Python that this command was installed for, and
// passes its exit code on.
func runBundleModule(ctx context.Context, bundle string, compile bool, flags ...string) error {
	const module = "replayaudit.torch.replay.bundle"
	self, _ := os.Executable()
	python, err := drill.FindPython(self)
	if err != nil {
		return err
	}
	// Without PyTorch the import would fail with exit code 1, which here means that the chip failed.
	// The working folder is left out of the path: it may be the run's, to which every host can write.
	const program = "import sys\nsys.path = [each for each in sys.path if each]\ntry: from " + module + " import main\nexcept Exception as error: print(f'{error}; install replayaudit[torch]'); sys.exit(2)\nsys.exit(main())"
	cmd := exec.CommandContext(ctx, python, append(append([]string{"-c", program}, flags...), "--", bundle)...)
	cmd.Env = append(os.Environ(), fmt.Sprint("REPLAYAUDIT_COMPILE_FOREIGN=", compile))
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Run(); cmd.ProcessState.ExitCode() > 0 {
		return exitError{code: cmd.ProcessState.ExitCode()}
	} else {
		return err
	}
}
