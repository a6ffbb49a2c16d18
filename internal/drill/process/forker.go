package process

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
)

// Forker is a program that does a slow start once, and then forks a process for each request. This process
// adopts each, and so can treat it as any other child. python/replayaudit/standin/llama_forker.py is one.
type Forker struct {
	mu       sync.Mutex
	server   *exec.Cmd
	requests *net.UnixConn
}

// StartForker starts the forker. What it forks inherits env.
func StartForker(args, env []string) (*Forker, error) {
	ours, theirs, err := adoptingSocket()
	if err != nil {
		return nil, err
	}
	defer ours.Close()
	defer theirs.Close()
	requests, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	server := command(args, env)
	server.Stdin, server.Stderr = theirs, os.Stderr
	if err := startTied(server); err != nil {
		requests.Close()
		return nil, err
	}
	return &Forker{server: server, requests: requests.(*net.UnixConn)}, nil
}

// fork waits until the forker is ready.
func (f *Forker) fork(args []string, stdin, stdout, stderr *os.File) (*os.Process, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	request, _ := json.Marshal(args) // Strings always can be.
	streams := syscall.UnixRights(int(stdin.Fd()), int(stdout.Fd()), int(stderr.Fd()))
	answer, n := make([]byte, 32), 0
	_, _, err := f.requests.WriteMsgUnix(request, streams, nil)
	if err == nil {
		n, err = f.requests.Read(answer)
	}
	if err != nil {
		return nil, fmt.Errorf("the process that forks the workers has ended: %w", err)
	}
	pid, err := strconv.Atoi(string(answer[:n]))
	if err != nil {
		return nil, err
	}
	return os.FindProcess(pid)
}

// Close ends the forker, and none of the processes that it has forked.
func (f *Forker) Close() {
	f.requests.Close()
	_ = f.server.Process.Kill() // It may have ended.
	_ = f.server.Wait()
}
