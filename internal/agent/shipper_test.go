package agent_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestRecordsUnderAWrongHostNameBlockNoOthersAndAreKept(t *testing.T) {
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		for _, record := range request.Records {
			if strings.Contains(string(record), ".cluster") {
				return nil, connect.NewError(connect.CodePermissionDenied, errors.New("cannot speak for it"))
			}
		}
		return all(api.Receipt_settled, request), nil
	})
	for _, host := range []string{"h0.cluster", "H0.cluster", "h0", "h0"} {
		record := fixture.Inquest("run", 1, 2)[0]
		record.Sender = &pb.Chip{Host: host}
		fixture.Spool(t, config.Spool, record)
	}
	start(t, config)
	fixture.Eventually(t, "only the misnamed records are left, and the agent says why", func() bool {
		return fixture.Count(config.Spool, "outbox") == 2 && strings.Contains(agent.Trouble(config.Spool), "cannot speak")
	})
}

func TestOneRunsRecoveryLeavesAnothersTrouble(t *testing.T) {
	var recovered atomic.Bool
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		if request.Run == "first" || !recovered.Load() {
			return nil, errors.New("no " + request.Run)
		}
		return all(api.Receipt_settled, request), nil
	})
	fixture.Spool(t, config.Spool, fixture.Inquest("first", 1, 2)[0], fixture.Inquest("second", 1, 2)[0])
	start(t, config)
	for _, over := range []bool{false, true} {
		recovered.Store(over)
		fixture.Eventually(t, "the agent says whose calls fail", func() bool {
			said := agent.Trouble(config.Spool)
			return strings.Contains(said, "no first") && strings.Contains(said, "no second") != over
		})
	}
}

func TestNamedChipsOutlastAnotherSpellingOfTheService(t *testing.T) {
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		response := all(api.Receipt_settled, request)
		if response.NamedVersion, response.Feedback = "1", (&pb.Feedback{}); request.NamedVersion != "1" {
			response.Feedback.Named = []string{"serial"}
		}
		return response, nil
	})
	ship := func() {
		fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
		fixture.Eventually(t, "the record is settled", func() bool { return fixture.Count(config.Spool, "outbox") == 0 })
	}
	start(t, config)
	ship()
	notes := t.TempDir()
	fixture.Must(t, os.WriteFile(filepath.Join(notes, "run"), []byte(config.Service.Addresses()[0]), 0o666))
	fixture.Must(t, os.Rename(notes, filepath.Join(config.Spool, "services")))
	ship()
	if data, _ := os.ReadFile(filepath.Join(config.Spool, "runs", "run.json")); !strings.Contains(string(data), "serial") {
		t.Errorf("the feedback is %s", data)
	}
}

func TestFeedbackArrivesThoughNoNewFileCanBeWritten(t *testing.T) {
	var pinned atomic.Value
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		response := all(api.Receipt_settled, request)
		response.Feedback = &pb.Feedback{Pinned: []string{pinned.Load().(string)}}
		return response, nil
	})
	fixture.Must(t, os.MkdirAll(filepath.Join(config.Spool, "runs", "run.tmp"), 0o777))
	pinned.Store("/first")
	start(t, config)
	for _, want := range []string{"/first", "/second"} {
		pinned.Store(want)
		fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
		fixture.Eventually(t, want+" is pinned", func() bool {
			data, _ := os.ReadFile(filepath.Join(config.Spool, "runs", "run.json"))
			return strings.Contains(string(data), want)
		})
	}
}

func TestAnAgentSaysWhereItsCredentialIs(t *testing.T) {
	config, _ := settling(t)
	for _, config.CredentialDir = range []string{"/etc/credential", ""} {
		untilIdle(t, config)
		if noted, _ := os.ReadFile(filepath.Join(config.Spool, "agent.credential")); string(noted) != config.CredentialDir {
			t.Errorf("it says %q for %q", noted, config.CredentialDir)
		}
	}
}
