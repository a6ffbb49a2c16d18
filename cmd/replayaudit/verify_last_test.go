package main

import (
	"os"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestVerifyFailsIfTheRunEndsOnASaveWithoutAGrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	proved := c.save(4, pb.Grade_clean, func(*pb.Report) {})
	c.write(fixture.Reports("run", 6, pb.Grade_screened, nil)...)
	c.drain()
	expect(t, "verify run"+c.service+" -- true", 0, "Steps 5 to 6 have no checkpoint")
	fixture.Must(t, os.Mkdir(strings.TrimSuffix(proved, "4")+"6", 0o777))
	expect(t, "verify run"+c.service+" -- true", exitFinding, "end with a whole checkpoint")
}
