package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/choice"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	maxPageSize        = 1000
	checkpointPageSize = 100
)

var errPageToken = invalid(errors.New("page_token must be a next_page_token that this call returned"))

// NewestClean implements the API.
func (s *server) NewestClean(ctx context.Context, request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
	accept := cmp.Or(request.Accept, pb.Grade_clean)
	if accept < pb.Grade_sampled || accept > pb.Grade_clean {
		return nil, invalid(fmt.Errorf("accept must be clean, screened or sampled, not %s", accept))
	}
	if len(request.Unusable) > api.MaxUnusable {
		return nil, invalid(fmt.Errorf("list at most %d checkpoints as unusable", api.MaxUnusable))
	}
	r, stale, err := s.runForReading(ctx, request.Run)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition { // The caller would choose among the namesakes.
		return nil, cmp.Or(s.checkBacked(request.Run), err)
	} else if err != nil {
		return nil, err
	}
	stale = stale || s.awaitsALook(r)
	among := r.choice()
	offer, unproved := among.Resume(request)
	response := r.showResume(ctx, offer, request.WithFiles)
	response.Rival, response.Unproved = showRival(among, offer), r.showUnproved(unproved)
	if err := s.checkBacked(request.Run); err != nil { // Only now, or a certificate could slip in between.
		return nil, err
	}
	response.Stale, response.Doubtful = response.Stale || stale || s.mayMissEvidence() || r.awaitsOrigins.Load(), r.doubtful()
	// A supervisor of release 0.3 asks thus, and takes an empty path for a run that has no checkpoint yet.
	if c := response.Doubtful.GetNewest(); c != nil && response.Path == "" && !request.WithFiles && accept == pb.Grade_sampled {
		response.Attempt, response.Step, response.Grade, response.Path = c.Attempt, c.Step, c.Grade, c.Path
		response.Doubt, response.Withdrawn = c.Doubt, c.Withdrawn
	}
	return response, nil
}

// mayMissEvidence reports whether a conviction may be waiting for room in the ledger. An answer that offers a
// checkpoint or clears a chip is then stale.
func (s *server) mayMissEvidence() bool { return s.ledger.Status().MayRefuse() }

// Verdicts implements the API. A page's token is the number of verdicts before it.
func (s *server) Verdicts(ctx context.Context, request *api.VerdictsRequest) (*api.VerdictsResponse, error) {
	from, err := strconv.Atoi(cmp.Or(request.PageToken, "0"))
	if err != nil || from < 0 {
		return nil, errPageToken
	}
	r, stale, err := s.runForReading(ctx, request.Run)
	if err != nil {
		return nil, err
	}
	r.entries.RLock()
	verdicts := r.verdicts[min(from, len(r.verdicts)):]
	r.entries.RUnlock()
	response := &api.VerdictsResponse{Stale: stale || s.mayMissEvidence(), Verdicts: verdicts}
	if size := pageSize(request.PageSize, maxPageSize); len(verdicts) > size {
		response.Verdicts, response.NextPageToken = verdicts[:size], strconv.Itoa(from+size)
	}
	if response.Verdicts = s.machines.markRepaired(response.Verdicts); from == 0 {
		response.Doubtful = r.doubtful()
	}
	return response, nil
}

func pageSize(asked, otherwise uint32) int { return int(min(cmp.Or(asked, otherwise), maxPageSize)) }

// Checkpoints implements the API. A page's token is the id of its first checkpoint.
func (s *server) Checkpoints(ctx context.Context, request *api.CheckpointsRequest) (*api.CheckpointsResponse, error) {
	r, stale, err := s.runForReading(ctx, request.Run)
	if err != nil {
		return nil, err
	}
	page, next := r.pageOfCheckpoints(request.PageToken, pageSize(request.PageSize, checkpointPageSize))
	response := &api.CheckpointsResponse{Stale: stale, NextPageToken: next, Doubtful: r.doubtful()}
	watched := sync.OnceValue(r.watched)
	newest := map[pb.Grade]*choice.Offer{}
	for _, c := range page {
		status := showWithDoubt(c, r.whyNotResume(c, watched))
		status.Available, status.Disputed = status.Problem == "", c.Dispute != ""
		if status.Problem == checkpoint.ErrGone.Error() { // An agent's finding comes as text.
			if newest[c.Grade] == nil {
				newest[c.Grade] = new(r.choice().Newest(judge.NotWithdrawn, c.Grade, nil))
			}
			if n := newest[c.Grade]; n.Available && isAfter(n, c) {
				status.Removed, status.Problem = true, "deleted, as retention does; a newer checkpoint is usable"
			}
		}
		response.Checkpoints = append(response.Checkpoints, status)
	}
	return response, nil
}

// pageOfCheckpoints returns up to size checkpoints, starting at the one whose id is first, and the id of the
// next. The page is empty if first has been evicted from memory, as all older ones then have.
func (r *run) pageOfCheckpoints(first string, size int) (page []judge.Checkpoint, next string) {
	r.entries.RLock()
	defer r.entries.RUnlock()
	for c := range r.judge.Checkpoints() {
		if len(page) == size {
			return page, c.Id
		}
		if len(page) > 0 || first == "" || c.Id == first {
			page = append(page, c)
		}
	}
	return page, ""
}

// whyNotResume returns why a job cannot resume from c, or nil if it can.
func (r *run) whyNotResume(c judge.Checkpoint, watched func() []judge.Checkpoint) error {
	switch {
	case c.Grade < pb.Grade_sampled:
		return errors.New(cmp.Or(c.Reason, "it is not certified"))
	case c.Dispute != "":
		return errors.New(c.Dispute)
	case c.Overwritten:
		return errors.New("another state was written to its folder")
	case c.Doubt.Withdrawn:
		return withdrawal(c)
	}
	seen := r.files.seen(c)
	if !saysNothing(seen) {
		return seen
	}
	same := func(other judge.Checkpoint) bool { return other.Id == c.Id }
	if err := r.files.reported(c); err != nil || slices.ContainsFunc(watched(), same) {
		return err
	}
	if errors.Is(seen, checkpoint.ErrUnfinished) {
		return seen
	}
	return errors.New("not checked: it is old, and this node cannot see the run's folder")
}
