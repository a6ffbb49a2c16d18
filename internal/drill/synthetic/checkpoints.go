package synthetic

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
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

// Checkpoint has all hosts save and report one now.
func (j *Job) Checkpoint() error { return j.checkpoint(false) }

func (j *Job) checkpoint(rescue bool) error {
	c, err := j.save(true)
	if err != nil {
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
	j.prune()
	return nil
}

// save describes a checkpoint with as many files as the library's would have. If write is set it also writes
// them; they are tiny.
func (j *Job) save(write bool) (*pb.Checkpoint, error) {
	l := j.lineage
	c := &pb.Checkpoint{Path: filepath.Join(j.folder, fmt.Sprintf("attempt-%d-step-%d", l.Attempt, l.Step))}
	data, err := protojson.Marshal(l)
	if write {
		j.onDisk = append(j.onDisk, saved{history.Point{Attempt: int(l.Attempt), Step: j.step()}, c.Path, l.Grade == pb.Grade_tainted})
		err = cmp.Or(err, os.MkdirAll(c.Path, 0o755))
	}
	for i, name := 0, manifest; err == nil && i <= min(maxShards, j.Hosts*j.WorkersPerHost); i++ {
		sum := xxh3.Hash128(data).Bytes()
		c.Files = append(c.Files, &pb.File{
			Name: name, SizeBytes: uint64(len(data)), Digest: hex.EncodeToString(sum[:]), Matches: true,
			WriterHost: scenario.HostName(j.slots[i%j.Hosts]), ReaderHost: scenario.HostName(j.slots[(i+1)%j.Hosts]),
		})
		if write {
			err = os.WriteFile(filepath.Join(c.Path, name), data, 0o644)
		}
		name, data = fmt.Sprintf("shard-%d.bin", i), fmt.Appendln(nil, l.State, i)
	}
	j.savedStep = j.step()
	return c, err
}

// label writes the file that says which run the folder belongs to, as the library does.
func (j *Job) label() error {
	data, err := json.Marshal(identity.Label{Run: j.fullName, Folder: j.folder})
	return cmp.Or(err, os.MkdirAll(j.folder, 0o755), os.WriteFile(filepath.Join(j.folder, identity.LabelFile), data, 0o644))
}

func load(path string) (*pb.Lineage, error) {
	data, err := os.ReadFile(filepath.Join(path, manifest))
	l := &pb.Lineage{}
	return l, cmp.Or(err, protojson.Unmarshal(data, l))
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
		return (j.Retention == "newest" || !needed) && os.RemoveAll(s.path) == nil
	}), newest...)
}

// Preload puts the run's history up to start_step into the ledger, through the ordinary API of service, and
// returns the lines that a trainer would have printed. slots are the numbers of the job's hosts. The next
// Step goes on from there. Only the newest checkpoints get files.
func (j *Job) Preload(ctx context.Context, slots []int, service *client.Client) (lines []history.Record, err error) {
	const perCall = 48
	j.lineage = j.startLineage()
	j.assignSlots(slots)
	j.attempts, j.rescuedStep = 1, -windowSteps
	j.lineage.Attempt, lines = 1, []history.Record{{Kind: "attempt", Attempt: 1}}
	every, keep := j.checkpointEvery(), cmp.Or(j.checkpointsKept(), 4)
	request := &api.SubmitRequest{Run: j.fullName, Membership: j.membership}
	for step := 0; step <= j.StartStep; step += every {
		j.advance(step, false)
		c, err := j.save(step+keep*every > j.StartStep)
		if err != nil {
			return nil, err
		}
		lines = append(lines, history.Record{Kind: "checkpoint", Attempt: 1, Step: step, Path: c.Path})
		for _, host := range slots[:min(reporters, len(slots))] {
			e := j.report(c)
			e.Run, e.Sender = j.fullName, chip{host: host}.of(j.ID)
			request.Records = append(request.Records, slices.Concat(encode(e), slices.Concat(j.launch.of(j.ID, host)...)))
		}
		if len(lines)%perCall == 0 || step+every > j.StartStep {
			if err := settle(ctx, service, request); err != nil {
				return nil, fmt.Errorf("cannot load the history of run %s: %w", j.ID, err)
			}
			request.Records = nil
		}
	}
	j.advance(j.StartStep, false)
	return lines, nil
}

// settle submits a request repeatedly until all its records are settled.
func settle(ctx context.Context, service *client.Client, request *api.SubmitRequest) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		response, err := client.Call(ctx, service, apiconnect.AuditClient.Submit, request)
		if err == nil && !slices.ContainsFunc(response.Receipts, func(r *api.Receipt) bool { return r.Outcome != api.Receipt_settled }) {
			return nil
		}
		if !process.Sleep(ctx, 20*time.Millisecond) {
			return cmp.Or(err, ctx.Err())
		}
	}
}

func encode(e *pb.Evidence) []byte {
	data, _ := proto.Marshal(e) // It fails only on text that is not UTF-8.
	return data
}
