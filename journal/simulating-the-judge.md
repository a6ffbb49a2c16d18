# Simulating the judge

## The problem

The judge is right only if it is right in every order of arrival, with a crash between any two entries.
Transcripts cover the orders that we thought of.

## What runs

`make simulate` runs real judges against a model, from a seed. It has 2 to 7 hosts; chips that are wrong in
training, in replays, alike, or by whole hosts; relays that garble hearings; tallies that hide errors; jobs
that die mid-inquest, roll back and move ranks; hosts that lose their spools; and a network that loses,
repeats and reorders. There is no leader. Up to three nodes propose from however old a view, appends are
cut short, and only the fence orders them. In two thirds of the schedules the flood limit is 0 or 1 cases,
so that 30 steps reach what would otherwise take thousands.

The checks know what really happened, and share no rule with the judge. They cover the four promises,
and that all that is due happens in the end: namings, clean checkpoints, and empty spools. The ledger is a
list in memory, so this says nothing about etcd, the server or the library.

## What it found

| seed then | bug | fixed in |
|---|---|---|
| 7 | One copy of a hearing was let go as needless. A certificate then earned new credit, the case was recorded after all, and the other copy waited for ever | a50e7d6 |
| 39 | The same, when a garbled copy that seemed to name someone opened the case | a50e7d6 |
| 227 | **A wrong `clean`.** In a flood, a case held only in memory made a certificate `pending`. The next node found the certificate, saw nothing open, and called it clean. It also takes a tally that hid the error. We had suspected this from reading the code, and left it in to see whether the simulation would find it | a50e7d6 |
| 5159 | A late claim reopened a summarised case, after some copies of its hearing had been let go | a50e7d6 |
| 97882 | One proposal held an entry that made a later case needless, and then that case. A node answered between the two | a6363ca |

Four are one mistake: an answer of "settled" that a later entry could take back. The last showed only after
97,000 schedules, so the 400 in `make test` are no substitute for the long run.

Two failures were the model's own. A reopened inquest overwrote the list of true claims through a shared
slice, and two copies of a hearing from one host were counted as a pair.

At a6363ca, 150,000 schedules pass in 134 s on 8 cores, with 191,642 verdicts, 505,435 clean certificates
and 1.8 million node crashes. The fuzzer (`make fuzz-judge`) found nothing in 3 million inputs.

## The checks can fail

`make mutants` plants six bugs in the judge, among them naming on one replay. We guessed that all would be
caught, and two survived 400 schedules: naming before the hearing, and outvoting a second camp. Both need
chips on two hosts that are wrong alike with no self-check, which the model seldom drew. A quarter of the
schedules now have such a batch (a5d7967), and all six are caught.

## What no rule can do

In those 150,000 schedules a healthy chip was named 8,496 times. Each time, chips on two other hosts gave
the same wrong answer, no check showed it, and no sound replay from another host in that hearing was right.
The claims are then exactly those of a faulty chip with two good witnesses, so the check allows this one
case. Letting the accused's own host speak for it would save some, but then a whole host that is wrong in
one way could never be named. The figure is high because the model often calls one or two witnesses, from
a job where up to three chips share a defect. The library calls four, on different hosts where it can, and
one right answer among them is enough.
