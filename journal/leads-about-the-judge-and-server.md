# Leads about the judge and server

Independent reviews left these untried. Each one that is mended has a test that fails on 0.4.0.dev4. "By reading" means that we ran nothing.

| lead | outcome |
|---|---|
| An old note of a lift, after a restore | [Mended](bugs/news-of-an-undone-lift-counts-for-the-next.md) |
| A folder's distrust ignores a halt's unreported steps | [Mended](bugs/other-services-miss-a-halts-unreported-steps.md) |
| `resume` ignores the notes of halts and disputes | [Mended](bugs/resume-trusts-a-ledger-that-lost-a-halt.md) |
| A restore loses a dissent | [Mended](bugs/a-restore-loses-a-dissent.md) |
| A move drops another run's naming; an unlisted checkpoint gets no mark | [Mended](bugs/a-change-of-service-drops-some-marks.md) for a change of service. Under one service the judge follows both, by reading |
| Damaged open claims and notes of origins | [Mended](bugs/damaged-notes-are-taken-for-absent.md) |
| A dissent in a copy misses the original | [Mended](bugs/a-dissent-in-a-copy-misses-the-original.md) |
| Hooks and `supervise` miss a suspect's new name | [Mended](bugs/hooks-miss-a-suspects-new-host-name.md) |
| A cut-off node exports a resume point | [Mended](bugs/a-stale-node-exports-a-resume-point.md) |
| Nodes of 25607662 misread parked alarms | By reading, they ignore the entry, as they ignored such an alarm. They settle none of its records. An entry that stops them could cost the quorum in mid-upgrade, so we added none |
| A leader that wakes from a pause sends old pins once | True by reading, and not mended. They release only what was released before the pause |
| A repair of a moved suspect's new host clears the old one | Meant: the suspicion is of the chip, which has moved |
| `Machine` of an unknown run | Mended earlier: `TestNoMachineIsClearedInARunThatIsNotKnown` |
| Over 32,768 held claims; a spent budget of cases | Mended earlier: see [the bounds](the-bounds.md) |
| A new leader judges before it has read a repair | Mended earlier: `TestANewLeaderReadsOfARepairBeforeItJudges` |
| A late `LiftHalt`; a second chip's miss | Mended earlier: `TestALiftThatWasHeldUpReplacesNoLaterChoice`, `TestALiftCoversOnlyTheMissesThatItsOperatorSaw` |
| A repair that a fast clock dated | Mended earlier: `TestAChipIsNamedAgainAfterARepairThatAFastClockDated` |
| A host that never called cannot be repaired | Mended earlier: `TestAHostThatNeverCalledIsNamedInThatRunAndCanBeRepaired` |
| A made-up `page_token` gets an empty page | True by reading, and left: a token that has since left the list looks the same |
| `Watch` has no event for a suspension or an overwrite | Not tried. It would be a feature |
| A change of service skips the former one if the new one has that attempt | Not tried |
| A new run at an origin's old path hides that its folder is gone | True by reading, and not mended |

## Under load

Two independent loads ran real jobs on three nodes, while nodes, agents and workers failed. Each has its own checker of all that clients sent and got back. At 5cabce98 neither found anything.

| load | seed | answers | faults | runs |
|---|---|---|---|---|
| The record of all promises, strict | 5804 | 9,772 | 90 | 57 |
| | 5805 | 6,784 | 70 | 27 |
| | 5806 | 6,357 | 86 | 42 |
| Disputes, damaged files and revocations, under TLS | 5814 | 8,406 | 107 | 42 |
| | 5815 | 6,959 | 98 | 20 |
| | 5816 | 9,044 | 103 | 38 |

Seeds 5801 to 5803 and 5811 to 5813 had passed at 0e268ceb. That commit missed another run's suspect in earlier checkpoints, which a test showed and the loads did not.
