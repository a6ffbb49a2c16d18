// Package logdisk serves the part of a run's replay log that is on one host's own disk. Replayers read it, and the
// neighbouring host's ranks keep a copy of theirs in it. It only moves bytes: readers check all that they get.
//
//	GET    /rank-R/            the names of that rank's files, one a line
//	GET    /rank-R/FILE        with a Range
//	PUT    /rank-R/FILE?at=N   appends, if the file has N bytes. Either way the answer is its size
//	DELETE /rank-R/FILE
//
// A request must show that it knows the run's secret. The server leaves a note with its address and its certificate.
package logdisk

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/storage"
)

// Config describes one host's server.
type Config struct {
	// Folder has the host's part of the log. Its last element names the host in notes. The server ends once it is gone.
	Folder string
	// Notes is a folder that all hosts see. The server ends once its note there is gone.
	Notes  string
	Secret []byte
	// Listen is an address of this host, without a port.
	Listen string
	// Idle is how long it waits for a request before it ends.
	Idle time.Duration
}

const watchPeriod = time.Second

var validPath = regexp.MustCompile(`^/rank-\d+/(\d+-[0-9a-f]+-\d+\.log)?$`)

// Serve returns nil at once if the folder has a server already.
func Serve(ctx context.Context, c Config) error {
	lock, err := os.Open(c.Folder)
	if err != nil {
		return err
	}
	defer lock.Close()
	if errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return nil
	}
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return err
	}
	defer root.Close()
	certificate, err := selfSigned()
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", net.JoinHostPort(c.Listen, "0"), &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13})
	if err != nil {
		return err
	}
	files := &handler{root: root, token: fmt.Appendf(nil, "Bearer %x", sha256.Sum256(slices.Concat([]byte("replay log"), c.Secret)))}
	server := &http.Server{Handler: files, ReadHeaderTimeout: time.Minute}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()

	note, err := c.leaveNote(listener.Addr().String(), certificate.Certificate[0])
	if err != nil {
		return err
	}
	defer storage.Remove(note)
	for askedAt := time.Now(); time.Since(askedAt) < c.Idle; {
		select {
		case <-ctx.Done():
			return nil
		case err := <-failed:
			return err
		case <-time.After(watchPeriod):
		}
		if _, err := os.Stat(c.Folder); errors.Is(err, fs.ErrNotExist) {
			break
		}
		if _, err := os.Stat(note); errors.Is(err, fs.ErrNotExist) {
			break
		}
		if files.wasAsked.Swap(false) {
			askedAt = time.Now()
		}
	}
	return nil
}

// leaveNote gives each note a new name, since a replayer's view of the files shows no file that is replaced.
func (c Config) leaveNote(address string, certificate []byte) (string, error) {
	host := filepath.Join(c.Notes, filepath.Base(c.Folder))
	earlier, _ := storage.List(host)
	for _, each := range earlier {
		_ = storage.Remove(filepath.Join(host, each.Name()))
	}
	data, err := json.Marshal(map[string]any{"address": address, "certificate": certificate})
	note := filepath.Join(host, rand.Text()+".json")
	return note, cmp.Or(err, storage.WriteFile(note, data))
}

func selfSigned() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "replay log"}, NotBefore: time.Unix(0, 0), NotAfter: time.Now().AddDate(20, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

type handler struct {
	root     *os.Root
	token    []byte
	wasAsked atomic.Bool
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), h.token) != 1 || !validPath.MatchString(r.URL.Path) {
		http.Error(w, "this takes the run's secret, and the name of a log", http.StatusForbidden)
		return
	}
	h.wasAsked.Store(true)
	var err error
	switch name, isFile := path.Clean(r.URL.Path[1:]), path.Ext(r.URL.Path) != ""; {
	case r.Method == http.MethodGet && isFile:
		http.ServeFileFS(w, r, h.root.FS(), name)
	case r.Method == http.MethodGet:
		entries, _ := fs.ReadDir(h.root.FS(), name)
		for _, each := range entries {
			fmt.Fprintln(w, each.Name())
		}
	case r.Method == http.MethodPut && isFile:
		err = h.append(w, r, name)
	case r.Method == http.MethodDelete && isFile:
		err = h.root.Remove(name)
	default:
		err = errors.ErrUnsupported
	}
	if err != nil && (r.Method != http.MethodDelete || !errors.Is(err, fs.ErrNotExist)) {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// append writes at the place that the request gives, so a request that is repeated meanwhile does no harm.
func (h *handler) append(w http.ResponseWriter, r *http.Request, name string) error {
	if err := h.root.Mkdir(path.Dir(name), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := h.root.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	to := io.Discard
	if r.URL.Query().Get("at") == fmt.Sprint(size) {
		to, size = file, size+r.ContentLength
	}
	_, cut := io.Copy(to, r.Body)
	if err = cmp.Or(err, cut, file.Sync()); err == nil {
		fmt.Fprint(w, size)
	}
	return err
}
