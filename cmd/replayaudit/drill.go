package main

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/drill"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/drill/synthetic"
	"github.com/replayaudit/replayaudit/internal/typed"
	"github.com/replayaudit/replayaudit/scenarios"
)

func loadScenario(name string) (*scenario.Scenario, error) {
	if name == "demo" {
		return scenario.Parse(scenarios.Demo)
	}
	return scenario.Load(name)
}

func init() {
	var out, service string
	var only []string
	var stay bool
	command := &cobra.Command{
		Use:   "drill demo|SCENARIO.toml",
		Short: "Start a cluster, train under it, stage faults, and check that the promises held",
		Long: `Start a cluster on this machine, train under it, stage a scenario's faults, and check
what happened against the promises. The scenario "demo" is built in. scenarios/README.md describes scenarios and histories.

The exit code is 0 if the promises held, 1 if one broke, and 2 if the drill could not run.`,
		Example: "  replayaudit drill demo",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := loadScenario(args[0])
			if err != nil {
				return err
			}
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			if out == "" {
				out = filepath.Join("out", filepath.Base(s.Name))
			}
			options := drill.Options{Out: out, Binary: binary, Output: cmd.OutOrStdout(), Service: service, Only: only, Stay: stay}
			if service != "" {
				options.Credential = ownCredential
			}
			summary, err := drill.Run(cmd.Context(), s, options)
			if err == nil && len(summary.Violations) > 0 {
				return exitError{1, errors.New("a promise was broken")}
			}
			return err
		},
	}
	command.Flags().StringVar(&out, "out", "", "the folder for history.jsonl, summary.json, disks and logs (default out/NAME)")
	// Tries a deployment of your own. Off, as a drill can strike only nodes that it started. Gain not measured; no
	// journal entry.
	command.Flags().StringVar(&service, "service", "", "use this running cluster, as HOST:PORT,...; events that strike nodes are skipped")
	command.Flags().Var((*typed.Names)(&only), "only", `play only these runs, and the readers if "reads" is listed`)
	// Lets you browse the result. Off, so that a drill ends by itself; give it for a demo. Gain not measured; no
	// journal entry.
	command.Flags().BoolVar(&stay, "stay", false, "keep the service and its dashboard up afterwards, until interrupted")
	root.AddCommand(command, &cobra.Command{
		// bench/capacity.py calls older builds by this name.
		Use: "generated-hosts", Short: "Simulate some hosts of a synthetic drill", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return synthetic.Serve(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
}
