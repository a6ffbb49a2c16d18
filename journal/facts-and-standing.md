# Facts, and one function for a checkpoint's standing

**Problem.** What we know of a checkpoint lies in the ledger, in about 25 kinds of file in the run's folder, and in other services, keyed by name, path and attempt.
The judge, the server, `internal/notes` and `record/marks.py` each judge a part. An independent review traced 88 of this journal's 322 bugs to that.
And each start's chips are a whole sorted list, so a node took 79 s to rejoin after 20 restarts of a job of 131,072 chips.

**So far** there are the schema (`proto/replayaudit/fact.proto`), `internal/fact`, `internal/standing` and a converter, `judge.ToFacts`. **Nothing uses them yet.** The last section says what is left.

## The design

A job states rosters, segments, checkpoints and labels. Any member may state a finding. Only the service states what speaks for a checkpoint: certificates, proofs, clearances, outcomes, repairs and a halt's choice.
Segments and checkpoints refer to their parents by id, across runs too, so an origin is no special case and no lineage is cut at 64 attempts.

| today | as facts | ends with |
|---|---|---|
| An open alarm | `alarm`: suspended | an `Outcome` |
| A convicted, unresolved or tainted step | `spoiled`: tainted | nothing |
| A `tainted` certificate, a dispute about files | `rejected`: tainted | nothing |
| A failed sample, open or closed | `missed`: withdrawn | a proof, an outcome, a clearance |
| A verifier's dissent | `dissent`, and `refuted` if about contents: withdrawn | a proof; for `refuted`, of that very save |
| A verdict, a lone suspect | `verdict`, `suspicion`: doubtful, for each segment with the chip before its `Repair` | a proof, a clearance; a suspicion also by an outcome |
| A halt, and `lift-halt --trust` | `halt`: doubtful even if clean; abandoned once another is chosen | `Trust` |
| An origin that cannot be followed | a missing parent, or `unfollowed`: unknown even if clean | its facts, or an outcome |
| A `pending` certificate | a checkpoint with no `Certificate` | |
| Files that are gone or overwritten | no fact, since storage comes back: `Query.Lost` | |

`--accept-doubtful` is `Tolerate: Unknown`, and the last resort is `Withdrawn`.

## Ids

| option | result |
|---|---|
| Hash protobuf's deterministic bytes | Go writes the fields that it does not know last, so two releases give one fact two ids |
| Hash the bytes as written, and pass them on unopened | Sound, but every API, store and JSON view must keep them, and three hosts' "same" fact depends on their libraries |
| Canonical JSON or CBOR | A second schema and a new dependency in both languages |
| **Protobuf, in the order of field numbers** | Chosen. Go's encoder is 87 lines, and sorts unknown fields in among the others. The schema has no maps, floats or packed lists, and a test holds it to that |

Python's `SerializeToString` gives those bytes for a fact that it built itself, and a test compares all kinds with Go's ids. Python must not work out the id of a later release's fact.
If its library ever differs, a reference leads nowhere, which gives no pass.

An unknown field may narrow a fact, as "only this layer" would a clearance. So numbers from 100 are for people, and any other new field makes the fact count only against, and its run unknown.

## Decisions

- *A checkpoint's id* is that of its fact, which holds the manifest's digest. One rule then gives all ids.
- *Answers refer to a case's name,* and not to a finding's id. The job's note and the service's verdict differ in their words, and a note that came after the repair would have stood for good.
- *An outcome holds the findings that replace the old ones.* If it only listed their ids, then either a missing one gave a pass, or its arrival improved a standing.
- *A proof is of a checkpoint,* and not of a stretch of steps. A framework's proof says nothing of the saves that it passes, which a stretch cannot express.
- *A clearance may excuse older steps,* but only for the cases that it names, so an error that is found later brings the doubt back.
- *A repair goes by time,* as today, since a job cannot know all runs' repairs. A fact cannot be corrected for a fast clock, so the repair lists the segments that the service knew already.
- *A segment may go on from memory.* The first design had only parent checkpoints, but a job under `repair` begins attempts without one.

No set of facts can show that a finding, or an operator's newer choice, is missing. So only a reader of the whole ledger may recommend, and `Offline` gives only a restart.

## The index

`Add` files a fact under what it is about, and concludes nothing. A query walks the ancestry once, and keeps nothing, so no cache can be stale.
A list of chips for each start would take 6 GiB. The index has each chip's joinings and leavings, and a query follows only the accused chips along the rosters, a bit for each.

