//go:build !linux

package etcd

// ReleasePages does nothing on this system.
func (*Node) ReleasePages() {}
