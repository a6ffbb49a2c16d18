package agent_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

type submit = func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error)

// scripted returns the configuration of an agent whose service answers as the test says.
func scripted(t *testing.T, answer submit) agent.Config {
	node := httptest.NewServer(connect.NewUnaryHandlerSimple(apiconnect.AuditSubmitProcedure, answer))
	t.Cleanup(node.Close)
	service, err := client.New(node.URL)
	fixture.Must(t, err)
	return agent.Config{Spool: t.TempDir(), Service: service, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
}

func start(t *testing.T, config agent.Config) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := agent.Run(t.Context(), config); err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { <-ended })
	return ended
}

func all(outcome api.Receipt_Outcome, request *api.SubmitRequest) *api.SubmitResponse {
	response := &api.SubmitResponse{}
	for range request.Records {
		response.Receipts = append(response.Receipts, &api.Receipt{Outcome: outcome})
	}
	return response
}

func TestNothingBlocksAnotherRecord(t *testing.T) {
	var reportedAside atomic.Uint32
	config := scripted(t, func(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		switch request.Run {
		case "hung":
			<-ctx.Done()
			return nil, ctx.Err()
		case "invalid":
			return all(api.Receipt_rejected, request), nil
		}
		reportedAside.Store(request.SetAside)
		response := all(api.Receipt_settled, request)
		for i, record := range request.Records {
			if strings.Contains(string(record), "wrong") {
				response.Receipts[i].Outcome = api.Receipt_held
			}
		}
		return response, nil
	})
	const held = api.MaxRecords + 10
	fixture.SpoolBytes(t, config.Spool, nil)
	fixture.SpoolBytes(t, config.Spool, []byte("RAE1 and then nonsense"))
	fixture.Spool(t, config.Spool, fixture.Inquest("hung", 1, 2)[0], fixture.Inquest("invalid", 1, 2)[0])
	for step := range uint32(held) {
		fixture.Spool(t, config.Spool, fixture.Inquest("run", step, 2)[0])
	}
	start(t, config)
	fixture.Spool(t, config.Spool, fixture.Reports("run", 1, pb.Grade_clean, nil)...)
	fixture.Eventually(t, "only the held and the unanswered records are left, and three are reported as set aside", func() bool {
		return fixture.Count(config.Spool, "outbox") == held+1 && fixture.Count(config.Spool, "set-aside") == 3 && reportedAside.Load() == 3
	})
}

func TestEachRunsRecordsGoToTheServiceThatItsJobNamed(t *testing.T) {
	only := func(run string, taken *atomic.Int32) agent.Config {
		return scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
			if request.Run != run {
				t.Errorf("the service of %s heard of %s", run, request.Run)
			}
			taken.Add(int32(len(request.Records)))
			return all(api.Receipt_settled, request), nil
		})
	}
	var byTrial, byReal atomic.Int32
	trial, real := only("first", &byTrial), only("second", &byReal)
	start(t, trial)
	notes := filepath.Join(trial.Spool, "services")
	fixture.Must(t, errors.Join(os.Mkdir(notes, 0o777), os.WriteFile(filepath.Join(notes, "second"), []byte(real.Service.Addresses()[0]), 0o666)))
	fixture.Spool(t, trial.Spool, fixture.Inquest("first", 1, 2)[0], fixture.Inquest("second", 1, 2)[0])
	fixture.Eventually(t, "each service has its record", func() bool { return byTrial.Load() > 0 && byReal.Load() > 0 })
}

// Whoever can write to a spool need not be able to read what its agent can, such as the credential.
func TestANoteOfAServiceGivesNoOtherFileAway(t *testing.T) {
	for name, plant := range map[string]func(key, notes string) error{
		"a link to the file": func(key, notes string) error {
			return errors.Join(os.Mkdir(notes, 0o777), os.Symlink(key, filepath.Join(notes, "key.pem")))
		},
		"a link to its folder": func(key, notes string) error { return os.Symlink(filepath.Dir(key), notes) },
		"a hard link": func(key, notes string) error {
			return errors.Join(os.Mkdir(notes, 0o777), os.Link(key, filepath.Join(notes, "key.pem")))
		},
		"a pipe": func(_, notes string) error {
			return errors.Join(os.Mkdir(notes, 0o777), syscall.Mkfifo(filepath.Join(notes, "key.pem"), 0o666))
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
				return all(api.Receipt_settled, request), nil
			})
			key := filepath.Join(t.TempDir(), "key.pem")
			fixture.Must(t, errors.Join(os.WriteFile(key, []byte("SECRET"), 0o600), plant(key, filepath.Join(config.Spool, "services"))))
			fixture.Spool(t, config.Spool, fixture.Inquest("key.pem", 1, 2)[0])
			start(t, config)
			var said string
			fixture.Eventually(t, "the agent complains", func() bool { said = agent.Trouble(config.Spool); return said != "" })
			if strings.Contains(said, "SECRET") {
				t.Error(said)
			}
		})
	}
}

func TestAnotherHostCannotRedirectASecondSpool(t *testing.T) {
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		return all(api.Receipt_settled, request), nil
	})
	config.Shared = true
	thief := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		t.Error("the agent followed a note that any host could have written")
		return all(api.Receipt_settled, request), nil
	})
	notes := filepath.Join(config.Spool, "services")
	fixture.Must(t, errors.Join(os.Mkdir(notes, 0o777), os.WriteFile(filepath.Join(notes, "run"), []byte(thief.Service.Addresses()[0]), 0o666)))
	fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
	start(t, config)
	fixture.Eventually(t, "the record is settled", func() bool { return fixture.Count(config.Spool, "outbox") == 0 })
}

