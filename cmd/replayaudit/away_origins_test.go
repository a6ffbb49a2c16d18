package main

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestARestartWithoutTheServiceHeedsTheFoldersOfTheRunsThatItDescendsFrom(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 5, pb.Grade_screened)
	kill(c.nodes[0])
	newest, folder, parent, grandparent := c.saveUnheard(20, pb.Grade_screened), c.job("run").Membership.Folder, t.TempDir(), t.TempDir()
	for heir, from := range map[string]string{folder: parent, parent: grandparent, grandparent: parent} {
		noted, err := proto.Marshal(&pb.Origin{Run: "other", Lineage: lineageAt(50, pb.Grade_screened), At: &pb.Point{Attempt: 1, Step: 1}, Folder: from, Key: "6b"})
		fixture.Must(t, err)
		fixture.Must(t, os.WriteFile(filepath.Join(from, "key"), []byte("k"), 0o600))
		fixture.Must(t, os.MkdirAll(filepath.Join(heir, "origins"), 0o700))
		fixture.Must(t, os.WriteFile(filepath.Join(heir, "origins", "1.origin"), noted, 0o600))
	}
	resume := "resume " + folder + "/ --if-away screened --timeout 200ms" + c.service
	fixture.Must(t, os.MkdirAll(filepath.Join(grandparent, "withdrawn", "1-50-1"), 0o700))
	expect(t, resume, exitAlone, newest)
	fixture.Must(t, os.MkdirAll(filepath.Join(grandparent, "withdrawn", "1-49-1"), 0o700))
	expect(t, resume, exitUnreachable, "step-20 is doubtful")
}
