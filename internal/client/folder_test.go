package client

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
)

func TestAnOlderNodesAnswerAboutAHaltedRunCallsForAnUpgradeAndNoDeletion(t *testing.T) {
	folder := t.TempDir()
	if err := os.MkdirAll(filepath.Join(folder, "attempts", "1.marks-1-at-45"), 0o700); err != nil {
		t.Fatal(err)
	}
	answer, err := HeedingFolder(folder, false, func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		return &api.NewestCleanResponse{Available: true, Attempt: 1, Step: 40, Marks: proto.Uint32(1)}, nil
	})(&api.NewestCleanRequest{Run: "run"})
	if err != nil || answer.Available || !strings.Contains(answer.Problem, "upgrade the nodes") || strings.Contains(answer.Problem, "delete") {
		t.Errorf("it gives %v, %v", answer, err)
	}
}
