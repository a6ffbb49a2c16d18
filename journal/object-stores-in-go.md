# Object stores in Go

## The problem

Nodes, agents and commands read a run's folder through `os` and `path/filepath`, which take a URL for a local folder named `s3:`.
Much of that code also took a failed read for a folder that this machine does not see, and went on without its notes. On a store, where single requests fail, that would offer a checkpoint which is marked as damaged.

## The client

| option | outcome |
|---|---|
| minio-go (commit c442906a) | It ignores a profile's `endpoint_url` and `role_arn`, so Go and Python could reach different stores |
| **AWS's own SDK** | Chosen. It reads the settings that botocore reads, but for three that we add: a profile's `addressing_style`, a bucket's other region, and an empty `AWS_ENDPOINT_URL`, which hid a profile's endpoint |

| cost | before | with the SDK | without debugging symbols too |
|---|---|---|---|
| The binary | 47.3 MB | 60.1 MB | 42.3 MB |
| Compressed | 22.0 MB | 26.8 MB | 14.0 MB |

So the build now drops those symbols. Stack traces and profiles do not need them. A first build takes about 105 more seconds of CPU, which was 23 s on a busy machine of 32 cores.
The image has no root certificates, so the binary carries some. With them and the SDK, `--version` took 54 ms of CPU in place of 41. Now only a node or a store's client loads them, and it takes 48.

Two of our guesses about the SDK were wrong. A retryer that is given as an option hides `AWS_MAX_ATTEMPTS`. And it takes an empty reply for an empty listing, so we demand `IsTruncated`.

## One interface, three kinds of error

`internal/storage` has one private interface, with a file system and S3 behind it. Names stay strings, since they are in the ledger and the API. A type of their own would have touched every message, so a test forbids the raw calls in the packages that read folders.

An error is absence, a store's failure, or a file system's own. Only the last may mean "not for this machine to see". A missing bucket is no absence, and a HEAD's 404 is believed only after a listing agrees.

| who | on a store's failure |
|---|---|
| A command | Refuses, with the cause |
| A node | Says that its answer is stale, and why. It records no loss |
| `supervise` | Waits, if the store has answered before. An outage that ends the job must not end its supervisor |
| An agent | Gives the check back, as when it cannot see the files |

The tests refuse a call's first request, then its second, and so on, and demand the same answer or none. That found a failed listing of `former-runs` that read as a ledger's loss.

A bucket that `--buckets` does not list is like storage that is not mounted: agents check its files, and callers read its notes. So such a run can still be resumed and proved, but `status` calls it stale and names the flag.

## No locks, no rename

| on a file system | on a store |
|---|---|
| `flock` for a proof, a look back and a delivery | Leases of 30 s by the store's own clock. Each writes its own and then lists, so it needs no conditional write. Without them, c442906a left failed proofs to be deleted by hand |
| A delivery is renamed into place | It is drafted on this machine. Its certificate is uploaded last, and a hidden mark lets the next delivery take over from a killed one |
| A `stat` for each of a checkpoint's files | One listing. A look takes three requests, and one more for each thousand files |
| Files are hashed again now and then | Only when an ETag changes |

## Under load

`store_load_test.go` has three nodes and six runs on SeaweedFS. A proxy throttles 5% of the requests, loses 5% of the replies, and in turns refuses 3% or 90% more. A node is killed every 5 s, and every other checkpoint is damaged.
In three runs of 45 s, 5,395 answers gave a checkpoint. None was damaged, or older than an earlier answer's. Another 4,796 gave none or were stale, and every run ended on its last sound checkpoint.
Its first version began its clock before it had written the checkpoints, so the last run never reported the step that the test waited for. Now every run reports all 40.

Amazon's own service has not been tried, so neither has the change of region.
