package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/notes"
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
	ctx, cancel := context.WithTimeout(ctx, q.timeout)
	defer cancel()
	answer, err := client.Call(ctx, q.service, apiconnect.AuditClient.Vet, &api.VetRequest{Run: run}) // Once: an older node never answers.
	if err != nil || answer.Stale {
		return nil
	}
	return answer.Held
}

// heedMarks calls a run's checkpoints unusable if `resume` would refuse them, as its ledger may have lost a halt.
func (q *query) heedMarks(ctx context.Context, run string, checkpoints []*api.CheckpointStatus) {
	if q.ownService != "" { // Its ledger is in the folder.
		return
	}
	status, _ := ask(ctx, q, apiconnect.AuditClient.Status, &api.StatusRequest{Run: run})
	for _, r := range status.GetRuns() {
		lossOf := notes.Losses(r.Folder, r.FullName, func() *api.Held { return q.held(ctx, r.FullName) })
		for _, c := range checkpoints {
			if loss := lossOf(c); c.Available && loss != "" {
				c.Available, c.Problem = false, loss
			}
		}
	}
}
