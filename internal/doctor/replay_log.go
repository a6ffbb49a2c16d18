package doctor

import (
	"path/filepath"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// checkLog tells what the run's newest attempt said of its replay log. It finds nothing before the run's first step.
func checkLog(folder string) []Finding {
	notes, _ := storage.List(filepath.Join(folder, "logged"))
	newest := 0
	for _, note := range notes {
		if attempt, err := strconv.Atoi(strings.TrimSuffix(note.Name(), ".json")); err == nil {
			newest = max(newest, attempt)
		}
	}
	if newest == 0 {
		return nil
	}
	logged := &pb.LoggedAttempt{}
	data, err := storage.ReadFile(filepath.Join(folder, "logged", strconv.Itoa(newest)+".json"))
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, logged)
	}
	switch state := logged.State; {
	case err != nil:
		return []Finding{found("replay log", Warning, "nobody can look back at attempt %d: %v", newest, err)}
	case !state.GetOn():
		return []Finding{found("replay log", OK, "it is off: %s", state.GetReason())}
	case state.Reason != "":
		return []Finding{found("replay log", Warning, "it is on, but %s", state.Reason)}
	default:
		return []Finding{found("replay log", OK, "it is on, in %s: %s", logged.LogFolder, state.Size)}
	}
}
