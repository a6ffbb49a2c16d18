package credential

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"time"
)

// A node's copy of the revocations is a JSON object by holder. No holder can have these two names.
const (
	writtenKey = "written"
	sumKey     = "sum"
)

// KeepRevocationsIn loads this node's copy of the revocations from file, and has SetRevoked keep that file up
// to date. The ledger has the original, but a node that restarts must refuse revoked nodes before it can
// read the ledger. After an error it knows of none, like a node on an empty disk.
func (c *Credential) KeepRevocationsIn(file string) (err error) {
	if c == nil {
		return nil
	}
	c.revoked.file = file
	c.revoked.unconfirmed.Store(true)
	c.revoked.kept, c.revoked.changedAt, err = readCopy(file)
	if c.revoked.onlyFromFile = err == nil; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func readCopy(file string) (kept map[string]string, written time.Time, err error) {
	data, err := os.ReadFile(file)
	info, unknown := os.Stat(file)
	if err = errors.Join(err, unknown, json.Unmarshal(data, &kept)); err != nil {
		return nil, written, err
	}
	sum, summed := kept[sumKey]
	if delete(kept, sumKey); !summed { // An earlier release wrote it.
		return kept, info.ModTime(), nil
	}
	if written, err = time.Parse(time.RFC3339, kept[writtenKey]); err != nil || sum != sumOf(kept) {
		return nil, written, fmt.Errorf("%s is damaged", file)
	}
	delete(kept, writtenKey)
	return kept, written, nil
}

func writeCopy(path string, kept map[string]string) error {
	all := map[string]string{writtenKey: time.Now().Format(time.RFC3339)}
	maps.Copy(all, kept)
	all[sumKey] = sumOf(all)
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(all), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func sumOf(all map[string]string) string {
	data, _ := json.Marshal(all) // Strings cannot fail, and are sorted.
	return fmt.Sprint(crc32.ChecksumIEEE(data))
}
