package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/embedded"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/notes"
)

const defaultAddress = "127.0.0.1:7300"

// Exit codes of the commands that ask the service, besides 0 and exitUsage.
const (
	exitFinding     = 1 // the answer calls for action, as when a chip is named
	exitUnreachable = 3
	exitUnknownRun  = 4
	exitStale       = 5
)

const exitCodesHelp = `
  2  bad usage, or several runs have that name
  3  no node of the service answered
  4  the service does not know the run
  5  the answer was printed, but is stale: no node could reach a majority or the storage, or the run has left that service`

const runHelp = `

RUN is the run's name, its full name NAME@ID, or its folder (any path with a slash in it).
Scripts should give the folder, because another job may take the same name.
A job that was given no service has its own, and only its folder leads to that.`

// serviceAddresses adds --service to cmd. The function that it returns gives the flag's value, or the
// default.
func serviceAddresses(cmd *cobra.Command) func() string {
	service := cmd.Flags().String("service", "", "the service's nodes, as HOST:PORT,... (default $REPLAYAUDIT_SERVICE, or "+defaultAddress+")")
	return func() string { return cmp.Or(*service, os.Getenv("REPLAYAUDIT_SERVICE"), defaultAddress) }
}

// serviceFlag adds --service to cmd. The function that it returns makes a client of those nodes.
func serviceFlag(cmd *cobra.Command) func() (*client.Client, error) {
	addresses := serviceAddresses(cmd)
	return func() (*client.Client, error) { return client.NewAs(ownCredential, addresses()) }
}

// query is what the commands that ask the service have in common.
type query struct {
	service  *client.Client
	json     bool
	timeout  time.Duration
	out, err io.Writer
	// folder is the RUN argument, if that was given as a folder.
	folder string
	// ownService is the folder whose embedded service is asked, if one is.
	ownService string
	access     *embedded.Access
	// atStep, if set, is the last step whose checkpoint is wanted.
	atStep *uint32
	listed branches
}

// addQuery adds to root a command that queries the service. It gives cmd the shared flags and help. If the
// first argument is a RUN given as a folder, it resolves that to the run's name before calling run, and
// starts the run's embedded service if it has one.
func addQuery(cmd *cobra.Command, run func(ctx context.Context, q *query, args []string) error) {
	q, addresses := &query{}, serviceAddresses(cmd)
	cmd.Flag("service").Usage += ", or the folder of a run that has its own"
	takesRun := strings.Contains(cmd.Use, "RUN")
	if cmd.Long += exitCodesHelp; takesRun {
		cmd.Long += runHelp
	}
	// For scripts; off, as people read text. Gain not measured; no journal entry.
	cmd.Flags().BoolVar(&q.json, "json", false, "print the API's JSON")
	cmd.Flags().DurationVar(&q.timeout, "timeout", 5*time.Second, "how long to wait for an answer that is up to date")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		q.out, q.err = cmd.OutOrStdout(), cmd.ErrOrStderr()
		service := addresses()
		noService := !cmd.Flags().Changed("service") && os.Getenv("REPLAYAUDIT_SERVICE") == ""
		if takesRun && len(args) > 0 {
			if inside := identity.AuditFolder(args[0]); inside != args[0] && (strings.Contains(args[0], "/") || noService && embedded.Exists(inside)) {
				args[0] = inside
			}
		}
		byFolder := takesRun && len(args) > 0 && strings.Contains(args[0], "/")
		if byFolder && embedded.Exists(args[0]) && (noService || !cmd.Flags().Changed("service") && q.isUnknownTo(cmd.Context(), service, args[0])) {
			if err := formerService(args[0]); err != nil && cmd.Name() == "verify" {
				return err
			}
			service = args[0]
			os.Unsetenv("REPLAYAUDIT_SERVICE") // A verifier's job must report there too.
		}
		if strings.Contains(service, "/") && embedded.Exists(service) {
			slog.SetLogLoggerLevel(slog.LevelError)
			if q.access, err = embedded.Reach(cmd.Context(), service, q.timeout, q.err); err != nil {
				return ownServiceError(err)
			}
			defer q.access.Close()
			q.service, q.ownService = embedded.Client(service), service
		} else if q.service, err = client.NewAs(ownCredential, service); err != nil {
			return err
		}
		if byFolder {
			q.folder = args[0]
			if args[0], err = q.runIn(cmd.Context(), args[0]); err != nil {
				return err
			}
		}
		err = run(cmd.Context(), q, args)
		if q.ownService != "" && !cmd.Flags().Changed("service") && slices.Contains(reportsOnARun, cmd.Name()) {
			return cmp.Or(formerService(q.ownService), err)
		}
		return err
	}
	root.AddCommand(cmd)
}

