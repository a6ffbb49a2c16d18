package main

import (
	"context"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/embedded"
	"github.com/replayaudit/replayaudit/internal/idle"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:    "embedded FOLDER",
		Short:  "Run the service of a job that was given none, until standard input closes",
		Args:   cobra.ExactArgs(1),
		Hidden: true, // The library starts it.
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			go func() {
				_, _ = io.Copy(io.Discard, cmd.InOrStdin())
				cancel()
			}()
			idle.UseCoresAsNeeded(ctx)
			return embedded.Serve(ctx, args[0], slog.Default())
		},
	})
}
