package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/hook"
)

// hookFlags adds the flags for hooks to cmd. Call the function that it returns once they are parsed.
func hookFlags(cmd *cobra.Command) func() ([]hook.Hook, error) {
	// These two pass a verdict on without anyone having to look. Off, as only you know where it should go. Set
	// --webhook to page someone, and --hook once you want named hosts drained unattended. Gain not measured. See
	// journal/the-operators-side.md.
	webhook := cmd.Flags().String("webhook", "", "POST each verdict and lone suspect to this URL, at least once (default $REPLAYAUDIT_WEBHOOK)")
	program := cmd.Flags().String("hook", "", "run this program for each verdict and lone suspect, at least once; see docs/operations.md")
	// Keeps new pods off a named host unattended. Off, as it takes the right to change every node. The Helm chart gives it for
	// service.cordon. Gain not measured. See journal/bugs/the-chart-cannot-cordon.md.
	cordon := cmd.Flags().Bool("cordon", false, "in a Kubernetes pod, cordon the node of each verdict and lone suspect")
	limit := cmd.Flags().Int("hook-hosts-per-hour", 4, "run --hook or --cordon for at most this many hosts in any hour; the others wait")
	return func() (hooks []hook.Hook, failure error) {
		add := func(h hook.Hook, err error) { hooks, failure = append(hooks, h), cmp.Or(failure, err) }
		if *limit < 1 {
			return nil, errors.New("--hook-hosts-per-hour must be at least 1")
		}
		if address := cmp.Or(*webhook, os.Getenv("REPLAYAUDIT_WEBHOOK")); address != "" {
			add(hook.Webhook(address))
		}
		if *program != "" {
			add(hook.Command(*program, *limit))
		}
		if *cordon {
			add(hook.Cordon(hook.ServiceAccount, *limit))
		}
		return hooks, failure
	}
}
