# Typed input is cleaned or refused

An independent review of 325464a1 found three silent misreads. `folder="s3://bucket/run"` became a local folder, so a restart in a new container began at step 0.
`supervise --hosts "h0, h1, h2"` asked about " h2", and gave the job the named h2. A fault plan with `step` for `steps` struck at another step.
Reading on showed more: a list with line ends kept only its first line, `check` passed a named host with a `\r` after it, and `"bits": 0` meant all bits.

| input | rule | where |
|---|---|---|
| A path | No `://`, and no `scheme:/` in front, which is what `Path` leaves of it | `paths.py`, `internal/typed` |
| Any flag or argument, and a job's variables for paths | No quote, `~` or space at its ends, unless that file exists | `internal/typed`, `environment.py` |
| A list of names | Commas or line ends between them, and spaces trimmed. Ranges, `host:slots` and repeats are refused | `internal/typed` |
| JOB.json and a plan | No unknown or repeated key, and each value of its type, for all chips | `standin/json_file.py`, `plan.py` |
| A variable's name | Refused if it is one letter from a known one that is not set, or two for a long name | `environment.py`, `internal/typed` |

Options that we did not take:

- **Serve URLs through fsspec.** Other hosts and the service read checkpoints back, and retention renames them. That is a feature, and no fix.
- **Trim paths.** A run that has begun in `run\r` would silently start again in `run`.
- **Refuse every unknown `REPLAYAUDIT_*` name.** Kubernetes sets `REPLAYAUDIT_SERVICE_HOST` beside a service of that name, and our own examples use the prefix. Allowing two letters for
  short names too would take `REPLAYAUDIT_DEVICE` for `SERVICE`. So `REPLAYAUDIT_DIR` is still ignored.
- **Refuse every URL that a framework sees.** Loading first weights from one, logging to one, and uploading the model after `fit` all work, and lose nothing.

A report-only job whose framework saves at a URL trains on unaudited. `Audit` refuses even then, since it is what writes the checkpoints.
Lightning is asked before `fit` begins, because its loggers upload as it sets up.

We wrote a host list, a scenario, a plan and a JOB.json again in 93 ways, such as with a byte order mark, other line ends, blank lines and numbers as text.
56 gave the same result, 33 were refused, and 4 had another meaning on purpose, such as a missing key. Scenarios needed no change. None of this touches a step.

## Lists of nodes, spellings of hosts, and variables in paths

- A comma after the last node was refused with code 2, which the prolog passes. No address has a space, so one function now splits such lists at commas, semicolons, spaces and line ends.
- `--hosts H2`, or `h2` for workers that say `h2.cluster.example`, was an unknown host with nothing against it. The service now says if an unknown name differs from an accused one only in capitals or by a domain.
  `supervise` leaves it out, which costs a spare at worst. `check` cannot tell and gives both names, since `h2` may be of another domain, and its code 1 drains. The prolog runs on the host, so it also asks under the workers' own name.
- `$HOME/run` in a JOB.json became a folder beneath the working one. To expand it would give each host its own meaning, so it is refused, unless the part with the `$` exists.
