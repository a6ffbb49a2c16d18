# Naming the PyTorch chips that a step's tape did not show

[A review](independent-review-of-pytorch.md) left five ways for a faulty chip to go unnamed. Each needed other
evidence than a [tape of the whole step](witnesses-play-a-tape.md). Options marked "on paper" were not built.

## A chip that is wrong alike from step 1

It repeats its result, its screen passes, and so does its auditor's. A healthy chip with another kernel looks
the same, so the preflight refused the job.

| option | |
|---|---|
| Trust the comparison of set-ups, and name it | On paper. The first replay exists for what that comparison misses, such as a custom kernel built differently |
| Name it only if it fails to repeat its own tape | On paper. It would pass our drills, but only because the injector spares a chip's play of its own tape |
| **Both chips play the tape on slightly other numbers** | Another kernel gives other bits there too. A defect that depends on the data does not |

The numbers are moved by one or two ulps at each operator, as often up as down; a steady factor would grow to
infinity in a deep model, where all kernels agree. The test's defect lives in a custom operator, out of the
injector's hands. A chip that is slightly wrong on all numbers is still refused and not named.

Writing this showed a hole on the other side: a kernel that differs only for a shape that step 1 did not have
would have got a healthy chip named at a later sample. So the comparison now runs for any dispute about
operators and shapes that no other host has yet matched.

### That was not safe

[The second review](independent-review-of-pytorch.md) got healthy hosts named in five ways. Moving the numbers
all along the tape broke a router's `==`, so both kernels saw only NaN, and agreed. One auditor's match vouched for
every other host. The replicas' vote compared no kernels at all. Reading the code for those showed two more: a
*witness* with another kernel, or one that could not play the tape, was convicted in the hearing of a chip that really had erred.

The mistake was to guard one way into a hearing. Now the guard is at the way out, which all tapes share: whoever is
outvoted and repeats its result is compared with a chip that outvoted it, then and there. Nothing is remembered as vetted.
Only the first operator on which they part gets other numbers, all its inputs by one factor, so that equal values stay
equal. Its results must vary, or agreeing on them shows nothing. A replay that could be held against its witness is no
longer spooled before that.

| for the replicas' update, which had no tape | |
|---|---|
| Tape it and have it replayed, as a shard's is | On paper. It would put a second copy of the state on the device, and refuse fused optimizers that the vote checks well |
| Tape only the first | On paper. It may be skipped, or have a learning rate of 0 |
| **Count agreed updates for each operator; tape on the host until there are two** | Each agreed update is a comparison of those very hosts on other numbers. The tape is read only on dissent |

The review then gave a custom kernel only zeros for two updates, and got its host named in the third. Counting further would only
move that. Taping every such update would slow sound steps (on paper), so agreement no longer vouches for a custom operator: without a
tape its dissent is unresolved. PyTorch's own operators also have the comparison of set-ups behind them.

Flushing denormals is now among the switches that hosts must share, and is read again in each step, since loading a library can turn it on.

## Wrong fingerprints

A wrong print of what a chip received looked like a bad exchange, and stopped or tainted a sound job. Taking
every print twice would double their cost, so only inquests, repairs, checkpoints, step 1 and an update's few collectives do. A doubted step is run again,
and stands if that run is sound, is replayed in full, and leaves the same bytes. It goes on as a new attempt,
which needed no change to the judge: the case on record is not in its ancestry.

That kept the job going but still named nobody when only received prints were hit. An outvoted print is itself
wrong work, so it is now heard, on a tape that holds one tensor. It is taken from a private copy, or a
collective that was still writing could make a healthy chip differ from itself. It is filed as a replay of the right
print, so it names the chip and spoils no step. A fault that spares second runs still escaped in one test run of
four, so after an unresolved inquest the next 50 steps take their prints twice as well.

We thought that was all, until the new test failed on a run whose sample fell on another step: the wrong print was on
the tape of a sampled update, which cannot be run again. A later play of that tape now stands for it if it ends in the
same state. A test that spoils every 7th or 101st print, wherever it is, then found two more places.

## Two chips in one step

The second chip's inputs came from the first one's error, which the second run does not repeat. Hearing the
second run would help only with a fault that comes back, and that one is named a step later anyway. We had
ruled out keeping the failing operator, because a GPU learns of the failure too late. A CPU knows at once, so
there it is kept. On a GPU the gap remains.

## A gradient that changes after its fingerprint

Where a collective leaves its input alone (FSDP2, tensor parallelism), the input is fingerprinted again once the
result has arrived. That sees the lowest bit, and costs one more pass over it. DDP sums in place, so nothing is
left to look at. Giving the collective a copy would have named the chip in our drills, and only moved the
unwatched moment to the copy; summing by other collectives would change the job's bits. It stays unresolved.

## The sign flip that the screen missed under tensor parallelism

We expected a bug in the screen. The value was 0.0065 in a tile whose mean was 0.089, so the error was 0.013
against a derived tolerance of 0.016: the screen was right to pass it. But the product was the output layer,
which every rank computes alike, and we had treated such ranks as having no replicas at all. They now vote on
the gradients of the weights that they share, which sees any bit of them. A flip that small in a split layer
still waits for a sample or for `verify`.

We left the injector as it was. It scales a bit's number in proportion for every type, so bit 30 of 32 is bit 15
of 16, the sign. Keeping each bit's role would have made this test easier to pass, which is no reason.

## What drawn drills found next

`review/llamas.py` draws Llama drills over every kind of parallelism, output, policy and several events.

- Under FSDP2, a shard of the gradient that changed before a *sampled* update named nobody, though any other
  update would have. The sampled tape saw "a value changed between two operators", and took it for a kernel that
  bypasses the dispatcher. Now that excuse holds only in step 1. We first waived it there too if another rank's tape was
  faithful, and so named a healthy chip whose job zeroed row 0 through NumPy, which only rank 0 holds. That write and
  a fault leave the same evidence, so step 1 is refused either way. Naming the chip if the change is gone after a restart
  would be worse (on paper): it is also gone once the user has followed our advice.
- A crash during a hearing lost every case whose screen had passed. Those claims are now kept open too.
- `repair` runs the step again on the same chip, so a fault that came back ended 8 of the first 50 runs, with the chip
  named. Patching in a witness's values would take a run for each collective in a chain of them. We did not
  build that; the drill now does what an operator would, and replaces the host. ([Later](chips-that-went-unnamed.md) we patched operators.)
- A test that failed about one time in four was no bad test. A speed-up of the screen had let a value near 2e38 make
  its own tolerance infinite, in products with a bias: 91 of 300 flips of bit 30 passed. Now none do.

Seeds 1 to 100 named no healthy chip and called nothing clean. They ran as the fixes were made; the eight runs above
and three others were run again afterwards, and finished. Three runs still cannot: their fault is inside a sum, and comes back.

## One protocol

The two kinds of job had each their own recording of rulings, vote, policy, rescue, retention and reports. They
now share `inquest.py` and `steward.py` (e8a7390). We expected fewer lines, and got 31 more: the copies were
short, and two new files have their own imports. What we gained is that PyTorch jobs got what only exact ones
had: old news is not heard in every step, and a vote that a crash cut short is heard again.
