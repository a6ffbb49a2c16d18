package storage_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/storage/storagetest"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func namesIn(t *testing.T, folder string) string {
	t.Helper()
	entries, err := storage.List(folder)
	must(t, err)
	var names []string
	for _, each := range entries {
		names = append(names, each.Name()+map[bool]string{true: "/"}[each.IsDir()])
	}
	return strings.Join(names, " ")
}

func TestAURLHasOneSpellingAndStaysInItsBucket(t *testing.T) {
	for typed, want := range map[string]string{
		"s3://bucket/run": "s3://bucket/run", "S3://bucket/run/": "s3://bucket/run", "s3a://bucket//a/./run": "s3://bucket/a/run",
		"s3:/bucket/run": "s3://bucket/run", "s3:///bucket": "s3://bucket", "s3://bucket/../other/x": "s3://bucket/other/x", "./s3": "./s3",
		"s3://": "", "s3://localhost:9000/bucket": "", "s3://key:secret@bucket/run": "", "s3://../x": "", "s3://my bucket/run": "",
	} {
		if got, err := storage.Canonical(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("%s gives %q, %v", typed, got, err)
		}
	}
	for name, want := range map[string]string{"s3://bucket/a/b": "s3://bucket/a", "s3://bucket/a": "s3://bucket", "s3://bucket": "s3://bucket", "/a/b": "/a"} {
		if got := storage.Dir(name); got != want {
			t.Errorf("%s is in %s", name, got)
		}
	}
	if storage.IsAbs("s3://") || storage.IsAbs("s3:/bucket/run") || !storage.IsAbs("s3://bucket/run") {
		t.Error("IsAbs is wrong")
	}
}

func TestBothKindsOfStorageGiveTheSameAnswers(t *testing.T) {
	storagetest.OnBoth(t, func(t *testing.T, folder string) {
		at := func(name string) string { return storage.Join(folder, name) }
		must(t, storage.WriteFile(at("step-1/a b+%.txt"), []byte("0123")), storage.WriteFile(at("step-10/b"), nil), storage.WriteFile(at("step-1.audit"), nil),
			storage.Replace(at("step-1/c"), at("draft"), []byte("c")), storage.MarkWithin(folder, "mark"), storage.MarkWithin(folder, "mark"),
			storage.MoveNote(at("mark"), at("kept/mark")), storage.Remove(at("never")), storage.RemoveAll(at("never")))
		if got := namesIn(t, folder) + "; " + namesIn(t, at("step-1")) + ";" + namesIn(t, at("none")); got != "kept/ step-1/ step-1.audit step-10/; a b+%.txt c;" {
			t.Error(got)
		}
		if got, err := storage.ReadRange(at("step-1/a b+%.txt"), 1, 2); string(got) != "12" || err != nil {
			t.Error(got, err)
		}
		survey, err := storage.SurveyOf(folder)
		must(t, err)
		surveyed, err1 := survey("step-1/c", false)
		alone, err2 := storage.Stat(at("step-1/c"))
		inner, err3 := storage.Stat(at("step-1"))
		if must(t, err1, err2, err3); storage.StampOf(surveyed) != storage.StampOf(alone) || !surveyed.ModTime().Equal(alone.ModTime()) || alone.Size() != 1 || !inner.IsDir() {
			t.Error(surveyed, alone, inner)
		}
		must(t, storage.Replace(at("step-1/c"), at("draft"), []byte("d")))
		if now, _ := storage.Stat(at("step-1/c")); storage.StampOf(now) == storage.StampOf(alone) {
			t.Error("a replaced file has kept its stamp")
		}
		_, err1 = storage.Stat(at("step"))
		_, err2 = storage.ReadFile(at("step"))
		_, err3 = survey("step", false)
		for _, err := range []error{err1, err2, err3, storage.Visit(at("step"), func(fs.DirEntry) bool { return true })} {
			if !storage.IsAbsent(err) {
				t.Error(err)
			}
		}
		if must(t, storage.RemoveAll(at("step-1"))); namesIn(t, folder) != "kept/ step-1.audit step-10/" {
			t.Error(namesIn(t, folder))
		}
	})
}

// everyCall makes each kind of request about a folder, and returns the errors.
func everyCall(folder string) []error {
	file := storage.Join(folder, "file")
	written := storage.WriteFile(file, []byte("text"))
	_, stat := storage.Stat(file)
	_, statFolder := storage.Stat(folder)
	_, read := storage.ReadFile(file)
	_, list := storage.List(folder)
	_, survey := storage.SurveyOf(folder)
	return []error{written, stat, statFolder, read, list, survey, storage.Remove(file), storage.RemoveAll(folder)}
}

func TestAFailedRequestNeverReadsAsAbsence(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	check := func(trouble any, errs ...error) {
		for i, err := range errs {
			if storage.IsAbsent(err) || storage.Failure(err) == nil {
				t.Errorf("with %v, call %d gives %v", trouble, i, err)
			}
		}
	}
	check("no such bucket", everyCall(b.URL+"-missing/run")...)
	for _, trouble := range []int{http.StatusForbidden, http.StatusBadRequest, http.StatusServiceUnavailable, storagetest.LoseReply} {
		b.Trouble(func(*http.Request) int { return trouble })
		check(trouble, everyCall(b.URL+"/run")...)
	}
	b.Trouble(func(*http.Request) int { return storagetest.NoListing })
	_, err := storage.List(b.URL + "/run")
	check("an empty reply", err)
	b.Trouble(func(*http.Request) int { return http.StatusNotFound }) // as from a proxy that has lost its route
	check("a bare 404", everyCall(b.URL+"/run")...)
}

