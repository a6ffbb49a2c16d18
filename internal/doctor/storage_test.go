package doctor

import (
	"strings"
	"testing"
)

func TestAFolderIsCalledSharedOnlyOnceAnotherMachineHasWrittenThere(t *testing.T) {
	folder := t.TempDir()
	for _, each := range []struct {
		host, ids string
		shared    bool
	}{{"h0", "boot machine", false}, {"renamed", "boot machine", false}, {"rebooted", "boot2 machine", false}, {"h1", "boot3 other", true}} {
		finding := Config{Folder: folder, Host: each.host}.checkFolder(strings.Fields(each.ids))
		if strings.Contains(finding.Text, "is shared with") != each.shared {
			t.Errorf("as %s: %v", each.host, finding)
		}
	}
}
