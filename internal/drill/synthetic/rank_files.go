package synthetic

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

// A PyTorch job's checkpoint has a file for each rank, which the ranks write side by side. One machine takes many
// seconds for a million. So folders of them are made beforehand and moved into place, and retention gives them back.

// maxLinks is how many names share one empty file. File systems limit that.
const maxLinks = 1000

func (j *Job) hasRankFiles() bool { return j.Workload == "llama" }

// Stock makes as many such folders as the job is likely to have at once, and works out its chips' ids.
func (j *Job) Stock() error {
	if !j.hasRankFiles() {
		return nil
	}
	const rescuesAndPins = 3
	errs := make([]error, min(j.Steps/j.checkpointEvery()+1, j.checkpointsKept()+1)+rescuesAndPins)
	var all sync.WaitGroup
	for i := range errs {
		folder := j.newStockPath()
		j.stock = append(j.stock, folder)
		all.Go(func() { errs[i] = j.fill(folder) })
	}
	for host := range j.Hosts + j.SpareHosts {
		j.idsOf(host)
	}
	all.Wait()
	return errors.Join(errs...)
}

func (j *Job) newStockPath() string {
	j.stocked++
	return filepath.Join(filepath.Dir(j.folder), "stock", fmt.Sprint(j.stocked))
}

func (j *Job) fill(folder string) error {
	name := func(rank int) string { return filepath.Join(folder, fmt.Sprintf("__%d_0.distcp", rank)) }
	err := os.MkdirAll(folder, 0o755)
	for rank := 0; err == nil && rank < j.Hosts*j.WorkersPerHost; rank++ {
		if first := rank - rank%maxLinks; first == rank {
			err = os.WriteFile(name(rank), nil, 0o644)
		} else {
			err = os.Link(name(first), name(rank))
		}
	}
	return err
}

// makeFolder makes a checkpoint's, with its ranks' files.
func (j *Job) makeFolder(path string) error {
	switch {
	case !j.hasRankFiles():
		return os.MkdirAll(path, 0o755)
	case len(j.stock) == 0:
		return j.fill(path)
	}
	stocked := j.stock[0]
	j.stock = j.stock[1:]
	return cmp.Or(os.MkdirAll(j.folder, 0o755), os.Rename(stocked, path))
}

func (j *Job) removeFolder(path string) error {
	if !j.hasRankFiles() {
		return os.RemoveAll(path)
	}
	stocked := j.newStockPath()
	err := os.Rename(path, stocked)
	if err == nil {
		j.stock = append(j.stock, stocked)
	}
	return err
}
