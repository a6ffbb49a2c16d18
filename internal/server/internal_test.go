package server

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
)

func TestADeposedWriterLearnsWhatCameFirstAndAppliesNothingOfItsOwn(t *testing.T) {
	t.Parallel()
	l, err := ledger.Open(t.Context(), ledger.Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	fixture.Must(t, err)
	t.Cleanup(l.Close)
	fixture.Eventually(t, "the ledger is ready", func() bool { return l.Status().Ready })
	var applied [2][]string
	var writers [2]stream[*api.FileCheck]
	for i := range writers {
		writers[i].ledger, writers[i].name = l, "stream"
		writers[i].apply = func(m *api.FileCheck) { applied[i] = append(applied[i], m.Id) }
	}
	write := func(i int, id string) error {
		return writers[i].append(t.Context(), writers[i].end(), []*api.FileCheck{{Id: id}})
	}
	fixture.Must(t, write(0, "first"))
	if err := write(1, "contradiction"); !errors.Is(err, ledger.ErrConflict) {
		t.Fatal(err)
	}
	fixture.Must(t, write(1, "second"))
	fixture.Must(t, writers[0].readUpTo(t.Context(), writers[1].end()))
	for _, got := range applied {
		if !slices.Equal(got, []string{"first", "second"}) {
			t.Error(got)
		}
	}
	if err := writers[0].readUpTo(t.Context(), ledger.Head{Seq: 2}); !errors.Is(err, errDiverged) {
		t.Errorf("another history went unnoticed: %v", err)
	}
	fixture.Must(t, writers[0].readUpTo(t.Context(), ledger.Head{Seq: 1}))
	writers[0].head.Seq++
	if err := writers[0].readUpTo(t.Context(), writers[1].end()); !errors.Is(err, errDiverged) {
		t.Errorf("a shorter history went unnoticed: %v", err)
	}
}

func TestAReaderThatNeverReadsIsDropped(t *testing.T) {
	t.Parallel()
	dropped := make(chan struct{})
	web := httptest.NewServer(dropSlowReaders(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for event := make([]byte, 1<<16); ; {
			if _, err := w.Write(event); err != nil {
				close(dropped)
				return
			}
		}
	})))
	defer web.Close()
	conn, err := net.Dial("tcp", web.Listener.Addr().String())
	fixture.Must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
	select {
	case <-dropped:
	case <-time.After(6 * watchWriteTimeout):
		t.Error("it still holds the node's attention")
	}
}
