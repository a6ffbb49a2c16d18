# The dashboard advised otherwise than `status`

**Found by** an independent review of the dashboard, in a browser.

**How it showed.** While a job had to go back, it advised `--accept-doubtful`, and never a look back. It showed no trouble for a run that a restored ledger offers nothing, said that a named chip had never been named, and called a repaired one named.

**Cause.** The page worded its own advice, and looked a name up only among hosts.

**Fix.** The service sends the words that `status` prints, from the same function. The page asks what `check` asks for a name that is no host's. Its timeline shows the errors that replays found.

**Test.** `TestTheDashboardAdvisesAsStatusDoesInEveryStateOfADoubt`, `TestTheDashboardRecommendsNothingFromALedgerThatHasLostAHalt`.

**Cost.** One more field in the API.
