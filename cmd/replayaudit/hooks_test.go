package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// restartWith gives every node more flags, one node at a time.
func (c *cluster) restartWith(flags ...string) {
	for node := range c.nodes {
		kill(c.nodes[node])
		c.args[node] = append(c.args[node], flags...)
		c.start(node)
		c.leader(node)
	}
}

// awaitMetric waits until a node's /metrics holds the line.
func (c *cluster) awaitMetric(line string) {
	fixture.Eventually(c.t, "a node says "+line, func() bool {
		return slices.ContainsFunc(c.addresses, func(address string) bool { return strings.Contains(get("http://"+address+"/metrics"), line+"\n") })
	})
}

// get returns the empty string on any failure.
func get(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func TestAVerdictIsDeliveredThoughTheLeaderDiesAndTheReceiverIsDown(t *testing.T) {
	t.Parallel()
	c, receiver := startCluster(t, 3), freeAddresses(t, 1)[0]
	drained, program := filepath.Join(c.dir, "drained"), filepath.Join(c.dir, "drain")
	writeProgram(t, program, []byte("#!/bin/sh\necho $REPLAYAUDIT_HOST >>"+drained))
	c.restartWith("--webhook", "http://"+receiver, "--hook", program, "--hook-hosts-per-hour", "1")
	hostsDrained := func() string {
		hosts, _ := os.ReadFile(drained)
		return fmt.Sprint(slices.Compact(strings.Fields(string(hosts))))
	}

	c.write(fixture.Inquest("run", 5, 2)...)
	c.awaitMetric(`replayaudit_hook_waiting_verdicts{hook="webhook"} 1`)
	fixture.Eventually(t, "h2 is drained", func() bool { return hostsDrained() == "[h2]" })
	leader := c.leader(0)
	kill(c.nodes[leader])
	c.write(fixture.Inquest("run", 6, 3)...)
	c.awaitMetric(`replayaudit_hook_waiting_verdicts{hook="webhook"} 2`)

	var mu sync.Mutex
	tries := map[string]int{}
	listener, err := net.Listen("tcp", receiver)
	fixture.Must(t, err)
	defer listener.Close()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var v struct{ ID, Host string }
		if json.NewDecoder(r.Body).Decode(&v) != nil || r.Header.Get("Idempotency-Key") != v.ID {
			v.ID = "malformed"
		}
		mu.Lock()
		defer mu.Unlock()
		if tries[v.Host+v.ID]++; tries[v.Host+v.ID] == 1 {
			http.Error(w, "still starting", http.StatusServiceUnavailable)
		}
	}))
	named, err := client.Node(c.addresses[(leader+1)%3]).Verdicts(t.Context(), &api.VerdictsRequest{Run: "run"})
	fixture.Must(t, err)
	fixture.Eventually(t, "the receiver has taken both verdicts, under the ledger's ids", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return tries["h2"+named.Verdicts[0].Id] > 1 && tries["h3"+named.Verdicts[1].Id] > 1
	})

	// The new leader holds h3 back, since the old one used up the hour's limit.
	c.awaitMetric(`replayaudit_hook_waiting_verdicts{hook="command"} 1`)
	if got := hostsDrained(); got != "[h2]" {
		t.Errorf("with a limit of one host, %s were drained", got)
	}
}

func TestAChipStaysNamedUntilItsRepairIsRecorded(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	as := func(holder string) string { return c.service + " --credential=" + filepath.Join(c.secrets, holder) }
	barredInNextRun := func() []string {
		c.certify("next", 10, pb.Grade_clean)
		c.enrol("next")
		var feedback *pb.Feedback
		host := client.NodeAs(c.load(t, "host-h0"), c.addresses[0])
		fixture.Eventually(t, "there is feedback", func() bool {
			response, _ := host.Submit(t.Context(), &api.SubmitRequest{Run: c.job("next").Run, Membership: c.job("next").Membership})
			feedback = response.GetFeedback()
			return feedback != nil
		})
		return feedback.Named
	}
	expect(t, "check h2"+as("reader-bo"), 0, "No verdict")
	c.write(fixture.Inquest("run", 5, 2)...)
	c.awaitVerdict(0, "run")
	expect(t, "repair h2 --note x"+as("host-h2"), exitUsage, "role operator")
	expect(t, "repair h1 --note x"+as("operator-ana"), exitFinding, "No verdict")
	expect(t, "check h2"+as("host-h2"), exitFinding, "h2 is named")
	if barred := barredInNextRun(); !slices.Equal(barred, []string{"run/h2w0"}) {
		t.Errorf("the next run is told that %q are named", barred)
	}

	expect(t, "repair h2 --note swapped"+as("operator-ana"), 0)
	c.restartWith()
	expect(t, "check run/h2w0"+as("reader-bo"), 0, "since repaired", `"swapped" ana`)
	expect(t, "verdicts run --json"+as("reader-bo"), exitFinding, `"repaired": true`)
	expect(t, "ledger verify"+as("operator-ana"), 0)
	if barred := barredInNextRun(); len(barred) > 0 {
		t.Errorf("after the repair, the next run is told that %q are named", barred)
	}
	c.write(fixture.Inquest("next", 15, 2)...)
	c.awaitVerdict(0, "next")
	expect(t, "check h2"+as("reader-bo"), exitFinding, "h2 is named", "since repaired")
}

