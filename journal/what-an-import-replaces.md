# What an import replaces, and what reads old runs

**The aim** was that importing the library replaces nothing in PyTorch until an audit begins. It is not met.

We compared every function and method of PyTorch's before and after each import. `import replayaudit` replaces none. `import replayaudit.torch` replaces 21.

| replaced | why it cannot wait for `Audit(...)` | without it |
|---|---|---|
| `torch.load`, `Module.load_state_dict` | A script loads its weights before it makes its audit | A run that begins from tainted weights is `screened`, and can be proved |
| `torch.save`, `Module.state_dict` | Weights pass from one model to another, or through a file, before an audit and after it | The same, one step later |
| 17 collectives of `ProcessGroup`, until the first micro-batch | A set-up may broadcast a seed, and a replayer has no other ranks | A replayer builds another job, so no step is cleared |

**The options.**

- Wrap at `Audit(...)`. That brings back the wrong answers in the table. Rejected.
- Ask for an early call, such as `replayaudit.torch.begin()`. A script that forgets it would get those wrong answers in silence, since a model does not show whether it was loaded. Rejected.
- Keep these, and add none. Chosen. `tests/torch/test_importing.py` fails if an import replaces anything else.

Neither of the first two was built. A script that only imports the package for a type should import it under `TYPE_CHECKING`.

## Code for earlier builds

We looked for Python that only keeps an old program running, and found no alias and no old option. About 20 places speak of an earlier release. Each reads what one has stored: a manifest, a note, a step log, or a kept inquest.
The largest repeat an earlier build's rules in a proof (`in_first_form`, `restart_rules`, `begins_at_an_old_restart`), and have about 150 lines. Runs of 0.4.0.dev6 must stay provable, so they stay. `make upgrade` proves such runs.
They can go once a release refuses those step logs by their version.
