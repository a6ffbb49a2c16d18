# An outsider could pose as a moved run, and a copy's dissent reached nobody

**How it showed.** While a run's folder was out of sight, a stranger said that its own run was that one after a move, and put the heirs in doubt. And a true dissent in a copy of the folder left them offered as `screened`.

**Found by** independent reviews of the rules for origins.

**Cause.** A run's claim to be another's successor rested on folders and a key that is no secret. So it was believed only if the original was gone.

**Fix.** A record now proves the tokens of its folder's former names, which only the secret gives. The judge notes in each origin whether one fits, and keeps no token. Only such a run is a successor, seen or not. Of a copy only a dissent about the shared steps counts: its other marks may be inherited, and two copies would keep each other in doubt. Moves that an earlier release recorded are still borne out by the folder.

**Test.** `TestWhatIsFoundInAMovedRunReachesThoseThatBeganFromItBefore`, `TestADissentInACopyReachesThoseThatBeganFromTheOriginal` and `test_a_moved_run_proves_its_former_token`.

**Cost.** Under TLS, a move that a worker of 0.4.0.dev1 reports now links nothing, until the job restarts with this release. At first that held without TLS too, and a review got a refuted heir offered. There the folder bears a move out as before, since anyone could doubt a run by naming its chips.

## What stays

- **A note that nobody can see** is [missed only if it follows the end of its run](an-heir-is-offered-though-nobody-sees-its-origin.md).
- **An heir of another shared service's run** is never recommended. Its folder looks the same whether or not that service has disputed it, and for services to ask each other is a feature. `TestKnownBugAnHeirOfAnotherSharedServicesRunIsNeverRecommended` shows it.
- **Any host can name any run as its origin**, and so inherit its marks. That needs no fix. Another user's fine-tune has no token, and must inherit. Marks only add doubt, and only to the host's own run. Nor do they tell it anything: `rolesFor` lets every credential list any run's checkpoints.
