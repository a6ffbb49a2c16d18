package credential

import (
	"os"
	"slices"
	"strings"
)

const variable = "REPLAYAUDIT_CREDENTIAL"

// EnvironForWorkers returns this process's environment, without a credential that can do more than a host's. Launchers
// such as srun export it to every worker. A worker without one uses that of its host's agent.
func EnvironForWorkers() []string {
	if c, _ := Load(os.Getenv(variable)); c == nil || c.Role == Host || c.Role == Reader {
		return os.Environ()
	}
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, variable+"=") })
}
