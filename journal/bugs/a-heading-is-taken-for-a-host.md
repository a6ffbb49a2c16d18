# `--hosts-from` takes a heading for a host

**Found by** an independent review of the operator's tools.

**How it showed.** `sinfo -o %n` without `-h` prints `HOSTNAMES` first, and the job was started on a host of that name.

**Cause.** It is a valid name.

**Fix.** The headings that schedulers print above a column of hosts are refused, with the advice to print only names.

**Test.** `TestACommandThatGivesNoHostsIsRefusedClearly`.

**Cost.** No host may be called `NAME`, `NODE`, `hostname` or the like.
