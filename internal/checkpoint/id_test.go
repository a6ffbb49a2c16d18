package checkpoint

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Ledgers have these, and agents of other releases work them out too.
func TestAnIDIsTheHashOfTheQuotedNames(t *testing.T) {
	for _, name := range []string{"", "shard-1.bin", `a"b\c`, "\t\x7f", "é\u200b", strings.Repeat("long", 1000)} {
		hash := xxh3.New()
		fmt.Fprintf(hash, "%q %q 12 %q", "/"+name, name, "ab")
		got := ID(&pb.Checkpoint{Path: "/" + name, Files: []*pb.File{{Name: name, SizeBytes: 12, Digest: "ab"}}})
		if want := fmt.Sprintf("%x", hash.Sum128().Bytes()); got != want {
			t.Errorf("%.20q has the ID %s, and had %s", name, got, want)
		}
	}
}
