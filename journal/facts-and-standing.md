# Facts, and one function for a checkpoint's standing

**Problem.** What we know of a checkpoint lies in the ledger, in about 25 kinds of file in the run's folder, and in other services, keyed by name, path and attempt.
The judge, the server, `internal/notes` and `record/marks.py` each judge a part. An independent review traced 88 of this journal's 322 bugs to that.
And each start's chips are a whole sorted list, so a node took 79 s to rejoin after 20 restarts of a job of 131,072 chips.

The schema is `proto/replayaudit/fact.proto`, and the function `internal/standing`. The first sections are the design as it was before anything used it.
[The switch-over](#the-switch-over) changed some of it.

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

## The switch-over

### Where facts come from

| option | result |
|---|---|
| Jobs state segments and rosters, the ledger stores facts, and old ledgers are converted once | Not built. Old spools and old jobs keep sending lineages, so the converter would have stayed as a second way in, and an old node could not follow a new leader |
| Derive each fact once, as its entry is applied | A segment's id holds its roster, whose parts come over many seconds. And nothing could be evicted |
| **Derive all of a run's facts from the judge's state, when someone asks after a change** | Chosen: `judge/derive.go`. Old and new ledgers are the same thing. It takes 0.2 s for 3,000 restarts (`-bench AfterAChange`, at a load of 45 to 95), once for each change |

Another run's checkpoint is not a parent, as first planned, since each of 1,000 heirs would then derive its origin's whole history. Its standing comes in as one finding.
A finding may name a `Period` of attempts and steps. Listing segments made 40 verdicts into 60,000 references, and a note in a folder knows no segment anyway.
A lineage that lists none of the attempts before its last 64 was `unknown`, which would have blanked an exact job that repairs often. It now gets the doubts of all steps that may have led to it, as it used to.

The answers of the old judge and of the new, for the same random screened jobs:

| attempts | same | differ |
|---|---|---|
| 5 and 40 | 111,609 | 11 doubtful and 1 abandoned, for the reasons above. 9 withdrawn for a failed sample, where the old named a verifier's dissent |
| 200 | 39,476 | 50 doubtful and 87 for a sample, likewise. 332 are now sound: the old widened its doubts past 64 attempts. Given whole lineages, it differs only in those 50 |

A checkpoint whose steps a framework's proof has passed now counts in `status` if a halt is against it too.

### The folder

Its files were facts already: empty, written once, and named for what they say. So they stay, and `internal/outbox` is their one reader. A node's sweep or a command submits them to a stream of their own, which an older node ignores.
The cost is that deleting such a file no longer ends its doubt, and that a caller with only a reader's credential gets no unproved checkpoint while the ledger lacks one.
For a run of another service, the same derivation runs on the folder's facts alone. Python asks `replayaudit standing`.

### Chips as differences

| option | result |
|---|---|
| Each part as a difference from an earlier part | One host that leaves shifts all later ranks, and so every part |
| Number the chips, and store numbers | By estimate 600 MB and 384,000 entries for 3,000 restarts |
| Hold the parts until all have come | One lost agent would hold up every record of its job |
| **Inherit the last launch's chips, add those that join, and drop those that left once all are heard** | Chosen. A lost part used to lose chips, and now only keeps too many |

At first a restart without the named host was doubtful until its last part came. So accused chips are not inherited. An old node would misread these entries, so the leader waits until each node has said that it knows them.

After 3,000 restarts of 131,072 chips the ledger has 16 MiB, and a node is back in 2 s with 113 MiB. It had taken 79 s after 20.

### Storage

Letting an answer wait 20 ms for a look would have met the limit, but made answers depend on the machine's load. So an answer never waits, and commands call `Sweep` first, which does, but not for storage that has hung for 3 s.
A checkpoint's look used to be good for a second at most, so one that took longer never counted. It now rests ten times as long as it took.
With 4,096 files at 2.8 ms each, 0 of 10 answers were stale, where 8 had been at 0.6 ms. `status` works while folders hang.

### Not done

- We expected 1,500 fewer lines, and got about 650 more. The sweep, the differences and the restart without the service are new, and a moved folder is still followed.
- The server still picks among the sound checkpoints, and works out the pins. `standing` had a second version of both, which was deleted.
- The schema's parents, labels, excuses and `Outcome.instead` have no writer.
- A verifier's dissent is still moved and deleted in the folder, and `launches/newest` and `service/distrust.json` are replaced. An object store needs those changed.
- Python still refuses by itself a refuted checkpoint of a run that has changed its service.
- A run with 4,096 checkpoints of unrelated, 64-long ancestries takes seconds to derive. Only hostile hosts make one.

## Plain values, and one choice

The switch-over had left a design for stored facts around facts that are only derived. For each question, nine kinds were encoded, validated, hashed, and resolved from their ids into pointers again. Rosters were kept three times.

| option | result |
|---|---|
| Delete only the parts without a writer | By estimate 350 lines, and no faster |
| **Give `standing.Of` plain Go values** | Chosen. 1,135 lines fewer. A question after a change, with 3,000 restarts, went from 120 ms to 17 to 24, at a load of about 100 |

The ledger's entries and a folder's facts are still immutable, and only the latter need ids. A named chip's launches are now periods like any other finding's, so `standing` knows no rosters.
That also lets another run's verdict reach a segment whose ancestors are not listed.

Old and new answered 129,184 questions about 6,600 random jobs, with look backs, repairs, other runs' verdicts and gaps in the lineages. No level differed, and no advice on what to prove.
About 2% of the reasons did: of equal findings the earliest is now given, and not that of the lowest hash, and a verdict always comes before a suspicion. In 32 lists of steps to replay, a suspect had its own name in place of "a chip of h2", going by those that we read.

Resume points and pins moved from the server to `internal/choice`, as pure functions of one immutable view. That saved no lines. But an answer can no longer mix two moments,
and the first property test found that a run with mixed grades and a doubt could be offered a checkpoint that was not pinned.

### The size

We count the lines of `internal/{fact,standing,choice,judge,server,client,notes,outbox,checkpoint}`, `fact.proto`, the commands `resume` and `standing`, and Python's `record`, without tests, generated code and looking back.

| | lines |
|---|---|
| 325464a1 | 11,770 |
| 25607662, which had the facts but did not use them | 14,839 |
| After the switch-over | 15,591 |
| After plain values | 14,646, of which about 190 are other work's |

**We wanted 1,500 fewer than before, and missed.** It is about 400 fewer than at 25607662. We found no more that is written twice. What is left follows moved folders and other services, or reads what 325464a1 stored.
Clients still choose among the grades that they ask for, since they check the files themselves, and `standing` still takes the worst of a folder and its services.

### Three known issues

- *Step 0 in place of a lone checkpoint that the service lacks* is mended: a job notes that it has trained past its first save. The note in `saves/` would not do, since a job can be killed between that and its reports.
- *A former service's proof answers no note* stays. Withholding the older notes from the new service would also hide them from other runs' heirs. The sound way is for the job's hosts to report the clean copy again.
- *An outsider can pose as a run whose folder is gone* stays. Following no moved folder would delete 45 lines, but miss a dissent made there. Both err on the safe side.

### What the last release wrote

`tests/deployment/last_release.sh` has 325464a1 train and name a chip, under a run's own service and a shared one. Its folder, ledger, backup and undelivered spools give the same answers here.

### The long campaigns

`make simulate` passed with plain values, before launches were recorded in short turns. `make ledger-faults` passed, and so did the rolling upgrade from 325464a1.

**`make chaos` has not passed.** We had only shared cores, at a load of 100 to 300, and stopped it twice. In the first try all three drills that ended missed a time limit. In the second, of 18, eight did: `clean` took up to 38 s to move, and a node 35 s to serve.
No promise broke. In each of the eight the drill itself ran 0.9 to 2.4 s late, and the node with 35 s had logged that it answered after 1 s. That fits [a starved drill](starved-cores.md#a-starved-drill), but only a run on idle cores can show it.

One of them also failed because the trainer refused a rotten checkpoint. The question had been sent 0.14 s before the damage, and the choice recorded 0.01 s after it. The test allows no such overlap.
Now that answers rest on a look up to 0.2 s old, and the drill's scheduler calls no `Sweep`, that can happen on idle cores too. We have not changed the test.

**Nor has `make check-promises`.** In its one run, 42 of 43 jobs kept all promises. In `supervised_way_back` a sample fell on the step whose error the story means to go unseen. The host was left out as the lone suspect, and so was never named, as the story demands.
