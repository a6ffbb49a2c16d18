//go:build !linux

package disk

import "errors"

func unsynced(string) bool { return false }

func swap(_, _ string) error { return errors.New("swapping a folder for a file needs Linux") }

// Hang is described in os_linux.go.
func Hang(string) (undo func(), err error) { return nil, errors.New("storage that hangs needs Linux") }
