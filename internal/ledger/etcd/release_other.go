//go:build !linux

package etcd

// ReleasePages leaves the matter to the kernel.
func (*Node) ReleasePages() {}
