package main

import (
	"os"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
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

func TestSuperviseLeavesOutANamedHostHoweverItsListIsTyped(t *testing.T) {
	c := startCluster(t, 1)
	c.write(fixture.Inquest("first", 25, 2)...)
	c.awaitVerdict(0, "first")
	for _, hosts := range []string{
		"h0,h1,h2,h3,h4", "h0, h1, h2, h3, h4", "h0 ,h1 ,h2 ,h3 ,h4 ", "h0\r,h1\r,h2\r,h3\r,h4\r",
		"h0\nh1\n\nh2\nh3\n", "\ufeffh2,h0,,h1,h3,",
	} {
		args := strings.Fields("supervise next --need 3 --settle 0s --grace 0s" + c.service)
		out, _ := command(append(args, "--hosts", hosts, "--", "sh", "-c", "echo GOT $REPLAYAUDIT_HOSTS.")...).Output()
		if !strings.Contains(string(out), "GOT h0,h1,h3.") {
			t.Errorf("with %q the job %s", hosts, out)
		}
	}
	for _, host := range []string{"h2\r", " h2", "\ufeffh2", `"h2"`} {
		check := command(append(strings.Fields("check"+c.service), host)...)
		if out, _ := check.CombinedOutput(); check.ProcessState.ExitCode() != exitUsage {
			t.Errorf("check %q: %s", host, out)
		}
	}
}

func TestAListThatIsNotOfSingleNamesIsRefused(t *testing.T) {
	service := " --service " + freeAddresses(t, 1)[0]
	for _, list := range []string{"h[0-4]", "h0;h1", "h0:8,h1:8", "#spare,h1", "root@h0"} {
		expect(t, "supervise run --need 9 --hosts "+list+service+" -- true", exitUsage, "is not a name")
	}
	expect(t, "verify run --follow --hosts h0,h1 --hosts h0"+service+" -- true", exitUsage, "h0 is listed twice")
}

func TestAMisspeltVariableIsRefusedAndAnUnrelatedOneIsNot(t *testing.T) {
	status := "status --timeout 10ms --service " + freeAddresses(t, 1)[0]
	for name, code := range map[string]int{
		"REPLAYAUDIT_SERVICES": exitUsage, "REPLAY_AUDIT_WEBHOOK": exitUsage, "replayaudit_credential": exitUsage,
		"REPLAYAUDIT_ACCEPT_DOUBTFULL": exitUsage, "REPLAYAUDIT_SERVICE_HOST": exitUnreachable, "REPLAYAUDIT_SERIAL": exitUnreachable,
		"REPLAYAUDIT_ENDPOINT": exitUsage,
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "1")
			expect(t, status, code)
		})
	}
}

func TestAnEmptyFolderIsNotTheCurrentOne(t *testing.T) {
	t.Parallel()
	expect(t, "ledger restore missing --data=", exitUsage, "--data is empty")
	expect(t, "serve --data= --listen=nowhere", exitUsage, "--data is empty")
	expect(t, "agent --spool= --service=nowhere", exitUsage, "--spool is empty")
}
