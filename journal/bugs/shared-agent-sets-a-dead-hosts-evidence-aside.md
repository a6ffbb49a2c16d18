# `agent --shared` set a dead host's evidence aside

**How it showed.** Under TLS the agents had the credentials and the job had none. The hosts' disks filled and were lost. With the right credential, all 28 records of the second spools were "corrupt", and nobody was named.

**Found by** an independent review of full spools and TLS.

**Cause.** Their only tag was by `agent.key`, a random key on the lost disk.

**Fix.** The agent also leaves `host.key`, which it derives from its credential, and workers tag with both. Deriving `agent.key` itself was rejected: records would then not outlast a new credential. Either kind of agent now takes back what either has set aside, and one that starts on a full disk writes the keys once there is room.

**Test.** `TestADeadHostsSecondSpoolNeedsOnlyItsCredential` in `internal/agent`

**Cost.** One more tag in a record's name. If both the disk and every copy of the credential are lost, nothing can show who wrote a record. An operator can then ship it with `--vouch-for HOST`, which takes a new credential of that very host, and only records that name it as their sender (`TestAnOperatorCanVouchForASecondSpoolWhoseKeysAreLost`).
