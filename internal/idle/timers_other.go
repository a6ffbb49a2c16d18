//go:build !linux

package idle

func relaxTimers() {}
