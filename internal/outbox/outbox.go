// Package outbox reads the facts that jobs and verifiers leave in a run's folder. That is their second outbox: the
// evidence for a fact may still be in a host's spool, or be in another service's ledger. Whoever sees a fact that the
// ledger lacks submits it. This is the only reader of those files, and it concludes nothing from them.
//
// python/replayaudit/record/outbox.py writes them, but for those in distrust.go and look_backs.go.
// Most are empty files, written once,
// whose names say all.
package outbox

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// A host chooses what its run's folder holds. These are far above what a job writes.
const (
	maxFileBytes    = 1 << 16
	maxOrigins      = 1024
	maxOriginsBytes = 2 << 20
	// MaxSize bounds a Folder's Size.
	MaxSize = 1 << 13
)

// Facts returns those in a folder that the ledger of a run may lack. There are none if it is another run's folder.
// With an error there may be more.
func Facts(folder, run string) ([]*factpb.Fact, error) {
	vetted, belongs := placeOf(run, folder)
	if !belongs {
		return nil, nil
	}
	// A run that has had both its own service and a shared one must tell each what the other heard.
	found, err := findingsIn(folder, exists(folder, "service", "spools") && exists(folder, "launches", "shared-service"))
	found = slices.DeleteFunc(found, func(f *factpb.Finding) bool { return isVetted(f, vetted) })
	if again, belongs := placeOf(run, folder); again != vetted || !belongs { // A fact cannot be taken back.
		return nil, errors.New(folder + " has just become another run's")
	}
	facts := asFacts(run, found)
	if f := (&factpb.Fact{Run: fact.RunID(run), Body: &factpb.Fact_Start{Start: newestStart(folder)}}); fact.Check(f, run) == nil {
		facts = append(facts, f)
	}
	return facts, err
}

// newestStart is empty if the folder does not say.
func newestStart(folder string) *factpb.Start {
	start, _, _ := newestLaunch(folder)
	return start
}

// newestLaunch also returns the state that the start went on from, or nil. An earlier release did not note that.
func newestLaunch(folder string) (start *factpb.Start, resumed *pb.Point, unread error) {
	text, unread := read(folder, "launches", "newest")
	start, resumed = &factpb.Start{}, &pb.Point{}
	if _, err := fmt.Sscanf(string(text), "%d %d %d %d", &start.Attempt, &start.TrainingBegan, &resumed.Attempt, &resumed.Step); err != nil {
		return start, nil, ofStore(unread)
	}
	return start, resumed, ofStore(unread)
}

// placeOf reports whether a folder is or was a run's. vetted is the last attempt before it was moved, copied or
// renamed to become that run, or 0.
func placeOf(run, folder string) (vetted uint32, belongs bool) {
	if folder == "" {
		return 0, false
	}
	label, err := identity.ReadLabel(folder)
	if err != nil || identity.Name(label.Run) == run {
		return 0, true
	}
	for last, former := range formerRuns(folder) {
		if former == run || former == "" { // It may have been moved back, and have its old checkpoints again.
			return 0, former == run || label.Run == run
		}
		vetted = max(vetted, last)
	}
	return vetted, label.Run == run
}

// formerRuns has the runs that a folder was before, by their last attempts. A name that cannot be read is empty.
func formerRuns(folder string) map[uint32]string {
	runs := map[uint32]string{}
	names, _ := list(folder, "former-runs")
	for _, name := range names {
		if last, err := strconv.ParseUint(name, 10, 32); err == nil {
			run, _ := read(folder, "former-runs", name)
			runs[uint32(last)] = string(run)
		}
	}
	return runs
}

// isVetted reports whether a finding is about a former run. The present one's jobs held what they loaded against it,
// and against that run's proofs, which their own part of the ledger lacks. A dissent may be newer, and still counts.
func isVetted(f *factpb.Finding, vetted uint32) bool {
	return f.During.Last.Attempt <= vetted && f.Kind != factpb.Finding_dissent
}

// findingsIn reads the places in the order in which a dissent moves through them. heard adds those that a service has.
func findingsIn(folder string, heard bool) (found []*factpb.Finding, err error) {
	add := func(kind factpb.Finding_Kind, names []string) {
		for _, name := range names {
			if f := findingNamed(kind, name); f != nil {
				found = append(found, f)
			}
		}
	}
	addAll := func(kind factpb.Finding_Kind, place string) {
		names, unread := list(folder, place)
		add(kind, names)
		err = errors.Join(err, unread)
	}
	left, err := leftInProofs(folder, "dissent")
	add(factpb.Finding_missed, left)
	if addAll(factpb.Finding_missed, "withdrawn"); heard {
		addAll(factpb.Finding_missed, "dissents")
	}
	addAll(factpb.Finding_doubted, "doubtful")
	return found, err
}

