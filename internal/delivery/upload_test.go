package delivery

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/storage/storagetest"
)

func TestADeliveryToAStoreIsWholeOrHasNoCertificateAndCanBeRepeated(t *testing.T) {
	b := storagetest.New(t)
	out := b.URL + "/model"
	b.RefuseEachInTurn(t, func(refused func() string) {
		d, err := Begin(out)
		if err == nil {
			_, c := drafted(t, t.TempDir())
			fixture.Must(t, write(d.Path+"/model.safetensors", "weights"))
			_, err = d.Publish(t.Context(), c, sound)
			d.Close()
		}
		if err != nil && refused() == "" {
			t.Fatal(err)
		}
		b.Trouble(nil)
		b.Advance(time.Minute)
		if _, _, unchecked := Check(out); err == nil && unchecked != nil || unchecked != nil && !storage.IsAbsent(unchecked) {
			t.Errorf("with %q refused: %v, and then %v", refused(), err, unchecked)
		}
		if err != nil {
			d, c := drafted(t, out)
			_, err = d.Publish(t.Context(), c, sound)
			d.Close()
			fixture.Must(t, err)
		}
		fixture.Must(t, storage.RemoveAll(out))
	})
}

func TestADeliveryToAStoreOverwritesNothingAndHeedsALateDoubt(t *testing.T) {
	b := storagetest.New(t)
	fixture.Must(t, storage.WriteFile(b.URL+"/used/notes", nil))
	d, c := drafted(t, b.URL+"/model")
	defer d.Close()
	for out, want := range map[string]string{"/used": "in use", "/used/notes": "in use", "": "whole bucket", "/model": "under way"} {
		if _, err := Begin(b.URL + out); err == nil || !strings.Contains(err.Error(), want) {
			t.Error(out, err)
		}
	}
	inDoubt := errors.New("in doubt")
	_, err := d.Publish(t.Context(), c, func() error {
		if _, err := storage.Stat(d.Out + "/model.safetensors"); err == nil {
			return inDoubt
		}
		return nil
	})
	if _, left := storage.Stat(d.Out); err != inDoubt || !storage.IsAbsent(left) {
		t.Error(err, left)
	}
}
