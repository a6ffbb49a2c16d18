# Ranks were left waiting after a refusal for a damaged note

**How it showed.** Rank 0 was refused. Others only lost their peer, and waited for it to rejoin.

**Found by** an independent review of the core.

**Cause.** The news is fetched from rank 0, which could exit first.

**Fix.** After a failure the ranks meet once more. No rank can pass that until all have the news, so a loss of peers there is ignored.

**Test.** `tests/library/test_failing_storage.py::test_every_rank_hears_of_failing_storage_though_the_first_exits_at_once`

**Cost.** None in a healthy job.
