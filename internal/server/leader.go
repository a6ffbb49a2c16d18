package server

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/ledger"
)

// forwardTimeout is how long a submission waits for a leader, so that it is judged as soon as an election
// ends.
const forwardTimeout = 10 * time.Second

// leadConfirmedFor is far less than the others wait for a silent leader before they elect another.
const leadConfirmedFor = 100 * time.Millisecond

// leader is the ledger's leader, which is also the node that judges, as far as this node knows.
type leader struct {
	ledger.Peer
	here  bool // this node is the leader
	since time.Time
	// upToDate says that this node, as the leader, has read all that was acknowledged before it led.
	upToDate atomic.Bool
	// confirmedAt is when this node last asked a majority, and found that it leads.
	confirmedAt atomic.Pointer[time.Time]
	// client is nil if the leader is this node, or if there is none.
	client apiconnect.AuditClient
	// ctx is cancelled when this node learns of another leader.
	ctx    context.Context
	cancel context.CancelFunc
}

// trackLeader keeps s.leader up to date.
func (s *server) trackLeader(ctx context.Context) {
	for {
		changed := s.ledger.Changed()
		if peer := s.ledger.Status().Leader; peer != s.leader.Load().Peer {
			s.Log.Info("the judging node has changed", "node", peer.Name)
			s.setLeader(peer)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) setLeader(peer ledger.Peer) {
	l := &leader{Peer: peer, here: peer.Name == s.ledger.Status().Name, since: time.Now()}
	l.ctx, l.cancel = context.WithCancel(s.alive)
	if peer.Name != "" && !l.here {
		l.client = apiconnect.NewAuditClient(s.ledger.PeerClient(), s.ledger.PeerURL(peer), connect.WithAcceptCompression("gzip", nil, nil))
	}
	if old := s.leader.Swap(l); old != nil {
		old.cancel()
	}
}

// mustStillLead fails if another node may have led since l began. One that wakes from a pause has not heard of that yet.
func (s *server) mustStillLead(ctx context.Context, l *leader) error {
	now := time.Now()
	if at := l.confirmedAt.Load(); at != nil && now.Sub(*at) < leadConfirmedFor {
		return nil
	}
	if err := s.ledger.ConfirmLead(ctx); err != nil {
		return unavailable("%w", err)
	}
	l.confirmedAt.Store(&now)
	return nil
}

// Submit implements the API. It checks the caller, and then judges the evidence here or forwards it to the
// leader, retrying through an election.
func (s *server) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	if err := cmp.Or(s.checkMember(request), s.mustBeCaughtUp()); err != nil {
		return nil, err
	}
	if !isUrgent(request) {
		if wait := s.admission.enter(time.Now(), request.Run, len(request.Records) > 0); wait > 0 {
			s.shedCalls.Add(1)
			return nil, api.Busy(wait)
		}
		defer s.admission.leave()
	}
	if err := s.lists.restore(request); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkIntact(request), checkSender(ctx, request)); err != nil {
		return nil, err
	}
	caller, _ := credential.Caller(ctx)
	request.Host = caller.Name
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	for pause := retryPause; ; pause = min(2*pause, time.Second) {
		l := s.leader.Load()
		response, err := s.submitTo(ctx, l, request)
		if err == nil {
			response.PauseS = s.admission.pause(time.Now()).Seconds()
		}
		if code := connect.CodeOf(err); err == nil || code == connect.CodeInvalidArgument || code == connect.CodeResourceExhausted {
			return response, err
		}
		select {
		case <-l.ctx.Done():
			if s.alive.Err() != nil {
				return nil, unavailable("this node is stopping")
			}
			// Retry soon: a new leader may refuse the first try because it does not yet know that it won.
			pause = retryPause / 4
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, unavailable("nobody can judge now: %s", client.Message(err))
		}
	}
}

// submitTo sends a request to leader l. It gives up when the leader changes, because a paused one would never
// answer.
func (s *server) submitTo(ctx context.Context, l *leader, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	switch {
	case l.here:
		return s.submitHere(ctx, request)
	case l.client == nil:
		return nil, errors.New(s.problem())
	}
	leave, err := s.forwards.enter(ctx, request.Run, proto.Size(request))
	if err != nil {
		return nil, err
	}
	defer leave()
	return l.client.Submit(ctx, request)
}
