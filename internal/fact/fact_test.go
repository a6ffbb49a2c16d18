package fact

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

const during = `during { first { attempt: 1 step: 2 } last { attempt: 3 step: 4 } }`

func fromText(t *testing.T, text string) *factpb.Fact {
	f := &factpb.Fact{}
	if err := prototext.Unmarshal([]byte(text), f); err != nil {
		t.Fatal(err)
	}
	f.Run = RunID("run")
	return f
}

func TestAFolderCanStateOnlyAStartOrADoubtAboutAPeriod(t *testing.T) {
	for text, valid := range map[string]bool{
		`start { attempt: 2 training_began: 1 }`:                                     true,
		`finding { kind: missed accused { id: "0123456789abcdef" } ` + during + ` }`: true,
		``:                                       false,
		`start { attempt: 1 training_began: 2 }`: false,
		`finding { ` + during + ` }`:             false,
		`finding { kind: 7 ` + during + ` }`:     false,
		`finding { kind: missed during { first {} } }`:                                          false,
		`finding { kind: missed accused { id: "short" } ` + during + ` }`:                       false,
		`finding { kind: missed case: "` + strings.Repeat("x", maxBytes) + `" ` + during + ` }`: false,
	} {
		if f := fromText(t, text); (Check(f, "run") == nil) != valid || Check(f, "other") == nil {
			t.Errorf("%.80s: got %v, and for another run %v", text, Check(f, "run"), Check(f, "other"))
		}
	}
}

func TestAFactWithAFieldOfALaterReleaseIsRefused(t *testing.T) {
	f := fromText(t, `finding { kind: missed `+during+` }`)
	if f.GetFinding().During.ProtoReflect().SetUnknown([]byte{9 << 3, 1}); Check(f, "run") == nil {
		t.Error("it was taken")
	}
}

func TestAnyEncodingOfAStoredFactHasItsID(t *testing.T) {
	run := append([]byte{1<<3 | 2, 16}, RunID("run")...)
	finding, _ := hex.DecodeString("3211" + "0804" + "a2010c" + "0a0408011002" + "120408031004")
	for _, stored := range [][]byte{slices.Concat(run, finding), slices.Concat(finding, run, run)} {
		f := &factpb.Fact{}
		if err := proto.Unmarshal(stored, f); err != nil || IDOf(f) != IDOf(fromText(t, `finding { kind: missed `+during+` }`)) {
			t.Errorf("%x is read as %v (%v)", stored, f, err)
		}
	}
}
