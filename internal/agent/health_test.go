package agent_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestAJobsFailingAgentGivesUpAKeyThatWasReplaced(t *testing.T) {
	config := scripted(t, func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
		return nil, errors.New("revoked")
	})
	config.Key, config.CredentialDir, config.ExitWhenIdle = []byte("old"), t.TempDir(), time.Hour
	key := filepath.Join(config.CredentialDir, credential.KeyFile)
	fixture.Must(t, os.WriteFile(key, []byte("new"), 0o600))
	fixture.Must(t, os.Chtimes(key, time.Time{}, time.Now().Add(-time.Minute)))
	fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := agent.Run(ctx, config); !errors.Is(err, agent.ErrNewKey) || fixture.Count(config.Spool, "outbox") != 1 {
		t.Errorf("it ended with %v, or lost its record", err)
	}
}
