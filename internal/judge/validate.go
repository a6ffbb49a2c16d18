package judge

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Limits on one record. They keep every entry well below what etcd takes in one request.
const (
	maxRecordBytes    = 768 << 10
	maxClaimBytes     = 1 << 10
	maxNameBytes      = 128
	maxTextBytes      = 4096
	maxCaseFileClaims = 512
	maxAncestors      = 64
	maxNamedReported  = 64
	maxUnseen         = 16
	maxUnseenBytes    = 256
)

func errOtherRun(got, want string) error {
	return fmt.Errorf("a record of run %q came to the judge of run %q", got, want)
}

// Validate returns an error if a record is malformed or over a limit. It needs no state, so any node can call
// it before passing the record on.
func Validate(ev *pb.Evidence) error {
	if err := identity.CheckRun(ev.GetRun()); err != nil {
		return err
	}
	if size := proto.Size(ev); size > maxRecordBytes {
		return fmt.Errorf("the record has %d bytes, and the limit is %d", size, maxRecordBytes)
	}
	if err := validateChip(ev.Sender); err != nil {
		return fmt.Errorf("sender: %w", err)
	}
	if err := validateLaunch(ev); err != nil {
		return err
	}
	switch {
	case ev.GetClaim() != nil:
		if err := validateClaim(ev.GetClaim()); err != nil {
			return err
		}
		if host := ev.GetClaim().Chip.Host; host != ev.Sender.Host {
			return fmt.Errorf("%s sent a claim of %s; only a case file may relay another host's claim", ev.Sender.Host, host)
		}
		return nil
	case ev.GetCaseFile() != nil:
		return validateCaseFile(ev.GetCaseFile())
	case ev.GetReport() != nil:
		if len(ev.RelayedFor) >= matchingReports {
			return fmt.Errorf("a report may be relayed for at most %d hosts", matchingReports-1)
		}
		return errors.Join(checkLength("a host's name", ev.RelayedFor...), validateReport(ev.GetReport()))
	}
	return errors.New("the record holds no claim, case file or report; is the service older than the library?")
}

func validateChip(c *pb.Chip) error {
	if c.GetHost() == "" || c.GetName() == "" {
		return errors.New("a chip needs a host and a name")
	}
	return checkLength("a chip's host, name and serial", c.Host, c.Name, c.Serial)
}

// checkLength returns an error about what if any of the values is longer than maxNameBytes.
func checkLength(what string, values ...string) error {
	for _, v := range values {
		if len(v) > maxNameBytes {
			return fmt.Errorf("%s may have at most %d bytes", what, maxNameBytes)
		}
	}
	return nil
}

func validateWork(w *pb.Work) error {
	switch {
	case w.GetAttempt() == 0:
		return errors.New("work needs an attempt, counted from 1")
	case w.Kind == pb.Work_unknown || pb.Work_Kind_name[int32(w.Kind)] == "":
		return fmt.Errorf("work has the unknown kind %d", w.Kind)
	}
	return checkLength("the digest of the inputs", w.Inputs)
}

func validateClaim(c *pb.Claim) error {
	switch {
	case c.GetFingerprint() == "":
		return errors.New("a claim needs a fingerprint")
	case pb.Claim_Checks_name[int32(c.Checks)] == "":
		return fmt.Errorf("a claim has the unknown checks value %d", c.Checks)
	case proto.Size(c) > maxClaimBytes:
		return fmt.Errorf("a claim may have at most %d bytes", maxClaimBytes)
	}
	return errors.Join(validateWork(c.Work), validateChip(c.Chip), checkLength("a fingerprint", c.Fingerprint, c.Result))
}

