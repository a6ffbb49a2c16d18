package server

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestAnOverrideKeepsNoKeyThatARevocationMayHaveMeant(t *testing.T) {
	at := time.Now()
	key := func(fingerprint string, age time.Duration) credential.Key {
		return credential.Key{Holder: "node-n1", Fingerprint: fingerprint, Issued: at.Add(-age)}
	}
	for name, each := range map[string]struct {
		keep  string
		inUse []credential.Key
		kept  int
	}{
		"a later key":                    {"a", []credential.Key{key("b", -time.Hour)}, 1},
		"an earlier key":                 {"a", []credential.Key{key("b", time.Hour)}, 0},
		"a holder with no good key":      {"", []credential.Key{key("b", -time.Hour)}, 0},
		"another node has the kept one":  {"a", []credential.Key{key("b", -time.Hour), key("a", time.Hour)}, 0},
		"a node that does not say which": {"a", []credential.Key{{}}, 0},
	} {
		entry, err := proto.Marshal(&api.Revocation{Holder: "node-n1", Keep: each.keep, Time: timestamppb.New(at)})
		fixture.Must(t, err)
		if more, err := KeyKeeper.Amend([][]byte{entry}, each.inUse, nil); err != nil || len(more) != each.kept {
			t.Errorf("%s: %d are kept, with the error %v", name, len(more), err)
		}
	}
}
