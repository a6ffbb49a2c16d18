package synthetic

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// spooled returns, by slot, the last record that each host spools when a job that is at step 8 does something. Its
// hosts are in reverse order.
func spooled(t *testing.T, hosts, workers int, grade pb.Grade, act func(*Job)) []*pb.Evidence {
	return spooledBy(t, scenario.Run{ID: "r", Hosts: hosts, WorkersPerHost: workers, Audit: "full"}, grade, act)
}

func spooledBy(t *testing.T, run scenario.Run, grade pb.Grade, act func(*Job)) []*pb.Evidence {
	hosts := run.Hosts
	commands := &bytes.Buffer{}
	fleet := &Fleet{shards: []*shard{{commands: gob.NewEncoder(commands)}}}
	j := NewJob(&scenario.Scenario{}, run, t.TempDir(), fleet)
	j.OnLine = func(history.Record, []string) {}
	slots := make([]int, hosts)
	for slot := range slots {
		slots[slot] = hosts - 1 - slot
	}
	fixture.Must(t, j.Load(""))
	fixture.Must(t, j.Join(slots))
	j.advance(8, false)
	j.lineage.Grade = grade
	act(j)

	var joined *launch
	var last command
	for decoder, o := gob.NewDecoder(commands), (command{}); decoder.Decode(&o) == nil; o = (command{}) {
		if last = o; o.Do == join {
			joined = o.Launch
		}
	}
	records := make([]*pb.Evidence, hosts)
	for slot, host := range slots {
		pieces, _ := last.recordOf(host, joined)
		records[slot] = &pb.Evidence{}
		fixture.Must(t, proto.Unmarshal(slices.Concat(pieces...), records[slot]))
	}
	return records
}

func fieldsOf(m protoreflect.Message, prefix string) (names []string) {
	for field, value := range m.Range {
		name := string(field.Name())
		if names = append(names, prefix+name); name == "report" || name == "lineage" || name == "launch" {
			names = append(names, fieldsOf(value.Message(), name+".")...)
		}
	}
	return slices.Sorted(slices.Values(names))
}

func isOftenZero(path string) bool { return strings.HasSuffix(path, "work.part") }

// pathsIn lists all the fields that are set, however deep.
func pathsIn(m protoreflect.Message, prefix string) (paths []string) {
	for field, value := range m.Range {
		switch path := prefix + string(field.Name()); {
		case field.Message() == nil:
			paths = append(paths, path)
		case field.IsList():
			for i := range value.List().Len() {
				paths = append(paths, pathsIn(value.List().Get(i).Message(), path+".")...)
			}
		default:
			paths = append(paths, pathsIn(value.Message(), path+".")...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(paths)))
}

// tests/exact/test_synthetic_hosts.py and tests/torch/test_synthetic_hosts.py hold the library to the same file.
func TestSyntheticHostsSpoolWhatTheLibraryDoes(t *testing.T) {
	acts := map[string]func(*Job){
		"checkpoint": func(j *Job) { fixture.Must(t, j.checkpoint(false)) },
		"progress":   func(j *Job) { j.spoolReport(nil) },
		"end":        (*Job).spoolEnd,
		"case":       func(j *Job) { j.accuse(chip{1, 0}, true) },
	}
	text, err := os.ReadFile("testdata/library.txt")
	fixture.Must(t, err)
	for line := range strings.Lines(string(text)) {
		var got string
		switch words := strings.Fields(line); words[0] {
		case "#":
			continue
		case "list":
			var hosts, workers, slot int
			_, err := fmt.Sscanf(line, "list %d %d %d", &hosts, &workers, &slot)
			fixture.Must(t, err)
			digest := sha256.Sum256(spooled(t, hosts, workers, pb.Grade_screened, acts["checkpoint"])[slot].Launch.GetChips())
			got = fmt.Sprintf("list %d %d %d %x", hosts, workers, slot, digest[:8])
		case "listing":
			records := spooled(t, 12, 1, pb.Grade(pb.Grade_value[words[1]]), acts[words[2]])
			count := slices.IndexFunc(append(records, nil), func(e *pb.Evidence) bool { return e.GetLaunch() == nil })
			got = fmt.Sprintf("listing %s %s %d", words[1], words[2], count)
		case "pytorch":
			e := spooledBy(t, scenario.Run{ID: "r", Hosts: 4, WorkersPerHost: 1, Audit: "full", Workload: "llama"}, pb.Grade_screened, func(j *Job) {
				j.lineage.Convicted = []string{"r/h1w0"}
				acts[words[1]](j)
			})[0]
			got = "pytorch " + words[1] + " " + strings.Join(slices.DeleteFunc(pathsIn(e.ProtoReflect(), ""), isOftenZero), " ")
		case "unseen":
			got = fmt.Sprint("unseen ", len(unseen), " ", len(strings.Join(unseen, ""))/100)
		case "fields":
			e := spooled(t, 4, 2, pb.Grade_clean, acts[words[1]])[0]
			got = "fields " + words[1] + " " + strings.Join(fieldsOf(e.ProtoReflect(), ""), " ")
		}
		if got != strings.TrimSpace(line) {
			t.Errorf("the library gives\n%sand synthetic hosts\n%s", line, got)
		}
	}
}
