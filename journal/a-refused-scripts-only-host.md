# A refused script's only host

**The problem.** A job on one host whose reruns kept differing was refused, and its case said that the script was to blame. So `check` passed that host. A host that got the script's numbers wrong at random passed too.

| option | result |
|---|---|
| Tell the two apart on that host | `test_lone_suspects.py` has a script that reads the clock and a flaky host. Both pass another number to the same operator in each run, and there is no second host to ask |
| Pass the host, as before | The flaky host gets the next job |
| **The host is the lone suspect until `replayaudit repair`** | Chosen. The library no longer sets `blames_script`, and the error gives that command |

A script that stops repeating now costs its only host one command, and hooks may drain it. A restart already needed that command, a proof or `--accept-doubtful`.
A refusal in step 1 records nothing, since most new scripts' mistakes show there, and no step has been applied. On several hosts all are suspects, so none is kept out.
The service still honours the field in cases that earlier releases stored.
