package notes

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// digestBytes is the length of the checksum at the start of some notes.
const digestBytes = 16

// Refused returns the hosts, by serial, of the convicted chips that a run's job has refused though its service did not list them.
// What cannot be read is left out: the job makes its own check.
func Refused(folder string) (hosts map[string]string) {
	r := &reader{folder: folder}
	_ = json.Unmarshal(r.read("launches", "refused"), &hosts)
	noted := r.read("convicted")
	convicted := strings.Split(string(noted[min(digestBytes, len(noted)):]), "\x00")
	maps.DeleteFunc(hosts, func(serial, _ string) bool { return !slices.Contains(convicted, serial) })
	return hosts
}
