package main

import (
	"cmp"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/doctor"
)

func init() {
	var config doctor.Config
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that this host is set up for an audited job",
		Long: `Check that this host is set up for an audited job: the service's nodes and their releases, the
credential's role and name, the spool, and the run's folder. Without --host, --spool or --folder it
checks only that this machine can ask the service.

The worker library runs the same checks when a job starts. It logs warnings, and stops on a failure.

Exit codes:
  0  all is well
  1  there is a warning or a failure
  2  bad usage`,
		Example: "  replayaudit doctor --spool /var/lib/replayaudit-spool --folder /shared/runs/my-run",
		Args:    cobra.NoArgs,
	}
	service, flags := serviceFlag(cmd), cmd.Flags()
	flags.StringVar(&config.Host, "host", "", "what the workers call this host (default: REPLAYAUDIT_HOST, or its host name)")
	// Each of the next three adds a check. Off, as doctor cannot guess the value; give them on a training host. Gain
	// not measured; no journal entry.
	flags.StringVar(&config.Spool, "spool", "", "this host's spool")
	flags.StringVar(&config.Folder, "folder", "", "the run's folder")
	flags.StringVar(&config.Library, "library", "", "the worker library's release, to compare with this command's")
	flags.DurationVar(&config.Timeout, "timeout", 5*time.Second, "how long to wait for the nodes")
	// For scripts; off, as people read text. Gain not measured; no journal entry.
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		nodes, err := service()
		if err == nil && config.Host == "" && config.Spool+config.Folder != "" {
			config.Host, err = thisHost()
		}
		if err != nil {
			return err
		}
		config.Nodes, config.Credential = nodes.Addresses(), ownCredential
		findings := doctor.Examine(cmd.Context(), config)
		exit := findingIf(slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Level != doctor.OK }))
		if *asJSON {
			return cmp.Or(printJSON(cmd, findings), exit)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		for _, f := range findings {
			fmt.Fprintf(table, "%s\t%s\t%s\n", f.Level, f.Check, f.Text)
		}
		return cmp.Or(table.Flush(), exit)
	}
	root.AddCommand(cmd)
}
