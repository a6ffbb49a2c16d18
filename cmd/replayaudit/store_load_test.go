//go:build load

package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// Run it by itself, since it points the process at SeaweedFS:
//
//	go test -tags load -run UnderLoadOnARealStore -v ./cmd/replayaudit

// behindABadProxy starts SeaweedFS. Of the requests, 5% are throttled and 5% lose their reply; so many percent more are refused.
func behindABadProxy(t *testing.T, refused *atomic.Int32) {
	weed := exec.Command(inRepository(t, ".venv/bin/python"), "-m", "tests.support.seaweed", t.TempDir())
	weed.Dir = inRepository(t, "")
	input, _ := weed.StdinPipe()
	output, _ := weed.StdoutPipe()
	fixture.Must(t, weed.Start())
	t.Cleanup(func() { input.Close(); _ = weed.Wait() })
	var variables map[string]string
	fixture.Must(t, json.NewDecoder(bufio.NewReader(output)).Decode(&variables))
	target, err := url.Parse(variables["AWS_ENDPOINT_URL_S3"])
	fixture.Must(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch draw := mathrand.Int32N(100); {
		case draw < 5:
			w.WriteHeader(http.StatusServiceUnavailable)
		case draw < 10:
			forward.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		case draw < 10+refused.Load():
			w.WriteHeader(http.StatusForbidden)
		default:
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	variables["AWS_ENDPOINT_URL_S3"], variables["AWS_MAX_ATTEMPTS"] = proxy.URL, ""
	for name, value := range variables {
		t.Setenv(name, value)
	}
}

func TestNoAnswerIsWrongUnderLoadOnARealStore(t *testing.T) {
	const runs, period = 6, 45 * time.Second
	var refused atomic.Int32
	behindABadProxy(t, &refused)
	large := filepath.Join(t.TempDir(), "large")
	fixture.Must(t, os.WriteFile(large, []byte(strings.Repeat(rand.Text(), 4<<20)), 0o600))
	fixture.Must(t, storage.Upload(t.Context(), large, "s3://other/large"))
	sent, _ := checkpoint.Digest(large)
	if arrived, err := checkpoint.Digest("s3://other/large"); arrived != sent {
		t.Fatal(err)
	}

	c := startCluster(t, 3, "--buckets", "bucket")
	var all sync.WaitGroup
	var saves, given, withheld atomic.Int32
	var until time.Time
	begin := make(chan struct{})
	later := func(work func()) { all.Go(func() { <-begin; work() }) }
	for n := range runs {
		job := fixture.NewJob(t, fmt.Sprint("run-", n), fmt.Sprint("s3://bucket/run-", n))
		var saved []*pb.Checkpoint
		for step := range uint32(40) { // Every other one is damaged, in one of two ways.
			saved = append(saved, fixture.Checkpoint(t, job.Membership.Folder, step+1))
			if step%2 == 1 {
				harm := map[bool]string{true: "/damaged.txt", false: "/state"}[step%4 == 1]
				fixture.Must(t, storage.WriteFile(saved[step].Path+harm, make([]byte, saved[step].Files[0].SizeBytes)))
			}
		}
		var known atomic.Uint32 // the newest sound step that an answer has given
		check := func(who string, before uint32, answer *api.NewestCleanResponse) {
			if !answer.GetAvailable() || answer.Stale {
				withheld.Add(1)
			} else if given.Add(1); answer.Step%2 == 0 || answer.Step < before {
				t.Errorf("%s gives step %d of %s, after step %d", who, answer.Step, job.Run, before)
			} else if answer.Step > known.Load() {
				known.CompareAndSwap(before, answer.Step)
			}
		}
		later(func() {
			for step := 1; step <= len(saved); step++ {
				c.write(job.Own(fixture.Reports("", uint32(step), pb.Grade_clean, saved[step-1])...)...)
				saves.Add(1)
				time.Sleep(time.Second)
			}
		})
		later(func() {
			for ; time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
				before := known.Load()
				answer, _ := client.Node(c.addresses[mathrand.IntN(3)]).NewestClean(t.Context(), &api.NewestCleanRequest{Run: job.Run})
				check("a node", before, answer)
			}
		})
		later(func() {
			for time.Now().Before(until) {
				before, answer := known.Load(), &api.NewestCleanResponse{}
				out, err := command("resume", job.Membership.Folder, c.service[1:]).Output()
				_, unread := fmt.Sscanf(string(out), job.Membership.Folder+"/step-%d", &answer.Step)
				answer.Available = err == nil && unread == nil
				check("resume", before, answer)
			}
		})
	}
	until = time.Now().Add(period)
	close(begin)
	for turn := 0; time.Now().Before(until); turn++ {
		refused.Store([]int32{0, 3, 0, 90}[turn%4])
		kill(c.nodes[turn%3])
		time.Sleep(time.Second)
		c.start(turn % 3)
		time.Sleep(4 * time.Second)
	}
	all.Wait()
	refused.Store(0)
	c.drain()
	for n := range runs {
		await(t, fmt.Sprint("resume --timeout 1m s3://bucket/run-", n, c.service), "/step-39")
	}
	t.Logf("%d saves; %d answers gave a checkpoint, and %d gave none or were stale", saves.Load(), given.Load(), withheld.Load())
}
