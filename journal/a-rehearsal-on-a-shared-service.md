# A rehearsal against a lab's own service

**The problem.** The rehearsal had a service of its own, so it tried no page, hook or dashboard that a lab relies on. On a shared service it must name no real host, drain none, and be plain to all who see it.

| how the service knows a rehearsal | result |
|---|---|
| A flag in the run's evidence | Not built. A host could set it, and a real verdict would then drain nothing. It also needs a new rule in the ledger |
| A run's name that begins with `rehearsal` | Not built. A real run may have such a name, and its hosts are real |
| **The hosts' names, `rehearsalN.invalid`** | Chosen. The domain is reserved, so no real host has one. Every page, alert and log line already shows the host |

The service changes in one place, its hooks. They are told, with a mark, and the event takes no place in the hourly limit: four rehearsals would otherwise hold up a real drain for an hour.
A hook of the lab's own that ignores the mark fails on a host that does not exist, until the rehearsal records its repair.

The names are fixed, so that a lab under TLS makes their credentials once. Two rehearsals at once would name each other's host.
The first try under TLS certified nothing: all made-up hosts shared one spool, whose agent has one host's credential. Each now has its own.
