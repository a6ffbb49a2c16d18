package main

import (
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestABudgetIsPrintedWithoutOverstatingItsOdds(t *testing.T) {
	t.Parallel()
	for want, budget := range map[string]*pb.Budget{
		"checksums in 66% of the steps; the audit's measured cost is 4.1%\n": {Share: 0.66, Cost: 0.041, Limit: 0.05},
		"cost is 7.0%, over its budget of 5%":                                {Share: 0.66, Cost: 0.07, Limit: 0.05},
		"cost is not measured yet":                                           {Share: 1},
		"is named within 20,000, with odds of 98.9%":                         {Odds: 0.9899},
		"with odds of 99.9%":                                                 {Odds: 1},
		"is made a suspect":                                                  {CannotName: true},
	} {
		var out strings.Builder
		if printBudget(&out, "it has", budget); !strings.Contains(out.String(), want) {
			t.Errorf("%q lacks %q", out.String(), want)
		}
	}
}
