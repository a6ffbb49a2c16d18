package api

import (
	"fmt"
	"regexp"
)

var runPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// CheckRun refuses a run's name unless it is safe as the name of a file and of a stream.
func CheckRun(run string) error {
	if !runPattern.MatchString(run) {
		return fmt.Errorf("%.140q is not a run's name: use up to 128 letters, digits, '.', '_' and '-', starting with a letter or digit", run)
	}
	return nil
}
