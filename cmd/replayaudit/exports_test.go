package main

import "testing"

func TestExportsDoesNotPassARunInDoubtThoughItKnowsNone(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t)
	expect(t, "exports run"+r.service, 0, "No export is known")
	r.name(2)
	expect(t, "exports run"+r.service, exitFinding, "may be wrong, though it has no mark")
	expect(t, r.lookBack("s0,s1"), 0)
	expect(t, "exports run"+r.service, 0)
}
