# Who belongs to a run

## The problem

At 8223030 a run was its name. An independent review showed three things that follow from that.

- Two jobs with one name were merged. `resume` gave the other job's checkpoint, and a healthy job inherited a taint.
- Any host's credential could write to any run. Two records removed every resume point of a 512-host run, one
  suppressed a naming, and two outsiders named a chip and had their own path certified.
- A job that was started again without `--resume` deleted the old training's best clean checkpoint.

It also found that credentials could not be revoked, that the side channel sent its key with every request, and
that `security.md` was wrong to say that nothing was unpickled.

## Identity and membership

| option | why not |
|---|---|
| The first to report owns the name, and lists its hosts | An outsider gets in first. The list grows with the job, and a spare needs a member to admit it |
| An operator registers each run and its hosts | Ceremony for every job and spare, and a start would wait for the service |
| A key pair in the folder, and signed records | Every member can read the private key anyway, so under TLS it gives no more than a token. It would put a cryptography library in every worker |
| **The ID is a hash of a token that comes from a secret in the folder** | chosen |

These were weighed, not built. Whoever can write to the run's folder can already delete its checkpoints, so the
folder is the boundary that a job has anyway. The ID certifies itself: the service needs no state to check a member,
only one SHA-256 for each call. A worker reads two small files when it starts, and a step costs nothing more.
The full name `NAME@ID` took the place of the name in records and streams, so the judge did not have to learn of it,
and old streams are simply runs without an ID.

The hash covers the folder's path because people copy a folder to branch an experiment. It must not cover the
spelling of the path, so `run.json` remembers the first one.

## What a name means

Keeping runs apart was the easy half. Three demands on `resume NAME` pull against each other: never give another
job's checkpoint, work after the folder was deleted, and be beyond an outsider's reach.

- *The newest run wins* serves the second, and hands the name to any outsider.
- *The oldest wins* serves the third, and gives the second job the first one's checkpoint.
- *Always refuse when there are two* serves the first, and lets one outsider break every script.

So the folder decides: it says which run it belongs to now, and an outsider cannot write to it. A run that only one
host stands behind can have no resume point, so it is no rival. What is left is refused. Two outsiders can still
force that refusal, and a name cannot know of a job that has yet to report. Commands therefore take the folder, and the
library asks by that.

We first counted a missing folder as deleted whenever its parent existed. But `/data` exists on many machines, and a
node would have given away the name of a job whose storage it had not mounted. The same guess in the supervisor
would have restarted a healthy job at step 0. A missing folder now counts only beside a namesake's that is there, and for the
supervisor only when the service has nothing usable either.

## What we had overlooked

Membership alone did not stop two outsiders from evicting a machine. In a run of their own they can relay a claim
by any host, and the verdict went to the hooks, to `check`, and by its serial to every run's choice of witnesses. So the
ledger now lists the hosts that have called as members, and a verdict leaves its run only if the accused is one. They
are written once a second in batches, or at once with a claim, so that an alarm's own host is never late.

## One member

One host's word was enough for three things that are not on the safe side: that the job has one host (so a lone
hearing closes a case), that it is not deterministic (so nobody is named), and that the attempt is 2^32-1 (so both
last for ever, and the status follows it). Each now takes two hosts, in `judge/corroboration.go`. A lone host may speak
of the very next attempt, since otherwise the first record of every attempt would have to be sent twice.

An empty hearing, which no worker writes, is refused. We did not take away a lone alarm, taint or hearing that finds fault. They let one member withdraw checkpoints, but to doubt them would
risk a wrong `clean`. Revocation is the answer to a host that lies.

## Revocation

By serial number needs the certificate at hand, which a thief may be the only one to have. "Everything issued before
now" rests on two clocks. So an entry bans a holder outright, except for one certificate that it names. Checking
each request was not enough, since watches and raft's streams are single requests; nodes hang up too. A node that
restarts without a majority cannot read the ledger, which is just when a stolen node's key could offer it a disk,
so each keeps a copy.

## The forgotten flag

To refuse a start at step 0 in a used folder would be plainest, but the supervisor does that on purpose when nothing was
certified, and a refusal is one more flag that scripts would always pass. So retention changed instead: it deletes a
checkpoint only if its own lineage shares an attempt with it and has got as far. The job warns, and `resume` moves
on to the new attempt, as after any rollback. Looking for neighbours found one more: a job that comes back on one host,
because `--nnodes` was forgotten, prunes blindly and can certify nothing, so it too deleted the last clean checkpoint.

## Pickles and the side channel

The review listed `.metadata` and `all_gather_object`. There were two more: `dcp.save` exchanges its plans with
object collectives, and `dcp.load` unpickles any entry that the metadata calls bytes, even into a tensor's place. So we
drive PyTorch's planner and writer ourselves, and the list of allowed classes leaves that kind of entry out.

TLS with a pre-shared key needs Python 3.13, and certificates would need a library, so the side channel has nonces, HKDF
and an HMAC on each message. Its secret is not the run's `key`, since checksums and non-cryptographic digests
of that cross the network.

## Cost

`python bench/capacity.py --hosts 4096`, with and without `--tls`, before and after 4b7ce6c in turn, on a machine that
was five times oversubscribed. These are the nodes' CPU seconds in 79 s, in two rounds:

| | before | after |
|---|---|---|
| plain | 28.0, 27.9 | 27.4, 30.3 |
| TLS | 33.4, 37.2 | 38.8, 36.6 |

The means rise by 3% and 7%, which is less than two rounds of one build differ by. We have not measured it on a quiet
machine, or with 16,384 hosts.

## What members and outsiders can do, in 0.4.0

The first worker puts 32 random bytes in the run's folder, as `secret`. Workers derive a token from it, and the ID in the run's full name, `NAME@ID`,
is a hash of the name, the folder's path and that token. **A member is a host that can show the token.** So a spare joins by starting, and nothing is registered.

| who | can | cannot |
|---|---|---|
| One outsider, with a host's credential | read everything; begin runs of its own, under any name, which show in `status` and the alerts; load the service and fill the ledger; accuse any serial, which puts that chip's unproved steps in doubt until a proof | send anything to another run, not even a finding about files; change what its name means |
| Two or more outsiders | also make a run's *name* ambiguous, or hold it before the run begins; have their own hosts named; make `check` exit with 5 for any host, until `repair` | get their path given for the run's folder or full name; have another host drained, called named by `check --host HOST`, or barred as a witness |
| One member | hold the run up, as below | have a checkpoint certified or a chip of another host named; close a case; have the job found not deterministic or on one host; touch any attempt beyond the next |
| Two members | all that the job can: frame a third, or have any path certified | |

A run that was moved, copied or renamed proves the token of its former name. Under TLS, what is found in one that does not reaches no run that began from the former one.

A verdict or a lone suspect reaches hooks, gives `check` its code 1 and bars a chip from other runs only once the accused host has itself called as a member of that run,
or of another run that both hosts which closed its case are members of. Until then it only casts doubt, and `check` cannot tell.

A node that has not yet read the ledger cannot know who is revoked, so it serves no client, and says only what it is waiting for. For the same reason an override is given in a node's data folder, and not with a credential.
Nodes must talk before that, so each keeps a copy of the list for them. If that copy is old, the node takes the keys that a majority of the cluster takes. It never does for a holder that the copy has with no good key: if you have let that one back in meanwhile, restart the node without its `revoked.json`.
