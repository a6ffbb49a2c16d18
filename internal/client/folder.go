package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/outbox"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// What a run's own folder says, which the service may not have heard yet or may have lost.
// python/replayaudit/record/folder.py writes it.

// HasCheckpoints reports whether a run's folder holds checkpoints of the audit's own from after step 0.
func HasCheckpoints(folder string) bool {
	names, _ := storage.List(folder)
	for _, name := range names {
		var attempt, step uint32
		if _, err := fmt.Sscanf(name, "attempt-%d-step-%d", &attempt, &step); err == nil && step > 0 {
			return true
		}
	}
	return false
}

const (
	// sweepMargin is what a call of Sweep may take besides its wait.
	sweepMargin  = time.Second
	shareTimeout = 5 * time.Second
	sharePause   = 200 * time.Millisecond
	// outboxTimeout bounds the reading of another run's folder, since its storage may hang.
	outboxTimeout = 3 * time.Second
)

// Sweep has the node that will answer look at a run's storage first, or at all runs' if that is empty. It returns nil
// if none does. The node then goes by its last look.
func Sweep(ctx context.Context, service *Client, run string, wait time.Duration) *api.SweepResponse {
	ctx, cancel := context.WithTimeout(ctx, wait+sweepMargin)
	defer cancel()
	response, _ := Call(ctx, service, apiconnect.AuditClient.Sweep, &api.SweepRequest{Run: run, WaitMs: uint32(wait.Milliseconds())})
	return response
}

// Share submits the facts that the ledger lacks, from a run's folder and from those of the runs that it began from.
// Their evidence may still be waiting in the hosts' spools, and the nodes may not see the folders. folder is where this
// machine sees the run's own, if that is known.
func Share(ctx context.Context, service *Client, run, folder string) (err error) {
	outboxes := Sweep(ctx, service, run, api.MaxSweepWait).GetOutboxes()
	if len(outboxes) == 0 {
		if label, _ := identity.ReadLabel(folder); identity.Name(label.Run) == run {
			run = label.Run
		}
		outboxes = []*api.Outbox{{Run: strings.TrimSuffix(run, "@")}}
	}
	outboxes[0].Folder = cmp.Or(folder, outboxes[0].Folder)
	found := make([]chan []*factpb.Fact, len(outboxes))
	unread := make([]error, len(outboxes))
	for i, o := range outboxes {
		found[i] = make(chan []*factpb.Fact, 1)
		go func() {
			facts, err := outbox.Facts(o.Folder, o.Run)
			unread[i] = err
			found[i] <- facts
		}()
	}
	err = share(ctx, service, outboxes[0], <-found[0])
	// A folder that this user may not read is as one that is not mounted. But a store may fail for just a moment.
	if err == nil && errors.Is(unread[0], storage.ErrStore) {
		return fmt.Errorf("the run's folder may have doubts that the service lacks: %w", unread[0])
	}
	reading, cancel := context.WithTimeout(ctx, outboxTimeout)
	defer cancel()
	for i := 1; i < len(outboxes) && err == nil; i++ {
		if reading.Err() != nil && len(found[i]) > 0 {
			err = share(ctx, service, outboxes[i], <-found[i])
		}
		select {
		case facts := <-found[i]:
			err = share(ctx, service, outboxes[i], facts)
		case <-reading.Done():
		}
	}
	return err
}

func share(ctx context.Context, service *Client, o *api.Outbox, facts []*factpb.Fact) error {
	if len(facts) == 0 {
		return nil
	}
	request, hasFinding := &api.ShareRequest{Run: identity.Exact(o.Run), Membership: outbox.Membership(o.Folder)}, false
	for _, f := range facts {
		request.Facts, hasFinding = append(request.Facts, fact.Encode(f)), hasFinding || f.GetFinding() != nil
	}
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	for {
		response, err := Call(ctx, service, apiconnect.AuditClient.Share, request)
		if err == nil && response.Lacking == 0 || !hasFinding || connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		}
		if err == nil {
			return fmt.Errorf("%s has doubts that the service lacks; ask once as the job's own user or with an operator's credential, or let the nodes see the folder", o.Folder)
		}
		select {
		case <-time.After(sharePause):
		case <-ctx.Done():
			return fmt.Errorf("%s has doubts that the service cannot be told of (%s); upgrade its nodes, if they are older than this command", o.Folder, Message(err))
		}
	}
}

// HeedingFolder wraps the service's NewestClean so that the ledger has the facts in the run's folder first. If it
// cannot get them, only a clean checkpoint is given, on which they have no bearing. With acceptDoubtful, a checkpoint in
// doubt will do.
func HeedingFolder(ctx context.Context, service *Client, folder string, acceptDoubtful bool,
	ask func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error),
) func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
	shared, unshared := false, error(nil)
	return func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		request.AcceptDoubtful, request.AcceptWithdrawn = acceptDoubtful, acceptDoubtful
		answer, err := ask(request) // First, as it waits for the service.
		if err == nil && !answer.Stale && !shared {
			shared, unshared = true, Share(ctx, service, request.Run, folder)
			answer, err = ask(request)
		}
		if unshared != nil && answer.GetAvailable() && answer.Grade != pb.Grade_clean && !acceptDoubtful {
			return nil, unshared
		}
		return answer, err
	}
}
