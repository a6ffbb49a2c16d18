// Package disk damages folders in the ways that failing disks do: wiped, rolled back, corrupted, torn, full,
// or missing unsynced writes. Its functions take their randomness from the caller, so that a drill's seed
// reproduces the damage.
package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// ErrNoFiles says that there was nothing to damage.
var ErrNoFiles = errors.New("there are no files to damage")

// walk visits the plain files under dir. Files may vanish meanwhile.
func walk(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// Wipe leaves dir empty.
func Wipe(dir string) error { return errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)) }

// Copy makes `to` a copy of `from`. Blocks of zeros become holes, since etcd's logs are mostly that.
func Copy(from, to string) error {
	if err := Wipe(to); err != nil {
		return err
	}
	return walk(from, func(path string, info fs.FileInfo) error {
		target := filepath.Join(to, path[len(from):])
		if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
			return err
		}
		out, err := os.OpenFile(target, os.O_CREATE|os.O_WRONLY, info.Mode())
		if err != nil {
			return err
		}
		err = eachBlock(path, func(at int64, block []byte) error {
			_, err := out.WriteAt(block, at)
			return err
		})
		return errors.Join(err, out.Truncate(info.Size()), out.Close())
	})
}

// eachBlock visits the blocks of a file that are not all zeros.
func eachBlock(path string, visit func(at int64, block []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	block, zeros := make([]byte, 64<<10), make([]byte, 64<<10)
	for at := int64(0); err == nil; at += int64(len(block)) {
		var size int
		size, err = file.ReadAt(block, at)
		if !bytes.Equal(block[:size], zeros[:size]) {
			err = errors.Join(err, visit(at, block[:size]))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Rot flips one bit in each of flipsPerFile nonzero bytes, in at most `files` of the files under dir. As on a
// real disk, sizes and modification times stay as they were.
func Rot(dir string, files, flipsPerFile int, rng *rand.Rand) error {
	return damage(dir, files, rng, func(path string, info fs.FileInfo) error {
		type place struct {
			at    int64
			value byte
		}
		places, seen := make([]place, flipsPerFile), 0
		err := eachBlock(path, func(at int64, block []byte) error {
			for i, value := range block {
				if value != 0 {
					if seen++; seen <= len(places) {
						places[seen-1] = place{at + int64(i), value}
					} else if n := rng.IntN(seen); n < len(places) {
						places[n] = place{at + int64(i), value}
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		for _, p := range places[:min(seen, len(places))] {
			_, failed := file.WriteAt([]byte{p.value ^ 1<<rng.IntN(8)}, p.at)
			err = errors.Join(err, failed)
		}
		return errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, info.ModTime()))
	})
}

// Tear truncates one of the files under dir to half its size.
func Tear(dir string, rng *rand.Rand) error {
	return damage(dir, 1, rng, func(path string, info fs.FileInfo) error { return os.Truncate(path, info.Size()/2) })
}

// damage calls harm on up to `files` random files. Larger files are more likely to be chosen, as with a bad
// sector.
func damage(dir string, files int, rng *rand.Rand, harm func(string, fs.FileInfo) error) error {
	var paths []string
	var infos []fs.FileInfo
	var total int64
	err := walk(dir, func(path string, info fs.FileInfo) error {
		paths, infos, total = append(paths, path), append(infos, info), total+info.Size()
		return nil
	})
	if err == nil && total == 0 {
		return ErrNoFiles
	}
	for harmed := map[int]bool{}; err == nil && total > 0 && len(harmed) < files; {
		at := rng.Int64N(total)
		for i, info := range infos {
			if harmed[i] {
				continue
			}
			if at -= info.Size(); at < 0 {
				harmed[i], total, err = true, total-info.Size(), harm(paths[i], info)
				break
			}
		}
	}
	return err
}

// LoseUnsynced simulates a power cut: it empties or truncates every file under dir that the kernel has not
// yet written to the disk. It suits only files that are written once, since what an overwritten page used to
// hold is unknown.
func LoseUnsynced(dir string, rng *rand.Rand) error {
	return walk(dir, func(path string, info fs.FileInfo) error {
		if !unsynced(path) {
			return nil
		}
		return os.Truncate(path, info.Size()/2*rng.Int64N(2))
	})
}

// BlockWrites makes every write under dir fail, even for root, by putting a plain file in its place.
func BlockWrites(dir string) (undo func(), err error) {
	aside := dir + ".full"
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.WriteFile(aside, nil, 0o644); err != nil {
		return nil, err
	}
	if err := swap(dir, aside); err != nil {
		return nil, errors.Join(err, os.Remove(aside))
	}
	return func() {
		if info, err := os.Stat(dir); err == nil && !info.IsDir() && swap(dir, aside) == nil {
			os.Remove(aside)
		}
	}, nil
}

// LastWrite returns the time of the newest change to a file under dir.
func LastWrite(dir string) (last time.Time) {
	_ = walk(dir, func(_ string, info fs.FileInfo) error { // A folder that cannot be read has no news.
		if info.ModTime().After(last) {
			last = info.ModTime()
		}
		return nil
	})
	return last
}
