# Exit code 0, though nothing was done

**Found by** us, going through every command after an independent review had found two cases. We read each, and ran most with bad input. A star marks those that we only read.

| command | outcome |
|---|---|
| any that prints an answer | **Mended:** a failed write, as of `resume >FILE` on a full disk, gave 0 |
| `revoke` | **Mended:** `--note` or `--keep` without a holder only listed the revocations |
| `check` | **Mended:** an empty name checked this host. An unknown host gives 0 and says so, as a new one must pass |
| `machines` | **Mended:** a list of hosts, or an empty name, passed. A suspect gives 0, as documented, and so does a name that is no host's |
| `credentials`, `token` | **Mended:** an empty list made nothing, and a life of 0 made what had expired |
| `help`, `completion` | **Mended:** an unknown word printed the help. With no word at all, `replayaudit` still does |
| `status`, `verdicts`, `checkpoints`, `resume` | Sound: an unknown run gives 4, and a stale answer 5 |
| `end`, `repair`, `lift-halt` | Sound: 0 only once it is recorded. `lift-halt` only warns if it cannot also write its note |
| `verify`, `supervise`, `drill`, `doctor` | Sound. An interrupt is the proper end of `verify --follow`, and gives 0 |
| `export`, `reproduce`\*, `estimate`\* | Sound. `export` gives 0 without a reproducer if it sees no saved call, and says so |
| `ledger` `members`, `add`, `remove`, `override`, `backup`, `restore`, `verify` | Sound. After `add` and `override`, `members` tells when all are ready |
| `serve`\*, `dashboard`, `agent` | 0 when told to stop. An agent also gives 0 when idle, or if the spool has one |
| the four hidden ones\* | They pass on their work's error or exit code |

**Cause.** Writes were not checked, and an empty or unknown word was taken for none. All that is mended now gives 2.

**Tests.** cmd/replayaudit/exit_codes_test.go.

**Cost.** A script that gave such input, and went on, now fails.
