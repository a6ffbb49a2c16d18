# Any host could stall a node with the origins of its own runs

**How it showed.** In an independent review of [origins](a-later-dissent-does-not-reach-a-new-run.md). For a run with 1,024 disputed origins and 4,096 checkpoints, finding the mark on one state took 4 s.
A second run may ask for 1,024 of them, which would take over an hour. Meanwhile `status` would wait, and so would the answers and pins of every run with an origin. Each origin could also keep 768 KB in every node's memory.

**Cause.** Each state was looked for in a view that checks every checkpoint against every origin, under one lock for all runs. An origin's lineage was kept whole.

**Fix.** A state is checked against the origins once, a run's steps in doubt are worked out once for all states, and `status` looks at each run once. Those 1,024 states now take 0.12 s.
Looks are numbered instead of taking turns. A node keeps only the part of a lineage that a mark depends on.

**Test.** Both in `internal/judge/origins_test.go`. `TestEveryNodeSaysTheSameOfARunWithSeveralOrigins` in `cmd/replayaudit/launches_test.go` checks that concurrent answers stay right.
