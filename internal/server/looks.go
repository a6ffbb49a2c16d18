package server

import (
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// hungAfter is how long a look may be overdue before nobody waits for it any more.
const hungAfter = 2 * time.Second

// looks shares concurrent reads of storage that may hang.
type looks struct {
	singleflight.Group
	overdue sync.Map // by key, when a caller first gave up on the look in progress
}

// await returns the result of read, or nil if there is none by the deadline.
func (l *looks) await(key string, deadline time.Time, read func() any) any {
	if since, late := l.overdue.Load(key); late && time.Since(since.(time.Time)) > hungAfter {
		return nil
	}
	result := l.DoChan(key, func() (any, error) { return read(), nil })
	select {
	case seen := <-result:
		return seen.Val
	case <-time.After(time.Until(deadline)):
	}
	if _, known := l.overdue.LoadOrStore(key, time.Now()); !known {
		go func() {
			<-result
			l.overdue.Delete(key)
		}()
	}
	return nil
}