`go test ./internal/standing -bench LongHistory -benchtime 100x -count 3`: 3,000 restarts of 131,072 chips that are never proved, so each read walks all of them.
These are the worst of three runs, on a shared 32-core EPYC at a load of 40 to 67. With 100 reads the p99 is the slowest. The heap is what is live after loading. etcd's part of a load is not included.

| history | stored | load (limit 10 s) | heap (1 GiB) | median read | p99 (50 ms) |
|---|---|---|---|---|---|
| One host changes at each restart; 300 chips are named | 4 MiB | 0.4 s | 28 MiB | 10 ms | 35 ms |
| Each is also looked back on, for 100 segments | 5 MiB | 0.5 s | 34 MiB | 14 ms | 34 ms |
| And 128 hosts change at each restart | 98 MiB | 4.5 s | 266 MiB | 18 ms | 40 ms |
| 3,000 are named | 4 MiB | 0.4 s | 30 MiB | 22 ms | 46 ms |
| 3,000 are named and looked back on | 17 MiB | 1.4 s | 84 MiB | 98 ms | **133 ms** |

The last row misses the limit: it tests 4.5 million pairs of a segment and a named chip. It took 549 ms until each pair's excuse was worked out once, and only the longest uncleared tail kept.
A server can keep an answer for as long as `Facts().Len()` stays the same, and work out the next in the background. A job that gets wholly new chips at each restart would not fit at all.

## Old and new side by side

`go test ./internal/judge -run FactsGive -v -schedules N` compares each checkpoint's grade and level. It does not compare the choices, which the server makes today.

| histories | answers | differ |
|---|---|---|
| The judge's transcripts, after each command | 893 | 0 |
| 4,000 simulated exact jobs | 28,250 | 0 |
| 6,000 random screened jobs, of 5 or 200 attempts | 109,691 | 14, all stricter |

- 13 are doubtful for a lone suspect. In the one that we traced, its host was on a launch's list, though a case file said that the chip joined later. The judge believes the case file, and the facts believe both.
- 1: a clean copy of an abandoned checkpoint came after a second halt. The judge remembers those by id, so the copy was only doubtful.
- Past 64 attempts the judge widens its doubts, and withdrew sound checkpoints. The facts give what it gives with whole lineages, so that is what the test compares.

By design, and not reached by these histories: the heirs of a rejected checkpoint are tainted in its own run too; a start from step 0 whose saves are all tainted does not give the earlier training back;
a missing roster makes unproved steps unknown; and retention keeps suspended checkpoints.

Besides, seeded histories test that order, duplicates and labels change nothing, that a missing fact gives no pass, that one more finding improves nothing, and that every choice is kept.
Of 19 deliberate breaks of the rules, 11 passed all of that at first. `testdata/safe-side.txt` now catches those.

## Left for the switch-over

1. **Admission.** `standing` believes every fact. The server must check who may state which kind, that a member's facts are about its own run, and how many it sends.
   An unknown field blanks a run, so refuse that from a member. Findings on one segment cost time for each of its checkpoints, and ancestry is walked by recursion.
2. **Python** needs `fact_pb2` in `proto/generate.sh`, a random id in the run's folder, and the segment's id in the manifest. Every job must state a roster, exact ones too.
   A new run's folder needs its origin's facts, or it cannot restart offline. A finding about a segment's `start_step` reaches nothing, so state it about the parent.
3. **The judge** states certificates, findings and outcomes. It must still reject what is certified while a halt stands, make a suspicion of two verifiers' dissents, and end that with an outcome when a proof comes.
4. **Conversion.** Run `ToFacts` once for each run, origins first. It leaves out the machines' repairs, which map one to one, the folders' notes, and an origin's `earlier`. Its open alarms and open samples need outcomes under the names that it gave them.
   It takes the cases and suspicions from a `Judge`, and uses `dissentSpan` and `originalOf`, so keep those. It has not been timed on a long ledger. Old manifests need matching to their converted checkpoints by label.
5. **The server** answers from `Resume`, `Restart`, `Keep` and `All`, fills `Lost` from a background sweep, and finds paths by label. The index keeps no labels yet.
   A rival job's warning, a moved checkpoint's twin, and a screening's figures are not in the facts.
6. Then delete the judge's doubts, launches, origins and halts' doubts, `internal/notes`, `record/marks.py` and the notes in requests.
