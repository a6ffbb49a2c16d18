package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/typed"
)

// readElsewhere are the flags that take free text or addresses, which are checked where they are read.
var readElsewhere = []string{"note", "webhook", "service", "peer", "cluster"}

// placesOfARun are the flags that take a run's folder or a checkpoint, and so may be s3:// URLs.
var placesOfARun = []string{"folder", "checkpoint", "trust", "run", "output", "proof"}

// checkTyped runs before every command. It refuses a misspelt variable, and a URL or stray characters in any
// other flag or argument, so that a new flag is covered too.
func checkTyped(cmd *cobra.Command, args []string) error {
	check := func(value string, mayBeOnStore bool) error {
		if mayBeOnStore && storage.OnStore(value) {
			return typed.NoStrays(value)
		}
		return cmp.Or(typed.NotURL(value), typed.NoStrays(value))
	}
	err := typed.Spelt("REPLAYAUDIT_SERVICE", "REPLAYAUDIT_CREDENTIAL", "REPLAYAUDIT_WEBHOOK", client.AcceptDoubtful)
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if problem := check(flag.Value.String(), slices.Contains(placesOfARun, flag.Name)); problem != nil && !slices.Contains(readElsewhere, flag.Name) {
			err = fmt.Errorf("--%s %w", flag.Name, problem)
		}
	})
	if dash := cmd.ArgsLenAtDash(); dash >= 0 && strings.Contains(cmd.Use, "COMMAND") {
		args = args[:dash] // The rest belongs to the job.
	}
	takesRun := strings.Contains(cmd.Use, "RUN") || strings.Contains(cmd.Use, "CHECKPOINT")
	for _, arg := range args {
		if !strings.Contains(cmd.Use, "HOST:PORT") {
			err = cmp.Or(err, check(arg, takesRun && cmd.Name() != "look-back"))
		}
	}
	return err
}
