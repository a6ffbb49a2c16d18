package notes

import (
	"syscall"
	"testing"
)

// An NFS client checks a name that it has cached as absent only when the name's folder is opened.
func TestAnAbsentNoteIsBelievedOnlyOnceItsFolderWasOpened(t *testing.T) {
	folder := t.TempDir()
	watch, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(watch)
	if _, err := syscall.InotifyAddWatch(watch, folder, syscall.IN_OPEN); err != nil {
		t.Fatal(err)
	}
	if doubts, err := Doubts(folder, "doubtful"); len(doubts) > 0 || err != nil {
		t.Errorf("an empty folder gives %v and %v", doubts, err)
	}
	if n, _ := syscall.Read(watch, make([]byte, 1024)); n <= 0 {
		t.Error("the run's folder was not opened")
	}
}
