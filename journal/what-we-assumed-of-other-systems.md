# What we assumed of other systems

An independent review listed 18 places where the code assumed something of another system. This is the outcome of each. PyTorch's and etcd's sources were read as installed, and the others in excerpts of public copies. Nothing was run on real Slurm, NFS or Lustre.

| The mismatch | Checked against | Outcome |
|---|---|---|
| A slow worker outlives torchrun | Its `subprocess_handler.py` starts a session for each, and `close` waits 30 s | [Mended](bugs/supervise-leaves-the-old-job-training.md) |
| Each torchrun agent counts its own restarts | `agent/server/api.py`: membership changes do not count | Mended: the job compares all agents and their counts. `test_a_job_that_keeps_one_of_its_agents_is_a_restart` |
| gloo binds by the host's name | `ProcessGroupGloo.hpp`: it does, and falls back to loopback | [Mended](bugs/gloo-binds-by-the-hosts-name.md) |
| Only IPv4 | torchrun's `rendezvous/utils.py` takes IPv6 | [Mended](bugs/a-job-on-ipv6-cannot-start.md) |
| One failed `accept` ends a listener | Only by its test | [Mended](bugs/side-channel-stops-accepting.md) |
| A missing file ends `sh` | By running it | Mended, [with the file's format](bugs/the-prolog-runs-a-systemd-file-as-a-script.md) |
| A failed prolog holds the job | Several sites' accounts of Slurm's prolog guide; not the guide itself | Real, and a site's setting. The prolog's header names `nohold_on_prolog_fail` |
| Names of hosts and chips under Slurm | Slurm's manual: `NodeHostname` is apart from `NodeName` | A CPU's serial is [mended](bugs/named-cpu-trains-under-another-rank.md). `gpu0` is only a name, since the serial is the UUID. `REPLAYAUDIT_HOST` gives Slurm's name |
| `srun` leaves the other tasks waiting | srun(1): that depends on the site's `KillOnBadExit` | The example now gives `--wait=300`, which leaves time for a rescue. Not run |
| NFS caches an absence | nfs(5), `lookupcache` | [Mended](bugs/nfs-hides-a-new-note-from-a-restart.md). The parent of such a folder is not synced |
| `flock` fails, or is local | Lustre's mount options: `noflock` gives `ENOSYS`, and `localflock` is each client's own | Mended. A job with its own service is refused without locks, and `doctor` says so. [A lease](bugs/second-writer-of-an-own-ledger.md) covers local ones |
| No hard links, or no `fsync` of a folder | Mountpoint for S3 documents that it has no links | [Mended](bugs/storage-without-hard-links.md) |
| A purge deletes the run's key | Only by its test | [Mended](bugs/purge-strands-a-run.md) |
| Pages of 64 KiB | Linux's `fs/nfs/write.c` extends a write to its whole page | [Mended](bugs/ranks-share-a-large-page-of-metadata.md) |
| etcd maps only 10 GiB at first | `storage/backend/backend.go`, `InitialMmapSize` | Mended: it maps the quota and a quarter. `TestADatabaseIsMappedWithRoomForItsQuota` |
| A dead stream of raft lingers | `rafthttp/peer.go` has limits of 5 s | Mended: a stream's writes have that limit. `TestRaftGivesUpAStreamThatNobodyReads` |
| etcd's private names may move | etcd 3.6.18, which go.mod pins | No bug today. One package uses them, and `TestWhatWeRelyOn` starts it |
| Listings end at 4,096 | Our own judge remembers no more, so there is no next page | The [last sound checkpoint is now kept](bugs/three-caps-change-an-answer.md). By reading, `_listed_mark` still gives an older one no mark. A start from it goes by the folder's notes, and the service [follows its origin](bugs/a-later-mark-does-not-reach-a-new-run.md). We staged no such start |
