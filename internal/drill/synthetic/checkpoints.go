package synthetic

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	manifest  = "manifest.json"
	maxShards = 64
)

// saved is a checkpoint that retention has yet to delete.
type saved struct {
	history.Point
	path    string
	tainted bool
}

func (j *Job) checkpointIfDue() (due bool, err error) {
	if j.step()%j.checkpointEvery() != 0 || j.step() == j.savedStep {
		return false, nil
	}
	return true, j.checkpoint(false)
}

func (j *Job) checkpoint(rescue bool) (err error) {
	var c *pb.Checkpoint
	if j.onStorage(func() { c, err = j.save(true) }); err != nil {
		return err
	}
	c.Rescue = rescue
	for _, s := range j.faults.forCheckpoint {
		j.emitInjected(s, j.step())
		c.Files[len(c.Files)-1].Matches = false
	}
	j.faults.forCheckpoint = nil
	j.emit(history.Record{Kind: "checkpoint", Step: j.step(), Path: c.Path, Rescue: rescue})
	j.spoolReport(c)
	j.onStorage(func() { j.prune(); err = j.noteSaved(c) })
	return err
}

// manifestOf is what the service and the commands read of a PyTorch job's manifest.
type manifestOf struct {
	Lineage   json.RawMessage `json:"lineage"`
	Ranks     int             `json:"ranks,omitempty"`
	SizeBytes int             `json:"size_bytes,omitempty"`
}

// save describes a checkpoint with as many files as the library's would have. If write is set it also writes
// them; they are tiny.
func (j *Job) save(write bool) (*pb.Checkpoint, error) {
	l, chips := j.lineage, j.Hosts*j.WorkersPerHost
	c := &pb.Checkpoint{Path: filepath.Join(j.folder, checkpoint.Name(l))}
	lineage, err := protojson.Marshal(l)
	if write {
		j.onDisk = append(j.onDisk, saved{history.Point{Attempt: int(l.Attempt), Step: j.step()}, c.Path, l.Grade == pb.Grade_tainted})
		err = cmp.Or(err, j.makeFolder(c.Path))
	}
	add := func(name string, data []byte) {
		sum, i := xxh3.Hash128(data).Bytes(), len(c.Files)
		c.Files = append(c.Files, &pb.File{
			Name: name, SizeBytes: uint64(len(data)), Digest: hex.EncodeToString(sum[:]), Matches: true,
			WriterHost: scenario.HostName(j.slots[i%j.Hosts]), ReaderHost: scenario.HostName(j.slots[(i+1)%j.Hosts]),
		})
		if write {
			err = cmp.Or(err, os.WriteFile(filepath.Join(c.Path, name), data, 0o644))
		}
	}
	m, shards := manifestOf{Lineage: lineage}, min(maxShards, chips)
	if j.hasRankFiles() { // A report lists none of those.
		m.Ranks, m.SizeBytes, shards = chips, len(l.State), 0
		add(".metadata", []byte(l.State))
	}
	data, _ := json.Marshal(m) // It fails only if the lineage has.
	add(manifest, data)
	for i := range shards {
		add(fmt.Sprintf("shard-%d.bin", i), fmt.Appendln(nil, l.State, i))
	}
	j.savedStep = j.step()
	return c, err
}

// noteSaved lets a restart go on from a checkpoint while the service is away, as the library does.
func (j *Job) noteSaved(c *pb.Checkpoint) error {
	if !j.hasRankFiles() || slices.ContainsFunc(c.Files, func(f *pb.File) bool { return !f.Matches }) {
		return nil
	}
	folder := filepath.Join(j.folder, "saves")
	return cmp.Or(os.MkdirAll(folder, 0o755), os.WriteFile(filepath.Join(folder, filepath.Base(c.Path)), []byte(c.Path), 0o644))
}

// HoldSaves makes the job wait at its next save until release is called. Any goroutine may call it.
func (j *Job) HoldSaves() (release func()) {
	j.storage.RLock()
	return j.storage.RUnlock
}

// onStorage runs a function that touches the run's folder. The job's clock stands still while that is held.
func (j *Job) onStorage(touch func()) {
	if !j.storage.TryLock() {
		j.storage.Lock()
		j.Wake()
	}
	defer j.storage.Unlock()
	touch()
}

// label writes the file that says which run the folder belongs to, as the library does.
func (j *Job) label() error {
	data, err := json.Marshal(identity.Label{Run: j.fullName, Folder: j.folder})
	return cmp.Or(err, os.MkdirAll(j.folder, 0o755), os.WriteFile(filepath.Join(j.folder, identity.LabelFile), data, 0o644))
}

func (j *Job) checkpointsKept() int { return orDefault(j.CheckpointKeep, 3) }

// prune deletes old checkpoints by the same rules as the library's retention.
func (j *Job) prune() {
	keep := j.checkpointsKept()
	if keep == 0 || len(j.onDisk) <= keep {
		return
	}
	feedback := j.feedback.Load()
	certified := history.Point{Attempt: int(feedback.GetCertified().GetAttempt()), Step: int(feedback.GetCertified().GetStep())}
	old, newest := j.onDisk[:len(j.onDisk)-keep], slices.Clone(j.onDisk[len(j.onDisk)-keep:])
	j.onDisk = append(slices.DeleteFunc(old, func(s saved) bool {
		needed := slices.Contains(feedback.GetPinned(), s.path) || !s.tainted && s.Compare(certified) >= 0
		return (j.Retention == "newest" || !needed) && j.removeFolder(s.path) == nil
	}), newest...)
}

func encode(e *pb.Evidence) []byte {
	data, _ := proto.Marshal(e) // It fails only on text that is not UTF-8.
	return data
}
