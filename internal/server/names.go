package server

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// checkAsked validates the name of a run in a query: NAME, NAME@ID, or NAME@ for a run that has no ID.
func checkAsked(run string) error {
	if err := identity.CheckRun(strings.TrimSuffix(run, "@")); err != nil {
		return invalid(err)
	}
	return nil
}

// resolve finds the run that a name in a query refers to. It returns nil if the ledger has no such run, and
// an error if the name is ambiguous.
func (s *server) resolve(ctx context.Context, asked string) (*run, error) {
	if identity.HasID(asked) {
		if r := s.findRun(strings.TrimSuffix(asked, "@")); r != nil && r.entries.end().Seq > 0 {
			return r, nil
		}
		return nil, nil
	}
	runs := s.runsNamed(asked)
	switch len(runs) {
	case 0:
		return nil, nil
	case 1:
		return runs[0], nil
	}
	meant, _ := s.choose(ctx, runs)
	if len(meant) > 1 {
		return nil, identity.Ambiguous(meant)
	}
	return s.findRun(meant[0].Run), nil
}

// checkBacked refuses to give a resume point for a bare name that only single hosts back. Under TLS hosts are
// not trusted, and any one of them can begin a run under any name and have a path of its choice certified.
func (s *server) checkBacked(asked string) (err error) {
	if s.Credential == nil || identity.HasID(asked) {
		return nil
	}
	for _, r := range s.runsNamed(asked) {
		n := r.describe()
		if n.Confirmed {
			return nil
		}
		r.entries.RLock()
		for c := range r.judge.Checkpoints() {
			if c.Grade < pb.Grade_sampled {
				continue
			}
			err = invalid(fmt.Errorf("only one host backs the run named %q, in %q, so the name may be another job's; give your run's folder or full name", asked, n.Folder))
			break
		}
		r.entries.RUnlock()
	}
	return err
}

// runsNamed lists the runs of one name that the ledger knows.
func (s *server) runsNamed(name string) []*run {
	s.mu.RLock()
	runs := slices.Clone(s.namesakes[name])
	s.mu.RUnlock()
	return slices.DeleteFunc(runs, func(r *run) bool { return r.entries.end().Seq == 0 })
}

// choose applies identity.Choose to runs that share a name.
func (s *server) choose(ctx context.Context, runs []*run) (meant, replaced []*api.Namesake) {
	var namesakes []*api.Namesake
	for _, r := range runs {
		namesakes = append(namesakes, r.describe())
	}
	slices.SortFunc(namesakes, func(a, b *api.Namesake) int { return cmp.Compare(a.Run, b.Run) })
	ctx, _ = withView(ctx, viewIn(ctx).ofAnotherRun()) // A folder that is not seen leaves the name ambiguous.
	return identity.Choose(namesakes, func(folder string) identity.FolderState { return s.folders.label(ctx, folder) })
}

// newestLaunch returns the attempt of a run's newest start and the first one of its training, if that can matter. The
// run's folder has them from the start's first moment. Without it, the newest report says.
func (s *server) newestLaunch(ctx context.Context, r *run) (attempt, trainingBegan uint32) {
	if !r.beganAgain() {
		return 0, 0
	}
	if attempt, trainingBegan = s.folders.launch(ctx, r.describe().Folder, r.name); attempt > 0 {
		return attempt, trainingBegan
	}
	r.entries.RLock()
	defer r.entries.RUnlock()
	reported := r.judge.Progress()
	return reported.Attempt, reported.TrainingBegan()
}

// describe returns what tells a run from others of the same name.
func (r *run) describe() *api.Namesake {
	r.members.RLock()
	n := &api.Namesake{Run: r.name, Folder: r.members.folder}
	r.members.RUnlock()
	r.entries.RLock()
	defer r.entries.RUnlock()
	n.Confirmed = r.judge.Confirmed()
	if n.Folder == "" { // It has no ID, but its checkpoints show where it is.
		for c := range r.judge.Checkpoints() {
			n.Folder = filepath.Dir(c.Path)
			break
		}
	}
	return n
}

// labels returns, by full name, the shortest name that refers to each of the runs. It leaves out a run whose
// folder was deleted and whose name now belongs to another run.
func (s *server) labels(ctx context.Context, runs []*run) map[string]string {
	labels, done := map[string]string{}, map[string]bool{}
	for _, r := range runs {
		name := identity.Name(r.name)
		if done[name] {
			continue
		}
		done[name] = true
		namesakes := s.runsNamed(name)
		if len(namesakes) == 1 {
			labels[r.name] = name
			continue
		}
		for _, each := range namesakes {
			labels[each.name] = identity.Exact(each.name)
		}
		meant, replaced := s.choose(ctx, namesakes)
		for _, n := range replaced {
			delete(labels, n.Run)
		}
		if len(meant) == 1 {
			labels[meant[0].Run] = name
		}
	}
	return labels
}
