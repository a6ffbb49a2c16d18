package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/embedded"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func init() {
	cmd := &cobra.Command{
		Use:   "standing FOLDER CHECKPOINT",
		Short: "Say what speaks against one checkpoint",
		Long: `Say what speaks against one checkpoint of the run in FOLDER. A job asks this before it loads one by its path.
It goes by the facts in the folder, by the run's own service if it has had one, and by the service that you give.
That nothing does is no recommendation: the checkpoint may be unproved, or have no certificate.

Exit codes:
  0  nothing does
  1  something does
  2  bad usage
  3  a service did not answer
  5  a service's answer is stale`,
		Example: "  replayaudit standing runs/llama/ runs/llama/attempt-3-step-700",
		Args:    cobra.ExactArgs(2),
	}
	q := &query{}
	service := cmd.Flags().String("service", os.Getenv("REPLAYAUDIT_SERVICE"), "a shared service's nodes, as HOST:PORT,...")
	run := cmd.Flags().String("run", "", "the full name that the run had when it wrote the checkpoint, if the folder has become another's")
	// For scripts; off, as people read text. Gain not measured; no journal entry.
	cmd.Flags().BoolVar(&q.json, "json", false, "print the API's JSON")
	cmd.Flags().DurationVar(&q.timeout, "timeout", 5*time.Second, "how long to wait for an answer that is up to date")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		q.out, q.err = cmd.OutOrStdout(), cmd.ErrOrStderr()
		answer, err := q.standing(cmd.Context(), args[0], args[1], *run, *service)
		if err != nil {
			return err
		}
		s := answer.Standings[0]
		return q.print(answer, func() {
			fmt.Fprintf(q.out, "It is %s: %s.\n", s.Level, cmp.Or(s.Reason, "nothing is known against it"))
		}, findingIf(s.Level != api.Standing_sound))
	}
	root.AddCommand(cmd)
}

// standing returns the worst that a folder and its run's services say of a checkpoint.
func (q *query) standing(ctx context.Context, folder, path, run, shared string) (*api.StandingsResponse, error) {
	folder, err1 := storage.Abs(folder)
	l, err2 := checkpoint.ReadLineage(path)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	label, _ := identity.ReadLabel(folder)
	run = cmp.Or(run, label.Run)
	services := []string{shared}
	if embedded.Exists(folder) {
		services = []string{folder, shared}
	}
	answer := &api.StandingsResponse{}
	for _, service := range slices.DeleteFunc(services, func(s string) bool { return s == "" || run == "" }) {
		said, err := q.standingIn(ctx, service, run, path, l)
		if exit := (exitError{}); err != nil && !(errors.As(err, &exit) && exit.code == exitUnknownRun) {
			return nil, err
		}
		answer.Stale, answer.Standings = answer.Stale || said.GetStale(), append(answer.Standings, said.GetStandings()...)
	}
	// The folder may be a copy, or have moved, and so have facts that are not for these ledgers.
	noted, err := client.InFolder(folder, l, false)
	if err != nil {
		return nil, err
	}
	unprovedFrom := noted.UnprovedFrom
	for _, s := range answer.Standings { // Any one's proof will do.
		if s.UnprovedFrom == 0 || unprovedFrom > 0 && s.UnprovedFrom > unprovedFrom {
			unprovedFrom = s.UnprovedFrom
		}
	}
	if noted.BeyondProof || unprovedFrom > 0 || noted.UnprovedFrom == 0 {
		answer.Standings = append(answer.Standings, noted)
	}
	if l.Grade == pb.Grade_tainted {
		answer.Standings = append(answer.Standings, &api.Standing{Level: api.Standing_tainted, Reason: "its own manifest says so", BeyondProof: true})
	}
	answer.Standings = []*api.Standing{slices.MaxFunc(answer.Standings, func(a, b *api.Standing) int { return int(a.Level - b.Level) })}
	answer.Standings[0].UnprovedFrom = unprovedFrom
	return answer, nil
}

func (q query) standingIn(ctx context.Context, service, run, path string, l *pb.Lineage) (*api.StandingsResponse, error) {
	done, err := q.connect(ctx, service)
	if err != nil {
		return nil, err
	}
	defer done()
	_ = client.Share(ctx, q.service, run, "") // If that fails, this run's folder is still read here.
	if !storage.OnStore(path) {
		path, _ = filepath.EvalSymlinks(path)
	}
	path, _ = storage.Abs(path)
	return ask(ctx, &q, apiconnect.AuditClient.Standings, &api.StandingsRequest{Run: run, States: []*pb.Lineage{l}, Path: path})
}
