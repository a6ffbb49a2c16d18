package server

import (
	"fmt"
	"io"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Verified is what Verify found.
type Verified struct {
	Entries  int `json:"entries"`
	Verdicts int `json:"verdicts"`
	// Heads holds each stream's length and last hash. The chains reveal accidental damage, but someone who
	// rewrites a ledger can hash it again. Comparing with heads kept elsewhere reveals that too.
	Heads map[string]string `json:"heads"`
	// Problems lists entries that are intact but wrong.
	Problems []string `json:"problems"`
}

// Verify checks every hash chain in a backup of the ledger, and derives every verdict again from its claims.
// A broken chain is an error; a wrong verdict is listed in Problems.
func Verify(backup io.Reader) (Verified, error) {
	v := Verified{Heads: map[string]string{}, Problems: []string{}}
	err := ledger.ReadBackup(backup, func(stream string, e ledger.Entry) error {
		v.Entries++
		v.Heads[stream] = fmt.Sprintf("%d:%x", e.Seq, e.Hash)
		run, judged := strings.CutPrefix(stream, runPrefix)
		if !judged {
			return nil
		}
		var entry pb.Entry
		err := proto.Unmarshal(e.Data, &entry)
		if verdict := entry.GetVerdict(); err == nil && verdict != nil {
			v.Verdicts++
			if err = judge.Rederive(verdict); err != nil {
				err = fmt.Errorf("it names %s, but %w", verdict.Chip, err)
			} else if verdict.Run != run {
				err = fmt.Errorf("it is a verdict of run %q", verdict.Run)
			}
		}
		if err != nil {
			v.Problems = append(v.Problems, fmt.Sprintf("entry %d of %s: %v", e.Seq, stream, err))
		}
		return nil
	})
	return v, err
}
