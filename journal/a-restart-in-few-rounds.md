# A restart in few rounds

## The problem

The audit may add 5 s to a restart at 4,096 ranks, and 10 s at 16,384. [It added 22 s and 88 s](the-whole-story-at-scale.md), and the run that we build for has 3,000 restarts.
We traced every round, command, store call and file operation of a restart by its place in the code, at 12 ranks. These counts do not depend on the job's size.

| from `Audit(...)` to the first step | 11fc7396 | now | aim |
|---|---|---|---|
| Rounds of the tree | 44, and a chain of fetches | 12 | 8 |
| The same for a framework | 50 | 15 | 8 |
| Waits for the service | 6 | 2, beside other work | 1 |
| File operations of an ordinary rank, with the checkpoint's | 37 | 14 | its shard's |
| Of a host's first rank | 45 | 15 | |
| Of rank 0 | 218 | 204 | |
| A leaf's calls to the job's store | 14 | 8 | |

Of the 44 rounds, 15 were refusals and 12 only told the ranks what rank 0 had read.

## The changes, each with its gain

Seconds are from a model: six ranks on one busy machine, where each round sleeps 0.15 s and each command 0.7 s, as on the cluster. It has no cost for files or the store. The three versions ran by turns.

| version | seconds, in three runs | its own gain |
|---|---|---|
| 11fc7396 | 11.50, 11.54, 11.47 | |
| Shared rounds | 6.72, 6.42, 6.56 | 4.9 s |
| And commands that begin early | 3.26, 3.11, 3.14 | 3.4 s |

A framework went from 12.35 s to 4.01, in one run each.

**Reductions share rounds** (`group/shared_rounds.py`). A rank queues those whose result it does not need yet. A rank that objects waits at once, and the others meet its objection in their next round.
Rank 0 does not wait for what it tells. So ranks enter a round at different places, and it settles only what all have reached. That one rule keeps every message, and which of two refusals wins.
A test runs random programs both ways. It found one mistake: after a plain round, rank 0's later findings were off by one place.

**Commands begin early** (`record/questions.py`). The code that decides is unchanged. It gets the early answer if it asks the very same question within 10 s, and otherwise asks again.
Silence is [never kept](bugs/a-late-service-is-not-asked-which-ledger-it-has.md).
A job that loads for longer therefore waits once more, for `status`. If the folder notes a halt, the ledger is asked anew, since an older answer would seem to have lost it.

**Rank 0 reads for all:** the run's key and name, the manifest, and what a launch inherits. That takes 23 operations from every rank, and 30 from each host's first, which no longer lists `attempts/`.
Each rank still reads the secret, which must not travel, and derives its own proof of membership.
That a rank read the manifest had also shown that its host sees the checkpoint. Two hosts that do not would have had a sound one marked as damaged. So all ranks read it before any mark is made.
Our first version of that [hung](bugs/a-refusal-hangs-a-restart.md).

**`resume --quick` lists a large checkpoint's folder.** On the cluster it took 9.8 s after a crash, and about 1 s for the same checkpoint later. It looked up 4,097 files, 64 at a time.
That is 2.4 ms each, about one round trip. So we think that the client looks up new names in one folder in turn, and had them cached later. We have not confirmed that on the cluster.
Of over 256 files it now takes the names from one listing, and looks up only those that are not there. A wrong size is then left to the ranks, who hash every file anyway. The service still checks the sizes.

**The store gets fewer requests.** A get waits by itself, and no rank waits for rank 0 once the secret exists. The notes also tell each rank whether it speaks for its host, which took a chain of fetches.

**The 3,000th start opens as many files as the third,** on every rank, and so do its commands. Only rank 0 lists `attempts/`, three times in full. With 15,000 names there, `resume` took 0.14 s and not 0.09, once each.

## What we did not build

- **Fusing the rounds by hand.** The checks are shared by loops, seven adapters and verifiers, in different orders.
- **Letting a whole start go ahead.** A rank that waits for a round while another runs the job's own collective would hang. So it is only for the audit's own code: the checks of the set-up, and the choice of a checkpoint.
- **One command for all questions.** They depend on the folder, and five processes at once take as long as one.
- **One rank that meets for its host.** The others could find it only through the same store.

## What it costs

A torn file in a large checkpoint may be found only by the job, which then marks it and falls back.
Rank 0 may choose a checkpoint, and leave its notes on that, before it hears that another rank's variables differ from its own. That is as if the start had been killed there. Nothing is loaded, and no attempt begins.

## What is left

- **Twelve rounds:** the hosts' checks, the roster, the admission, the set-up, the choice, the digests, the load, the layout, the first tally, the rates, a second resume, and the attempt.
  Each needs the one before, or follows the job's own code.
- **The roster still grows with the job.** Each rank gets 58 kB at 4,096 ranks and 240 kB at 16,384, or 153 and 629 kB with GPUs' random serials. To unpack that takes it 10 and 40 ms.
  Witnesses, read-backs and replicas all look up any rank without waiting, so a smaller one needs another design of those.
- **A framework's ranks make 44 file operations,** where they made 65. That includes the framework's own load, and two readings of the manifest.
