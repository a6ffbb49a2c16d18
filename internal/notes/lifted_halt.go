package notes

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// WriteLiftedHalt tells the jobs of a run, also those that cannot ask its service, that a halt is lifted.
// python/replayaudit/group/lifts.py reads it. It also notes the ledger's marks, as an agent would: none may be running,
// and a restore must not undo the operator's choice unnoticed.
func WriteLiftedHalt(folder, run, halt string, attempt uint32, held *api.Held) error {
	if label, err := identity.ReadLabel(folder); err != nil || label.Run != run {
		return cmp.Or(err, fmt.Errorf("%q is not that folder on this machine", folder))
	}
	marks := NamesOfMarks(attempt, held.Count, strings.Join(held.Ids[max(0, len(held.Ids)-1):], ""), held.History)
	_ = WriteMarks(folder, attempt, marks)
	return storage.WriteWithin(folder, "lifted-halt", []byte(halt))
}
