package checkpoint

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

const (
	maxManifestBytes = 64 << 20
	maxRanks         = 1 << 21
	// maxLookedUp bounds the files that a restart looks up one by one. A client of shared storage may take a round trip
	// for each in turn, however many are asked for at once. See journal/a-restart-in-few-rounds.md.
	maxLookedUp = 256
)

// listing is what a manifest says of the files beside it. A certificate leaves out those in subfolders, and of
// a large checkpoint all of them.
type listing struct {
	// A framework's manifest has each file's size and digest.
	Files map[string][2]any `json:"files"`
	// The audit's own has one shard for each rank, and the size of those and their metadata together.
	Ranks     int    `json:"ranks"`
	SizeBytes int64  `json:"size_bytes"`
	Digests   uint64 `json:"digests"`
}

// readListing returns an empty one unless the manifest is as certified. If it is not, hashFiles says so.
func (p place) readListing() (l listing) {
	i := slices.IndexFunc(p.Files, func(f *pb.File) bool { return f.Name == manifest })
	if i < 0 {
		return l
	}
	text, _ := p.read(manifest, maxManifestBytes)
	if sum := xxh3.Hash128(text).Bytes(); hex.EncodeToString(sum[:]) != p.Files[i].Digest || json.Unmarshal(text, &l) != nil {
		return listing{}
	}
	return l
}

// uncertified returns the names of the listed files, unless the certificate has them all.
func (l listing) uncertified(c *pb.Checkpoint) []string {
	names := slices.Sorted(maps.Keys(l.Files))
	if l.SizeBytes > 0 && l.Ranks <= maxRanks {
		names = []string{".metadata"}
		for rank := range l.Ranks {
			names = append(names, shardName(rank))
		}
	}
	if len(names) < len(c.Files) {
		return nil
	}
	return names
}

// statListed checks that the files which only the manifest lists are there, at their sizes.
func (p place) statListed(forAJob bool) error {
	l := p.readListing()
	names, total := l.uncertified(p.Checkpoint), new(atomic.Int64)
	if forAJob && len(names) > maxLookedUp {
		names, l.SizeBytes = p.notInFolder(names), 0
	}
	err := forEachFile(names, func(_ int, name string) error {
		if !filepath.IsLocal(name) {
			return fmt.Errorf("its manifest lists %q, which is outside it", name)
		}
		info, err := p.stat(name, true)
		if err != nil {
			return missing{name, err}
		}
		if size, listed := l.Files[name][0].(float64); listed && float64(info.Size()) != size {
			return fmt.Errorf("%s has %d bytes, and had %.0f", name, info.Size(), size)
		}
		total.Add(info.Size())
		return nil
	})
	if err == nil && len(names) > 0 && l.SizeBytes > 0 && total.Load() != l.SizeBytes {
		return fmt.Errorf("its files have %d bytes, and had %d", total.Load(), l.SizeBytes)
	}
	return err
}

// notInFolder leaves out the plain files that one reading of the folder shows. That may be stale, so it proves none missing.
func (p place) notInFolder(names []string) []string {
	seen := map[string]bool{}
	_ = storage.Visit(p.folder, func(entry fs.DirEntry) bool {
		seen[entry.Name()] = entry.Type().IsRegular()
		return true
	})
	return slices.DeleteFunc(names, func(name string) bool { return seen[name] })
}

// FullyHashed reports whether Verify reads all of c's files. Of the others it checks only the size.
func FullyHashed(c *pb.Checkpoint) bool {
	return totalBytes(c) <= MaxHashedBytes && placeOf(c).readListing().uncertified(c) == nil
}
