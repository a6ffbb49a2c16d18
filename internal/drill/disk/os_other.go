//go:build !linux

package disk

import "errors"

func unsynced(string) bool { return false }

func swap(_, _ string) error { return errors.New("swapping a folder for a file needs Linux") }
