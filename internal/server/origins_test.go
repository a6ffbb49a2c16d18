package server

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// The bubble's clock stands still while a folder is really read, so load cannot make the healthy one late.
func TestStorageThatHangsPutsNoOtherRunInDoubt(t *testing.T) {
	healthy := t.TempDir()
	fixture.Must(t, os.WriteFile(filepath.Join(healthy, "key"), []byte("k"), 0o600))
	fixture.Must(t, os.MkdirAll(filepath.Join(healthy, "service", "spools"), 0o700))
	synctest.Test(t, func(t *testing.T) {
		s, hung, at := &server{}, make(chan struct{}), &pb.Point{Attempt: 1, Step: 20}
		defer close(hung)
		s.followed.Store(&followed{caughtUp: true})
		var runs []*run
		for _, folder := range []string{"/hung", healthy} {
			r := &run{name: folder, judge: judge.New(folder, nil)}
			origin := &pb.Origin{Run: "elsewhere", Lineage: &pb.Lineage{Attempt: 1, Step: 20}, At: at, Folder: folder, Key: "6b"}
			r.judge.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: &pb.Launch{FirstAttempt: 2, Origin: origin}})
			if r.sweep.init(s, r); folder == "/hung" {
				r.sweep.ofOrigins.do = func() { <-hung }
			}
			r.sweep.ofOrigins.again()
			runs = append(runs, r)
		}
		synctest.Wait()
		began := time.Now()
		s.inherit(runs...)
		for _, r := range runs {
			got := r.judge.StandingsOf(&pb.Lineage{Attempt: 2, Step: 30, Ancestors: []*pb.Point{at}})[0]
			if (got.Level != standing.Sound) != (r.name == "/hung") || time.Since(began) > 0 {
				t.Errorf("after %s, the heir of %s is %s", time.Since(began), r.name, got.Level)
			}
		}
	})
}
