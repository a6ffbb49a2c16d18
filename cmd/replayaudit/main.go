// Command replayaudit is the service, the agent, and the operator's command line. 'replayaudit --help' lists
// the subcommands.
//
// This package has only flags, wiring and printing. Each file adds its subcommands to root in an init
// function, and query.go has what all commands that query the service share.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/version"
)

// root is the top-level command.
var root = &cobra.Command{
	Use:           "replayaudit",
	Short:         "Audit a training run, name the machine that computed wrong numbers, and know where to resume",
	Version:       version.Release,
	SilenceUsage:  true,
	SilenceErrors: true,
}

// exitError ends the program with the given exit code, after printing err unless that is nil. Any other error
// ends it with exitUsage.
type exitError struct {
	code int
	err  error
}

const exitUsage = 2

func (e exitError) Error() string { return fmt.Sprint(e.err) }

// checkedStdout remembers a failed write, as to a full disk, so that no command has to check its own.
type checkedStdout struct{ failure atomic.Pointer[error] }

func (c *checkedStdout) Write(data []byte) (int, error) {
	n, err := os.Stdout.Write(data)
	if err != nil {
		c.failure.Store(&err)
	}
	return n, err
}

func main() {
	ctx, stop := context.Background(), func() {}
	if !entersView {
		endings := []os.Signal{os.Interrupt, syscall.SIGTERM}
		if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
			endings = append(endings, syscall.SIGHUP)
		}
		ctx, stop = signal.NotifyContext(ctx, endings...)
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})
	var out checkedStdout
	root.SetOut(&out)
	refuseUnknownTopics()
	readNumbersAsDecimal(root)
	err := root.ExecuteContext(ctx)
	stop()
	if lost := out.failure.Load(); err == nil && lost != nil {
		err = fmt.Errorf("the command ran, but its output is lost: %w", *lost)
	}
	if err == nil {
		return
	}
	exit := exitError{code: exitUsage, err: err}
	errors.As(err, &exit)
	if exit.err != nil {
		fmt.Fprintln(os.Stderr, "replayaudit:", exit.err)
	}
	os.Exit(exit.code)
}
