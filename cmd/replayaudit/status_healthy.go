package main

import (
	"fmt"
	"io"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// isHealthy reports whether nothing about a run is or was wrong, in doubt or undecided.
func isHealthy(r *api.RunStatus) bool {
	events := int(r.Named+r.EverUnresolved) + len(r.Unresolved) + len(r.Open) + len(r.LookBacks) + len(r.LiftedHalts)
	return events == 0 && r.Incident == nil && r.Doubtful == nil && r.Grade != pb.Grade_tainted && len(troubles(r, r.Run)) == 0
}

// printHealthy gives a healthy run in a few lines.
func printHealthy(out io.Writer, r *api.RunStatus) {
	fmt.Fprintln(out, "  healthy: no error has been found. --details says what the checks do not see")
	printRecoverable(out, r.Recoverable)
	if r.Resume != nil {
		printResume(out, r.Resume)
	} else if r.Unproved == nil {
		fmt.Fprintln(out, "  no checkpoint is certified yet")
	}
	if u := r.Unproved; u != nil {
		fmt.Fprintf(out, "  newest, still unproved: %s: %s\n", describeStep(u.Checkpoint), explainGrade(u.Checkpoint))
		if u.VerifyCommand != "" {
			fmt.Fprintln(out, "    to prove it:", u.VerifyCommand)
		} else {
			fmt.Fprintln(out, "   ", u.Checkpoint.Path, u.NoProof)
		}
	}
	printBudget(out, "  it has", r.Budget)
	printLog(out, r.Log)
}