// The schedulers' own commands are played by echo here; docs/limits.md says what ran for real.
func TestTheExampleHooksTouchOneHostAtMost(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	for _, name := range []string{"scontrol", "kubectl"} {
		writeProgram(t, filepath.Join(bin, name), []byte("#!/bin/sh\necho \"$@\""))
	}
	for script, want := range map[string]string{"slurm-drain.sh": "NodeName=h2 State=DRAIN", "kubernetes-cordon.sh": "cordon h2"} {
		for _, host := range []string{"h2", "ALL", "h[0-9]", "h1,h2", "--all", ""} {
			cmd := exec.Command(inRepository(t, "deploy/hooks/"+script))
			cmd.Env = []string{"PATH=" + bin, "REPLAYAUDIT_VERDICT=id", "REPLAYAUDIT_HOST=" + host}
			ran, err := cmd.Output()
			if host == "h2" && !strings.Contains(string(ran), want) || host != "h2" && (err == nil || len(ran) > 0) {
				t.Errorf("%s for %q ran %q: %v", script, host, ran, err)
			}
		}
	}
}

func TestARehearsalReachesTheHookAndDrainsNothingAndHoldsUpNoRealHost(t *testing.T) {
	t.Parallel()
	c, bin := startCluster(t, 1), t.TempDir()
	writeProgram(t, filepath.Join(bin, "scontrol"), []byte("#!/bin/sh\necho \"$@\" >>"+bin+"/told"))
	writeProgram(t, filepath.Join(bin, "hook"), []byte("#!/bin/sh\nPATH="+bin+" exec "+inRepository(t, "deploy/hooks/slurm-drain.sh")))
	c.restartWith("--hook", filepath.Join(bin, "hook"), "--hook-hosts-per-hour", "1")
	awaitTold := func(want string) {
		fixture.Eventually(t, "Slurm is told "+want, func() bool {
			told, _ := os.ReadFile(filepath.Join(bin, "told"))
			return strings.HasPrefix(string(told), want)
		})
	}
	rehearsed := fixture.Inquest("rehearsal", 5, 2)
	rehearsed[0].Sender.Host = "rehearsal1.invalid"
	request := &api.SubmitRequest{Run: c.job("rehearsal").Run, Membership: c.job("rehearsal").Membership}
	for _, e := range c.job("rehearsal").Own(rehearsed...) {
		record, err := proto.Marshal(e)
		fixture.Must(t, err)
		request.Agent, request.Records = e.Sender.Host, [][]byte{record}
		_, err = client.Node(c.addresses[0]).Submit(t.Context(), request)
		fixture.Must(t, err)
	}
	awaitTold("ping\n")
	c.write(fixture.Inquest("run", 5, 3)...)
	awaitTold("ping\nupdate NodeName=h3 State=DRAIN")
}

// writeProgram keeps other tests from forking meanwhile. A child would inherit the open file, which then could not be run.
func writeProgram(t *testing.T, path string, text []byte) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fixture.Must(t, os.WriteFile(path, text, 0o777))
}

func TestAChangedHookHearsOfTheVerdictsThatStand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(fixture.Inquest("run", 5, 2)...)
	for _, name := range []string{"log", "drain"} {
		program := filepath.Join(c.dir, name)
		writeProgram(t, program, []byte("#!/bin/sh\n: >$0.$REPLAYAUDIT_HOST"))
		c.restartWith("--hook", program)
		fixture.Eventually(t, name+" hears of h2", func() bool { _, err := os.Stat(program + ".h2"); return err == nil })
		c.awaitMetric(`replayaudit_hook_waiting_verdicts{hook="command"} 0`)
	}
}
