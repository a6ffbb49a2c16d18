package supervisor

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"syscall"
)

// BeAlone keeps a second supervisor of this run from starting on this machine, until release is called or the process
// ends. Its job would train in the same folder.
func (c Config) BeAlone() (release func(), err error) {
	run := fmt.Sprint(c.Addresses, c.Run, c.Hosts)
	if c.Folder != "" {
		run = c.Folder
		if parent, err := filepath.EvalSymlinks(filepath.Dir(c.Folder)); err == nil {
			run = filepath.Join(parent, filepath.Base(c.Folder))
		}
	}
	// A socket without a file leaves nothing behind, however the process ends.
	name, err := net.Listen("unix", fmt.Sprintf("@replayaudit-supervise-%x", sha256.Sum256([]byte(run))))
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, errors.New("another supervisor of this run is running on this machine; end that one first")
	} else if err != nil {
		return nil, err
	}
	return func() { _ = name.Close() }, nil
}
