package checkpoint_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/storage/storagetest"
)

func fileAt(t *testing.T, folder, name, text string) *pb.File {
	fixture.Must(t, storage.WriteFile(storage.Join(folder, name), []byte(text)))
	digest, err := checkpoint.Digest(storage.Join(folder, name))
	fixture.Must(t, err)
	return &pb.File{Name: name, SizeBytes: uint64(len(text)), Digest: digest}
}

// sharded is a checkpoint whose certificate lists only its manifest.
func sharded(t *testing.T, path string, shards int) *pb.Checkpoint {
	listed := ""
	for i := range shards {
		f := fileAt(t, path, fmt.Sprint("shards/", i), "weights")
		listed += fmt.Sprintf(`, %q: [%d, %q]`, f.Name, f.SizeBytes, f.Digest)
	}
	return &pb.Checkpoint{Path: path, Files: []*pb.File{fileAt(t, path, "manifest.json", `{"files": {`+listed[1:]+`}}`)}}
}

func TestNoFailedRequestMakesACheckpointUsableOrLost(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"sound":   func(string) error { return nil },
		"marked":  func(path string) error { return storage.WriteFile(path+"/"+checkpoint.DamageMarker, nil) },
		"changed": func(path string) error { return storage.WriteFile(path+"/shards/1", []byte("Weights")) },
		"lacking": func(path string) error { return storage.Remove(path + "/shards/1") },
		"gone":    storage.RemoveAll,
	} {
		b := storagetest.New(t)
		fixture.NewJob(t, "run", b.URL+"/run")
		c := sharded(t, b.URL+"/run/saves/step-1", 3)
		fixture.Must(t, harm(c.Path))
		b.RefuseEachInTurn(t, func(refused func() string) {
			err := checkpoint.VerifyWhole(c)
			if isUnseen := errors.Is(err, checkpoint.ErrUnseen); isUnseen != (storage.Failure(err) != nil) || isUnseen && refused() == "" ||
				!isUnseen && ((err == nil) != (name == "sound") || errors.Is(err, checkpoint.ErrGone) != (name == "gone")) {
				t.Errorf("%s, with %q refused: %v", name, refused(), err)
			}
		})
	}
}

func TestALookAtAStoresCheckpointTakesAFewRequestsAndSeesAChange(t *testing.T) {
	b := storagetest.New(t)
	c := sharded(t, b.URL+"/run/step-1", 80)
	c.Files = append(c.Files, fileAt(t, c.Path, "state", "right"))
	m := checkpoint.NewMonitor(c)
	fixture.Must(t, m.CheckNow())
	b.Trouble(nil)
	if err := m.CheckNow(); err != nil || b.Requests() > 4 {
		t.Errorf("%d requests, %v", b.Requests(), err)
	}
	fileAt(t, c.Path, "state", "wrong")
	b.RefuseEachInTurn(t, func(refused func() string) {
		if err := m.CheckNow(); err == nil || refused() == "" && errors.Is(err, checkpoint.ErrUnseen) {
			t.Errorf("with %q refused: %v", refused(), err)
		}
	})
}

func TestASingleFileCheckpointHasTheAuditsFilesBesideIt(t *testing.T) {
	storagetest.OnBoth(t, func(t *testing.T, folder string) {
		c := &pb.Checkpoint{Path: folder + "/last.ckpt", Files: []*pb.File{fileAt(t, folder, "last.ckpt", "weights"), fileAt(t, folder+"/last.ckpt.audit", "manifest.json", "{}")}}
		fixture.Must(t, checkpoint.VerifyWhole(c))
		fileAt(t, folder+"/last.ckpt.audit", checkpoint.DamageMarker, "")
		if err := checkpoint.Verify(c); err == nil || errors.Is(err, checkpoint.ErrUnseen) {
			t.Error(err)
		}
	})
}
