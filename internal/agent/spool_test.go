package agent

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func FuzzDecode(f *testing.F) {
	for _, run := range []string{"run", "../run", "..", ""} {
		data, _ := Encode(&pb.Evidence{Run: run, Body: &pb.Evidence_Claim{Claim: &pb.Claim{Fingerprint: "f"}}})
		f.Add(data, uint(40))
	}
	f.Fuzz(func(t *testing.T, data []byte, bit uint) {
		if _, _, err := decode(data); err != nil && !errors.Is(err, errCorrupt) {
			t.Fatalf("it would never be set aside: %v", err)
		}
		if len(data) < headerBytes {
			return
		}
		// The fuzzer would never get past the checksum by itself.
		data = slices.Clone(data)
		binary.LittleEndian.PutUint32(data[len(magic):], crc32.ChecksumIEEE(data[headerBytes:]))
		run, _, err := decode(data)
		if err != nil {
			return
		}
		if !filepath.IsLocal(run) || filepath.Base(run) != run {
			t.Fatalf("the feedback of run %q would be written outside the spool", run)
		}
		data[bit/8%uint(len(data))] ^= 1 << (bit % 8)
		if _, _, err := decode(data); err == nil {
			t.Fatalf("a flip of bit %d went unseen", bit)
		}
	})
}

func TestAnAgentThatStartsOnAFailingDiskWaitsForIt(t *testing.T) {
	dir := t.TempDir()
	obstacle := filepath.Join(dir, "outbox")
	if err := os.WriteFile(obstacle, nil, 0o666); err != nil {
		t.Fatal(err)
	}
	if _, err := awaitSpool(t.Context(), Config{Spool: obstacle, Log: slog.Default()}); err == nil {
		t.Error("took a file for a spool")
	}
	time.AfterFunc(3*pollEvery, func() { os.Remove(obstacle) })
	s, err := awaitSpool(t.Context(), Config{Spool: dir, Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	s.lock.Close()
}
