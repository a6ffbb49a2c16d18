package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/logdisk"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func init() {
	var config logdisk.Config
	cmd := &cobra.Command{
		Use:    "serve-log FOLDER --secret FILE --notes DIR --listen HOST",
		Short:  "Serve the replay log on this host's own disk; the library starts it",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
	}
	secret := cmd.Flags().String("secret", "", "the file with the run's secret")
	cmd.Flags().StringVar(&config.Notes, "notes", "", "the folder where other hosts look for its address")
	cmd.Flags().StringVar(&config.Listen, "listen", "", "this host's address")
	cmd.Flags().DurationVar(&config.Idle, "exit-when-idle", 7*24*time.Hour, "exit once nobody has asked for this long")
	for _, name := range []string{"secret", "notes", "listen"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		config.Folder = args[0]
		if config.Secret, err = storage.ReadFile(*secret); err != nil {
			return err
		}
		return logdisk.Serve(cmd.Context(), config)
	}
	root.AddCommand(cmd)
}
