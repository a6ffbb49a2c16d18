package lookback

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func TestWithTLSOnlyAResultThatIsSignedForItsBoardCounts(t *testing.T) {
	c, path := Config{Secret: []byte("the operator's")}, filepath.Join(t.TempDir(), "board")
	line := func(key string, step int) string {
		rest := fmt.Sprintf("\"at\": {\"attempt\": 1, \"step\": %d}}\n", step)
		return fmt.Sprintf(`{"signature":"%s",%s`, sign([]byte(key), []byte(rest)), rest)
	}
	_, key, _ := strings.Cut(c.Order(path), "#")
	lines := []string{
		line(key, 1), `{"at": {"attempt": 1, "step": 2}}` + "\n", line("", 3), line(c.keyOf("another board"), 4),
		line(Config{Secret: []byte("a host's")}.keyOf(path), 5), strings.Replace(line(key, 1), `"step": 1`, `"step": 6`, 1),
	}
	fixture.Must(t, storage.WriteFile(filepath.Join(path, "results", "a.jsonl"), []byte(strings.Join(lines, ""))))
	if got := (&board{path: path, readBytes: map[string]int64{}}).newResults(c); len(got) != 1 || got[0].At.Step != 1 {
		t.Error(got)
	}
}

// tests/torch/test_replayers.py has the same line.
func TestALineThatAReplayerHasSignedIsAccepted(t *testing.T) {
	if !isSigned([]byte(`{"signature":"6c0954765981f3b6de92c3d242cc993c041fb05cacf934c301584c6b70a69ff2","problem": "none"}`+"\n"), strings.Repeat("a", 64)) {
		t.Error("it is refused")
	}
}
