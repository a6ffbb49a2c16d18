package ledger

import (
	"errors"
	"testing"
	"time"
)

func openAlone(t testing.TB, cfg Config) *Ledger {
	t.Helper()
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

func TestAppendIsFencedOnTheHead(t *testing.T) {
	l, ctx := openAlone(t, Config{Dir: t.TempDir()}), t.Context()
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
