package ledger

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

func (l *Ledger) serveBackup(w http.ResponseWriter, r *http.Request) error {
	m, err := l.current(r.Context())
	if err != nil {
		return err
	}
	select {
	case l.backups <- struct{}{}:
		defer func() { <-l.backups }()
	default:
		return fmt.Errorf("%w: %s is sending %d backups already", ErrUnavailable, l.cfg.Name, maxBackups)
	}
	ctx, cancel := context.WithTimeout(m.ctx, backupTimeout)
	defer cancel()
	if writeBackup(deadlineWriter{ctx, w, time.Minute}, m.walk) != nil {
		panic(http.ErrAbortHandler) // too late for a status code
	}
	return nil
}

// serveCopy sends the database to a node that is being admitted.
func (l *Ledger) serveCopy(w http.ResponseWriter, _ *http.Request) error {
	m := l.runningMember()
	if m == nil {
		return fmt.Errorf("%w: %s", ErrUnavailable, l.Status().Reason)
	}
	return m.withStorage(func() error {
		db := m.etcd.Snapshot()
		defer db.Close()
		w.Header().Set("Content-Length", strconv.FormatInt(db.Size(), 10))
		db.WriteTo(deadlineWriter{m.ctx, w, stallTimeout}) // the receiver notices a short copy
		return nil
	})
}

// deadlineWriter fails when the receiver stalls or ctx ends, so that a slow client cannot keep a read
// transaction open on the database.
type deadlineWriter struct {
	ctx     context.Context
	w       http.ResponseWriter
	timeout time.Duration
}

func (w deadlineWriter) Write(p []byte) (int, error) {
	control := http.NewResponseController(w.w)
	control.SetWriteDeadline(time.Now().Add(w.timeout))
	defer context.AfterFunc(w.ctx, func() { control.SetWriteDeadline(time.Now()) })()
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.w.Write(p)
}

// progressReader calls moved after each read.
type progressReader struct {
	io.Reader
	moved func()
}

func (r progressReader) Read(p []byte) (int, error) {
	defer r.moved()
	return r.Reader.Read(p)
}
