package checkpoint_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// The values are those of Python's xxhash.xxh3_128_hexdigest, which the workers use.
func TestDigestIsCanonicalXXH3(t *testing.T) {
	for contents, want := range map[string]string{
		"":                             "99aa06d3014798d86001c324468d497f",
		strings.Repeat("abc", 100_000): "76d02498dde50e9c645f5aaf34277221",
	} {
		path := filepath.Join(t.TempDir(), "file")
		fixture.Must(t, os.WriteFile(path, []byte(contents), 0o666))
		if got, err := checkpoint.Digest(path); got != want {
			t.Errorf("%d bytes: got %s, %v, want %s", len(contents), got, err, want)
		}
	}
}

func TestDamageIsFound(t *testing.T) {
	file := func(c *pb.Checkpoint) string { return filepath.Join(c.Path, "state") }
	for _, damage := range []struct {
		name, want string
		do         func(*pb.Checkpoint) error
	}{
		{"deleted", "missing", func(c *pb.Checkpoint) error { return os.RemoveAll(c.Path) }},
		{"one file deleted", "state is missing", func(c *pb.Checkpoint) error { return os.Remove(file(c)) }},
		// That looks just like an outage of the storage, so it is neither usable nor lost.
		{"the run's folder deleted", checkpoint.ErrUnseen.Error(), func(c *pb.Checkpoint) error { return os.RemoveAll(filepath.Dir(c.Path)) }},
		{"torn", "has 3 bytes", func(c *pb.Checkpoint) error { return os.Truncate(file(c), 3) }},
		{"altered with its time put back", "has changed", func(c *pb.Checkpoint) error { fixture.Rot(t, c); return nil }},
		{"marked by the job's ranks", "h1 found rot", func(c *pb.Checkpoint) error {
			return os.WriteFile(filepath.Join(c.Path, checkpoint.DamageMarker), []byte("h1 found rot"), 0o666)
		}},
		{"made a link", "not a regular file", func(c *pb.Checkpoint) error {
			return errors.Join(os.Rename(file(c), file(c)+"2"), os.Symlink(file(c)+"2", file(c)))
		}},
	} {
		t.Run(damage.name, func(t *testing.T) {
			t.Parallel()
			c := fixture.Checkpoint(t, fixture.NewJob(t, "run", t.TempDir()).Membership.Folder, 1)
			time.Sleep(50 * time.Millisecond) // Old enough for its stamps to be trusted.
			monitor := checkpoint.NewMonitor(c)
			fixture.Must(t, errors.Join(checkpoint.Verify(c), monitor.Check(t.Context()), damage.do(c)))
			if err := checkpoint.Verify(c); err == nil || !strings.Contains(err.Error(), damage.want) {
				t.Errorf("Verify says %v, want %q", err, damage.want)
			}
			// No result is reused for longer, so the very next answer must know.
			time.Sleep(time.Second)
			if err := monitor.Check(t.Context()); err == nil || !strings.Contains(err.Error(), damage.want) {
				t.Errorf("the monitor says %v, want %q", err, damage.want)
			}
		})
	}
}

func TestOfALargeCheckpointOnlyTheManifestIsRead(t *testing.T) {
	c := fixture.Checkpoint(t, t.TempDir(), 1)
	shard := filepath.Join(c.Path, "shard")
	c.Files[0].Name = "manifest.json"
	c.Files = append(c.Files, &pb.File{Name: "shard", SizeBytes: checkpoint.MaxHashedBytes, Digest: "not that of zeros"})
	fixture.Must(t, os.Rename(filepath.Join(c.Path, "state"), filepath.Join(c.Path, "manifest.json")))
	fixture.Must(t, errors.Join(os.WriteFile(shard, nil, 0o666), os.Truncate(shard, checkpoint.MaxHashedBytes)))
	fixture.Must(t, checkpoint.Verify(c))

	fixture.Rot(t, c)
	if err := checkpoint.Verify(c); err == nil || !strings.Contains(err.Error(), "manifest.json has changed") {
		t.Errorf("with a rotten manifest: %v", err)
	}
	fixture.Must(t, os.Truncate(shard, 1))
	if err := checkpoint.Verify(c); err == nil || !strings.Contains(err.Error(), "shard has 1 bytes") {
		t.Errorf("with a torn shard: %v", err)
	}
}

func TestAFolderThatWasNeverSeenIsNotCalledLost(t *testing.T) {
	c := fixture.Checkpoint(t, t.TempDir(), 1)
	c.Path = "/no/such/mount/step-1"
	if err := checkpoint.NewMonitor(c).Check(t.Context()); !errors.Is(err, checkpoint.ErrUnseen) {
		t.Error(err)
	}
}