// findingNamed reads ATTEMPT-STEP-LAST, which is about the steps that follow that one, up to the end of attempt LAST. A
// verifier's dissent adds -at-ATTEMPT-STEP, where it ends. A failed sample adds -open-STEP until its case is closed.
// One that a look back can answer adds -of-CHIP.
func findingNamed(kind factpb.Finding_Kind, name string) *factpb.Finding {
	first, last, step := &pb.Point{}, &pb.Point{Step: math.MaxUint32}, uint32(0)
	if _, err := fmt.Sscanf(name, "%d-%d-%d", &first.Attempt, &first.Step, &last.Attempt); err != nil {
		return nil
	}
	first.Step++
	f := &factpb.Finding{Kind: kind, Case: "noted", During: &factpb.Period{First: first, Last: last}}
	if _, at, isDissent := strings.Cut(name, "-at-"); isDissent {
		f.Kind = factpb.Finding_dissent
		_, _ = fmt.Sscanf(at, "%d-%d", &last.Attempt, &last.Step)
	} else if _, err := fmt.Sscanf(name, "%d-%d-%d-open-%d", &step, &step, &step, &step); err == nil {
		f.Case = judge.OpenSampleCase(last.Attempt, step)
	}
	_, chip, _ := strings.Cut(name, "-of-")
	if id, _ := hex.DecodeString(chip); len(id) == len(fact.Chip{}) { // A draft's name goes on after it.
		f.Accused = []*factpb.Chip{{Id: id}}
	}
	return f
}

func asFacts(run string, found []*factpb.Finding) (facts []*factpb.Fact) {
	for _, each := range found {
		facts = append(facts, &factpb.Fact{Run: fact.RunID(run), Body: &factpb.Fact_Finding{Finding: each}})
	}
	return facts
}

// Membership returns the proof that the caller is a member of a folder's run, or nil. Only the job's own user has it.
func Membership(folder string) *pb.Membership {
	label, err1 := identity.ReadLabel(folder)
	secret, err2 := read(folder, "secret")
	if err1 != nil || err2 != nil {
		return nil
	}
	token := hmac.New(sha256.New, secret)
	fmt.Fprintf(token, "service\x00%s\x00%s", identity.Name(label.Run), label.Folder)
	return &pb.Membership{Folder: label.Folder, Token: token.Sum(nil)}
}

// LeftOwnService reports whether a run's newest start had a shared service.
func LeftOwnService(folder string) bool {
	return exists(folder, "attempts", fmt.Sprint(newestStart(folder).Attempt, ".shared"))
}

// leftInProofs returns the names of the notes that are still in a file in the folders of internal/proof.
// 'replayaudit verify' may be killed before it has passed them on.
func leftInProofs(folder, file string) (names []string, unread error) {
	all, err := list(folder)
	unread = ofStore(err)
	for _, each := range all {
		if !strings.Contains(each, "-verified") {
			continue
		}
		name, err := read(folder, each, file)
		if unread = errors.Join(unread, ofStore(err)); err == nil {
			names = append(names, string(name))
		}
	}
	return names, unread
}

// Folder is all the facts in a run's folder, for those who cannot ask its service. It is safe for concurrent use.
type Folder struct {
	// Run is the full name that the folder's label gives now, if any.
	Run string
	// OwnService says that the run has had only its own. No other run's naming reaches that, so the folder has all its doubts.
	OwnService bool
	// Origins are the other runs' checkpoints that it has loaded.
	Origins []*pb.Origin
	// Size counts its facts. Proofs and the parts of its distrust are small and may be many, so they count for less.
	Size int

	mu    sync.Mutex
	judge *judge.Judge
}

// Read returns nil unless the folder has this key, in hexadecimal, and all of it can be read.
func Read(folder, key string) *Folder {
	if found, err := read(folder, "key"); err != nil || hex.EncodeToString(found) != key {
		return nil
	}
	f, _ := open(folder, widened)
	return f
}

