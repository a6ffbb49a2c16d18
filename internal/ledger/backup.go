package ledger

import (
	"bufio"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"go.uber.org/zap"

	"github.com/replayaudit/replayaudit/internal/version"
)

// backupLine is one line of a backup. A backup has a JSON line for each entry, in the order of appending, and
// a last line that counts them. It does not depend on etcd's formats, so anyone can verify its hash chains.
type backupLine struct {
	Format uint32  `json:"format,omitempty"` // on the first line
	Stream string  `json:"stream,omitempty"`
	Seq    uint64  `json:"seq,omitempty"`
	Hash   string  `json:"hash,omitempty"`
	Data   []byte  `json:"data,omitempty"`
	Total  *uint64 `json:"total,omitempty"`
}

func lineOf(stream string, e Entry) backupLine {
	return backupLine{Stream: stream, Seq: e.Seq, Hash: hex.EncodeToString(e.Hash[:]), Data: e.Data}
}

// writeBackup writes the entries that walk visits. It writes the last line only if walk succeeds, so a failed
// backup cannot be mistaken for a shorter ledger.
func writeBackup(w io.Writer, walk func(visitor) error) error {
	buffered := bufio.NewWriterSize(w, 64<<10)
	out, total := json.NewEncoder(buffered), uint64(0)
	format := uint32(version.Ledger)
	write := func(line backupLine) error {
		line.Format, format = format, 0
		return out.Encode(line)
	}
	err := walk(func(stream string, e Entry) error {
		if stream == rosterStream {
			return nil
		}
		total++
		return write(lineOf(stream, e))
	})
	if err != nil {
		return err
	}
	return errors.Join(write(backupLine{Total: &total}), buffered.Flush())
}

// ReadBackup reads a backup from r and calls visit for each entry, in order. It returns ErrDamaged if a hash
// is wrong or an entry is missing, and stops at the first error from visit.
func ReadBackup(r io.Reader, visit func(stream string, e Entry) error) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, 2*MaxAppendBytes)
	heads := map[string]Head{}
	for n := uint64(0); lines.Scan(); n++ {
		if lines.Err() != nil { // This line is only what had arrived.
			break
		}
		var line backupLine
		err := json.Unmarshal(lines.Bytes(), &line)
		if err := version.Check("the backup", line.Format, version.Ledger); err != nil {
			return err
		}
		if err != nil {
			return fmt.Errorf("%w: line %d of the backup: %w", ErrDamaged, n+1, err)
		}
		if line.Total != nil {
			if *line.Total != n || lines.Scan() {
				return fmt.Errorf("%w: the backup should end after %d entries", ErrDamaged, *line.Total)
			}
			return nil
		}
		e := Entry{Head: heads[line.Stream].Next(line.Stream, line.Data), Data: line.Data}
		if checkName(line.Stream) != nil || line.Seq != e.Seq || line.Hash != hex.EncodeToString(e.Hash[:]) {
			return fmt.Errorf("%w: the chain of %q breaks at entry %d (line %d of the backup)", ErrDamaged, line.Stream, e.Seq, n+1)
		}
		heads[line.Stream] = e.Head
		if err := visit(line.Stream, e); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), ErrUnavailable) {
		return lines.Err()
	}
	return errors.Join(fmt.Errorf("%w: the backup is cut short", ErrDamaged), lines.Err())
}

// BackupStopped writes to w a backup of the stopped node whose directory is dir. That may hold less than the
// cluster has acknowledged. If it meets damage, it still writes a valid backup of the entries before the
// damage, and then returns ErrDamaged.
func BackupStopped(dir string, w io.Writer) error {
	if _, err := os.Stat(dir); err != nil {
		return fmt.Errorf("no ledger there: %w", err)
	}
	d, err := openDisk(dir, peerNet{}, zap.NewNop(), nil)
	if err != nil {
		return err
	}
	defer d.close()
	if d.empty() {
		return fmt.Errorf("%s holds no ledger", dir)
	}
	var damage error
	err = writeBackup(w, func(visit visitor) error {
		_, err := d.scan(visit)
		if errors.Is(err, ErrDamaged) {
			damage, err = err, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return damage
}

// Addition is an entry that Restore appends to those of a backup.
type Addition struct {
	Stream string
	Data   []byte
}

// Restore makes dir, which must hold no ledger, the first disk of a new cluster with the backup's
// entries. That cluster's nodes are the ones on the command line when it starts.
func Restore(dir string, backup io.Reader, more ...Addition) error {
	d, err := openDisk(dir, peerNet{}, zap.NewNop(), nil)
	if err != nil {
		return err
	}
	defer d.close()
	if !d.empty() {
		return fmt.Errorf("%s already holds a ledger; move it away first", dir)
	}
	r := roster{History: rand.Text()[:8]}
	_, err = d.replace(newRaftID(), func(db string) (roster, error) {
		return r, d.seed(db, r, func(add visitor) (position, error) {
			heads := map[string]Head{}
			follow := func(stream string, e Entry) error { heads[stream] = e.Head; return add(stream, e) }
			err := ReadBackup(backup, follow)
			for _, a := range more {
				if err == nil {
					err = follow(a.Stream, Entry{heads[a.Stream].Next(a.Stream, a.Data), a.Data})
				}
			}
			return position{Term: seedTerm, Index: 1}, err
		})
	})
	return err
}
