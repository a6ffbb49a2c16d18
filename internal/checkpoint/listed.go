package checkpoint

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

const (
	maxManifestBytes = 64 << 20
	maxRanks         = 1 << 21
	// listedRest is how long a pass is good for, for each file that it covered. So a monitor asks shared storage about
	// at most 200 files a second. Below fewListed files there is no rest.
	listedRest = 5 * time.Millisecond
	fewListed  = 256
	// statsAtOnce hides the round trips to shared storage, for which a restart waits.
	statsAtOnce = 64
)

// listing is what a manifest says of the files beside it. A certificate leaves out those in subfolders, and of
// a large checkpoint all of them.
type listing struct {
	// A framework's manifest has each file's size and digest.
	Files map[string][2]any `json:"files"`
	// The audit's own has one shard for each rank, and the size of those and their metadata together.
	Ranks     int   `json:"ranks"`
	SizeBytes int64 `json:"size_bytes"`
}

// readListing returns an empty one unless the manifest is as certified. If it is not, hashFiles says so.
func readListing(c *pb.Checkpoint, path string) (l listing) {
	i := slices.IndexFunc(c.Files, func(f *pb.File) bool { return f.Name == manifest })
	if i < 0 {
		return l
	}
	file, err := open(path)
	if err != nil {
		return l
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, maxManifestBytes))
	if sum := xxh3.Hash128(text).Bytes(); hex.EncodeToString(sum[:]) != c.Files[i].Digest || json.Unmarshal(text, &l) != nil {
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
			names = append(names, fmt.Sprintf("__%d_0.distcp", rank))
		}
	}
	if len(names) < len(c.Files) {
		return nil
	}
	return names
}

// listedPass is the last check of the listed files that found nothing wrong.
type listedPass struct {
	stamps     []stamp
	validUntil time.Time
}

// check repeats the pass if it is old, or the stamp of a certified file or of the folder has changed. So a file that
// is deleted or replaced is noticed at once, and one that is cut short in place by the next pass. A store's folder has
// no stamp, so there all waits for that pass.
func (p *listedPass) check(c *pb.Checkpoint, at func(name string) string, certified []stamp) error {
	var folder unix.Stat_t
	_ = unix.Stat(c.Path, &folder) // If that fails, the stamp differs from the last.
	stamps := append(slices.Clip(certified), stamp{inode: folder.Ino, changedNs: folder.Ctim.Nano()})
	began := time.Now()
	if slices.Equal(stamps, p.stamps) && began.Before(p.validUntil) {
		return nil
	}
	l := readListing(c, at(manifest))
	names := l.uncertified(c)
	err := l.statAll(c, at, names)
	if *p = (listedPass{}); err == nil && len(names) >= fewListed && began.Sub(time.Unix(0, folder.Ctim.Nano())).Abs() > clockTick {
		*p = listedPass{stamps, time.Now().Add(time.Duration(len(names)) * listedRest)}
	}
	return err
}

// statAll checks that the files which only the manifest lists are there, at their sizes.
func (l listing) statAll(c *pb.Checkpoint, at func(name string) string, names []string) error {
	total := int64(0)
	var known map[string]fs.FileInfo
	if storage.OnStore(c.Path) && len(names) > 1 {
		known, _ = storage.StatAll(c.Path) // Whatever it lacks is asked for by name.
	}
	sizeOf := func(name string) (int64, error) {
		if !filepath.IsLocal(name) {
			return 0, fmt.Errorf("its manifest lists %q, which is outside it", name)
		}
		info, err := known[name], error(nil)
		if info == nil {
			info, err = storage.Stat(at(name))
		}
		if err != nil {
			return 0, explain(c, name, err)
		}
		if size, listed := l.Files[name][0].(float64); listed && float64(info.Size()) != size {
			return 0, fmt.Errorf("%s has %d bytes, and had %.0f", name, info.Size(), size)
		}
		return info.Size(), nil
	}
	for batch := range slices.Chunk(names, statsAtOnce) {
		var asking sync.WaitGroup
		sizes, errs := make([]int64, len(batch)), make([]error, len(batch))
		for i, name := range batch {
			asking.Go(func() { sizes[i], errs[i] = sizeOf(name) })
		}
		asking.Wait()
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		for _, size := range sizes {
			total += size
		}
	}
	if len(names) > 0 && l.SizeBytes > 0 && total != l.SizeBytes {
		return fmt.Errorf("its files have %d bytes, and had %d", total, l.SizeBytes)
	}
	return nil
}

// FullyHashed reports whether Verify reads all of c's files. Of the others it checks only the size.
func FullyHashed(c *pb.Checkpoint) bool {
	at, err := locate(c.Path)
	return err == nil && totalBytes(c) <= MaxHashedBytes && readListing(c, at(manifest)).uncertified(c) == nil
}
