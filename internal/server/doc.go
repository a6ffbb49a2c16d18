// Package server is one node of the service. Every node applies the ledger's entries in memory and answers
// queries from there. The ledger's leader also runs the judges, and the other nodes forward evidence to it.
//
// Which node judges matters only for speed. Every append is fenced on the head that its judge had seen, so
// two nodes that both believe that they lead cannot contradict each other.
//
// # Files
//
//   - server.go wires a node together. access.go and connections.go decide who may call it.
//   - follow.go and stream.go apply the ledger in memory. run.go is the state of one run, and names.go
//     resolves a run's name.
//   - Evidence comes in through leader.go and forward.go, is decoded by decode.go, and is judged in submit.go.
//     members.go records which hosts take part in a run.
//   - origins.go follows the checkpoints of other runs that a run began from, and own_notes.go lets other services do so.
//   - storage.go is all that a node reads of runs' folders, and looks.go keeps answers from waiting for that.
//   - files.go checks checkpoints' files, and feedback.go tells agents which ones to keep.
//   - activity.go notices a run that has gone silent, and hook_sender.go delivers verdicts to hooks.
//   - query.go, status.go, hosts.go, machine_history.go, watch.go and metrics.go answer queries, in the
//     messages that show.go builds.
//   - machines.go, halts.go and revocations.go carry out operators' commands. verify.go checks a backup.
package server
