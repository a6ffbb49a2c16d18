package network

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func newNetwork(t *testing.T) *Network {
	n := New(rand.New(rand.NewPCG(1, 2)))
	t.Cleanup(n.Close)
	return n
}

func TestACutStopsOneDirectionOfOneLink(t *testing.T) {
	n, heard := newNetwork(t), make(chan string, 9)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { heard <- r.URL.Path }))
	defer server.Close()
	port := server.Listener.Addr().String()
	peers, err := n.ProxyPeers([]string{"n0", "n1", "n2"}, []string{port, port, port}, func([]byte) {})
	if err != nil {
		t.Fatal(err)
	}
	send := func(from, to int) <-chan error {
		request, _ := http.NewRequestWithContext(t.Context(), "GET", fmt.Sprintf("http://%s/%d-%d", peers.Addresses[to], from, to), nil)
		request.Header.Set("X-PeerURLs", "http://"+peers.Addresses[from])
		request.Close = true
		answered := make(chan error, 1)
		go func() {
			_, err := http.DefaultTransport.RoundTrip(request)
			answered <- err
		}()
		return answered
	}

	heal := n.Add(Fault{Cut: true, On: func(from, to string) bool { return from == "n0" && to == "n1" }})
	unheard, unanswered := send(0, 1), send(1, 0)
	if got := <-heard; got != "/1-0" {
		t.Fatalf("%s crossed the cut", got)
	}
	if err, got := <-send(2, 1), <-heard; err != nil || got != "/2-1" {
		t.Fatalf("another link: %v, %s", err, got)
	}
	select {
	case <-heard:
		t.Fatal("a request crossed the cut")
	case <-unanswered:
		t.Fatal("an answer crossed the cut")
	case <-time.After(200 * time.Millisecond):
	}
	heal()
	if a, b := <-unheard, <-unanswered; a != nil || b != nil {
		t.Fatal("after the heal:", a, b)
	}
}

type settler struct {
	apiconnect.AuditClient
	records atomic.Int64
}

func (s *settler) Submit(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	response := &api.SubmitResponse{}
	for range request.Records {
		s.records.Add(1)
		response.Receipts = append(response.Receipts, &api.Receipt{Outcome: api.Receipt_settled})
	}
	return response, nil
}

func TestDroppedEvidenceIsNeitherDeliveredNorSettled(t *testing.T) {
	n, node := newNetwork(t), &settler{}
	uplink, err := n.ProxyAgent("h0", []string{"n0"}, []apiconnect.AuditClient{node})
	if err != nil {
		t.Fatal(err)
	}
	n.Add(Fault{On: func(_, _ string) bool { return true }, Drop: func(e *pb.Evidence) bool { return e.Run == "drop" }})
	request := &api.SubmitRequest{}
	for _, run := range []string{"drop", "keep", "drop"} {
		record, _ := proto.Marshal(&pb.Evidence{Run: run})
		request.Records = append(request.Records, record)
	}
	response, err := client.Node(uplink.Addresses[0]).Submit(t.Context(), request)
	var outcomes []api.Receipt_Outcome
	for _, receipt := range response.GetReceipts() {
		outcomes = append(outcomes, receipt.Outcome)
	}
	sent := uplink.Sent(func(*pb.Evidence) bool { return true })
	if got := fmt.Sprint(outcomes, node.records.Load(), len(sent), err); got != "[held settled held] 1 1 <nil>" {
		t.Error(got)
	}
}