// reportsOnARun are the commands that are about how a run stands now. resume and verify refuse beforehand.
var reportsOnARun = []string{"status", "verdicts", "checkpoints", "end"}

// formerService returns an error unless a folder's own service is still that of its run.
func formerService(folder string) error {
	if left, err := notes.LeftOwnService(folder); err != nil {
		return exitError{exitStale, fmt.Errorf("cannot tell whether the run has gone on under a shared service: %w", err)}
	} else if left {
		return exitError{exitStale, errors.New("the run has gone on under a shared service, so its own is out of date; " +
			"set REPLAYAUDIT_SERVICE, or browse to one of that service's nodes")}
	}
	return nil
}

// isUnknownTo reports whether a shared service is sure not to know the run in a folder, which has not left its own.
func (q *query) isUnknownTo(ctx context.Context, service, folder string) bool {
	label, unlabelled := identity.ReadLabel(folder)
	left, unread := notes.LeftOwnService(folder)
	shared, err := client.NewAs(ownCredential, service)
	if left || cmp.Or(unlabelled, unread, err) != nil {
		return false
	}
	_, err = ask(ctx, &query{service: shared, timeout: q.timeout}, apiconnect.AuditClient.Status, &api.StatusRequest{Run: label.Run})
	return exitsWith(err, exitUnknownRun)
}

func ownServiceError(err error) error {
	return exitError{exitUnreachable, fmt.Errorf("the run's own service did not answer: %w", err)}
}

// runIn returns the name of the run that a folder belongs to.
func (q *query) runIn(ctx context.Context, folder string) (string, error) {
	run, err := client.RunIn(folder, func(request *api.StatusRequest) (*api.StatusResponse, error) {
		return ask(ctx, q, apiconnect.AuditClient.Status, request)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", exitError{exitUnknownRun, fmt.Errorf("no run has begun in %s: %w", folder, err)}
	}
	return run, err
}

// ask calls the service, and retries until the timeout so that a script gets through an election. After the
// timeout it returns a stale answer if it got one.
func ask[Request, Response any](outer context.Context, q *query,
	method func(apiconnect.AuditClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(outer, q.timeout)
	defer cancel()
	var stale *Response
	var failure error
	for {
		response, err := client.Call(ctx, q.service, method, request)
		switch code := connect.CodeOf(err); {
		case err == nil && !client.IsStale(response):
			return response, nil
		case err == nil:
			stale = response
		case code == connect.CodeNotFound:
			return nil, exitError{exitUnknownRun, fmt.Errorf("%s; 'replayaudit status' lists the runs", client.Message(err))}
		case code == connect.CodeInvalidArgument, code == connect.CodePermissionDenied, code == connect.CodeFailedPrecondition:
			return nil, exitError{exitUsage, fmt.Errorf("%s", client.Message(err))}
		case failure == nil || ctx.Err() == nil:
			failure = err
		}
		// A run's own service moves when the process that ran it ends. Its start is not part of the timeout.
		if q.access != nil && err != nil && ctx.Err() == nil {
			if moved, err := q.access.Await(); err != nil {
				return nil, ownServiceError(err)
			} else if moved {
				return ask(outer, q, method, request)
			}
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			if stale != nil {
				return stale, nil
			}
			return nil, exitError{exitUnreachable, fmt.Errorf(
				"the service did not answer (%s); start it with 'replayaudit serve', or give its address with --service and, if it has TLS, a --credential", client.Message(failure))}
		}
	}
}

// answer is a response of the service.
type answer interface {
	proto.Message
	GetStale() bool
}

// print shows an answer, as JSON or by calling forPeople, and returns the error that sets the exit code.
// finding is the error for an answer that calls for action, or nil. A stale answer overrides it.
func (q *query) print(a answer, forPeople func(), finding error) error {
	if q.json {
		data, err := api.JSON(a)
		var indented bytes.Buffer
		if err = cmp.Or(err, json.Indent(&indented, data, "", "  ")); err != nil {
			return err
		}
		fmt.Fprintln(q.out, indented.String())
	} else {
		forPeople()
	}
	if client.IsStale(a) {
		return exitError{exitStale, fmt.Errorf("this answer may be out of date; 'replayaudit status' says why")}
	}
	return finding
}

// findingIf returns the error for exit code 1 if found is true, and otherwise nil.
func findingIf(found bool) error {
	if found {
		return exitError{code: exitFinding}
	}
	return nil
}

func oneRun(cmd *cobra.Command, args []string) error {
	if len(args) != 1 {
		return fmt.Errorf("%s takes the name of one run; 'replayaudit status' lists them", cmd.Name())
	}
	return nil
}
