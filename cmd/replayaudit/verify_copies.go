package main

import (
	"context"
	"fmt"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// hasRotted reports whether `resume` would pass a clean copy over for its files. The service may not have hashed them.
// A copy that is older than the one which `resume` gives is not read.
func (v verifier) hasRotted(ctx context.Context, c *api.CheckpointStatus) bool {
	hasOffered := false
	answer, _, err := client.ResumeHashing(true, v.run, pb.Grade_clean, func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		offer, err := v.q.newestClean(ctx, request)
		hasOffered = hasOffered || offer.GetAvailable() && offer.Path == c.Path
		return offer, err
	})
	return err == nil && hasOffered && !(answer.Available && answer.Path == c.Path)
}

// originalOf returns the checkpoint that a damaged copy was made of.
func (v verifier) originalOf(ctx context.Context, damaged *api.CheckpointStatus) (*api.CheckpointStatus, error) {
	run, err := v.look(ctx)
	if err != nil {
		return nil, err
	}
	for _, c := range run.Checkpoints {
		if c.Attempt == damaged.Attempt && c.Step == damaged.Step && c.Grade != pb.Grade_clean {
			fmt.Fprintf(v.q.err, "%s is damaged, so its steps are proved again.\n", damaged.Path)
			return c, nil
		}
	}
	return nil, exitError{exitFinding, fmt.Errorf("%s is damaged; 'replayaudit resume %s' gives the newest that is not", damaged.Path, v.run)}
}