func TestASecondSpoolOutlastsAnAgentWithTheWrongCredential(t *testing.T) {
	var shipped atomic.Int32
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		shipped.Add(int32(len(request.Records)))
		return all(api.Receipt_settled, request), nil
	})
	config.Shared, config.Log = true, slog.New(slog.DiscardHandler)
	record, err := agent.Encode(fixture.Inquest("run", 1, 2)[0])
	fixture.Must(t, err)
	mac := hmac.New(sha256.New, []byte("right"))
	mac.Write(record)
	outbox, aside := filepath.Join(config.Spool, "outbox"), filepath.Join(config.Spool, "set-aside")
	fixture.Must(t, errors.Join(os.Mkdir(outbox, 0o777), os.Mkdir(aside, 0o777)))
	fixture.Must(t, os.WriteFile(filepath.Join(outbox, fmt.Sprintf("own.%x.ev", mac.Sum(nil)[:16])), record, 0o666))
	const forged = 1000 // as many as a host's own spool sets aside
	for i := range forged {
		fixture.Must(t, os.WriteFile(filepath.Join(aside, fmt.Sprintf("%d.ev", i)), record, 0o666))
	}
	config.ExitWhenIdle = time.Millisecond
	for _, key := range []string{"wrong", "right"} {
		config.Key = []byte(key)
		fixture.Must(t, agent.Run(t.Context(), config))
	}
	if shipped.Load() == 0 || fixture.Count(outbox) != 0 || fixture.Count(aside) != forged {
		t.Errorf("%d shipped, %d left, %d set aside", shipped.Load(), fixture.Count(outbox), fixture.Count(aside))
	}
}

func TestRecordsOutlastAnOutageAndThenTheAgentLeaves(t *testing.T) {
	var calls atomic.Int32
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		switch n := calls.Add(1); {
		case n < 8:
			return nil, errors.New("down")
		case n == 8:
			return &api.SubmitResponse{}, nil // no receipts
		}
		return all(api.Receipt_settled, request), nil
	})
	config.ExitWhenIdle = time.Millisecond
	fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)...)
	<-start(t, config)
	if left := fixture.Count(config.Spool, "outbox"); left > 0 || calls.Load() < 9 {
		t.Errorf("left after %d calls, with %d records in the spool", calls.Load(), left)
	}
}

func TestAnIdleAgentLeavesHeldRecordsInTheSpool(t *testing.T) {
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		return all(api.Receipt_held, request), nil
	})
	config.ExitWhenIdle = time.Millisecond
	fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
	<-start(t, config)
	if left := fixture.Count(config.Spool, "outbox"); left != 1 {
		t.Errorf("%d records are left", left)
	}
}

func TestABacklogGoesInSmallCallsUntilTheServiceKeepsUp(t *testing.T) {
	var sizes []int
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		if len(request.Records) > 0 {
			if sizes = append(sizes, len(request.Records)); len(sizes) == 3 {
				return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("busy"))
			}
		}
		return all(api.Receipt_settled, request), nil
	})
	config.ExitWhenIdle = time.Millisecond
	for step := range uint32(60) {
		fixture.Spool(t, config.Spool, fixture.Reports("run", step, pb.Grade_clean, &pb.Checkpoint{Path: strings.Repeat("/", 10_000)})[0])
	}
	<-start(t, config)
	if len(sizes) < 5 || slices.Max(sizes[:2]) > 8 || sizes[3] > 4 || slices.Max(sizes) <= 8 || fixture.Count(config.Spool, "outbox") > 0 {
		t.Errorf("the calls had %v records", sizes)
	}
}

func TestNamedChipsAreSentOnceAndKept(t *testing.T) {
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		response := all(api.Receipt_settled, request)
		response.NamedVersion, response.Feedback = "1", &pb.Feedback{Named: []string{"serial"}}
		if request.NamedVersion == "1" {
			response.Feedback = &pb.Feedback{Pinned: []string{"/later"}}
		}
		return response, nil
	})
	fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
	start(t, config)
	fixture.Eventually(t, "the later feedback still lists the chip", func() bool {
		data, _ := os.ReadFile(filepath.Join(config.Spool, "runs", "run.json"))
		return strings.Contains(string(data), "/later") && strings.Contains(string(data), "serial")
	})
}

func TestOneAgentKeepsFeedbackFreshWithoutNewRecords(t *testing.T) {
	var pinned atomic.Value
	config := scripted(t, func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
		return &api.SubmitResponse{Feedback: &pb.Feedback{Pinned: []string{pinned.Load().(string)}}}, nil
	})
	path := filepath.Join(config.Spool, "runs", "run.json")
	fixture.Must(t, errors.Join(os.Mkdir(filepath.Dir(path), 0o777), os.WriteFile(path, []byte("{}"), 0o666)))
	pinned.Store("/first")
	start(t, config)
	for _, want := range []string{"/first", "/second"} {
		pinned.Store(want)
		fixture.Eventually(t, want+" is pinned", func() bool {
			data, _ := os.ReadFile(path)
			return strings.Contains(string(data), want)
		})
	}
	if err := agent.Run(t.Context(), config); !errors.Is(err, agent.ErrRunning) {
		t.Errorf("a second agent: %v", err)
	}
}
