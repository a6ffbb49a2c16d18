package view

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Preload sets the variables with which a program enters a view of its own as it starts, as it must beyond srun.
// They name python/replayaudit/view.c's library, and the Python that has it.
func Preload(python string) error {
	const find = `import importlib.util as u; print(u.find_spec("replayaudit").submodule_search_locations[0])`
	home, err := exec.Command(python, "-P", "-c", find).Output()
	if err != nil {
		return fmt.Errorf("%s does not have this package", python)
	}
	library := strings.TrimSuffix(string(home), "\n") + "/libview.so"
	if strings.ContainsAny(library, " :") {
		return fmt.Errorf("LD_PRELOAD cannot name %q; install replayaudit at a path without spaces or colons", library)
	}
	return errors.Join(os.Setenv("_REPLAYAUDIT_PYTHON", python), os.Setenv("LD_PRELOAD", strings.TrimSpace(library+" "+os.Getenv("LD_PRELOAD"))))
}
