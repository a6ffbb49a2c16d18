# A suspect's new host name passed `check`

**How it showed.** A lone suspect came back in a new pod. `check` of its serial failed, but that of the pod passed.

**Found by** an independent review of public reports of faults.

**Cause.** Only a launch paired the serial with the new name, and any one host can send that. It must not get another drained.

**Fix.** The ledger records a host's own word that it has a suspected chip, from its report's sender or its own chips in the launch. That name then has the suspicion too, and one repair answers both. An exact job sends its launch while its folder has a suspect. With TLS only the suspicion's own run counts, since a stranger can give its chips any serial.

**Test.** `TestASuspectIsKeptOutUnderANewHostNameOnThatHostsOwnWord` and `TestAStrangersSuspectKeepsOutNoHostWithThatSerialUnderTLS`.

**Cost.** One entry for each such move. The service knows of it only from the host's first report, so check a new pod by its serials.

**A review** found that the new name also got the chip's later suspicions, after the chip had left it. A move now belongs to one suspicion.

**Later.** If the suspicion came after the host's last report and [a failover](hooks-miss-a-suspects-new-host-name.md), that name passed until its next. [Now](../blame-and-doubt.md) `check` reads the host's own serials, and from elsewhere cannot tell.
