//go:build !linux

package process

import (
	"errors"
	"os"
	"syscall"
)

func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func adoptingSocket() (ours, theirs *os.File, err error) {
	return nil, nil, errors.New("adopting a forked process needs Linux")
}

func limitFiles(int, bool) error { return errors.New("limiting another process's files needs Linux") }
