package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
)

func init() {
	cmd := &cobra.Command{
		Use:   "revoke [ROLE-NAME --note TEXT]",
		Short: "Shut out the holder of a credential, or list those who are",
		Long: `Record in the ledger that every credential of one holder is refused, including any that is
issued later. Nodes hang up on it at once. It takes an operator's credential.

To let the holder back in, issue a new credential and revoke again with --keep. Take a node out of
the cluster before you revoke it. With no holder, this lists the revocations.

Exit codes:
  0  every node refuses the credential
  1  it is recorded, but some nodes will refuse it only once they have caught up`,
		Example: `  replayaudit revoke host-h2 --note "its disk went back to the vendor"
  replayaudit revoke host-h2 --keep secrets/host-h2 --note "new disk, new credential"`,
		Args: cobra.MaximumNArgs(1),
	}
	note := cmd.Flags().String("note", "", "why, for the record")
	// Lets a holder back in. Off, so that all its credentials are refused; give it once you have issued a new one.
	// Gain not measured. See journal/who-belongs-to-a-run.md.
	keep := cmd.Flags().String("keep", "", "the folder of the one credential of that holder that stays good")
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		if len(args) == 0 {
			if cmd.Flags().Changed("note") || cmd.Flags().Changed("keep") {
				return errors.New("say whose credential to revoke, as in 'replayaudit revoke host-h2'")
			}
			return listRevocations(ctx, q)
		}
		request := &api.RevokeRequest{Holder: args[0], Note: *note}
		kept, err := credential.Load(*keep)
		if err != nil {
			return err
		} else if kept != nil && kept.Identity.String() != request.Holder {
			return fmt.Errorf("%s is a credential of %s, not of %s", *keep, kept.Identity, request.Holder)
		} else if kept != nil && !ownCredential.Accepts(kept) {
			return fmt.Errorf("%s is of another authority than this cluster's, so no node would accept it", *keep)
		} else if kept != nil {
			request.Keep = kept.Fingerprint()
		}
		answer, err := revoke(ctx, q, request)
		if err != nil && kept != nil && ownCredential != nil && kept.Identity == ownCredential.Identity {
			// If it was recorded, the nodes have hung up on the old key.
			if q.service, err = client.NewAs(kept, strings.Join(q.service.Addresses(), ",")); err == nil {
				answer, err = revoke(ctx, q, request)
			}
		}
		if err != nil {
			return err
		}
		return q.print(neverStale{answer}, func() {
			fmt.Fprintf(q.out, "%s is revoked%s.\n", request.Holder, except(request.Keep))
			if len(answer.Unconfirmed) > 0 {
				fmt.Fprintf(q.out, "No answer from %s, which may accept it until back in touch.\n", strings.Join(answer.Unconfirmed, ", "))
			}
			if kept != nil && kept.Role == credential.Node && len(answer.Unconfirmed) > 0 {
				fmt.Fprintln(q.out, "A node that has the old key counts as down until it is restarted with the new one.")
			}
		}, findingIf(len(answer.Unconfirmed) > 0))
	})
}

// revoke sends a request that holds only until the next revocation of its holder.
func revoke(ctx context.Context, q *query, request *api.RevokeRequest) (*api.RevokeResponse, error) {
	if request.Follows == nil {
		all, err := ask(ctx, q, apiconnect.AuditClient.Revocations, &api.RevocationsRequest{})
		if err != nil {
			return nil, err
		}
		earlier := slices.DeleteFunc(all.Revocations, func(r *api.Revocation) bool { return r.Holder != request.Holder })
		request.Follows = new(uint32(len(earlier)))
	}
	return ask(ctx, q, apiconnect.AuditClient.Revoke, request)
}

// neverStale makes a RevokeResponse, which has no stale field, printable as an answer.
type neverStale struct{ *api.RevokeResponse }

func (neverStale) GetStale() bool { return false }

func listRevocations(ctx context.Context, q *query) error {
	answer, err := ask(ctx, q, apiconnect.AuditClient.Revocations, &api.RevocationsRequest{})
	if err != nil {
		return err
	}
	return q.print(answer, func() {
		for _, r := range answer.Revocations {
			fmt.Fprintf(q.out, "%s  %s%s, by %s: %s\n", r.Time.AsTime().Format(time.RFC3339), r.Holder, except(r.Keep), r.Operator, r.Note)
		}
		if len(answer.Revocations) == 0 {
			fmt.Fprintln(q.out, "No credential has been revoked.")
		}
	}, nil)
}

func except(fingerprint string) string {
	if fingerprint == "" {
		return ""
	}
	return fmt.Sprintf(", except the credential with SHA-256 %.16s", fingerprint)
}
