package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// describeStep formats any message that has an attempt and a step.
func describeStep(point interface {
	GetAttempt() uint32
	GetStep() uint32
}) string {
	return fmt.Sprintf("step %d of attempt %d", point.GetStep(), point.GetAttempt())
}

// count formats a number with its noun, as in "1 chip" or "2 chips".
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

func date(t *timestamppb.Timestamp) string { return t.AsTime().Format(time.RFC3339) }

func printJSON(cmd *cobra.Command, value any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(value)
}
