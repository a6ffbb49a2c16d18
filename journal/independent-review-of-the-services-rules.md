# An independent review of the service's rules

It attacked [only clean is recommended](only-clean-is-recommended.md), [lone suspects](name-only-what-replays-prove.md), [origins and halts](an-origin-that-cannot-be-followed.md),
the ledger's start, and data that 325464a1 had stored. It found no healthy chip named, no wrong `clean` and no lost data.

## Reproduced and mended

| what a user saw | cause | mend, and its test |
|---|---|---|
| A script that read the clock, on one host, got a `SetupError`. Then `check` failed for that healthy host, so a prolog or a hook would drain each machine that the script was tried on | With one host, "all chips are suspects" is a lone suspect | The case records that the workers blame the script. The host passes `check`, and its steps stay in doubt until `repair`. `test_a_refused_script_on_one_host_keeps_its_steps_in_doubt_but_not_the_host_out` |
| A new `resume` that asked a node of 0.3 printed step 0 and exited with 0, though a `screened` step 10 was there | It now asks for `clean`, and only new nodes refuse step 0 | The command checks that too. `TestStepZeroIsNotTakenInPlaceOfUnprovedWorkThoughANodeOffersIt` |
| `status` advised `verify` for a `screened` heir of a halted run. Its clean copy would be in the same doubt | The advice went by the grade | The judge says whether a proof can help. `TestNoProofIsAdvisedForADoubtThatItCannotEnd` |
| Under TLS, `ledger members` printed raw JSON during a cold start | The refusal comes from the API's layer | It prints the message |
| The changelog said to clear old suspects before the upgrade | 0.3 records no repair for a suspect | It says to upgrade without hooks, and then repair |

For the first we also considered making nobody a suspect. But on one host a flaky chip gives the same reruns, so the doubt has to stay. The cost of the mend: such a chip passes `check`, though `machines` lists it.

## Tried, and sound

- Written by 325464a1, and opened by today's code: a ledger with a lifted halt, a repair and suspects; its backup; a drill's ledger with a verdict on links; four spools that no service had read; and run folders of `Trainer` and of a DDP loop.
  `ledger verify` passed for each ledger, and both runs were proved. The stand-in's run went on under `supervise`.
- A run whose halt 0.3 had lifted is in doubt until `lift-halt --trust` is given once, as the changelog says. Its job cannot restart until then.
- A rolling upgrade of three nodes under load kept all 260 verdicts and certificates.
- Under TLS: the probes of a waiting node, an override in its folder, and a restore.
- A moved `Trainer` run went on from its clean copy, and was proved again. A new run began from another's clean copy, was proved, and fell into doubt when that folder was moved.

## Left as it is, and not reproduced

- A run that is given a path under another service, or after its ledger was lost, leaves its halts and disputes behind. To refuse a run that the service does not know would also stop every restart whose evidence is still in a spool. [The limits](../docs/limits.md) say so.
- A framework's script that names an older `clean` checkpoint is let through, even if an origin puts that in doubt. What it trains is doubtful.
- With `REPLAYAUDIT_ACCEPT_DOUBTFUL=1` a plain `resume` gives an unproved path, and says so. That variable is an order to take worse.
