package ledger

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// onlyErrors is for etcd in the test's own process: it logs why it exits, and then does.
var onlyErrors = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))

func openReady(t testing.TB, cfg Config) *Ledger {
	t.Helper()
	cfg.Log = onlyErrors
	l, err := Open(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	for changed := l.Changed(); !l.Status().Ready; changed = l.Changed() {
		select {
		case <-changed:
		case <-time.After(time.Minute):
			t.Fatal(l.Status().Reason)
		}
	}
	return l
}

// mustAppend repeats an append that got no answer in time, as callers must, until it has taken effect.
func mustAppend(t testing.TB, l *Ledger, stream string, after Head, entries ...[]byte) Head {
	t.Helper()
	want := after
	for _, data := range entries {
		want = want.Next(stream, data)
	}
	eventually(t, "an append", func() bool {
		head, err := l.Append(t.Context(), stream, after, entries...)
		if err != nil {
			head, _ = l.Head(t.Context(), stream)
		}
		return head == want
	})
	return want
}

func TestAppendIsFencedOnTheHead(t *testing.T) {
	l, ctx := openReady(t, Config{Dir: t.TempDir()}), t.Context()
	first, err := l.Append(ctx, "run", Head{}, []byte("a"), []byte("b"))
	if err != nil {
		t.Fatal(err)
	}
	for _, stale := range []Head{{}, {Seq: 2}, {Seq: 1, Hash: first.Hash}} {
		if _, err := l.Append(ctx, "run", stale, []byte("x")); !errors.Is(err, ErrConflict) {
			t.Errorf("after %v: got %v, want a conflict", stale, err)
		}
	}
	before, _ := l.Barrier(ctx)
	other, _ := l.Append(ctx, "run/other", Head{}, []byte("c"))
	if page, err := l.Read(ctx, "run", 2, 0); err != nil || len(page) != 1 || page[0].Head != first || string(page[0].Data) != "b" {
		t.Errorf("read %v, %v", page, err)
	}
	if grown, now, err := l.Streams(ctx, before); err != nil || now <= before || len(grown) != 1 || grown[0] != (Stream{"run/other", other}) {
		t.Errorf("streams %v at %d, %v", grown, now, err)
	}
}

func TestRevisionsGrowAcrossAColdStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := openReady(t, Config{Dir: dir})
	heads := fill(t, l, 50, 1)
	before, _ := l.Barrier(t.Context())
	l.Close()

	l = openReady(t, Config{Dir: dir})
	changed := l.Changed()
	head, err := l.Append(t.Context(), "s0", heads["s0"], []byte("more"))
	must(err)
	<-changed
	if grown, now, err := l.Streams(t.Context(), before); err != nil || now <= before || !slices.Contains(grown, Stream{"s0", head}) {
		t.Errorf("streams %v at %d after %d, %v", grown, now, before, err)
	}
}

func TestTheLedgerKeepsToItsLimits(t *testing.T) {
	t.Parallel()
	l, ctx := openReady(t, Config{Dir: t.TempDir(), QuotaBytes: MaxAppendBytes + 1<<20}), t.Context()
	largest := slices.Repeat([][]byte{make([]byte, MaxAppendBytes/MaxAppendEntries)}, MaxAppendEntries)
	name := strings.Repeat("x", maxNameBytes)
	for stream, entries := range map[string][][]byte{
		"": {nil}, rosterStream: {nil}, "a\x00": {nil}, name + "x": {nil},
		"none": {}, "many": append(largest, nil), "large": {make([]byte, MaxAppendBytes+1)},
	} {
		if _, err := l.Append(ctx, stream, Head{}, entries...); !errors.Is(err, ErrInvalid) {
			t.Errorf("%.20q: got %v", stream, err)
		}
	}
	head := mustAppend(t, l, name, Head{}, largest...)
	l.runningMember().etcd.Server().Backend().ForceCommit()
	if _, err := l.Append(ctx, name, head, largest...); !errors.Is(err, ErrFull) {
		t.Errorf("beyond the quota: got %v", err)
	}
	if page, err := l.Read(ctx, name, 1000, 0); err != nil || len(page) != 25 {
		t.Errorf("a full ledger read %d entries, %v", len(page), err)
	}
	if err := l.disk.checkRoom(1 << 60); !errors.Is(err, ErrFull) {
		t.Errorf("beyond the disk: got %v", err)
	}
}
