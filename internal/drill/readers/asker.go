package readers

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Timeout is how long a client waits for an answer.
const Timeout = 3 * time.Second

// Asker is one client that asks one node about one run, and writes the answers to the history. It must be
// used from one goroutine and, unless Repeat is 0, for only one kind of query.
type Asker struct {
	Client, Node string
	Conn         apiconnect.AuditClient
	Run          scenario.Run
	History      *history.Writer
	Final        bool
	// Repeat is the least time between two records of the same answer.
	Repeat time.Duration

	last     proto.Message
	failed   bool
	recorded time.Time
}

// shortBodyBytes is the size above which an unchanged answer's body is left out of the history.
const shortBodyBytes = 1024

// NewestClean asks for the resume point at the grade that the run accepts. A drill must go on after a naming with
// nobody there to verify, so it accepts a doubtful checkpoint, though not a withdrawn one.
func (a *Asker) NewestClean(ctx context.Context) (*api.NewestCleanResponse, error) {
	return ask(ctx, a, "newest_clean", func(ctx context.Context) (*api.NewestCleanResponse, error) {
		return a.Conn.NewestClean(ctx, &api.NewestCleanRequest{Run: a.Run.ID, Accept: pb.Grade(pb.Grade_value[a.Run.Accept]), AcceptDoubtful: true})
	})
}

// Recommended asks for the resume point as a user does by default, accepting nothing.
func (a *Asker) Recommended(ctx context.Context) (*api.NewestCleanResponse, error) {
	return ask(ctx, a, "recommended", func(ctx context.Context) (*api.NewestCleanResponse, error) {
		return a.Conn.NewestClean(ctx, &api.NewestCleanRequest{Run: a.Run.ID})
	})
}

// Verdicts asks for all pages of the run's verdicts.
func (a *Asker) Verdicts(ctx context.Context) (*api.VerdictsResponse, error) {
	return ask(ctx, a, "verdicts", func(ctx context.Context) (*api.VerdictsResponse, error) {
		return client.AllVerdicts(ctx, a.Run.ID, a.Conn.Verdicts)
	})
}

func ask[Response proto.Message](ctx context.Context, a *Asker, query string, call func(context.Context) (Response, error)) (Response, error) {
	r := history.Record{Kind: "answer", Sent: a.History.Now(), Client: a.Client, Node: a.Node, Query: query, Run: a.Run.ID, Final: a.Final}
	limited, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	response, err := call(limited)
	same := a.failed
	if err == nil {
		same = !a.failed && proto.Equal(response, a.last)
	}
	if same && time.Since(a.recorded) < a.Repeat || ctx.Err() == context.Canceled {
		return response, err
	}
	a.last, a.failed, a.recorded = response, err != nil, time.Now()
	if err == nil && (!same || a.Final || proto.Size(response) <= shortBodyBytes) {
		r.Body, err = api.JSON(response)
	}
	if err != nil {
		r.Error = err.Error()
	}
	a.History.Add(r)
	return response, err
}
