package process

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// setClock offsets the wall clock of a stopped child. Go and the C library both read the clock
// through the vDSO, of which each process has a private copy, and a parent may write to its
// child's memory. So clock_gettime there is made to jump to code that asks the kernel and adds
// the offset. The monotonic clock is left alone, as it is when a real clock is set wrong.
func setClock(pid int, offset time.Duration) error {
	start, end, err := findVDSO(pid)
	if err != nil {
		return err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		return err
	}
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return err
	}
	symbols, err := file.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if i < 0 {
		return errors.Join(errors.New("the vDSO has no clock_gettime"), err)
	}

	code := skewedClock(offset)
	entry, spare := start+int64(symbols[i].Value), end-int64(len(code))
	if tail := image[spare-start:]; !bytes.HasPrefix(tail, code[:8]) && !bytes.Equal(tail, make([]byte, len(code))) {
		return errors.New("the vDSO has no room to spare")
	}
	if _, err := memory.WriteAt(code, spare); err != nil {
		return err
	}
	jump := binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(spare-entry-5))
	_, err = memory.WriteAt(jump, entry)
	return err
}

// skewedClock returns x86-64 machine code for a clock_gettime that adds offset to the wall clock.
func skewedClock(offset time.Duration) []byte {
	seconds, nanos := offset/time.Second, offset%time.Second
	if nanos < 0 {
		seconds, nanos = seconds-1, nanos+time.Second
	}
	u32 := func(n time.Duration) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(n)) }
	return slices.Concat(
		[]byte{0xb8, 228, 0, 0, 0, 0x0f, 0x05}, // clock_gettime(rdi, rsi)
		[]byte{0x85, 0xff, 0x75, 33},           // unless it is CLOCK_REALTIME, return
		[]byte{0x48, 0x81, 0x06}, u32(seconds), // sec += seconds
		[]byte{0x48, 0x81, 0x46, 8}, u32(nanos), // nsec += nanos
		[]byte{0xb9}, u32(time.Second), // rcx = 1e9
		[]byte{0x48, 0x39, 0x4e, 8, 0x7c, 7},          // if nsec < rcx, return
		[]byte{0x48, 0x29, 0x4e, 8, 0x48, 0xff, 0x06}, // nsec -= rcx; sec++
		[]byte{0xc3}, // return
	)
}

func findVDSO(pid int) (start, end int64, err error) {
	// A process that has only just been started may not have it mapped yet.
	for range 50 {
		maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		if err != nil {
			return 0, 0, err
		}
		for line := range strings.Lines(string(maps)) {
			if strings.HasSuffix(line, "[vdso]\n") {
				_, err = fmt.Sscanf(line, "%x-%x", &start, &end)
				return start, end, err
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
	return 0, 0, errors.New("the process has no vDSO")
}
