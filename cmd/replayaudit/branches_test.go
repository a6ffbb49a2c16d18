package main

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestOnlyTheStepsThatLedToTheNewestCheckpointAreTheRunsOwn(t *testing.T) {
	first := branches{{Attempt: 1, Step: 5, State: "a5"}, {Attempt: 1, Step: 10, State: "a10"}}
	back := &pb.Point{Attempt: 1, Step: 5}
	for name, c := range map[string]struct {
		then            branches
		replaced, later bool
	}{
		"nothing follows":         {},
		"it goes on":              {branches{{Attempt: 2, Step: 15, ResumedFrom: &pb.Point{Attempt: 1, Step: 10}}}, false, true},
		"it goes on after repair": {branches{{Attempt: 3, Step: 15, ResumedFrom: &pb.Point{Attempt: 2, Step: 12}}}, false, true},
		"it has only gone back":   {branches{{Attempt: 2, Step: 7, ResumedFrom: back}}, false, true},
		"it repeats the bits":     {branches{{Attempt: 2, Step: 10, State: "a10", ResumedFrom: back}}, false, false},
		"it gets other bits":      {branches{{Attempt: 2, Step: 10, State: "b10", ResumedFrom: back}}, true, true},
		"it passes that step":     {branches{{Attempt: 2, Step: 15, ResumedFrom: back}}, true, true},
		"it begins again":         {branches{{Attempt: 2, Step: 15}}, true, true},
		"it returns to that step": {branches{
			{Attempt: 2, Step: 10, State: "b10", ResumedFrom: back}, {Attempt: 3, Step: 15, ResumedFrom: &pb.Point{Attempt: 1, Step: 10}},
		}, false, true},
	} {
		all := append(c.then, first...)
		if replaced, later := all.replaced(1, 10, "a10"), all.laterThan(1, 10, "a10") != nil; replaced != c.replaced || later != c.later {
			t.Errorf("%s: step 10 of attempt 1 is replaced: %v; a later state is known: %v", name, replaced, later)
		}
	}
}

func TestARunsEndIsSpoiltIfEachSaveOfItIsTainted(t *testing.T) {
	all := branches{{Attempt: 1, Step: 9, State: "a9", Grade: pb.Grade_tainted}, {Attempt: 1, Step: 6, Grade: pb.Grade_screened}}
	saved := append(branches{{Attempt: 2, Step: 9, State: "a9", Grade: pb.Grade_screened}}, all...)
	if len(all.spoiltEnd()) != 1 || saved.spoiltEnd() != nil || all[1:].spoiltEnd() != nil || all[:0].spoiltEnd() != nil {
		t.Errorf("the spoilt ends are %v, and after another save %v", all.spoiltEnd(), saved.spoiltEnd())
	}
}
