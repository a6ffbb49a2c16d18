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

// credentialWith returns a credential's folder that has had this key for a while.
func credentialWith(t *testing.T, key string) string {
	dir := t.TempDir()
	path := filepath.Join(dir, credential.KeyFile)
	fixture.Must(t, errors.Join(os.WriteFile(path, []byte(key), 0o600), os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute))))
	return dir
}

// overflowWith writes a record that has a tag for this key alone.
func overflowWith(t *testing.T, key, second string) {
	dir := t.TempDir()
	fixture.Must(t, os.WriteFile(filepath.Join(dir, "only.key"), []byte(key), 0o600))
	overflow(t, dir, second, key)
}

// revoked returns the configuration of a job's agent whose key has been revoked, and replaced in place.
func revoked(t *testing.T) agent.Config {
	config := scripted(t, func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
		return nil, errors.New("revoked")
	})
	config.Key, config.CredentialDir, config.ExitWhenIdle = []byte("old"), credentialWith(t, "new"), time.Hour
	return config
}

func untilNewKey(t *testing.T, config agent.Config) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := agent.Run(ctx, config); !errors.Is(err, agent.ErrNewKey) {
		t.Fatalf("it ended with %v", err)
	}
}

func TestAJobsFailingAgentGivesUpAKeyThatWasReplaced(t *testing.T) {
	for _, canNoteTrouble := range []bool{true, false} {
		config := revoked(t)
		if !canNoteTrouble {
			fixture.Must(t, os.MkdirAll(filepath.Join(config.Spool, "agent.error", "in the way"), 0o777))
		}
		fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
		if untilNewKey(t, config); fixture.Count(config.Spool, "outbox") != 1 {
			t.Error("it lost its record")
		}
	}
}

func TestWhatWaitsInASecondSpoolOutlastsTheOldKeyAndWhatItForgesLaterDoesNot(t *testing.T) {
	before := revoked(t)
	before.Shared = true
	overflowWith(t, "old", before.Spool)
	untilNewKey(t, before)
	overflowWith(t, "old", before.Spool)

	after, taken := settling(t)
	after.Spool, after.Shared, after.Key, after.CredentialDir = before.Spool, true, []byte("new"), before.CredentialDir
	if untilIdle(t, after); taken.Load() == 0 || fixture.Count(after.Spool, "set-aside") != 1 {
		t.Errorf("%d records were shipped, and %d set aside", taken.Load(), fixture.Count(after.Spool, "set-aside"))
	}
}

func TestAnAgentWhoseOldKeyStillWorksShipsWhatTheNewOneHasTagged(t *testing.T) {
	config, taken := settling(t)
	config.Shared, config.Key, config.CredentialDir = true, []byte("old"), credentialWith(t, "new")
	overflowWith(t, "new", config.Spool)
	if untilIdle(t, config); taken.Load() == 0 {
		t.Error("the record was set aside")
	}
}

func TestASecondSpoolsAgentThatStartsWithANewKeyKnowsItsHostsRecords(t *testing.T) {
	config, taken := settling(t)
	config.Key = []byte("old")
	untilIdle(t, config)
	second := t.TempDir()
	overflow(t, config.Spool, second, "0")
	config.OwnSpool, config.Spool, config.Shared, config.Key = config.Spool, second, true, []byte("new")
	if untilIdle(t, config); taken.Load() == 0 {
		t.Error("the record was set aside")
	}
}
