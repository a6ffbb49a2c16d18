package outbox

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const maxLookBacksBytes = 16 << 20

// WriteLookBack leaves a look back's last record in the run's folder, once the ledger has it. A restart without the
// service needs it, and so does another service.
func WriteLookBack(folder string, l *pb.LookBack) error {
	data, err := proto.Marshal(l)
	if err != nil {
		return err
	}
	return write(filepath.Join(folder, "looked-back", fmt.Sprint(time.Now().UnixNano(), ".record")), data)
}

// lookBacksIn returns them in the order in which they were written.
func lookBacksIn(folder string) (all []*pb.LookBack, err error) {
	names, err := list(folder, "looked-back")
	size := 0
	for _, name := range names {
		if filepath.Ext(name) != ".record" {
			continue
		}
		l := &pb.LookBack{}
		data, err := read(folder, "looked-back", name)
		if size += len(data); size > maxLookBacksBytes || errors.Join(err, proto.Unmarshal(data, l)) != nil || judge.ValidateLookBack(l) != nil {
			return nil, fmt.Errorf("looked-back/%s is damaged, or one too many", name)
		}
		all = append(all, l)
	}
	return all, err
}
