package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// exportsMark ends the name of the file that marks a model which was exported in doubt. See the library's doubtful_exports.py.
const exportsMark = "IN-DOUBT.txt"

// unmarkExports removes the marks of the exports whose doubt has ended. Any failure leaves a mark where it is.
func (q *query) unmarkExports(ctx context.Context, run, folder string) {
	listing := filepath.Join(folder, "exports", "in-doubt")
	entries, _ := os.ReadDir(listing)
	for _, entry := range entries {
		var listed struct {
			Mark    string
			Lineage json.RawMessage
		}
		path, lineage := filepath.Join(listing, entry.Name()), &pb.Lineage{}
		data, _ := os.ReadFile(path)
		if json.Unmarshal(data, &listed) != nil || protojson.Unmarshal(listed.Lineage, lineage) != nil || !strings.HasSuffix(listed.Mark, exportsMark) {
			continue
		}
		answer, _ := askUpToDate(q, apiconnect.AuditClient.Vet)(ctx, &api.VetRequest{Run: run, Lineage: lineage})
		now, _ := os.ReadFile(path) // The job may have exported again meanwhile.
		if s := answer.GetState(); s != nil && s.Doubt == "" && !s.Disputed && string(now) == string(data) {
			_, _ = os.Remove(listed.Mark), os.Remove(path)
		}
	}
}
