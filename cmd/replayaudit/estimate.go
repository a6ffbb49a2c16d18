package main

import (
	"fmt"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/drill"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "estimate [--json] [--layers N] [--width N] [--tokens N] [--ranks N]",
		Short: "Predict what the audit would cost a large PyTorch job, without its hardware",
		Long: `Predict what the audit would cost a large PyTorch job, without its hardware.

It runs one rank of Llama 3 70B on 4,096 ranks through the real audit, with tensors that have no
values, and needs PyTorch, Triton and transformers. It uses the Python that this command was installed
with. 'replayaudit estimate --help' lists the options.`,
		DisableFlagParsing: true, // they are the Python module's
		RunE: func(cmd *cobra.Command, args []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			python, err := drill.FindPython(binary)
			if err != nil {
				return err
			}
			module := exec.CommandContext(cmd.Context(), python, append([]string{"-m", "replayaudit.torch.estimate"}, args...)...)
			module.Stdout, module.Stderr = os.Stdout, os.Stderr
			if err := module.Run(); err != nil {
				return fmt.Errorf("%s -m replayaudit.torch.estimate: %w", module.Path, err)
			}
			return nil
		},
	})
}
