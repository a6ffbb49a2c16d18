// Package doctor checks that a host is set up to take part in an audited run.
package doctor

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/version"
)

const (
	minFreeBytes = 256 << 20
	// minCredentialLife is how long a credential should remain valid, to outlast a long run that starts now.
	minCredentialLife = 40 * 24 * time.Hour
)

// Config says what to check. A field that is left empty is not checked.
type Config struct {
	// Nodes are the addresses of the service's nodes.
	Nodes      []string
	Credential *credential.Credential
	// Host is what this machine's workers call it, Spool is the path of its spool, and Folder is the run's
	// folder.
	Host, Spool, Folder string
	// Library is the worker library's release.
	Library string
	// Timeout is how long to wait for the nodes.
	Timeout time.Duration
}

// Level says how bad a finding is.
type Level string

const (
	OK Level = "ok"
	// Warning is for a problem that may clear up by itself, or only costs time. A job starts in spite of it.
	Warning Level = "warning"
	// Failure means that the job's evidence could never count, so the job does not start.
	Failure Level = "failure"
)

// Finding is the result of one check.
type Finding struct {
	Check string `json:"check"`
	Level Level  `json:"level"`
	Text  string `json:"text"`
}

// Examine runs every check that c asks for, and returns a finding for each. It creates the spool and the
// folder if they are missing.
func Examine(ctx context.Context, c Config) []Finding {
	findings := slices.Concat(c.checkService(ctx), c.checkCredential())
	// An agent that is running for this service has a credential of its own, and the job needs none, or a reader's.
	if (c.Credential == nil || c.Credential.Role != credential.Host) && c.Spool != "" && agent.IsRunning(c.Spool) && !c.hasForeignAgent() {
		for i, f := range findings {
			if f.Level == Failure {
				findings[i] = Finding{f.Check, Warning, f.Text + " (the spool's agent is running, and may have one)"}
			}
		}
	}
	if c.Spool != "" {
		findings = append(findings, c.checkSpool()...)
	}
	if c.Folder != "" {
		findings = append(findings, c.checkFolder(machineIDs()))
		findings = append(findings, checkLocks(c.Folder, syscall.Flock)...)
		findings = append(findings, checkLog(c.Folder)...)
	}
	if c.Library != "" && c.Library != version.Release {
		findings = append(findings, found("versions", Warning, "the library is release %s, and this command %s; install both from one package", c.Library, version.Release))
	}
	return findings
}

// hasForeignAgent reports whether the spool's agent was started for another service.
func (c Config) hasForeignAgent() bool {
	its := agent.Service(c.Spool)
	return len(its) > 0 && len(c.Nodes) > 0 && !slices.ContainsFunc(its, func(address string) bool { return slices.Contains(c.Nodes, address) })
}

func found(check string, level Level, format string, args ...any) Finding {
	return Finding{check, level, fmt.Sprintf(format, args...)}
}

func (c Config) checkService(ctx context.Context) []Finding {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	findings := make([]Finding, len(c.Nodes))
	var asking sync.WaitGroup
	for i, address := range c.Nodes {
		asking.Go(func() { findings[i] = c.checkNode(ctx, address) })
	}
	asking.Wait()
	// Agents try every node, so one that takes their evidence is enough.
	if slices.ContainsFunc(findings, func(f Finding) bool { return f.Level == OK }) {
		for i, f := range findings {
			if f.Level == Failure {
				findings[i].Level = Warning
			}
		}
	}
	return findings
}

func (c Config) checkNode(ctx context.Context, address string) Finding {
	say := func(level Level, format string, args ...any) Finding {
		return found("service", level, "%s %s", address, fmt.Sprintf(format, args...))
	}
	hello, err := client.NodeAs(c.Credential, address).Hello(ctx, &api.HelloRequest{})
	var untrusted *tls.CertificateVerificationError
	switch code := connect.CodeOf(err); {
	case err == nil && hello.EvidenceFormat < version.Evidence:
		return say(Failure, "runs release %s, which cannot read the evidence of release %s; upgrade the service first", hello.Release, version.Release)
	case err == nil && hello.Problem != "":
		return say(Warning, "is not ready: %s", hello.Problem)
	case err == nil:
		return say(OK, "is ready: node %s, release %s", hello.Node, hello.Release)
	case code == connect.CodeUnavailable && connect.IsWireError(err):
		return say(Warning, "answers that %s", client.Message(err))
	case code == connect.CodeUnimplemented:
		return say(Warning, "runs a release from before this check; upgrade the service before the hosts")
	case code == connect.CodePermissionDenied:
		return say(Failure, "refuses this host: %s", client.Message(err))
	case errors.As(err, &untrusted):
		return say(Failure, "is of another cluster than the credential in %s: %v", c.Credential.Dir, untrusted.Err)
	case errors.Is(err, http.ErrSchemeMismatch):
		return say(Failure, "has no TLS, but a credential was given; unset REPLAYAUDIT_CREDENTIAL")
	case c.Credential == nil && speaksTLS(ctx, address):
		return say(Failure, "has TLS; give this host's credential in REPLAYAUDIT_CREDENTIAL")
	}
	return say(Warning, "does not answer, so evidence may have to wait in the spool: %s", client.Message(err))
}

