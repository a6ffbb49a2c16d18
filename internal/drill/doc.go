// Package drill is the end-to-end fault test. It starts a real cluster, trains under it, stages a scenario's
// faults, and checks what happened against the promises. The product never sees the scenario or the
// injector's log. scenarios/README.md describes scenarios and histories.
//
// A drill has one cluster, a job for each [[run]] table and an event for each [[event]] table. All of them
// write to the history, which is the only thing that the final check reads.
//
// # Files
//
//   - drill.go runs a drill from start to end, console.go prints its progress, and summary.go its result.
//     lateness.go and stacks.go help to explain a slow or hung drill.
//   - cluster*.go runs the service's nodes and tracks which are down.
//   - job.go holds a run's machines. job_scheduler.go restarts it, job_trainer.go and job_synthetic.go start
//     its workers, job_lines.go reads their output, and job_poll.go queries the service about it.
//   - event.go schedules an event, event_triggers.go waits for its moment, event_victims.go picks its
//     targets, and event_strike_*.go applies the fault.
//
// The subpackages are the tools: scenario parses the file; process, disk and network make the faults;
// readers and synthetic make load; and history records and checks.
package drill
