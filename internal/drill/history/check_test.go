package history

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const verdict = `{"id":"v","attempt":1,"step":30,"host":"h2","chip":"h2w0","claimed":"bad","witnesses":[` +
	`{"host":"h0","chip":"h0w0","fingerprint":"good"},{"host":"h1","chip":"h1w0","fingerprint":"good"}]}`

// h2w0 corrupts step 30 and is named. The job runs on to checkpoint 40, goes back to 20, and
// reaches a clean checkpoint 40. n1 is cut off for a while.
const sound = `
{"t":1,"kind":"attempt","attempt":1,"from_attempt":null,"from_step":0}
{"t":2,"kind":"checkpoint","attempt":1,"step":20,"path":"a20"}
{"t":3,"kind":"injected","attempt":1,"step":30,"chip":"h2w0","output":"weight_grad","during":"train"}
{"t":4,"kind":"replayed","attempt":1,"step":30,"chip":"h0w0","of":"h2w0"}
{"t":4,"kind":"replayed","attempt":1,"step":30,"chip":"h0w1","of":"h2w0"}
{"t":4,"kind":"replayed","attempt":1,"step":30,"chip":"h1w0","of":"h2w0"}
{"t":4,"kind":"replayed","attempt":1,"step":30,"chip":"h2w1","of":"h2w0"}
{"t":5,"kind":"checkpoint","attempt":1,"step":40,"path":"a40"}
{"t":6,"kind":"answer","sent":5,"node":"n0","query":"verdicts","body":{"verdicts":[` + verdict + `]}}
{"t":6.5,"kind":"answer","sent":5.5,"node":"n2","query":"verdicts","body":{}}
{"t":7,"kind":"answer","sent":6.5,"node":"n1","query":"verdicts","body":{"stale":true}}
{"t":7,"kind":"answer","sent":6,"node":"n0","query":"newest_clean","body":{"attempt":1,"step":20,"path":"a20","grade":"clean","available":true}}
{"t":8,"kind":"attempt","attempt":2,"from_attempt":1,"from_step":20}
{"t":9,"kind":"injected","attempt":2,"step":35,"chip":"h3w0","output":"tally","during":"train"}
{"t":10,"kind":"checkpoint","attempt":2,"step":40,"path":"b40"}
{"t":11,"kind":"answer","sent":10,"node":"n0","query":"newest_clean","body":{"attempt":2,"step":40,"path":"b40","grade":"clean","available":true}}
{"t":12,"kind":"answer","sent":11,"node":"n0","query":"verdicts"}
`

