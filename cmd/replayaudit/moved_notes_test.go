package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestTheNoteOfACaseThatIsReopenedAfterAMoveCounts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certifyAt(2, 6, pb.Grade_screened, &pb.Point{Attempt: 1, Step: 4})
	c.leave("former-runs")
	fixture.Must(t, os.WriteFile(filepath.Join(c.job("run").Membership.Folder, "former-runs", "1"), []byte("former"), 0o666))
	c.leave("withdrawn/1-2-1") // The job held what it loaded against this one.
	expect(t, "resume --accept screened "+c.job("run").Membership.Folder+c.service, 0)
	c.leave("withdrawn/1-2-1-open-again")
	expect(t, "resume --accept screened "+c.job("run").Membership.Folder+c.service, exitFinding, "withdrawn")
}
