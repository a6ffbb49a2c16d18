package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAStopThatAccusesALinkIsProgressForASupervisor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	s := c.supervised("--hosts h0,h1,h2,h3 --need 4", `echo $$ >worker; printf x >>starts; until [ -e "$(cat starts)" ]; do sleep 0.1; done; exit 1`)
	fixture.Must(t, s.Start())
	for attempt := uint32(1); attempt <= 4+3; attempt++ {
		starts := strings.Repeat("x", int(attempt))
		s.await("starts", starts)
		if attempt <= 4 {
			c.write(damagedMessages("run", attempt+1, 11)...)
			c.drain()
		}
		fixture.Must(t, os.WriteFile(filepath.Join(c.dir, starts), nil, 0o666))
	}
	s.callsAPerson("failed 3 times")
}