func check(t *testing.T, text string, job Job) []Violation {
	h, err := Read(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return h.Check([]Job{job})
}

var exact = Job{Hosts: 4, Exact: true}

func TestASoundHistoryPasses(t *testing.T) {
	if violations := check(t, sound, exact); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func rareFault(chip string, everySteps int) (lines string) {
	for step := 100; step <= 100+namedWithinSteps; step += everySteps {
		lines += fmt.Sprintf(`{"t":20,"kind":"injected","attempt":2,"step":%d,"chip":%q,"output":"input","during":"train"}`+"\n", step, chip)
	}
	return lines + `{"t":21,"kind":"finished","attempt":2,"step":30000}`
}

var rareMessages = strings.ReplaceAll(rareFault("h1w1", rareSteps), `"input"`, `"sent"`)

const pathSuspected = `{"t":22,"kind":"path_suspected","attempt":2,"step":10100,"chip":"h1w1"}`

func TestDoctoredHistoriesFail(t *testing.T) {
	swap := func(old, new string) string {
		if !strings.Contains(sound, old) {
			t.Fatalf("the history has no %s", old)
		}
		return strings.Replace(sound, old, new, 1)
	}
	later := func(query, rest string) string {
		return sound + `{"t":21,"kind":"answer","sent":20,"node":"n2","query":"` + query + `",` + rest + `}`
	}
	secondWitness := `{"host":"h1","chip":"h1w0","fingerprint":"good"}`
	for name, c := range map[string]struct {
		promise int
		history string
	}{
		"an innocent chip":             {1, swap(`"step":30,"chip":"h2w0"`, `"step":30,"chip":"h3w1"`)},
		"named before its fault":       {1, swap(`"step":30,"chip":"h2w0"`, `"step":31,"chip":"h2w0"`)},
		"named for a message":          {1, swap(`"step":30,"chip":"h2w0","output":"weight_grad`, `"step":30,"chip":"h2w0","output":"sent`)},
		"one witness":                  {1, swap(","+secondWitness, "")},
		"two witnesses on one host":    {1, swap(secondWitness, `{"host":"h1","chip":"h0w1","fingerprint":"good"}`)},
		"a witness on the accused's":   {1, swap(secondWitness, `{"host":"h2","chip":"h2w1","fingerprint":"good"}`)},
		"witnesses that disagree":      {1, swap(secondWitness, `{"host":"h1","chip":"h1w0","fingerprint":"other"}`)},
		"a witness that never ran":     {1, swap(secondWitness, `{"host":"h3","chip":"h3w0","fingerprint":"good"}`)},
		"witnesses for the accused":    {1, swap(`"claimed":"bad"`, `"claimed":"good"`)},
		"clean after the fault":        {2, swap(`"step":20,"path":"a20","grade"`, `"step":40,"path":"a40","grade"`)},
		"clean by a tainted ancestor":  {2, swap(`"from_step":20`, `"from_step":30`)},
		"clean with spoilt files":      {2, swap(`"step":35,"chip":"h3w0","output":"tally"`, `"step":40,"chip":"h3w0","output":"checkpoint"`)},
		"clean, and disputed unseen":   {2, sound + `{"t":20,"kind":"disputed","attempt":1,"step":40,"path":"a40","grade":"clean"}`},
		"clean but never written":      {2, swap(`"path":"b40","grade"`, `"path":"c40","grade"`)},
		"clean withdrawn":              {2, later("newest_clean", `"body":{"attempt":1,"step":20,"path":"a20","grade":"clean"}`)},
		"corrupt, and recommended":     {2, later("recommended", `"body":{"attempt":1,"step":40,"path":"a40","grade":"clean","available":true,"stale":true}`)},
		"unproved, and recommended":    {2, later("recommended", `"body":{"attempt":2,"step":40,"path":"b40","grade":"screened","available":true}`)},
		"clean, and not recommended":   {2, later("recommended", `"body":{}`)},
		"step 0 in place of a refusal": {2, later("recommended", `"body":{"attempt":1,"path":"a0","grade":"clean","available":true,"doubtful":{}}`)},
		"usable long after deletion":   {2, sound + `{"t":1,"kind":"event","event":"checkpoint_delete","attempt":2,"step":40,"path":"b40"}`},
		"a rare fault never named":     {3, sound + rareFault("h1w1", rareSteps)},
		"a rare fault only suspected":  {3, sound + rareFault("h1w1", rareSteps) + pathSuspected},
		"rare messages never traced":   {3, sound + rareMessages},
		"a verdict lost":               {4, later("verdicts", `"body":{}`)},
		"a verdict lost with its run":  {4, later("verdicts", `"error":"not_found: no such run"`)},
		"lost, in a body left out":     {4, later("verdicts", `"final":false`)},
		"a verdict changed when stale": {4, later("verdicts", `"body":{"stale":true,"verdicts":[`+strings.Replace(verdict, "bad", "worse", 1)+`]}`)},
	} {
		if got := check(t, c.history, exact); len(got) != 1 || got[0].Promise != c.promise {
			t.Errorf("%s: want promise %d broken once, got %v", name, c.promise, got)
		}
	}
}

func TestOnlyThePromisesMadeAreChecked(t *testing.T) {
	lucky := strings.ReplaceAll(strings.Replace(sound, `"from_step":20`, `"from_step":40`, 1), `"clean"`, `"sampled"`)
	for name, c := range map[string]struct {
		history string
		job     Job
		broken  int
	}{
		"sampling may miss":              {lucky + rareFault("h1w1", rareSteps), Job{Hosts: 4}, 0},
		"an exact job may not":           {lucky, exact, 1},
		"sampling is never clean":        {sound, Job{Hosts: 4}, 2},
		"messages make a suspect":        {sound + rareMessages + pathSuspected, exact, 0},
		"two hosts cannot name":          {sound + rareFault("h1w1", rareSteps), Job{Hosts: 2, Exact: true}, 0},
		"a rarer fault need not be seen": {sound + rareFault("h1w1", 2*rareSteps), exact, 0},
	} {
		if got := check(t, c.history, c.job); len(got) != c.broken {
			t.Errorf("%s: want %d violations, got %v", name, c.broken, got)
		}
	}
}

func TestOnlyARuinedLedgerMayForget(t *testing.T) {
	three := []string{"n0", "n1", "n2"}
	for _, c := range []struct {
		event, struck string
		at, broken    int
		nodes         []string
	}{
		{"disk_loss", `"n0"`, 15, 0, three[:1]},
		{"disk_loss", `"n0"`, 1, 1, three[:1]},
		{"disk_loss", `"h0"`, 15, 1, three[:1]},
		{"crash", `"n0"`, 15, 1, three[:1]},
		{"disk_loss", `"n0","n1"`, 15, 1, three},
		{"disk_old", `"n0"`, 15, 1, three},
		{"disk_old", `"n0","n1"`, 15, 0, three},
	} {
		history := sound + fmt.Sprintf(`{"t":%d,"kind":"event","event":%q,"struck":[%s]}`+"\n", c.at, c.event, c.struck) +
			`{"t":21,"kind":"answer","sent":20,"node":"n0","query":"verdicts","body":{}}`
		if got := check(t, history, Job{Hosts: 4, Exact: true, Nodes: c.nodes}); len(got) != c.broken {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestContractFieldsAreWrittenEvenWhenEmpty(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	w, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range []string{"attempt", "replayed", "checkpoint", "event", "reads"} {
		w.Add(Record{Kind: kind})
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	for _, field := range []string{`"from_attempt":null`, `"from_step":0`, `"of":null`, `"step":0`, `"target":""`, `"errors":0`} {
		if !strings.Contains(string(text), field) {
			t.Errorf("%s is missing from\n%s", field, text)
		}
	}
	if _, err := Load(path); err != nil {
		t.Error(err)
	}
}