// speaksTLS reports whether the server at address uses TLS. A certificate that cannot be verified shows that
// too.
func speaksTLS(ctx context.Context, address string) bool {
	conn, err := (&tls.Dialer{}).DialContext(ctx, "tcp", address)
	if err == nil {
		conn.Close()
	}
	var untrusted *tls.CertificateVerificationError
	return err == nil || errors.As(err, &untrusted)
}

func (c Config) checkCredential() []Finding {
	own, finding := c.Credential, Finding{}
	switch {
	case own == nil:
		return nil
	case c.Host != "" && own.Role != credential.Host:
		finding = found("credential", Failure, "%s is of role %s, but sending evidence takes role host; give this machine host-%s", own.Dir, own.Role, c.Host)
	case c.Host != "" && own.Name != c.Host:
		finding = found("host name", Failure, "the workers call this host %q, but its credential is for %q; the two must be the same", c.Host, own.Name)
	case time.Until(own.Expiry()) < minCredentialLife:
		finding = found("credential", Warning, "%s expires on %s", own.Identity, own.Expiry().Format(time.DateOnly))
	default:
		finding = found("credential", OK, "%s, good until %s", own.Identity, own.Expiry().Format(time.DateOnly))
	}
	return []Finding{finding}
}

func (c Config) checkSpool() []Finding {
	if err := errors.Join(os.MkdirAll(c.Spool, 0o770), tryWriting(c.Spool)); err != nil {
		return []Finding{found("spool", Warning, "%s cannot take evidence: %v", c.Spool, err)}
	}
	if trouble := agent.Trouble(c.Spool); trouble != "" {
		return []Finding{found("spool", Warning, "the agent of %s does not get through; %s", c.Spool, trouble)}
	}
	if aside, _ := os.ReadDir(filepath.Join(c.Spool, "set-aside")); len(aside) > 0 {
		return []Finding{found("spool", Warning, "%d corrupt or rejected records are in %s/set-aside; see the agent's log", len(aside), c.Spool)}
	}
	if c.hasForeignAgent() {
		return []Finding{found("spool", Warning, "the agent of %s may ship to another service, at %v", c.Spool, agent.Service(c.Spool))}
	}
	if agent.IsStanding(c.Spool) && !agent.IsRunning(c.Spool) {
		return []Finding{found("spool", Warning, "the standing agent of %s is not running; start it", c.Spool)}
	}
	waiting, _ := filepath.Glob(filepath.Join(c.Spool, "outbox", "*.ev"))
	return []Finding{found("spool", OK, "%s can be written; %d records wait in it", c.Spool, len(waiting))}
}

// checkFolder checks that the run's folder can be written. It leaves a marker file for this host and looks for
// another machine's, which is the only way for one to tell shared storage from a local disk.
func (c Config) checkFolder(machine []string) Finding {
	traces := filepath.Join(c.Folder, "doctor")
	err := errors.Join(storage.MkdirAll(traces), tryWriting(traces))
	if err == nil {
		err = storage.WriteWithin(traces, filepath.Base(c.Host), []byte(strings.Join(machine, " ")))
	}
	if err != nil {
		return found("storage", Warning, "%s cannot take checkpoints: %v", c.Folder, err)
	}
	entries, _ := storage.List(traces)
	ownNames := ""
	for _, each := range entries {
		if each.Name() == c.Host || !each.Type().IsRegular() || strings.HasPrefix(each.Name(), ".") {
			continue
		}
		marker, _ := storage.ReadFile(filepath.Join(traces, each.Name())) // One that cannot be read shows nothing.
		theirs := strings.Fields(string(marker))
		if len(theirs) > 0 && !slices.ContainsFunc(theirs, func(id string) bool { return slices.Contains(machine, id) }) {
			return found("storage", OK, "%s can be written, and is shared with other hosts, such as %s", c.Folder, each.Name())
		}
		ownNames = ", but the other names there, such as " + each.Name() + ", may be this machine's"
	}
	return found("storage", OK, "%s can be written%s; run this on another host too, to see that it is shared", c.Folder, ownNames)
}

// machineIDs tell this machine from others, whatever its workers call it. Its containers share the first, and the second
// outlasts a reboot. They are hashed, since the second is not to be published.
func machineIDs() (ids []string) {
	for _, path := range []string{"/proc/sys/kernel/random/boot_id", "/etc/machine-id"} {
		if id, _ := os.ReadFile(path); len(id) > 0 {
			ids = append(ids, fmt.Sprintf("%x", sha256.Sum256(append([]byte("replayaudit "), id...))))
		}
	}
	return ids
}

// checkLocks warns of storage on which the library refuses to start a job's own service.
func checkLocks(folder string, flock func(fd, how int) error) []Finding {
	file, err := os.CreateTemp(folder, ".doctor-*")
	if err != nil {
		return nil // checkFolder says so.
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return []Finding{found("locks", Warning, "%s has no file locks (%v), so a job there needs a REPLAYAUDIT_SERVICE", folder, err)}
	}
	return nil
}

// tryWriting checks that a file can be created in dir, and that its disk has room.
func tryWriting(dir string) error {
	file, err := os.CreateTemp(dir, ".doctor-*")
	if err != nil {
		return err
	}
	var disk syscall.Statfs_t
	if err := errors.Join(file.Close(), os.Remove(file.Name()), syscall.Statfs(dir, &disk)); err != nil {
		return err
	}
	if free := int64(disk.Bavail) * int64(disk.Bsize); free < minFreeBytes {
		return fmt.Errorf("its disk has only %d MiB free", free>>20)
	}
	return nil
}
