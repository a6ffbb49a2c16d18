package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func init() {
	cmd := &cobra.Command{
		Use:    "vet [RUN]",
		Short:  "Print the ledger's history, and what it holds against a run and one of its states",
		Hidden: true, // The library runs it.
		Args:   cobra.MaximumNArgs(1),
	}
	lineage := cmd.Flags().String("lineage", "", "the state's lineage, as JSON")
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		request := &api.VetRequest{Run: strings.Join(args, "")}
		if *lineage != "" {
			request.Lineage = &pb.Lineage{}
			if err := protojson.Unmarshal([]byte(*lineage), request.Lineage); err != nil {
				return fmt.Errorf("--lineage: %w", err)
			}
		}
		answer, err := ask(ctx, q, apiconnect.AuditClient.Vet, request)
		if err != nil {
			return err
		}
		q.json = true
		return q.print(answer, nil, nil)
	})
}

// held returns what the ledger has of a run's halts and disputes, or nil if the service cannot say.
func (q *query) held(ctx context.Context, run string) *api.Held {
	answer, err := ask(ctx, q, apiconnect.AuditClient.Vet, &api.VetRequest{Run: run})
	if err != nil || answer.Stale {
		return nil
	}
	return answer.Held
}
