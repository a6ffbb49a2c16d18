# Blame needs proof, and doubt does not

**The problem.** Three known wrong answers had one cause. With TLS a stranger can send the same records as a true accuser, so the service ignored what it could not
attribute. A named host that had never met its accusers passed `check`. A chip's steps under another host's name stayed in no doubt. And a named chip passed under a new host name until it reported.
Each stayed open because another test demanded a pass on the same evidence.

**The rule.** The refusal wins. Only a run that a host is a member of can drain it. But any accusation makes `check` say that it cannot tell, and doubts follow a chip's serial, with TLS or without.

## A spare must still pass

| option | result |
|---|---|
| An unknown host cannot pass while any chip is accused | Mends all three. But every spare gets exit code 5 just when it is needed, and the prolog logs an error for each job. A known name on the faulty machine still passes. Five tests of the command failed |
| Agents record their hosts' chips in the ledger | Not built: a spare has no agent yet, and the list is out of date after each swap |
| `check` on a host reads its own serials | Chosen. A spare passes, and the faulty chip fails under a new or a reused name. From elsewhere the first option stays, with `--serials` as the way on |

It reads them with `nvidia-smi -L`, which also lists MIG instances and, in a container, only the GPUs that the workers get. That ran only against a script that prints its format: no GPU was at hand.
If the listing fails, no accused GPU is ruled out, even for a known host. A CPU's serial is made from its host's name, so no other host can have it, and it holds no spare back.

An independent review passed a named GPU with lists that people would give: the boards' serials, indices, an error's text, a shortened UUID. Now only whole UUIDs rule a UUID out.

With TLS a host that has an accused serial gets code 5, not 1: a stranger can give its own chip any serial. `supervise` and the hooks never looked at "cannot tell", so they take spares as before.

An exact job chooses its own serials. `check` cannot read one that is no GPU's UUID. To refuse every host for it would bring back the first option, so it passes a host that no launch pairs with that serial. A job still refuses to start on the chip.

## Which accusations cast doubt

At first only a member's did, in the belief that it then takes three liars to put a run in doubt. But one host is a member of its own run, and can be its lone suspect under any serial. So the condition protected little, and it hid the steps of a chip whose
agent was down. Now any does. A liar with a host's credential can thus put unproved steps in doubt, until a proof. It cannot touch a `clean` checkpoint, or drain another host.

## A start that was never reported

Its steps count as the work of every chip that another run accuses. The difficulty is to tell such an attempt from a step that a reported start redid, since both only add to the count of attempts.
A launch reaches the ledger ahead of its certificates, so it accounts for the attempts up to its last certificate. The rest, up to the next launch, is unheard.

That alone would doubt a run that came from its own service with a `clean` checkpoint, or outlived its ledger. So a launch now says which clean state it began from. An older worker does not, and such a run then needs a proof once any chip is accused.
The other option was to have each restart send the folder's lists of all earlier starts. That doubts less, but each launch grows with the run's history, and a purged folder has no lists.

**Tests.** `cmd/replayaudit/check_test.go`, `unheard_starts_test.go`, and `TestOutsidersWhoNameARunsChipsCastADoubtThatAProofEndsAndDrainNobody`.

## Exit code 5 and `stale`

The last release documents exit code 5 as a stale answer, and a recorded load test held the command to that: "cannot tell" exited with 5 and printed `"stale": false`.
A script that reads only `named`, `lone_suspect` and `stale` took that for a pass. The command now prints `stale` with `undecided`. The API's answer is unchanged, since clients retry a stale one.

## A known host, asked from elsewhere

If an accused GPU is put into a host that has trained, nothing tells the service until that host starts a job. Until then its record equals every healthy host's.
The only rule that refuses it gives 5 for all hosts during any accusation, which ends the documented `check HOST` just when it is needed. So it stays a known issue.

## What the rule for unreported starts broke

An older script, of a sampled job that loses a worker every two steps, then had 1,060 of 1,063 sound checkpoints in doubt. Its second start did one step, and handed it on from memory
before its first heartbeat, so its chips were truly never reported. The rule stays. An exact job now reports after a launch's first unproved step. A PyTorch job goes on only from checkpoints, whose reports list the chips.
