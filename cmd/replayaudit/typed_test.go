package main

import (
	"os"
	"strings"
	"testing"
)

// No library serves the scheme, so nothing is contacted.
func TestEveryCommandRefusesAURLInPlaceOfAPath(t *testing.T) {
	t.Chdir(t.TempDir())
	service := " --service " + freeAddresses(t, 1)[0]
	for _, args := range []string{
		"status URL", "resume URL", "dashboard URL", "credentials URL --node n0", "reproduce -- URL",
		"ledger backup URL", "ledger restore URL --data d", "ledger restore f --data d --keep URL", "drill URL",
		"export 1 --out URL" + service, "doctor --spool URL" + service, "status --credential URL" + service,
		"agent --exit-when-idle 1ms --spool URL" + service, "verify run --checkpoint URL" + service + " -- true",
		"supervise run --hosts h0 --folder URL" + service + " -- true", "serve --listen nonsense --data URL",
	} {
		expect(t, strings.ReplaceAll(args, "URL", "nowhere://bucket/run"), exitUsage, "is a URL")
	}
	expect(t, "status --service nowhere://bucket", exitUsage, "is not HOST:PORT")
	if written, _ := os.ReadDir("."); len(written) > 0 {
		t.Errorf("they wrote %v", written)
	}
}

func TestAJobsOwnCommandAndAnAddressMayHoldAURL(t *testing.T) {
	service := " --service http://" + freeAddresses(t, 1)[0]
	expect(t, "supervise run --hosts h0 --need 2"+service+" -- train --data nowhere://bucket", exitUsage, "--need must")
	expect(t, "repair h0 --note nowhere://ticket --timeout 10ms"+service, exitUnreachable)
}
