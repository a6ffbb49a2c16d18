package drill

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// scribe has the service's own judge write a run's further entries in this process, which is six times as fast.
type scribe struct {
	mu     sync.Mutex
	stream string
	judge  *judge.Judge
	added  []ledger.Addition
}

func (s *scribe) add(stream string, m proto.Message) error {
	data, err := proto.Marshal(m)
	s.added = append(s.added, ledger.Addition{Stream: stream, Data: data})
	return err
}

func (s *scribe) Submit(_ context.Context, request *api.SubmitRequest, mustSettle bool) error {
	records := make([]*pb.Evidence, len(request.Records))
	for i, record := range request.Records {
		records[i] = &pb.Evidence{}
		if err := proto.Unmarshal(record, records[i]); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(records) > 0 {
		for _, e := range records {
			if err := s.judge.Submit(e); err != nil {
				return err
			}
		}
		for entries := s.judge.Propose(); len(entries) > 0; entries = s.judge.Propose() {
			for _, e := range entries {
				e.Time = timestamppb.Now()
				if err := s.add(s.stream, e); err != nil {
					return err
				}
				s.judge.Apply(e)
			}
		}
		records = slices.DeleteFunc(records, func(e *pb.Evidence) bool { return !mustSettle || s.judge.Settled(e) })
	}
	return nil
}

func (s *scribe) Repair(_ context.Context, serial string) error {
	repair := &api.Repair{Machine: serial, Note: "swapped", Time: timestamppb.Now(), OnlyListed: true}
	for _, v := range s.judge.Verdicts() {
		if v.Serial == serial {
			repair.Verdicts = append(repair.Verdicts, v.Id)
			s.judge.Repair(v.Id)
		}
	}
	for _, each := range s.judge.Suspicions() {
		if each.Suspects[0].Serial == serial {
			repair.Suspicions = append(repair.Suspicions, each.ID)
		}
	}
	return s.add("repairs", repair)
}

// skipTo brings the only job to so many starts by way of a scribe, and restores the nodes from a backup with its entries.
func (r *rig) skipTo(starts int) {
	remote, err := ledger.NewRemote(r.cluster.nodes[r.leader()].address, nil)
	fixture.Must(r.T, err)
	body, err := remote.Backup(r.Context())
	fixture.Must(r.T, err)
	defer body.Close()
	backup, err := io.ReadAll(body)
	fixture.Must(r.T, err)
	s := &scribe{}
	fixture.Must(r.T, ledger.ReadBackup(bytes.NewReader(backup), func(stream string, e ledger.Entry) error {
		run, isRun := strings.CutPrefix(stream, "run/")
		if !isRun {
			return nil
		} else if s.judge == nil {
			s.stream, s.judge = stream, judge.New(run, nil)
			s.judge.AllowDifferences(true)
			s.judge.WorkOutDoubtsLazily()
		}
		entry := &pb.Entry{}
		err := proto.Unmarshal(e.Data, entry)
		s.judge.Apply(entry)
		return err
	}))
	r.restartInto(s, starts, true)
	var ups []func()
	for _, n := range r.cluster.nodes {
		ups = append(ups, n.Down())
		fixture.Must(r.T, os.RemoveAll(n.dir))
	}
	fixture.Must(r.T, ledger.Restore(filepath.Join(r.cluster.nodes[0].dir, "ledger"), bytes.NewReader(backup), s.added...))
	for _, up := range ups {
		up()
	}
	for _, n := range r.cluster.nodes {
		r.until(n.name+" has the restored ledger", func() bool {
			hello, _ := n.conn.Hello(r.Context(), &api.HelloRequest{})
			return hello.GetProblem() == "" && hello.GetAgreedRules() > 0
		})
	}
}
