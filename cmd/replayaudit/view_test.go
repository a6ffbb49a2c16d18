package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/view"
)

// roll is a service that only notes the names of the agents that call it.
type roll struct {
	apiconnect.UnimplementedAuditHandler
	names chan string
}

func (r roll) Submit(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	select {
	case r.names <- request.Agent:
	default:
	}
	return &api.SubmitResponse{}, nil
}

// The service asks only agents with a name whether checkpoints are still there.
func TestAnAgentThatAVerifierStartsIsNotAskedAboutFiles(t *testing.T) {
	t.Parallel()
	called, run, spool := roll{names: make(chan string, 1)}, t.TempDir(), t.TempDir()
	_, handler := apiconnect.NewAuditHandler(called)
	service := httptest.NewUnstartedServer(handler)
	service.Config.Protocols = new(http.Protocols)
	service.Config.Protocols.SetHTTP1(true)
	service.Config.Protocols.SetUnencryptedHTTP2(true)
	service.Start()
	defer service.Close()
	fixture.Spool(t, spool, fixture.Reports("run", 1, pb.Grade_screened, nil)[0])

	agent := command("private-view", "--run", run, "--", os.Args[0], "agent", "--spool", spool, "--service", service.Listener.Addr().String())
	agent.Env, agent.SysProcAttr = append(agent.Env, "REPLAYAUDIT_SPOOL="+spool), &syscall.SysProcAttr{}
	view.MayMount(agent.SysProcAttr)
	fixture.Must(t, agent.Start())
	defer kill(agent)
	select {
	case name := <-called.names:
		if name != "" {
			t.Errorf("it offers to check files as %s", name)
		}
	case <-time.After(time.Minute):
		t.Fatal("the agent never called")
	}
}

func TestAVerifierWithoutRootWritesBeneathAnotherGroupsFolder(t *testing.T) {
	t.Parallel()
	project := filepath.Join(t.TempDir(), "project")
	run := filepath.Join(project, "runs", "first")
	logs := filepath.Join(run, "logs", "today")
	fixture.Must(t, os.MkdirAll(logs, 0o770))
	for folder := logs; folder != filepath.Dir(project); folder = filepath.Dir(folder) {
		if os.Chown(folder, -1, os.Getegid()+1) != nil {
			t.Skip("only root can give a folder to any group")
		}
	}
	job := command("private-view", "--run", run, "--", "sh", "-c", `echo >"$0/new" && echo >"$1/new"`, project, logs)
	job.Env = append(job.Env, "REPLAYAUDIT_SPOOL="+t.TempDir())
	job.SysProcAttr = &syscall.SysProcAttr{ // As MayMount has it for all but root.
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	job.Stdout, job.Stderr = nil, nil
	if said, err := job.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	for _, folder := range []string{project, logs} {
		if _, err := os.Stat(filepath.Join(folder, "new")); err == nil {
			t.Errorf("it has written in the real %s", folder)
		}
	}
}

// Linux refuses a third overlay on two others, as it does a first on Lustre.
func TestStorageThatTakesNoOverlayIsKeptFromAVerifierToo(t *testing.T) {
	t.Parallel()
	const stack = `set -e; mount -t tmpfs none "$1"; cd "$1"; mkdir 0 1 2 u1 u2 w1 w2
		mount -t overlay -o lowerdir=0,upperdir=u1,workdir=w1,userxattr none 1
		mount -t overlay -o lowerdir=1,upperdir=u2,workdir=w2,userxattr none 2
		mkdir -p 2/work/out/run/saved 2/work/out/run/proof 2/work/cache/data/set; cd 2/work; export HF_HOME=$PWD/cache
		echo old | tee log >out/run/saved/shard; head -c 2000000 /dev/zero >out/large; ln -s run out/link
		all() { find . -not -path '*/proof*' -printf '%p %s\n' | sort; }; before=$(all)
		"$0" private-view --run out/run --output out --proof out/run/proof -- sh -ec "$2"
		test "$(all)" = "$before"; cat out/run/proof/proved`
	const script = `echo new >>log; echo >cache/data/set/lock; mkdir out/logs; echo new >out/logs/a; seen=$(cat log out/link/saved/shard)
		echo new >out/large || echo new >out/run/saved/shard || rm -r out || echo "$seen" >out/run/proof/proved`
	job := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", stack, os.Args[0], t.TempDir(), script)
	job.Env = append(command().Env, "REPLAYAUDIT_SPOOL="+t.TempDir())
	if said, err := job.CombinedOutput(); err != nil || !strings.HasSuffix(string(said), "old\nnew\nold\n") {
		t.Errorf("%v: %s", err, said)
	}
}
