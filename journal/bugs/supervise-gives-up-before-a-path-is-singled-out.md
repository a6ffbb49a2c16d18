# `supervise` gave up before a bad network path was singled out

**How it showed.** One of four hosts damaged a message in every step. `supervise` gave up after three starts, with spares waiting and no suspect.

**Found by** an independent review of [the rule of chance for links](faulty-network-makes-a-healthy-lone-suspect.md), which caused it. It was never released.

**Cause.** Each fault stops the job, and it now takes up to nine. The limit of three starts had matched the old rule only by luck.

**Fix.** A start that ends with a newly accused link does not count, up to 16 times from one step.

**Test.** `TestAStopThatAccusesALinkIsProgressForASupervisor`

**Cost.** A job whose links can single out nobody, as on a faulty network, starts 19 times before a person is called.
