package supervisor

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/notes"
)

// bulletin tells people what the supervisor is doing, through a note in the run's folder. No decision rests on it.
type bulletin struct {
	mu   sync.Mutex
	news api.Supervision
	// run is nil until the service knows it.
	run    *api.RunStatus
	folder string
	// changed wakes keepUp. Nobody else touches the storage, which may hang.
	changed chan struct{}
}

func (b *bulletin) post(change func(*api.Supervision)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.news)
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// place says whose folder the note belongs in.
func (b *bulletin) place(run *api.RunStatus, folder string) {
	b.mu.Lock()
	isNew := b.run.GetFullName() != run.FullName || b.folder != folder
	b.run, b.folder = run, folder
	b.mu.Unlock()
	if isNew {
		b.post(func(*api.Supervision) {})
	}
}

// keepUp writes the note as it changes, now and then to show that the supervisor lives, and once more when ctx is done.
func (b *bulletin) keepUp(ctx context.Context) {
	for ended := false; !ended; {
		select {
		case <-ctx.Done():
			ended = true
		case <-b.changed:
		case <-time.After(notes.SupervisionPeriod):
		}
		b.mu.Lock()
		run, folder, news := b.run, b.folder, proto.CloneOf(&b.news)
		b.mu.Unlock()
		// It must leave nothing in a mount point whose storage is away.
		if news.Time, news.Ended = timestamppb.Now(), ended; run != nil && identity.Look(folder).Run == run.FullName {
			_ = notes.WriteSupervision(folder, news)
		}
	}
}

// openBulletin returns the function that takes it down.
func (c *Config) openBulletin() (end func()) {
	c.bulletin = &bulletin{changed: make(chan struct{}, 1)}
	news := &c.bulletin.news
	news.MostRedone, news.Verifies, news.Spares = c.MostRedone, c.Verify != nil, uint32(max(len(c.Hosts)-c.Need, 0))
	news.GoesOnWithoutSpares = c.HostsFrom != "" || c.Need > c.fewest()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { c.bulletin.keepUp(ctx); close(done) }()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(callTimeout):
		}
	}
}
