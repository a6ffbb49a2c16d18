// Package storagetest gives tests an S3 store in their own process, which fails when it is told to.
// tests/ runs the commands against a real one.
package storagetest

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// Troubles other than an HTTP status.
const (
	// LoseReply carries a request out, and then closes its connection.
	LoseReply = -1 - iota
	// CutShort closes the connection halfway through the reply's body.
	CutShort
	// NoListing gives an empty reply with status 200.
	NoListing
)

// pageSize is small, so that listings have pages.
const pageSize = 100

// Bucket is one test's.
type Bucket struct {
	Name, URL string

	mu       sync.Mutex
	objects  map[string]object
	parts    map[string][]byte
	trouble  func(*http.Request) int
	requests int
	ahead    time.Duration
}

type object struct {
	data    []byte
	written time.Time
}

func (o object) tag() string { return fmt.Sprintf(`"%x"`, md5.Sum(o.data)) }

var buckets sync.Map

// start points this process and its children at the store, and at nothing else.
var start = sync.OnceFunc(func() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, key, _ := strings.Cut(r.URL.Path[1:], "/")
		if b, exists := buckets.Load(name); exists {
			b.(*Bucket).serve(w, r, key)
		} else {
			fail(w, http.StatusNotFound, "NoSuchBucket")
		}
	}))
	for _, each := range os.Environ() {
		if name, _, _ := strings.Cut(each, "="); strings.HasPrefix(name, "AWS_") {
			os.Unsetenv(name)
		}
	}
	for name, value := range map[string]string{
		"ENDPOINT_URL": server.URL, "ACCESS_KEY_ID": "test", "SECRET_ACCESS_KEY": "test", "EC2_METADATA_DISABLED": "true",
		"CONFIG_FILE": os.DevNull, "SHARED_CREDENTIALS_FILE": os.DevNull, "MAX_ATTEMPTS": "3",
	} {
		os.Setenv("AWS_"+name, value)
	}
})

// Confine is for a TestMain, so that no URL in any of its tests leads to another host.
func Confine() { start() }

// New returns an empty bucket. Each request to it gets three tries.
func New(t testing.TB) *Bucket {
	start()
	name := strings.ToLower(rand.Text())
	b := &Bucket{Name: name, URL: "s3://" + name, objects: map[string]object{}, parts: map[string][]byte{}}
	buckets.Store(name, b)
	t.Cleanup(func() { buckets.Delete(name) })
	return b
}

// OnBoth runs a test with a new folder on the file system, and with one on a store.
func OnBoth(t *testing.T, test func(t *testing.T, folder string)) {
	t.Run("disk", func(t *testing.T) { test(t, t.TempDir()) })
	t.Run("store", func(t *testing.T) { test(t, New(t).URL+"/run") })
}

// Trouble sets what becomes of each request: an HTTP status, one of the other troubles, or 0 for none. It takes nil too.
func (b *Bucket) Trouble(of func(*http.Request) int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.trouble, b.requests = of, 0
}

// Refuse has the store refuse every request.
func (b *Bucket) Refuse() { b.Trouble(func(*http.Request) int { return http.StatusForbidden }) }

// RefuseEachInTurn calls try again and again, while the store refuses its first request, then its second, and so on.
func (b *Bucket) RefuseEachInTurn(t testing.TB, try func(refused func() string)) {
	t.Helper()
	defer b.Trouble(nil)
	for turn := 1; ; turn++ {
		var refused string
		b.Trouble(func(r *http.Request) int {
			if b.requests != turn {
				return 0
			}
			refused = r.Method + " " + r.URL.String()
			return http.StatusForbidden
		})
		read := func() string { b.mu.Lock(); defer b.mu.Unlock(); return refused }
		if try(read); read() == "" && turn == 1 {
			t.Fatal("no request was made")
		} else if read() == "" {
			return
		}
	}
}

// Requests counts those since the last call of Trouble.
func (b *Bucket) Requests() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.requests
}

// Advance moves the store's clock on.
func (b *Bucket) Advance(by time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ahead += by
}

func fail(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func (b *Bucket) serve(w http.ResponseWriter, r *http.Request, key string) {
	data, _ := io.ReadAll(r.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	trouble, reply := 0, httptest.NewRecorder()
	if b.requests++; b.trouble != nil {
		trouble = b.trouble(r)
	}
	if trouble > 0 {
		fail(w, trouble, strings.ReplaceAll(http.StatusText(trouble), " ", ""))
		return
	} else if trouble == NoListing {
		return
	} else if b.carryOut(reply, r, key, data); trouble == LoseReply {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	if trouble == CutShort {
		_, _ = w.Write(reply.Body.Bytes()[:reply.Body.Len()/2])
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	_, _ = reply.Body.WriteTo(w)
}

func (b *Bucket) carryOut(w http.ResponseWriter, r *http.Request, key string, data []byte) {
	query, now := r.URL.Query(), time.Now().Add(b.ahead)
	upload := query.Get("uploadId")
	o, exists := b.objects[key]
	switch {
	case key == "":
		b.list(w, r)
	case query.Has("uploads"):
		fmt.Fprintf(w, "<Result><UploadId>%s</UploadId></Result>", rand.Text())
	case upload != "" && r.Method == http.MethodPut:
		b.parts[upload+query.Get("partNumber")] = data
	case upload != "" && b.parts[upload+"1"] == nil:
		fail(w, http.StatusNotFound, "NoSuchUpload")
	case upload != "":
		whole := object{written: now}
		for n := 1; b.parts[fmt.Sprint(upload, n)] != nil; n++ {
			whole.data = append(whole.data, b.parts[fmt.Sprint(upload, n)]...)
			delete(b.parts, fmt.Sprint(upload, n))
		}
		if r.Method == http.MethodPost {
			b.objects[key] = whole
			fmt.Fprint(w, "<Result></Result>")
		}
	case r.Method == http.MethodPut:
		b.objects[key] = object{data, now}
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
	case !exists:
		fail(w, http.StatusNotFound, "NoSuchKey")
	default:
		w.Header().Set("ETag", o.tag())
		http.ServeContent(w, r, "", o.written, bytes.NewReader(o.data))
	}
}

func (b *Bucket) list(w http.ResponseWriter, r *http.Request) {
	type entry struct {
		Key, ETag    string
		Size         int
		LastModified time.Time
	}
	type folder struct{ Prefix string }
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []entry
		CommonPrefixes        []folder
	}
	query := r.URL.Query()
	room, err := strconv.Atoi(query.Get("max-keys"))
	if err != nil {
		room = pageSize
	}
	page.NextContinuationToken = query.Get("continuation-token")
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		rest, isWithin := strings.CutPrefix(key, query.Get("prefix"))
		first, _, isFolder := strings.Cut(rest, "/")
		if isFolder = isFolder && query.Has("delimiter"); isFolder {
			key = query.Get("prefix") + first + "/"
		}
		if !isWithin || key <= page.NextContinuationToken {
			continue
		} else if page.IsTruncated = room == 0; page.IsTruncated {
			break
		} else if o := b.objects[key]; isFolder {
			page.CommonPrefixes = append(page.CommonPrefixes, folder{key})
		} else {
			page.Contents = append(page.Contents, entry{key, o.tag(), len(o.data), o.written.UTC()})
		}
		page.NextContinuationToken, room = key, room-1
	}
	_ = xml.NewEncoder(w).Encode(page)
}