// Open returns the facts in a folder that bear on a state of an attempt. With alone, no service can add to them.
func Open(folder string, attempt uint32, alone bool) (*Folder, error) {
	vetted := uint32(0)
	for last := range formerRuns(folder) {
		if last < attempt {
			vetted = max(vetted, last)
		}
	}
	return open(folder, func(found []*factpb.Finding) []*factpb.Finding {
		if found = slices.DeleteFunc(found, func(f *factpb.Finding) bool { return isVetted(f, vetted) }); alone {
			return widened(found)
		}
		return found
	})
}

// widened puts all steps before a dissent in doubt. A second verifier may have confirmed it, which makes a lone suspect,
// and only the ledger has that.
func widened(found []*factpb.Finding) []*factpb.Finding {
	for _, each := range found {
		if each.Kind == factpb.Finding_dissent {
			during := &factpb.Period{First: &pb.Point{}, Last: &pb.Point{Attempt: each.During.Last.Attempt, Step: math.MaxUint32}}
			found = append(found, &factpb.Finding{Kind: factpb.Finding_doubted, Case: each.Case, During: during})
		}
	}
	return found
}

func open(folder string, counted func([]*factpb.Finding) []*factpb.Finding) (*Folder, error) {
	found, err1 := findingsIn(folder, true)
	refuted, err2 := refutedIn(folder)
	origins, err3 := originsIn(folder)
	distrust, err4 := distrustIn(folder)
	lookBacks, err5 := lookBacksIn(folder)
	proofs := proofsIn(folder)
	small := len(proofs)
	for _, d := range distrust {
		small += d.Size()
	}
	label, _ := identity.ReadLabel(folder)
	f := &Folder{
		Run: label.Run, OwnService: exists(folder, "service", "spools") && !exists(folder, "launches", "shared-service"),
		Origins: origins, Size: len(found) + len(refuted) + len(origins) + len(distrust) + len(lookBacks) + small/16,
	}
	if err := errors.Join(err1, err2, err3, err4, err5); err != nil {
		return nil, err
	} else if f.Size > MaxSize {
		return nil, errors.New(folder + " has too many facts")
	}
	f.judge = judge.OfFolder(f.Run, judge.Folder{
		Facts: asFacts(f.Run, counted(found)), Proofs: proofs, Refuted: refuted, Origins: origins, Distrust: distrust, LookBacks: lookBacks,
	})
	return f, nil
}

// StandingsOf returns the standings of some of the run's states, given the marks on its Origins.
func (f *Folder) StandingsOf(marks []judge.Mark, states ...*pb.Lineage) []standing.Standing {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.judge.Inherit(marks)
	return f.judge.StandingsOf(states...)
}

func refutedIn(folder string) (refuted []*pb.Point, err error) {
	left, unread := leftInProofs(folder, "refuted")
	names := strings.Fields(strings.Join(left, " "))
	passedOn, err := list(folder, "refuted") // After those, as they move from there to here.
	for _, name := range append(names, passedOn...) {
		at := &pb.Point{}
		if _, err := fmt.Sscanf(name, "%d-%d", &at.Attempt, &at.Step); err == nil {
			refuted = append(refuted, at)
		}
	}
	return refuted, errors.Join(unread, err)
}

func proofsIn(folder string) (proofs []judge.Proof) {
	all, _ := list(folder)
	for _, name := range all {
		var p judge.Proof
		if _, err := fmt.Sscanf(name, "attempt-%d-step-%d-verified", &p.Attempt, &p.Step); err == nil && exists(folder, name, "proved") {
			p.OfFramework = !exists(folder, name, "manifest.json")
			proofs = append(proofs, p)
		}
	}
	pruned, _ := list(folder, "pruned") // After the copies, as a note is written before its copy goes.
	for _, name := range pruned {
		var p judge.Proof
		var kind string
		if _, err := fmt.Sscanf(name, "%d-%d-%s", &p.Attempt, &p.Step, &kind); err == nil {
			p.OfFramework = kind != "manifest"
			proofs = append(proofs, p)
		}
	}
	return proofs
}

func originsIn(folder string) (origins []*pb.Origin, err error) {
	names, err := list(folder, "origins")
	size := 0
	for _, name := range names {
		if filepath.Ext(name) != ".origin" {
			continue
		}
		o := &pb.Origin{}
		data, err := read(folder, "origins", name)
		if size += len(data); size > maxOriginsBytes || len(origins) == maxOrigins {
			return nil, errors.New("there are too many origins")
		}
		if errors.Join(err, proto.Unmarshal(data, o), judge.ValidateOrigin(o)) != nil {
			return nil, fmt.Errorf("%s is damaged", name)
		}
		origins = append(origins, judge.Essentials(o))
	}
	return origins, err
}
