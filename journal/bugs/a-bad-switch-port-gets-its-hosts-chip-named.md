# Open: a bad switch port gets its host's chip named

**How it shows.** An independent review let only the network damage one host's messages: at its switch port, or on three of its cables. That host's healthy chip was named at the third fault.

**Found by** an independent review of the fixes for links.

**Cause.** Relays tell a link's ends apart by changing the far end. The host's own port is on every route, so the fault follows the chip, as that chip's own would.

**Why no fix is left.** A chip that damages a message after taking its digest leaves the same records: the same links, and witnesses that get the sender's bytes when it sends again. The tests make both faults at the same place.
So any rule that spares this chip also spares that one, which we promise to name. These were weighed:

- More links. Three cables would then take four, and a port has any number. A job of four hosts has no fourth.
- Probes through another chip of the host. Where each chip has its own port, or the host has one chip, they show nothing. Where chips share one, a clean probe says little of a rare fault.
- Messages that stay within the host. They leave the chip by another path, so a chip whose fault is on its way to the network passes too.

Only a checksum taken between the chip and its port could tell, and a job cannot take one there. Each fault is caught in its step, and taking the named host out does end them.

**Test.** `test_nor_do_three_bad_cables_of_one_host_or_its_switch_port` in `tests/exact/test_links.py` is an expected failure.

**Closed** by [Name only what replays prove](../name-only-what-replays-prove.md). Damaged messages now make a lone suspect, and name nobody.