func validateCaseFile(file *pb.CaseFile) error {
	if err := validateWork(file.Work); err != nil {
		return err
	}
	if len(file.Claims)+len(file.Links)+len(file.Suspects) == 0 {
		return errors.New("a case file needs claims, links or suspects")
	}
	if len(file.Claims) > maxCaseFileClaims || len(file.Suspects) > maxCaseFileClaims || len(file.Note) > maxTextBytes {
		return fmt.Errorf("a case file may have at most %d claims, as many suspects, and a note of %d bytes", maxCaseFileClaims, maxTextBytes)
	}
	for _, c := range file.Claims {
		if err := validateClaim(c); err != nil {
			return err
		}
		if keyOfWork(c.Work) != keyOfWork(file.Work) {
			return fmt.Errorf("a case file holds a claim by %s about other work", c.Chip.Name)
		}
	}
	for _, s := range file.Suspects {
		if err := validateChip(s); err != nil {
			return fmt.Errorf("suspect: %w", err)
		}
	}
	return errors.Join(validateLinks(file), validateDoubts(file))
}

func validateReport(r *pb.Report) error {
	l := r.Lineage
	switch {
	case l.GetAttempt() == 0 || l.State == "":
		return errors.New("a report needs a lineage with a state and an attempt, counted from 1")
	case r.Hosts == 0 || r.Chips < r.Hosts:
		return fmt.Errorf("a job cannot have %d chips in %d hosts", r.Chips, r.Hosts)
	case pb.Grade_name[int32(l.Grade)] == "":
		return fmt.Errorf("a lineage has the unknown grade %d", l.Grade)
	case !(l.ReplayShare >= 0 && l.ReplayShare <= 1):
		return fmt.Errorf("the replay share is %v, and must be from 0 to 1", l.ReplayShare)
	case len(l.Ancestors) > maxAncestors:
		return fmt.Errorf("a lineage may list at most %d ancestors", maxAncestors)
	case len(r.Named) > maxNamedReported:
		return fmt.Errorf("a report may list at most %d named chips", maxNamedReported)
	}
	if err := errors.Join(validateScreening(l.Screening), validateBudget(l.Budget), validateLifts(l), validateFailedSample(r), validateDissent(r)); err != nil {
		return err
	}
	for _, chip := range r.Named {
		if err := validateChip(chip); err != nil {
			return fmt.Errorf("named: %w", err)
		}
	}
	if err := checkLength("a lineage's state and digest", l.State, l.Digest); err != nil || r.Checkpoint == nil {
		return err
	}
	return validateCheckpoint(r.Checkpoint)
}

func validateScreening(s *pb.Screening) error {
	switch {
	case s == nil:
	case !(s.Coverage >= 0 && s.Coverage <= 1 && s.Tolerance >= 0 && s.Tolerance <= math.MaxFloat32):
		return fmt.Errorf("a screen cannot have a coverage of %v and a tolerance of %v", s.Coverage, s.Tolerance)
	case !(s.Arithmetic >= 0 && s.Arithmetic <= 1):
		return fmt.Errorf("a screen cannot check %v of the arithmetic", s.Arithmetic)
	case len(s.Unseen) > maxUnseen || slices.ContainsFunc(s.Unseen, func(text string) bool { return len(text) > maxUnseenBytes }):
		return fmt.Errorf("a screen may list at most %d things that it does not see, each of at most %d bytes", maxUnseen, maxUnseenBytes)
	}
	return validateBudget(s.GetBudget())
}

func validateBudget(b *pb.Budget) error {
	const maxCosts = 16
	noCost := func(x float64) bool { return !(x >= 0 && x <= math.MaxFloat32) }
	switch {
	case b == nil:
	case !(b.Share >= 0 && b.Share <= 1 && b.Odds >= 0 && b.Odds <= 1):
		return fmt.Errorf("a budget cannot have a share of %v and odds of %v", b.Share, b.Odds)
	case len(b.Costs) > maxCosts || noCost(b.Cost) || noCost(b.Limit) || slices.ContainsFunc(b.Costs, noCost):
		return fmt.Errorf("a budget may list at most %d costs, and each must be a finite number from 0 up", maxCosts)
	}
	return nil
}

func validateCheckpoint(c *pb.Checkpoint) error {
	if !filepath.IsAbs(c.Path) || len(c.Path) > maxTextBytes {
		return fmt.Errorf("a checkpoint's path must be absolute, and at most %d bytes, not %.140q", maxTextBytes, c.Path)
	}
	for _, f := range c.Files {
		if name := f.GetName(); name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
			return fmt.Errorf("a checkpoint's file must have a plain name, not %.140q", name)
		}
	}
	return nil
}
