package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/typed"
)

// readElsewhere are the flags that take free text or addresses, which are checked where they are read.
var readElsewhere = []string{"note", "webhook", "service", "peer", "cluster", "serials", "hosts-from"}

// checkTyped runs before every command. It refuses an unknown variable, and a URL or stray characters in any
// other flag or argument, so that a new flag is covered too.
func checkTyped(cmd *cobra.Command, args []string) error {
	check := func(value string) error { return cmp.Or(typed.NotURL(value), typed.NoStrays(value)) }
	err := typed.Spelt("REPLAYAUDIT_SERVICE", "REPLAYAUDIT_CREDENTIAL", "REPLAYAUDIT_WEBHOOK", client.AcceptDoubtful)
	if cmd.Name() != "check" { // A prolog passes a host that it cannot check.
		err = cmp.Or(err, typed.AllKnown())
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if problem := check(flag.Value.String()); problem != nil && !slices.Contains(readElsewhere, flag.Name) {
			err = fmt.Errorf("--%s %w", flag.Name, problem)
		} else if flag.Changed && flag.Value.String() == "" && (flag.Name == "data" || flag.Name == "spool" && cmd.Name() == "agent") {
			err = fmt.Errorf("--%s is empty; give a folder", flag.Name) // It would mean the current one.
		}
	})
	if dash := cmd.ArgsLenAtDash(); dash >= 0 && strings.Contains(cmd.Use, "COMMAND") {
		args = args[:dash] // The rest belongs to the job.
	}
	for _, arg := range args {
		if !strings.Contains(cmd.Use, "HOST:PORT") {
			err = cmp.Or(err, check(arg))
		}
	}
	return err
}

// decimal is a flag for a whole number. pflag alone would take 0001000, as in a checkpoint's name, for octal.
type decimal struct{ pflag.Value }

var leadingZeros = regexp.MustCompile(`^([+-]?)0+([0-9])`)

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

func readNumbersAsDecimal(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if kind := strings.TrimRight(flag.Value.Type(), "123468"); kind == "int" || kind == "uint" {
			flag.Value = decimal{flag.Value}
		}
	})
	for _, each := range cmd.Commands() {
		readNumbersAsDecimal(each)
	}
}

// oneMachine refuses a list, a pattern or an empty name, against which nothing would be found.
func oneMachine(name string) error {
	if name == "" || strings.ContainsAny(name, ",;[]{}*?| \t\r\n") {
		return fmt.Errorf("%q is not the name of one machine; check each by itself", name)
	}
	return nil
}

// refuseUnknownTopics makes cobra's own commands fail on a word that they do not know.
func refuseUnknownTopics() {
	root.InitDefaultHelpCmd()
	root.InitDefaultCompletionCmd()
	for _, cmd := range root.Commands() {
		switch cmd.Name() {
		case "help":
			cmd.Args = func(_ *cobra.Command, args []string) error {
				topic, rest, err := root.Find(args)
				return cmp.Or(err, cobra.NoArgs(topic, rest))
			}
		case "completion":
			cmd.RunE = func(*cobra.Command, []string) error {
				return errors.New("completion takes a command; see 'replayaudit completion --help'")
			}
		}
	}
}
