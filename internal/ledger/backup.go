package ledger

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"go.uber.org/zap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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

// ErrCutShort means that a backup ends early, and that all its whole entries were read.
var ErrCutShort = fmt.Errorf("%w: the backup is cut short", ErrDamaged)

// ReadBackup reads a backup from r and calls visit for each entry, in order. It returns ErrDamaged if a hash
// is wrong or an entry is missing, and stops at the first error from visit or from r.
//
// The hashes cover the contents, so it takes any spacing, and any encoding that has a byte order mark.
func ReadBackup(r io.Reader, visit func(stream string, e Entry) error) error {
	source := &errorNoter{Reader: r}
	text := &io.LimitedReader{R: transform.NewReader(source, unicode.BOMOverride(transform.Nop))}
	lines, heads := json.NewDecoder(text), map[string]Head{}
	for n := uint64(0); ; n++ {
		var line backupLine
		text.N = 2 * MaxAppendBytes
		err := lines.Decode(&line)
		if err := version.Check("the backup", line.Format, version.Ledger); err != nil {
			return err
		}
		switch {
		case err != nil && errors.Is(err, source.failure):
			return err
		case text.N > 0 && (err == io.EOF || err == io.ErrUnexpectedEOF && beginsOneLine(lines.Buffered())):
			return ErrCutShort
		case err != nil:
			return fmt.Errorf("%w: line %d of the backup: %w", ErrDamaged, n+1, err)
		case line.Total != nil:
			if *line.Total != n || lines.Decode(new(any)) != io.EOF {
				return cmp.Or(source.failure, fmt.Errorf("%w: the backup should end after %d entries", ErrDamaged, *line.Total))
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
}

// beginsOneLine reports whether the rest of a file is the beginning of a backup's line, and no more.
func beginsOneLine(buffered io.Reader) bool {
	data, _ := io.ReadAll(buffered) // It is in memory.
	rest := strings.TrimSpace(string(data))
	return !strings.Contains(rest, "}") && slices.ContainsFunc([]string{`{"format":`, `{"stream":`, `{"total":`}, func(start string) bool {
		return strings.HasPrefix(rest, start) || strings.HasPrefix(start, rest)
	})
}

// errorNoter tells a failure to read from damage in what was read.
type errorNoter struct {
	io.Reader
	failure error
}

func (r *errorNoter) Read(data []byte) (int, error) {
	n, err := r.Reader.Read(data)
	if err != nil && err != io.EOF {
		r.failure = err
	}
	return n, err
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
	r := roster{History: afterLoss(rand.Text()[:8])}
	_, err = d.replace(newRaftID(), func(db string) (roster, error) {
		return r, d.seed(db, r, func(add visitor) (position, error) {
			fill := filler(func(add visitor) error { return ReadBackup(backup, add) })
			return position{Term: seedTerm, Index: 1}, fill.followedBy(func() ([]Addition, error) { return more, nil })(add)
		})
	})
	return err
}
