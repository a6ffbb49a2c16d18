package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/server"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save every acknowledged entry to a file, while the service runs",
		Long: `Save every acknowledged entry to a file, while the service runs.

FILE is replaced only by a whole backup whose chains hold, and that has every entry which FILE has. So a
cluster that has lost entries does not cost you their backup too. With --data it reads a stopped node's disk
instead, which may be behind the cluster; from a damaged disk it saves the entries before the damage.`,
		Args: cobra.ExactArgs(1),
	}
	// --data makes a backup without a running cluster. Off, as one disk may be behind the others. Give it when the
	// cluster cannot start. Gain not measured; no journal entry.
	anyNode, data := anyNodeFlag(cmd), cmd.Flags().String("data", "", "the --data folder of a stopped node")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := followLinks(args[0])
		if err != nil {
			return err
		}
		partial, err := os.CreateTemp(filepath.Dir(file), ".backup-")
		if err != nil {
			return err
		}
		defer os.Remove(partial.Name())
		defer partial.Close()
		var damage error
		if *data == "" {
			err = download(cmd, anyNode, func(backup io.Reader) error {
				size, err := io.Copy(io.NewOffsetWriter(partial, 0), backup)
				return cmp.Or(err, partial.Truncate(size))
			})
		} else if err = ledger.BackupStopped(ledgerDir(*data), partial); errors.Is(err, ledger.ErrDamaged) {
			if _, absent := os.Stat(args[0]); absent == nil {
				return fmt.Errorf("%w; %s is left as it was: give a new FILE to save the entries before the damage", err, args[0])
			}
			damage, err = fmt.Errorf("%w; the backup holds only the entries before that", err), nil
		}
		if err != nil {
			return err
		}
		lacked, err := lastEntries(args[0])
		if err != nil {
			return fmt.Errorf("%w; %s is left as it was: give a new FILE", err, args[0])
		}
		entries := 0
		err = ledger.ReadBackup(io.NewSectionReader(partial, 0, 1<<62), func(stream string, e ledger.Entry) error {
			if entries++; lacked[stream] == e.Head {
				delete(lacked, stream)
			}
			return nil
		})
		if err == nil && len(lacked) > 0 {
			return exitError{exitFinding, fmt.Errorf("%s has entries that this ledger lacks, in %s, and is left as it was: restore it if the ledger has lost them, or give a new FILE",
				args[0], count(len(lacked), "stream"))}
		}
		if err = cmp.Or(err, partial.Sync()); err == nil {
			err = renameDurably(partial.Name(), file)
		}
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Saved %s to %s.\n", count(entries, "record"), args[0])
		}
		return cmp.Or(err, damage)
	}
	return cmd
}

// followLinks returns the file that a write to path would reach, which need not exist.
func followLinks(path string) (string, error) {
	for range 40 { // as Linux does
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
		if err != nil {
			return "", err
		}
		file := filepath.Join(dir, name)
		if path, err = os.Readlink(file); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL) {
			return file, nil
		} else if err != nil {
			return "", err
		} else if !filepath.IsAbs(path) {
			path = dir + "/" + path
		}
	}
	return "", &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
}

// lastEntries returns the head of each stream of an earlier backup, which may be cut short. A head's hash
// covers all entries before it. Other damage is an error, as it hides the entries that follow.
func lastEntries(path string) (map[string]ledger.Head, error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || !info.Mode().IsRegular() {
		return nil, cmp.Or(err, errors.New("that is not a plain file"))
	}
	backup, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	heads := map[string]ledger.Head{}
	err = ledger.ReadBackup(backup, func(stream string, e ledger.Entry) error { heads[stream] = e.Head; return nil })
	if errors.Is(err, ledger.ErrCutShort) {
		err = nil
	}
	return heads, err
}

func renameDurably(from, to string) error {
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	defer dir.Close()
	return cmp.Or(os.Rename(from, to), dir.Sync())
}

// download passes use a backup from the first node that has a quorum, and from the next if that one breaks off.
func download(cmd *cobra.Command, anyNode func(func(*ledger.Remote) error) error, use func(io.Reader) error) error {
	return anyNode(func(node *ledger.Remote) error {
		backup, err := node.Backup(cmd.Context())
		if err != nil {
			return err
		}
		defer backup.Close()
		return use(backup)
	})
}

