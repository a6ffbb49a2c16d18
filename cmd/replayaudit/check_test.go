package main

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestCheckCannotTellOfAnAccusedHostThatHasNeverCalled(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	expect(t, "credentials --host x0,x1 "+c.secrets, 0)
	job, reader := fixture.NewJob(t, "theirs", t.TempDir()), c.as("reader-bo")
	expect(t, "check x2"+reader, 0)
	for _, host := range []string{"x0", "x1"} {
		_, err := c.submitAs(host, job, framing(&pb.Chip{Host: "x2", Name: "x2w0", Serial: "s"}))
		fixture.Must(t, err)
	}
	expect(t, "check x2"+reader, exitStale, "CANNOT TELL", "start the agent")
	expect(t, "repair x2 --note framed"+c.as("operator-ana"), 0)
	expect(t, "check x2"+reader, 0)
}