func TestWhatCannotBeReadIsNotCalledLost(t *testing.T) {
	storage := t.TempDir()
	run := filepath.Join(storage, "run")
	fixture.Must(t, os.Mkdir(run, 0o777))
	c := fixture.Checkpoint(t, run, 1)
	monitor := checkpoint.NewMonitor(c)
	fixture.Must(t, monitor.Check(t.Context()))
	unseen := func(what string) {
		t.Helper()
		if err := checkpoint.Verify(c); !errors.Is(err, checkpoint.ErrUnseen) {
			t.Errorf("%s: %v", what, err)
		}
		fixture.Eventually(t, "the monitor cannot tell", func() bool { return errors.Is(monitor.Check(t.Context()), checkpoint.ErrUnseen) })
	}
	fixture.Must(t, os.Rename(run, run+".away"))
	unseen("in an outage")
	fixture.Must(t, os.Symlink(run, run)) // an error that root gets too
	unseen("with a failing path")
	fixture.Must(t, errors.Join(os.Remove(run), os.Rename(run+".away", run)))
	fixture.Eventually(t, "it is usable again", func() bool { return monitor.Check(t.Context()) == nil })

	file := filepath.Join(c.Path, "state")
	fixture.Must(t, os.Chmod(file, 0))
	if _, err := os.ReadFile(file); err != nil { // not for root
		unseen("without permission")
	}
}

func TestACheckpointThatWentWithItsParentIsLost(t *testing.T) {
	run := t.TempDir()
	parent := filepath.Join(run, "version-1", "checkpoints")
	fixture.Must(t, errors.Join(os.MkdirAll(parent, 0o777), os.WriteFile(filepath.Join(run, "run.json"), nil, 0o666)))
	c := fixture.Checkpoint(t, parent, 1)
	fixture.Must(t, os.RemoveAll(filepath.Dir(parent)))
	if err := checkpoint.Verify(c); !errors.Is(err, checkpoint.ErrGone) {
		t.Error(err)
	}
}

func TestACheckpointMayBeASingleFile(t *testing.T) {
	c := fixture.Checkpoint(t, t.TempDir(), 1)
	c.Path = filepath.Join(c.Path, "state")
	fixture.Must(t, checkpoint.Verify(c))
	fixture.Must(t, os.Mkdir(c.Path+".audit", 0o777))
	fixture.Must(t, os.WriteFile(filepath.Join(c.Path+".audit", checkpoint.DamageMarker), []byte("rot"), 0o666))
	if checkpoint.Verify(c) == nil {
		t.Error("missed the mark of damage")
	}
}

func TestNamesCannotLeaveTheFolder(t *testing.T) {
	c := fixture.Checkpoint(t, t.TempDir(), 1)
	c.Files[0].Name = "../step-1/state"
	if checkpoint.Verify(c) == nil {
		t.Error("followed a path")
	}
}

// BenchmarkCheck is the cost of one answer about 256 MiB in the page cache.
func BenchmarkCheck(b *testing.B) {
	c := fixture.Checkpoint(b, b.TempDir(), 1)
	file, path := c.Files[0], filepath.Join(c.Path, "state")
	file.SizeBytes = 256 << 20
	fixture.Must(b, os.WriteFile(path, make([]byte, file.SizeBytes), 0o666))
	var err error
	file.Digest, err = checkpoint.Digest(path)
	fixture.Must(b, err)
	b.Run("reading", func(b *testing.B) {
		for b.Loop() {
			fixture.Must(b, checkpoint.Verify(c))
		}
	})
	b.Run("monitor", func(b *testing.B) {
		monitor := checkpoint.NewMonitor(c)
		fixture.Must(b, monitor.Check(b.Context()))
		for b.Loop() {
			fixture.Must(b, monitor.Check(b.Context()))
			b.StopTimer()
			time.Sleep(time.Millisecond) // or the last result would be reused
			b.StartTimer()
		}
	})
}

func TestAnEmptyMountPointLosesNothing(t *testing.T) {
	folder := t.TempDir()
	c := fixture.Checkpoint(t, folder, 10)
	fixture.Must(t, os.RemoveAll(c.Path))
	if err := checkpoint.Verify(c); !errors.Is(err, checkpoint.ErrUnseen) {
		t.Errorf("in an empty folder: %v", err)
	}
	fixture.NewJob(t, "run", folder)
	if err := checkpoint.Verify(c); !errors.Is(err, checkpoint.ErrGone) {
		t.Errorf("in the run's folder: %v", err)
	}
}

func TestALookThatOutlastsItsCallIsGivenToTheNext(t *testing.T) {
	folder := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		monitor := checkpoint.NewLazyMonitor(folder, func() (*pb.Checkpoint, error) {
			time.Sleep(time.Minute)
			return &pb.Checkpoint{Path: folder, Files: []*pb.File{{Name: "lost"}}}, nil
		})
		over, cancel := context.WithCancel(t.Context())
		cancel()
		for _, isFinished := range []bool{false, true} {
			if err := monitor.Check(over); err == nil || errors.Is(err, checkpoint.ErrUnfinished) == isFinished {
				t.Error(err)
			}
			time.Sleep(2 * time.Minute)
		}
	})
}
