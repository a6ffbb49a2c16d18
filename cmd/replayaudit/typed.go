package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/replayaudit/replayaudit/internal/typed"
)

// mayHoldURLs are the flags that take free text or addresses, which are checked where they are read.
var mayHoldURLs = []string{"note", "webhook", "service", "peer", "cluster"}

// checkTyped runs before every command. It refuses a URL in any other flag or argument, so that a new flag for a
// path is covered too.
func checkTyped(cmd *cobra.Command, args []string) (err error) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if problem := typed.NotURL(flag.Value.String()); problem != nil && !slices.Contains(mayHoldURLs, flag.Name) {
			err = fmt.Errorf("--%s %w", flag.Name, problem)
		}
	})
	if dash := cmd.ArgsLenAtDash(); dash >= 0 && strings.Contains(cmd.Use, "COMMAND") {
		args = args[:dash] // The rest belongs to the job.
	}
	for _, arg := range args {
		if !strings.Contains(cmd.Use, "HOST:PORT") {
			err = cmp.Or(err, typed.NotURL(arg))
		}
	}
	return err
}
