package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/replayaudit/replayaudit/internal/judge"
)

func TestAnswersAboutADormantRunAreStaleUntilItsStorageHasBeenLookedAtAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := &server{}, &run{judge: judge.New("run", nil)}
		s.followed.Store(&followed{caughtUp: true})
		r.sweep.init(s, r)
		r.sweep.ofFolder.do, r.sweep.ofFiles.do = func() {}, func() {}
		for _, idle := range []time.Duration{dormantAfter, dormantAfter - time.Second, 24 * time.Hour} {
			time.Sleep(idle)
			s.inherit(r)
			for _, l := range []*look{&r.sweep.ofFolder, &r.sweep.ofFiles} {
				if s.awaitsALook(r) != (idle >= dormantAfter) {
					t.Errorf("after %s without a question, stale is %v", idle, s.awaitsALook(r))
				}
				<-l.again()
			}
			if s.awaitsALook(r) {
				t.Errorf("after %s without a question, it stays stale", idle)
			}
		}
	})
}

func TestANodeThatHasJustStartedIsStaleUntilItHasLookedAtARunsFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := &server{}, &run{judge: judge.New("run", nil)}
		s.followed.Store(&followed{})
		r.sweep.init(s, r)
		r.sweep.ofFolder.do, r.sweep.ofFiles.do = func() {}, func() {}
		s.inherit(r)
		if <-r.sweep.ofFolder.again(); !s.awaitsALook(r) {
			t.Error("it is not stale before the look")
		}
		if <-r.sweep.ofFiles.again(); s.awaitsALook(r) {
			t.Error("it stays stale")
		}
	})
}
