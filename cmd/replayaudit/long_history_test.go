package main

import (
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// scenarios/many-restarts.toml has the full sizes.
var (
	historyRestarts = flag.Int("restarts", 80, "of the long history")
	historyChips    = flag.Int("chips", 4096, "of the long history's job; at least 4,096")
	historyFiles    = flag.Int("files", 128, "in each of its newest checkpoints")
	historyReads    = flag.Int("reads", 20, "after it, one each 10 ms")
)

// largeJob sends what a screened PyTorch job does: its chips in parts, and checkpoints with a file for each rank.
type largeJob struct {
	*cluster
	name    string
	service *client.Client
	lineage *pb.Lineage
	// hosts has each one's chips, as a launch lists them.
	hosts [][]byte
}

func chipsOnHost(host int) (packed []byte) {
	chip := fixture.Chip("run", host)
	for _, suffix := range []string{"", "1", "2", "3", "4", "5", "6", "7"} {
		id := fact.ChipOf(chip.Host, chip.Serial+suffix)
		packed = append(packed, id[:]...)
	}
	return packed
}

func (c *cluster) largeJob(name string, chips int) *largeJob {
	service, err := client.New(c.service[len(" --service="):])
	fixture.Must(c.t, err)
	j := &largeJob{cluster: c, name: name, service: service, lineage: &pb.Lineage{Grade: pb.Grade_screened, FirstAttempt: 1}}
	for host := range chips / 8 {
		j.hosts = append(j.hosts, chipsOnHost(host))
	}
	return j
}

func (j *largeJob) restart() {
	l := j.lineage
	if l.Attempt > 0 {
		l.Ancestors = append(l.Ancestors[max(0, len(l.Ancestors)-63):], &pb.Point{Attempt: l.Attempt, Step: l.Step})
	}
	l.Attempt++
}

// save has so many hosts report a checkpoint, each with its part of the launch.
func (j *largeJob) save(files, reporters int) (path string) {
	l, job, chips := j.lineage, j.job(j.name), 8*len(j.hosts)
	l.Step += 200
	l.State, path = fmt.Sprint(l.Step), filepath.Join(job.Membership.Folder, checkpoint.Name(l))
	manifest := fmt.Sprintf(`{"ranks": %d, "size_bytes": 1}`, files)
	put := func(name, text string) {
		fixture.Must(j.t, errors.Join(os.MkdirAll(path, 0o700), os.WriteFile(filepath.Join(path, name), []byte(text), 0o600)))
	}
	for rank := range files {
		if put(fmt.Sprintf("__%d_0.distcp", rank), ""); rank == 0 {
			put(".metadata", "x")
			put("manifest.json", manifest)
		}
	}
	sum, parts := xxh3.HashString128(manifest).Bytes(), chips/1024
	file := &pb.File{Name: "manifest.json", SizeBytes: uint64(len(manifest)), Digest: hex.EncodeToString(sum[:]), WriterHost: "h0", ReaderHost: "h1", Matches: true}
	report := &pb.Report{Lineage: l, Hosts: uint32(len(j.hosts)), Chips: uint32(chips), ChipsCounted: uint32(chips), Checkpoint: &pb.Checkpoint{Path: path, Files: []*pb.File{file}}}
	request := &api.SubmitRequest{Run: job.Run, Membership: job.Membership}
	for part := range reporters {
		launch := &pb.Launch{FirstAttempt: l.Attempt, BeganS: float64(time.Now().Unix())}
		for rank := part; rank < chips; rank += parts {
			launch.Chips = append(launch.Chips, j.hosts[rank/8][rank%8*16:][:16]...)
		}
		record, err := proto.Marshal(&pb.Evidence{Run: job.Run, Sender: fixture.Chip("run", part), Launch: launch, Body: &pb.Evidence_Report{Report: report}})
		fixture.Must(j.t, err)
		if request.Records = append(request.Records, record); len(request.Records) == 32 || part == reporters-1 {
			fixture.Eventually(j.t, "the reports are settled", func() bool {
				response, err := client.Call(j.t.Context(), j.service, apiconnect.AuditClient.Submit, request)
				return err == nil && !slices.ContainsFunc(response.Receipts, func(r *api.Receipt) bool { return r.Outcome != api.Receipt_settled })
			})
			request = &api.SubmitRequest{Run: job.Run, Membership: job.Membership}
		}
	}
	return path
}

// It logs its times, and demands only the right answers.
func TestANodeRejoinsAfterManyRestartsOfALargeJobAndKnowsWhichHadANamedChip(t *testing.T) {
	t.Parallel()
	c, parts := startCluster(t, 3), *historyChips/1024
	j := c.largeJob("run", *historyChips)
	var lastSound string
	faulty := fixture.Chip("other", 2)
	for restart := range *historyRestarts {
		spare, id := chipsOnHost(len(j.hosts)+restart), fact.ChipOf(faulty.Host, faulty.Serial)
		if restart == *historyRestarts/2 {
			copy(spare, id[:])
		}
		j.hosts = append(j.hosts[1:], spare) // So every rank moves.
		j.restart()
		switch {
		case restart == *historyRestarts/2-1:
			lastSound = j.save(*historyFiles, parts)
		case restart >= *historyRestarts-3:
			j.save(*historyFiles, parts)
		default: // Retention has deleted it.
			j.save(0, parts)
		}
	}
	c.write(fixture.Inquest("other", 25, 2)...)
	c.awaitVerdict(0, "other")

	kill(c.nodes[2])
	began, node := time.Now(), client.NodeAs(nil, c.addresses[2])
	c.start(2)
	isFresh := func() bool {
		answer, err := node.NewestClean(t.Context(), &api.NewestCleanRequest{Run: c.job("run").Run, Accept: pb.Grade_screened})
		if err == nil && !answer.Stale && (answer.Path != lastSound || !answer.Available) {
			t.Errorf("it offers %s, and not %s: %s", answer.Path, lastSound, answer.Problem)
		}
		return err == nil && !answer.Stale
	}
	fixture.Eventually(t, "the node is back", isFresh)
	back, took := time.Since(began), make(chan time.Duration, *historyReads)
	for read := range *historyReads {
		if time.Sleep(10 * time.Millisecond); read%2000 == 10 { // ten times as often as a job saves
			j.save(*historyFiles, 3)
		}
		go func() {
			if began := time.Now(); isFresh() {
				took <- time.Since(began)
			} else {
				took <- time.Hour
			}
		}()
	}
	var reads []time.Duration
	for range *historyReads {
		reads = append(reads, <-took)
	}
	slices.Sort(reads)
	status, err := node.Status(t.Context(), &api.StatusRequest{})
	fixture.Must(t, err)
	memory, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.nodes[2].Process.Pid))
	t.Logf("back in %s; %s; ledger of %.0f MiB; reads: median %s, p99 %s, slowest %s", back, regexp.MustCompile(`VmHWM.*`).Find(memory),
		status.LedgerMib, reads[len(reads)/2], reads[len(reads)*99/100], reads[len(reads)-1])
}
