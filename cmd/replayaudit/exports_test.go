package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/exports"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func TestExportsDoesNotPassARunInDoubtThoughItKnowsNone(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t)
	expect(t, "exports run"+r.service, 0, "No export is known")
	r.name(2)
	expect(t, "exports run"+r.service, exitFinding, "may be wrong, though it has no mark")
	expect(t, r.lookBack("s0,s1"), 0)
	expect(t, "exports run"+r.service, 0)
}

// listExport lists a folder as the model of a step of attempt 1, and returns the place of its mark.
func listExport(t *testing.T, folder string, step int) (mark string) {
	out := t.TempDir()
	file := filepath.Join(out, "weights")
	fixture.Must(t, os.WriteFile(file, nil, 0o666))
	fixture.Must(t, exports.Add(folder, out, file, fmt.Appendf(nil, `{"attempt": 1, "step": %d, "grade": "screened"}`, step)))
	return filepath.Join(out, exports.MarkName)
}

func TestARestoredLedgerTakesNoMarkOffAnExport(t *testing.T) {
	t.Parallel()
	r, backup := startLoggedRun(t), filepath.Join(t.TempDir(), "backup")
	folder := r.job("run").Membership.Folder
	mark := listExport(t, folder, 20)
	for _, note := range []string{"1.shared", "1.ledger-0123456789abcdef"} { // That ledger knew of a doubt.
		fixture.Must(t, storage.WriteFile(filepath.Join(folder, "attempts", note), nil))
	}
	fixture.Must(t, os.WriteFile(mark, nil, 0o666))
	expect(t, "ledger backup "+backup+r.service, 0)
	r.restore(backup)
	expect(t, "exports run"+r.service, exitFinding)
	_, err := os.Stat(mark)
	fixture.Must(t, err)
}

func TestDotsLeadWhereTheyDoForEveryOtherProgram(t *testing.T) {
	t.Parallel()
	r, link := startLoggedRun(t), filepath.Join(t.TempDir(), "code")
	folder := r.job("run").Membership.Folder
	code := filepath.Join(filepath.Dir(folder), "code")
	fixture.Must(t, errors.Join(os.Mkdir(code, 0o777), os.Symlink(code, link)))
	out := filepath.Dir(listExport(t, folder, 20))
	cmd := command("exports", "../"+filepath.Base(folder), r.service[1:])
	if cmd.Dir = link; !strings.Contains(exitsWithCode(t, cmd, 0, "PWD="+link), out) {
		t.Error("the run's export is not listed")
	}
}
