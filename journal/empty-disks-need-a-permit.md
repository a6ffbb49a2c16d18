# Empty disks begin a ledger only with a permit

## The problem

A cluster that lost every disk came back with a new ledger, and `check` passed a named host. Its bytes and flags were those of a first start,
so we had called it unfixable. But nothing says that a first start must need no person.

## Options

| option | result |
|---|---|
| `serve --new`, refused on a used disk | Built, and dropped. The first start then has other flags than the second, which a unit or a chart cannot say. It was also a second way to say `ledger init` |
| `ledger init` leaves an empty file, which the best disk's node heeds | Built first. Only the first name's permit counted, so "any one node" was untrue. A permit on a node that died before it joined, or on an image, stayed good for ever |
| The holder publishes its permit, and any node may begin | On paper: a holder that is paused just then still has it days later, when the other disks are gone |
| The permit names the ledger's history | On paper: an image on other machines would begin a second ledger under the same name, and a cold start could not tell the two apart |
| A permit that is tied to its file's inode or change time | On paper: systemd and Kubernetes change owners at a start, and an image of a block device keeps both |
| **The holder begins, and only while it is the only holder** | Chosen |

## How it works once

| case | what ends the permit |
|---|---|
| The ledger begins | It is deleted, and that is synced, before the node serves |
| `init` on two nodes | The later name gives its permit up, and the other waits for that |
| `init` on a used disk | Refused |
| `init` on an empty node of a used, damaged or restored cluster | Given up at the first sight of such a disk, even if the cluster cannot start yet |
| A copy of the folder from before the first start | The node's [high-water mark](a-high-water-mark-outside-the-disk.md) records the permit that it spent |
| That copy on another machine, or a node that never ran | It expires after an hour. The clock can only make a node wait |

**What is left.** A start script that always runs `init` gives the old behaviour, since that is an operator's word. So does an image that is put on fresh machines within its hour.

**Cost.** One command for a new service. A job's own service needs none: its ledger lies in the run's folder, and goes with it.

**Tests.** `internal/ledger/permit_test.go`, and `TestAClusterWhoseDisksAreAllEmptyWaitsForAnOperator`.
