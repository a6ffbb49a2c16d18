# Launches as differences

**Problem.** Each start wrote its whole list of chips to the ledger, about three times over: 6 MiB at 131,072 chips, so the
default quota filled near the 1,300th restart. Past 524,288 chips, every checkpoint listed them again.

**Chosen.** The stream spells a chip out once, which gives it a number. A later launch is given as ranges of an earlier one's
chips. A large job's parts wait in memory until nearly all are in, and their records are not settled meanwhile.
