//go:build !linux

package ledger

// releasePages leaves the matter to the kernel.
func (m *member) releasePages() {}