func TestEveryKindOfRequestIsTriedAgain(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	for _, trouble := range []int{http.StatusServiceUnavailable, http.StatusInternalServerError, http.StatusTooManyRequests, storagetest.LoseReply, storagetest.CutShort} {
		strikes := false
		b.Trouble(func(*http.Request) int {
			strikes = !strikes
			return map[bool]int{true: trouble}[strikes]
		})
		if err := errors.Join(everyCall(b.URL + "/run")...); err != nil {
			t.Error(trouble, err)
		}
		strikes = false
		if _, err := storage.ReadFile(b.URL + "/absent"); !errors.Is(err, fs.ErrNotExist) {
			t.Error(trouble, err)
		}
	}
}

func TestABrokenDownloadGoesOnButNeverMixesTwoVersions(t *testing.T) {
	t.Parallel()
	b, data := storagetest.New(t), []byte(strings.Repeat(rand.Text(), 1000))
	must(t, storage.WriteFile(b.URL+"/file", data))
	cuts := 0
	b.Trouble(func(r *http.Request) int {
		if cuts++; cuts <= 5 && r.Method == http.MethodGet {
			return storagetest.CutShort
		}
		return 0
	})
	if got, err := storage.ReadFile(b.URL + "/file"); !bytes.Equal(got, data) || err != nil {
		t.Fatal(len(got), err)
	}
	b.Trouble(func(*http.Request) int { return storagetest.CutShort })
	file, _, err := storage.Open(b.URL + "/file")
	must(t, err)
	defer file.Close()
	b.Trouble(nil)
	must(t, storage.WriteFile(b.URL+"/file", bytes.ToLower(data)))
	if _, err := io.ReadAll(file); storage.Failure(err) == nil {
		t.Error(err)
	}
}

func TestAListingHasEveryPage(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	for i := range 250 {
		must(t, storage.WriteFile(fmt.Sprint(b.URL, "/run/", i, map[bool]string{true: "/inner"}[i%2 == 0]), nil))
	}
	if entries, err := storage.List(b.URL + "/run"); len(entries) != 250 || err != nil {
		t.Error(len(entries), err)
	}
}

func TestALargeUploadOutlastsLostReplies(t *testing.T) {
	t.Parallel()
	b, from, data := storagetest.New(t), filepath.Join(t.TempDir(), "file"), []byte(strings.Repeat(rand.Text(), 700_000))
	must(t, os.WriteFile(from, data, 0o600))
	seen := map[string]bool{}
	b.Trouble(func(r *http.Request) int {
		if request := r.Method + r.URL.String(); !seen[request] {
			seen[request] = true
			return storagetest.LoseReply
		}
		return 0
	})
	must(t, storage.Upload(t.Context(), from, b.URL+"/file"))
	if got, err := storage.ReadFile(b.URL + "/file"); !bytes.Equal(got, data) || err != nil {
		t.Error(len(got), err)
	}
}

func TestOnlySharedLocksAreHeldTogether(t *testing.T) {
	storagetest.OnBoth(t, func(t *testing.T, folder string) {
		for _, shared := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
			first, err := storage.TryLock(folder, "lock", shared[0])
			must(t, err)
			second, err := storage.TryLock(folder, "lock", shared[1])
			if (err == nil) != (shared[0] && shared[1]) || err != nil && !errors.Is(err, storage.ErrLocked) {
				t.Error(shared, err)
			}
			if first.Unlock(); second != nil {
				second.Unlock()
			}
		}
		var all sync.WaitGroup
		var holders atomic.Int32
		for range 4 {
			all.Go(func() {
				lock, err := storage.AwaitLock(t.Context(), folder, "lock", false, func() {})
				if err != nil || holders.Add(1) > 1 {
					t.Error("two hold it, or none can", err)
					return
				}
				time.Sleep(20 * time.Millisecond)
				holders.Add(-1)
				lock.Unlock()
			})
		}
		all.Wait()
	})
}

func TestTheLeaseOfAKilledProcessRunsOut(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	b.Advance(time.Hour) // So that no load makes it run out early.
	must(t, storage.WriteFile(b.URL+"/run/locks/lock/killed-shared-false", nil))
	b.Advance(-time.Hour)
	if _, err := storage.TryLock(b.URL+"/run", "lock", false); !errors.Is(err, storage.ErrLocked) {
		t.Fatal(err)
	}
	b.Advance(time.Hour + time.Minute)
	lock, err := storage.TryLock(b.URL+"/run", "lock", false)
	must(t, err)
	if lock.Unlock(); namesIn(t, b.URL+"/run") != "" {
		t.Error("a lease is left")
	}
}

// Names are strings, so the compiler would let a URL through to these.
func TestThePackagesThatReadARunsFolderUseNoFileSystemCall(t *testing.T) {
	raw := regexp.MustCompile(`\b(filepath\.(Join|Dir|Abs|IsAbs|Clean|Glob)|os\.(Open\w*|Read\w+|WriteFile|L?[sS]tat|Mkdir\w*|Remove\w*|Rename|Create\w*))\(`)
	for _, name := range []string{"checkpoint", "client", "exports", "identity", "lookback", "notes", "proof", "server"} {
		files, _ := filepath.Glob(filepath.Join("..", name, "*.go"))
		for _, file := range files {
			text, err := os.ReadFile(file)
			must(t, err)
			// A run's own service writes distrust.json, and is only ever on a file system.
			if found := raw.Find(text); found != nil && !strings.HasSuffix(file, "_test.go") && filepath.Base(file) != "distrust.go" {
				t.Errorf("%s calls %s); use package storage", file, found)
			}
		}
	}
}
