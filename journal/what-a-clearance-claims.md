# What a clearance claims

A naming is a reason to trust a chip's past less than any other chip's. A [look back](looking-back-under-supervise.md) takes that reason away, and gives back `screened`: the grade that the same steps have in a run with no naming. It never gives `clean`.

**The problem.** Independent reviews got the first version to clear a chip that had erred, in five ways, and to send a healthy run back. Reading it beside today's judge showed more.
The rule is now that a step is cleared only if all that it left was compared, and called wrong only if all that it read was logged. Every default keeps the doubt.

| hole | option that we dropped | rule |
|---|---|---|
| Clearing one chip cleared another, since a span that another covered was dropped, and a launch kept one faulty chip | | Each span has an owner, and only a span without one covers another's. An open sample, a dissent, a halt and an origin's mark have none |
| A cached table, a returned loss or a cast was not compared, and the step matched | List those as limits | A match counts only if the replayer says that it compared all that the step left. A difference counts only if it says that the log has all that the step read |
| A failed sample was clearable unless it said that the error was in an update. Released workers never say so | | It is clearable only if it says that the error was in a gradient |
| After a wrong update that only a sample saw, the steps before the last passed sample were still cleared | Keep that, as those steps passed their own checks | No step of that chip is cleared. Those checks have been shown to miss its errors |
| A replayer was checked only by the command, once | Void only its own steps, which needs a list of replayers for each stretch | The service refuses one that is named, accused or a lone suspect. A later accusation, in any run, voids that whole look back |
| A record listed 64 hosts, however many had replayed | | It lists every chip, and the results of any beyond 1,024 do not count |
| A restarted look back took up results from before a replayer's repair | Compare the files' times with the repair's | It drops the old results of any replayer that was ever accused |
| A record that came late or twice restored an excuse that a newer verdict had ended | Have each record carry the ledger's position | A look back has an id. Any finding after its first record ends its excuse for good |
| One stretch, listed twice, made up the 20,000 steps that excuse older ones | | The judge counts them itself, between the excused steps and the chip's earliest known error |
| A chip that ran two ranks was cleared by replays of the first | | It keeps its doubt |
| A note named `-of-CHIP` was ignored by the released library, and a longer name passed for its first chip's | | Only `A-S-L-open-of-CHIP`, with any `-open-again` last, has an owner |

The first two flags are only as good as the replayer that sets them, and the library has none yet. Its tests must show them for each of the reviews' cases.

## What is still not replayed

The chip's first weights and its part in sums rest on the job's own checks, and its steps more than 20,000 before its earliest known error are excused. `status` says both with each clearance.

| option | result |
|---|---|
| Replay the chip's shard of the update | It needs the summed gradient: 32 bits a weight in each step, against about 3 for the whole log. Steps would no longer be independent. [It was built later](replaying-updates.md) |
| Work that sum out again | It takes every rank's gradient, which is `verify` |
| A second host for each match | It doubles the cost, and one spare could clear nothing. Two hosts that flip the same bit of the same step are outside the fault model, for `clean` too |

## Upgrades

A node of 0.4.0.dev6 stops at a record of a look back. So none is written until every node has said that it knows rules 3.
Asking the peers before each record would refuse it whenever one node is down. We first kept the answer in a stream of the ledger, but that append came in the background, and made a test that counts records fail now and then.
So the nodes keep it in memory, and tell each other. That survives restarts, since a cluster that has lost its quorum waits for all of its nodes anyway.

The judge of 0.4.0.dev6 and this one gave every checkpoint the same standing in 3,000 random ledgers of namings, suspects, failed samples and proofs (44,954 states). In 151 they gave another of several true reasons.
