package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/client"
)

func TestAnExpiredCredentialIsNotTakenForAnOutage(t *testing.T) {
	for expiry, want := range map[time.Time]string{time.Now().Add(-time.Hour): "expired", time.Now().Add(time.Hour): "interrupted", {}: "interrupted"} {
		ctx, giveUp := context.WithCancel(t.Context())
		refuse := func(context.Context, string, string) (net.Conn, error) { giveUp(); return nil, errors.New("refused") }
		c := Config{Run: "run", Service: client.Through("node", refuse), Expiry: expiry, Log: slog.Default()}
		if _, err := c.status(ctx); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with an expiry of %v it got %v", expiry, err)
		}
	}
}
