package process

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

// As a child, the test binary answers each line with its clock and whether it can write a file.
func TestMain(m *testing.M) {
	file := os.Getenv("CHILD_FILE")
	if file == "" {
		os.Exit(m.Run())
	}
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		fmt.Println(time.Now().UnixNano(), os.WriteFile(file, []byte("x"), 0o644) == nil)
	}
}

func TestFaultsLastAcrossRestartsUntilUndone(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("these faults need Linux on x86-64")
	}
	dir, answers := t.TempDir(), make(chan string, 1)
	command := Command{
		Args: os.Args[:1], Env: []string{"CHILD_FILE=" + filepath.Join(dir, "file")}, Log: filepath.Join(dir, "log"),
		OnLine: func(_ *Process, line []byte) { answers <- string(line) },
	}
	var program Program
	defer program.Kill()
	start := func() *Process {
		child, err := program.Start(command)
		if err != nil {
			t.Fatal(err)
		}
		return child
	}
	expect := func(child *Process, offset time.Duration, writable bool) {
		t.Helper()
		var nanos int64
		var wrote bool
		before := time.Now()
		fmt.Fprintln(child.Stdin)
		fmt.Sscan(<-answers, &nanos, &wrote)
		if read := time.Unix(0, nanos).Add(-offset); read.Before(before) || read.After(time.Now()) || wrote != writable {
			t.Errorf("want the clock off by %v and writable = %v; got %v and %v", offset, writable, time.Unix(0, nanos).Sub(before), wrote)
		}
	}

	child := start()
	expect(child, 0, true)
	const offset = -time.Hour - time.Millisecond
	unskew, err := program.Skew(offset)
	if err != nil {
		t.Fatal(err)
	}
	free, err := program.FillDisk()
	if err != nil {
		t.Fatal(err)
	}
	expect(child, offset, false)

	up := program.Down()
	if <-child.Done; !child.Killed || start() != nil {
		t.Fatal("a program that is down must be dead, and must not start")
	}
	up()
	child = start()
	expect(child, offset, false)
	unskew()
	free()
	expect(child, 0, true)
}
