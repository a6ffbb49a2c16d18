package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestBackUpVerifyAndRestore(t *testing.T) {
	c := startCluster(t, 3)
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	backup := filepath.Join(t.TempDir(), "backup")
	expect(t, "ledger members"+c.service, 0, "ready, leader")
	expect(t, "ledger verify"+c.service, 0, "1 naming", "0 problems")
	expect(t, "ledger backup "+backup+c.service, 0, "Saved")
	expect(t, "ledger restore "+backup+" --data "+c.data(0), exitUsage, "a running node")
	expect(t, "ledger remove n1 --peer "+c.addresses[0], exitUsage, "peer port")
	peer := " --peer " + c.args[0][slices.Index(c.args[0], "--peer-listen")+1]
	expect(t, "ledger remove n9"+peer, exitUsage, "not a member")
	expect(t, "ledger add n3=127.0.0.1:1"+peer, exitUsage, "start it first")
	expect(t, "ledger override --data "+c.data(0), exitUsage, "--accept-loss")
	expect(t, "ledger override --accept-loss --data "+c.data(0), exitUsage, "has a quorum")
	expect(t, "ledger override --accept-loss --data "+c.dir, exitUsage, "no node has used")

	kill(c.nodes[0])
	expect(t, "ledger members"+c.service, exitFinding, "no answer")
	expect(t, "ledger backup "+backup+".stopped --data "+c.data(0), 0, "Saved")
	for i := range c.nodes {
		kill(c.nodes[i])
		fixture.Must(t, os.RemoveAll(c.data(i)))
	}
	expect(t, "ledger backup "+backup+c.service, exitUnreachable, "--service")
	expect(t, "ledger verify "+backup, 0, "1 naming")
	expect(t, "ledger restore "+backup+" --data "+c.data(1), 0, "Restored")
	for i := range c.nodes {
		c.start(i)
	}
	c.awaitVerdict(2, "run")

	// A forger who hashes the chain again is caught by the claims.
	saved, err := os.ReadFile(backup)
	fixture.Must(t, err)
	fixture.Must(t, os.WriteFile(backup, forge(t, saved, func(v *pb.Verdict) { v.Chip = "h3w0" }), 0o600))
	expect(t, "ledger verify "+backup, exitFinding, "WRONG", "names h3w0")
	fixture.Must(t, os.WriteFile(backup, saved[:len(saved)/2], 0o600))
	expect(t, "ledger verify "+backup, exitFinding, "damaged")
}

func TestABackupIsNotReplacedByOneThatLacksItsEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	backup, oldDisk := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	c.certify("run", 10, pb.Grade_clean)
	expect(t, "ledger backup "+backup+c.service, 0, "Saved")
	expect(t, "ledger restore "+backup+" --data "+oldDisk, 0, "Restored")
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	expect(t, "ledger backup "+backup+c.service, 0, "Saved")

	expect(t, "ledger backup "+backup+" --data "+oldDisk, exitFinding, "left as it was")
	emptied := startCluster(t, 1)
	expect(t, "ledger backup "+backup+emptied.service, exitFinding, "left as it was")
	for step := range uint32(20) { // It is now the longer one.
		emptied.certify("run", step+1, pb.Grade_clean)
	}
	expect(t, "ledger backup "+backup+emptied.service, exitFinding, "left as it was")
	expect(t, "ledger verify "+backup, 0, "1 naming")

	saved, err := os.ReadFile(backup)
	fixture.Must(t, err)
	fixture.Must(t, os.WriteFile(backup, saved[:len(saved)-5], 0o600))
	expect(t, "ledger backup "+backup+emptied.service, exitFinding, "left as it was")
	expect(t, "ledger backup "+backup+c.service, 0, "Saved")
	fixture.Must(t, os.WriteFile(backup, bytes.Replace(saved, []byte(`"format":`), []byte(`"format":9`), 1), 0o600))
	expect(t, "ledger backup "+backup+c.service, exitUsage, "upgrade replayaudit", "left as it was")
}

func TestABackupWhoseDamageHidesItsEntriesIsNotReplaced(t *testing.T) {
	t.Parallel()
	c, backup := startCluster(t, 1), filepath.Join(t.TempDir(), "backup")
	c.certify("run", 10, pb.Grade_clean)
	expect(t, "ledger backup "+backup+c.service, 0, "Saved")
	saved, err := os.ReadFile(backup)
	fixture.Must(t, err)
	saved[0] ^= 1
	fixture.Must(t, os.WriteFile(backup, saved, 0o600))
	expect(t, "ledger backup "+backup+startCluster(t, 1).service, exitFinding, "left as it was")
}

func TestAFullLedgerIsTrouble(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.restartWith("--quota-gib=0.000001")
	job := c.job("run")
	conviction := &api.SubmitRequest{Run: job.Run, Membership: job.Membership}
	for _, claim := range job.Own(fixture.Inquest("run", 5, 2)...) {
		record, err := proto.Marshal(claim)
		fixture.Must(t, err)
		conviction.Records = append(conviction.Records, record)
	}
	fixture.Eventually(t, "the conviction is refused", func() bool {
		_, err := client.Node(c.addresses[0]).Submit(t.Context(), conviction)
		return connect.CodeOf(err) == connect.CodeResourceExhausted
	})
	expect(t, "status"+c.service, exitFinding, "--quota-gib")
	expect(t, "ledger members"+c.service, exitFinding, "--quota-gib")
	for _, question := range []string{"resume run", "verdicts run", "check h2", "machines"} {
		expect(t, question+" --timeout=2s"+c.service, exitStale)
	}
}

// forge changes the verdicts of a backup, and mends its chains.
func forge(t *testing.T, backup []byte, change func(*pb.Verdict)) []byte {
	var forged bytes.Buffer
	heads, total := map[string]ledger.Head{}, 0
	fixture.Must(t, ledger.ReadBackup(bytes.NewReader(backup), func(stream string, e ledger.Entry) (err error) {
		var entry pb.Entry
		if proto.Unmarshal(e.Data, &entry) == nil && entry.GetVerdict() != nil {
			change(entry.GetVerdict())
			e.Data, err = proto.Marshal(&entry)
			fixture.Must(t, err)
		}
		heads[stream], total = heads[stream].Next(stream, e.Data), total+1
		return json.NewEncoder(&forged).Encode(map[string]any{"stream": stream, "seq": e.Seq, "hash": fmt.Sprintf("%x", heads[stream].Hash), "data": e.Data})
	}))
	return fmt.Appendf(forged.Bytes(), "{\"total\":%d}\n", total)
}

func TestNoCommandWritesOverAFileThatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	c, file := startCluster(t, 1), filepath.Join(t.TempDir(), "file")
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	named, err := client.Node(c.addresses[0]).Verdicts(t.Context(), &api.VerdictsRequest{Run: "run"})
	fixture.Must(t, err)
	for _, words := range []string{"ledger backup ", "export " + named.Verdicts[0].Id + " --out "} {
		fixture.Must(t, os.WriteFile(file, []byte("weights"), 0o600))
		failed := command(strings.Fields(words + file + c.service)...).Run()
		if left, _ := os.ReadFile(file); failed == nil || string(left) != "weights" {
			t.Errorf("%s gives %v, and leaves %q", words, failed, left)
		}
		fixture.Must(t, os.Truncate(file, 0))
		expect(t, words+file+c.service, 0)
		expect(t, words+file+c.service, 0)
	}
}