// keepFlag returns a function that loads the credentials of --keep.
func keepFlag(cmd *cobra.Command) func() ([]*credential.Credential, error) {
	// Lets in a key that an older ledger refuses. Off, as that may be a stolen one. Give it for each holder whose
	// credential is newer than that ledger. Gain not measured. See journal/bugs/a-restore-shuts-out-newer-keys.md.
	folders := cmd.Flags().StringArray("keep", nil, "the folder of a credential that is to be the only good one of its holder; may be repeated")
	return func() (all []*credential.Credential, err error) {
		for _, folder := range *folders {
			kept, err := credential.Load(folder)
			if kept == nil {
				return nil, cmp.Or(err, errors.New("--keep takes a credential's folder"))
			}
			for _, other := range append(all, ownCredential) {
				if !other.Accepts(kept) {
					return nil, fmt.Errorf("%s is of another authority than %s, and no node accepts both", folder, other.Dir)
				} else if other != ownCredential && other.Identity == kept.Identity && other.Fingerprint() != kept.Fingerprint() {
					return nil, fmt.Errorf("%s and %s are both credentials of %s; keep one", other.Dir, folder, kept.Identity)
				}
			}
			all = append(all, kept)
		}
		return all, nil
	}
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --data DIR",
		Short: "Make a backup the first disk of a new cluster",
		Long: `Make a backup the first disk of a new cluster.

Stop every node and move its data folder away. Restore on one node, and start all of them as usual:
the others copy from it. Whatever was acknowledged after the backup is lost. This is for when most
disks are gone; a single node needs no backup to recover.

The revocations are those of the backup too, and an older 'revoke --keep' shuts out a newer credential.
The nodes' own are kept if they were issued after that revocation. Give the folder of any other, such as
your own, as --keep.`,
		Args: cobra.ExactArgs(1),
	}
	data := cmd.Flags().String("data", "", "the --data folder of the node to restore on")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	toKeep := keepFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		kept, err := toKeep()
		if err != nil {
			return err
		}
		var keys []credential.Key
		said := ""
		for _, each := range kept {
			keys = append(keys, each.Key())
			said += fmt.Sprintf("%s is revoked%s.\n", each.Identity, except(each.Fingerprint()))
		}
		more, err := server.Keeping(keys, "ledger restore", "kept at a restore")
		if err != nil {
			return err
		}
		backup, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		if err := ledger.Restore(ledgerDir(*data), backup, more...); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%sRestored to %s. Start this node, and the others on empty folders.\n", said, *data)
		return nil
	}
	return cmd
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify [FILE]",
		Short: "Check every hash chain, and derive every naming again from its claims",
		Long: `Check every hash chain, and derive every naming again from the claims stored with it.

It reads a backup, or else the running service. Either way, the checking is done here.`,
		Args: cobra.MaximumNArgs(1),
	}
	// --json is for scripts; off, as people read text. Gain not measured; no journal entry.
	anyNode, asJSON := anyNodeFlag(cmd), cmd.Flags().Bool("json", false, "print JSON, with each stream's last hash")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var v server.Verified
		verify := func(backup io.Reader) (err error) { v, err = server.Verify(backup); return err }
		if len(args) == 0 {
			err = download(cmd, anyNode, verify)
		} else {
			var backup *os.File
			if backup, err = os.Open(args[0]); err == nil {
				defer backup.Close()
				err = verify(backup)
			}
		}
		if err != nil {
			return err
		}
		finding := findingIf(len(v.Problems) > 0)
		if *asJSON {
			return cmp.Or(printJSON(cmd, v), finding)
		}
		for _, problem := range v.Problems {
			fmt.Fprintln(cmd.OutOrStdout(), "WRONG:", problem)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The chains hold: %s in %s. Judged %s again, and found %s.\n",
			count(v.Entries, "record"), count(len(v.Heads), "stream"), count(v.Verdicts, "naming"), count(len(v.Problems), "problem"))
		return finding
	}
	return cmd
}
