# Ranks could write to one page of `.metadata`

**How it showed.** By reading only: with pages of 64 KiB, an NFS client may write back a whole page, over the slots of other hosts.

**Found by** an independent review of what the code assumes of other systems.

**Cause.** Slots were multiples of 4 KiB.

**Fix.** They are multiples of the machine's page.

**Test.** `tests/torch/test_other_clusters.py::test_no_two_ranks_write_to_one_page_of_64_kib`

**Cost.** A larger file on such machines. We assume that the hosts of a job have one page size.
