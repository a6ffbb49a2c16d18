package delivery

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

func sound() error { return nil }

func write(path, text string) error { return os.WriteFile(path, []byte(text), 0o666) }

func drafted(t *testing.T, out string) (*Draft, *Certificate) {
	t.Helper()
	d, err := Begin(out)
	fixture.Must(t, err)
	fixture.Must(t, write(filepath.Join(d.Path, "model.safetensors"), "weights"))
	digest, _ := digestOf(filepath.Join(d.Path, "model.safetensors"))
	return d, &Certificate{Grade: "screened", Files: map[string]string{"model.safetensors": digest}}
}

func TestAnyChangeButAHiddenFileFailsTheCheck(t *testing.T) {
	for name, text := range map[string]string{
		"model.safetensors": "Weights", "pytorch_model.bin": "", "more/x": "", SumsName: "", CertificateName: "regraded", ".gitattributes": "",
	} {
		out := t.TempDir()
		d, c := drafted(t, out)
		digest, err := publish(d, c, sound)
		d.Close()
		if _, found, unchecked := Check(out); errors.Join(err, unchecked) != nil || found != digest {
			t.Fatal(err, unchecked)
		}
		path := filepath.Join(out, name)
		if data, _ := os.ReadFile(path); text == "regraded" {
			text = strings.Replace(string(data), "screened", "clean", 1)
		}
		fixture.Must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), write(path, text)))
		if _, _, err := Check(out); (err == nil) != (name == ".gitattributes") {
			t.Error(name, err)
		}
	}
}

func TestADeliveryThatIsCutShortLeavesNothingThatPasses(t *testing.T) {
	for name, spoil := range map[string]func(*Draft) error{
		"a late doubt": func(*Draft) error { return errors.New("in doubt") },
		"a torn file":  func(d *Draft) error { return os.Truncate(filepath.Join(d.Path, "model.safetensors"), 1) },
		"a full disk":  func(d *Draft) error { return os.Symlink("/dev/full", filepath.Join(d.Path, SumsName)) },
	} {
		out := filepath.Join(t.TempDir(), "model")
		d, c := drafted(t, out)
		_, err := publish(d, c, func() error { return spoil(d) })
		if _, _, unchecked := Check(d.Path); err == nil || unchecked == nil || errors.Is(err, syscall.ENOSPC) != (name == "a full disk") {
			t.Error(name, err, unchecked)
		}
		d.Close()
		if left, _ := os.ReadDir(filepath.Dir(out)); len(left) > 0 {
			t.Error(name, left)
		}
	}
}

func TestADeliveryTakesOverOnlyADeadDraftAndOverwritesNothing(t *testing.T) {
	out := filepath.Join(t.TempDir(), "model")
	killed, _ := drafted(t, out)
	fixture.Must(t, write(filepath.Join(killed.Path, "left"), ""))
	if _, err := Begin(out); err == nil {
		t.Error("two deliveries share a draft")
	}
	killed.Lock.Close()
	d, c := drafted(t, out)
	card, weights := filepath.Join(t.TempDir(), "README.md"), filepath.Join(t.TempDir(), "other.safetensors")
	fixture.Must(t, errors.Join(write(card, "card"), write(weights, ""), d.Add(c, card)))
	if d.Add(c, weights) == nil {
		t.Error("weights without a grade were added")
	}
	_, err := publish(d, c, sound)
	fixture.Must(t, err)
	d.Close()
	if _, err := Begin(out); err == nil {
		t.Error("a delivery would be overwritten")
	}
}

func publish(d *Draft, c *Certificate, isStillSound func() error) (digest string, err error) {
	if digest, err = d.Certify(c, isStillSound); err != nil {
		return "", err
	}
	return digest, d.Publish()
}
