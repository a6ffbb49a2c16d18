package main

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// finishedJob returns the folder of a job that had its own service, and has a clean checkpoint.
func finishedJob(t *testing.T) string { return finishedJobItself(t).Membership.Folder }

func finishedJobItself(t *testing.T) fixture.Job {
	t.Parallel()
	folder := t.TempDir()
	job := fixture.NewJob(t, "job", folder)
	reports := fixture.Reports(job.Run, 10, pb.Grade_clean, fixture.Checkpoint(t, folder, 10))
	fixture.Spool(t, filepath.Join(folder, "service", "spools", "h0"), job.Own(reports...)...)
	expect(t, "resume "+folder, 0, "step-10")
	return job
}

// givesUp checks that status ends by itself, and says why it has no answer.
func givesUp(t *testing.T, folder string, texts ...string) {
	t.Helper()
	var said strings.Builder
	cmd := command("status", folder, "--timeout=1s")
	cmd.Stderr = &said
	fixture.Must(t, cmd.Start())
	defer time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait()
	for _, text := range texts {
		if code := cmd.ProcessState.ExitCode(); code != exitUnreachable || !strings.Contains(said.String(), text) {
			t.Errorf("want %q, got exit %d and %s", text, code, &said)
		}
	}
}

func TestAnOwnServiceOnAnotherMachineIsNotWaitedFor(t *testing.T) {
	folder := finishedJob(t)
	lock, err := os.Open(filepath.Join(folder, "service", "lock"))
	fixture.Must(t, err)
	defer lock.Close()
	fixture.Must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	fixture.Must(t, os.WriteFile(filepath.Join(folder, "service", "address"), []byte("127.0.0.1:1\nkey"), 0o600))
	givesUp(t, folder, "another machine")
}

func TestAnOwnServiceWithADamagedLedgerSaysHowToGoOn(t *testing.T) {
	folder := finishedJob(t)
	expect(t, "resume "+folder, 0) // This start moves the entries from the log to the database.
	data := filepath.Join(folder, "service")
	database := filepath.Join(data, "ledger", "current", "member", "snap", "db")
	contents, err := os.ReadFile(database)
	fixture.Must(t, errors.Join(err, os.WriteFile(database, bytes.ReplaceAll(contents, []byte("step-10"), []byte("step-11")), 0o600)))
	givesUp(t, folder, "does not match its hash", "ledger backup FILE --data "+data)

	// The reason is known too if it is the job that tries to run the service.
	job := command("embedded", folder)
	input, err := job.StdinPipe()
	fixture.Must(t, errors.Join(err, os.RemoveAll(filepath.Join(data, "starting")), job.Start()))
	fixture.Eventually(t, "the job has the service", func() bool { _, err := os.Stat(filepath.Join(data, "starting")); return err == nil })
	givesUp(t, folder, "does not match its hash")
	fixture.Must(t, errors.Join(input.Close(), job.Wait()))
}

func TestACommandTakesOverAnOwnServiceThatEndsUnderIt(t *testing.T) {
	folder := finishedJob(t)
	job := command("embedded", folder)
	_, err := job.StdinPipe()
	fixture.Must(t, errors.Join(err, job.Start()))
	defer kill(job)
	fixture.Eventually(t, "the job serves", func() bool { _, err := os.Stat(filepath.Join(folder, "service", "address")); return err == nil })
	fixture.Must(t, job.Process.Signal(syscall.SIGSTOP))
	defer time.AfterFunc(2*time.Second, func() { _ = job.Process.Kill() }).Stop()
	expect(t, "resume "+folder+" --timeout=30s", 0, "step-10")
}

// A service that is paused as it starts, or whose disk is slow, is in the same position.
func TestAnOwnServiceAnswersOnlyOnceItHasReadTheEvidenceThatWaited(t *testing.T) {
	job := finishedJobItself(t)
	folder := job.Membership.Folder
	spool := filepath.Join(folder, "service", "spools", "h0")
	fixture.Spool(t, spool, job.Own(fixture.Inquest(job.Run, 5, 2)...)...)
	lock, err := os.Open(filepath.Join(spool, "agent.lock"))
	fixture.Must(t, err)
	defer lock.Close()
	held := int(lock.Fd()) // Read here, since nothing orders the timer's goroutine before Close.
	fixture.Must(t, syscall.Flock(held, syscall.LOCK_SH))
	givesUp(t, folder, "not been able to read the evidence in "+spool)

	defer time.AfterFunc(2*time.Second, func() { _ = syscall.Flock(held, syscall.LOCK_UN) }).Stop()
	expect(t, "resume "+folder+" --timeout=30s", 1)
}

func TestAnOwnServiceDoesNotAnswerPastARecordOfANewerRelease(t *testing.T) {
	folder := finishedJob(t)
	second := t.TempDir()
	fixture.SpoolBytes(t, second, []byte("RAE9\x00\x00\x00\x00"))
	links := filepath.Join(folder, "service", "spools", "h0", "overflow")
	fixture.Must(t, errors.Join(os.MkdirAll(links, 0o700), os.Symlink(second, filepath.Join(links, "link"))))
	givesUp(t, folder, "not been able to read the evidence in "+links)
}

// A record that never settles makes each start take longer than the timeout.
func TestCommandsAtOnceFollowAnOwnServiceThatMoves(t *testing.T) {
	folder := finishedJob(t)
	fixture.Spool(t, filepath.Join(folder, "service", "spools", "h0"), fixture.NewJob(t, "other", t.TempDir()).Own(fixture.Inquest("other", 5, 2)[0])...)
	var commands sync.WaitGroup
	for _, name := range []string{"resume", "checkpoints", "resume"} {
		commands.Go(func() { expect(t, name+" "+folder+" --timeout=4s", 0, "10") })
	}
	commands.Wait()
}

func TestAnOwnServiceIsAskedIfTheSharedOneDoesNotKnowTheRun(t *testing.T) {
	folder, c := finishedJob(t), startCluster(t, 1)
	resume := func() error {
		cmd := command("resume", folder)
		cmd.Env = append(cmd.Env, "REPLAYAUDIT_SERVICE="+c.addresses[0])
		return cmd.Run()
	}
	fixture.Must(t, resume())
	fixture.Must(t, errors.Join(os.MkdirAll(filepath.Join(folder, "attempts", "2.shared"), 0o700), os.Mkdir(filepath.Join(folder, "launches"), 0o700),
		os.WriteFile(filepath.Join(folder, "launches", "newest"), []byte("2 1"), 0o600)))
	if resume() == nil {
		t.Error("it is asked though the run has left it")
	}
}

func TestAnOwnServiceOutlivesAnAbsenceOfItsFolder(t *testing.T) {
	folder := finishedJob(t)
	dir, job := filepath.Join(folder, "service"), command("embedded", folder)
	_, err1 := job.StdinPipe()
	log, err2 := job.StderrPipe()
	fixture.Must(t, errors.Join(err1, err2, job.Start()))
	defer kill(job)
	address := func() string { text, _ := os.ReadFile(filepath.Join(dir, "address")); return string(text) }
	fixture.Eventually(t, "the job serves", func() bool { return address() != "" })
	first := address()
	fixture.Must(t, os.Rename(dir, dir+".away"))
	for lines := bufio.NewScanner(log); lines.Scan() && !strings.Contains(lines.Text(), "folder is away"); {
	}
	fixture.Must(t, os.Rename(dir+".away", dir))
	fixture.Eventually(t, "it serves again", func() bool { return address() != "" && address() != first })
}
