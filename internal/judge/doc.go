// Package judge turns one run's evidence into ledger entries: verdicts that name faulty chips, and
// certificates that grade checkpoints. It is a pure state machine with no clock, disk or network, and the
// caller does all I/O. docs/protocol.md states its rules.
//
// A Judge keeps two kinds of state. What it learned from Apply is in the ledger, and is the same on every
// node. What it learned from Submit is only held in memory, and the agents keep those records until Settled
// says that they may be deleted. So any node can take over a run by applying the run's stream and waiting
// for the agents to send their records again.
//
// The caller's loop is:
//
//	Submit each record
//	until Propose returns nothing: append the entries, fenced on the stream's head, and Apply them
//	answer each record with Settled
//
// # Terms
//
// A claim says that a chip did some work and got some result. A case is all claims about one piece of
// disputed work. The workers collect those claims in a case file, which several hosts send. A case is
// closed once two hosts have sent the same case file, and the claims in that file are called heard. A step
// is spoiled if training got wrong numbers in it, or may have; every checkpoint that descends from a
// spoiled step is graded tainted.
//
// # Files
//
//   - judge.go is the state machine: Submit, Propose, Apply and Settled. views.go has its read-only queries.
//   - validate.go and corroboration.go decide which records count, and inbox.go holds them until they settle.
//   - vote.go has the rules for naming a chip, and links.go those for damaged messages, which name none.
//   - suspects.go keeps the hosts that are a case's lone suspect, and moved_suspects.go the other names of those.
//   - cases.go applies those rules and proposes the entries. verdict.go builds verdicts and checks stored ones.
//   - certify.go grades checkpoints, and disputes.go withdraws them when evidence comes late.
//   - history.go traces all that led to a state, beyond the attempts that it lists.
//   - doubts.go holds a faulty chip's earlier, unproved steps against the checkpoints that they led to.
//   - refresh.go says when those doubts are worked out, and memo.go keeps a long history from being traced again.
//   - dissents.go does the same for steps that a verifier did not confirm.
//   - launches.go does the same for a chip that any other run names. parts.go stores each launch as a difference,
//     chip_index.go and chip_set.go number the chips, and stints.go finds the launches that had one.
//   - case_index.go, alarms.go, checkpoint_index.go, halts.go and repairs.go hold what the ledger says so far.
package judge
