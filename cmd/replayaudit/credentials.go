package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/typed"
)

// ownCredential is this process's credential, from --credential. It is nil without one.
var ownCredential *credential.Credential

func init() {
	// TLS keeps strangers out, and holds each host to its own evidence. Off, as the credentials must be made first.
	// Turn it on beyond loopback. That gain was not measured. With 4,096 hosts, on an overloaded machine, the nodes
	// used 38.8 and 36.6 CPU seconds in 79 s with it, and 27.4 and 30.3 without. See journal/who-belongs-to-a-run.md.
	dir := root.PersistentFlags().String("credential", os.Getenv("REPLAYAUDIT_CREDENTIAL"),
		"a folder made by 'replayaudit credentials'; turns on TLS; also read from $REPLAYAUDIT_CREDENTIAL")
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := checkTyped(cmd, args); err != nil {
			return err
		}
		ownCredential, err = credential.Load(*dir)
		return err
	}

	cmd := &cobra.Command{
		Use:   "credentials DIR",
		Short: "Make the TLS credentials of a cluster, or add to them",
		Long: `Make a folder DIR/ROLE-NAME for each name, and print it. Give each folder to its holder alone,
who passes it as --credential. DIR/authority can make more, so keep it off the cluster.`,
		Example: "  replayaudit credentials secrets --node n0,n1,n2 --host h0,h1,h2,h3 --reader prometheus --operator ana",
		Args:    cobra.ExactArgs(1),
	}
	names := map[credential.Role]*typed.Names{}
	for role, help := range map[credential.Role]string{
		credential.Node:     "nodes of the service",
		credential.Host:     "training hosts, named as their workers name them; each can submit only its own evidence",
		credential.Reader:   "those who only read",
		credential.Operator: "those who also change the cluster, take backups and record repairs",
	} {
		names[role] = new(typed.Names)
		cmd.Flags().Var(names[role], string(role), help)
	}
	days := cmd.Flags().Uint16("days", 825, "how long they last")
	cmd.MarkFlagsOneRequired("node", "host", "reader", "operator")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *days == 0 {
			return errors.New("--days must be at least 1")
		}
		if !slices.ContainsFunc(credential.Roles, func(role credential.Role) bool { return len(*names[role]) > 0 }) {
			return errors.New("give at least one name to --node, --host, --reader or --operator")
		}
		authority, err := credential.OpenAuthority(args[0])
		if err != nil {
			return err
		}
		for _, role := range credential.Roles {
			for _, name := range *names[role] {
				dir, err := authority.Issue(credential.Identity{Role: role, Name: name}, time.Duration(*days)*24*time.Hour)
				if err != nil {
					return err
				}
				fmt.Fprintln(cmd.OutOrStdout(), dir)
			}
		}
		return nil
	}
	root.AddCommand(cmd, tokenCommand())
}

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token --credential READER",
		Short: "Make a token with which a browser can open the dashboard",
		Long: `Make a token from a reader's credential, and print it. Paste it into the dashboard when that asks,
or send it as "Authorization: Bearer TOKEN". It can only read, and revoking the reader ends it.`,
		Example: "  replayaudit token --credential secrets/reader-bo --for 720h",
		Args:    cobra.NoArgs,
	}
	life := cmd.Flags().Duration("for", 7*24*time.Hour, "how long it lasts")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *life <= 0 {
			return errors.New("--for must be above 0, such as 24h")
		}
		token, err := ownCredential.Token(time.Now().Add(*life))
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	}
	return cmd
}

// checkExposure refuses to serve beyond loopback without TLS, unless insecure is set. Such a node cannot tell
// who is calling.
func checkExposure(insecure bool, addresses ...string) error {
	if ownCredential != nil && ownCredential.Role != credential.Node {
		return fmt.Errorf("serving takes a credential of role node, not %s", ownCredential.Role)
	}
	for _, address := range addresses {
		resolved, err := net.ResolveTCPAddr("tcp", address)
		if ownCredential == nil && !insecure && address != "" && err == nil && !resolved.IP.IsLoopback() {
			return errors.New("whoever reaches " + address + " could have machines evicted; give --credential " +
				"(see 'replayaudit credentials --help'), or --insecure on a network that you trust")
		}
	}
	return nil
}
