package fact

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// shorthand fills in the words of the test data. tests/library/test_fact_ids.py has the same.
var shorthand = strings.NewReplacer(
	"RANDOM", `"0123456789abcdef"`, "ID1", `"`+strings.Repeat("1", 32)+`"`, "ID2", `"`+strings.Repeat("2", 32)+`"`)

func fromText[M proto.Message](t testing.TB, m M, text string) M {
	t.Helper()
	if err := prototext.Unmarshal([]byte(shorthand.Replace(text)), m); err != nil {
		t.Fatal(err)
	}
	return m
}

func mustParse(t testing.TB, data []byte) *Fact {
	t.Helper()
	f, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func mustMake(t testing.TB, text string) *Fact {
	t.Helper()
	f, err := New(fromText(t, &factpb.Fact{}, text))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// TestIDsAndRefusals gives each fact in testdata its id, or says why it has none. Stored facts refer to each other
// by id, so never rewrite a line of ids.txt.
func TestIDsAndRefusals(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			f, err := New(fromText(t, &factpb.Fact{}, d.Input))
			if err != nil {
				return err.Error()
			}
			if again := mustParse(t, f.Bytes()); again.ID() != f.ID() || !proto.Equal(again.Content(), f.Content()) {
				t.Errorf("its encoding gave %v", again.Content())
			}
			return hex.EncodeToString(f.Ref())
		})
	})
}

func TestSchemaHasOnlyFieldsWithOneEncoding(t *testing.T) {
	var check func(protoreflect.MessageDescriptors)
	check = func(messages protoreflect.MessageDescriptors) {
		for i := range messages.Len() {
			check(messages.Get(i).Messages())
			for fields, j := messages.Get(i).Fields(), 0; j < fields.Len(); j++ {
				f := fields.Get(j)
				sized := slices.Contains([]protoreflect.Kind{protoreflect.BytesKind, protoreflect.StringKind, protoreflect.MessageKind}, f.Kind())
				varint := slices.Contains([]protoreflect.Kind{protoreflect.Uint32Kind, protoreflect.Uint64Kind, protoreflect.BoolKind, protoreflect.EnumKind}, f.Kind())
				foreign := f.Message() != nil && f.Message().ParentFile() != f.ParentFile()
				if f.IsMap() || foreign || !sized && (!varint || f.IsList()) {
					t.Errorf("%s breaks the rules at the top of fact.proto", f.FullName())
				}
			}
		}
	}
	check(factpb.File_replayaudit_fact_proto.Messages())
}

func TestAnyEncodingOfAFactHasItsID(t *testing.T) {
	f := mustMake(t, `run: RANDOM proof { checkpoint: ID1 }`)
	sized := func(number protowire.Number, b []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), b)
	}
	longFalse := []byte{2 << 3, 0x80, 0}
	proof := slices.Concat(longFalse, sized(1, f.Content().GetProof().Checkpoint))
	odd := slices.Concat(sized(1, []byte("replaced")), sized(8, proof), sized(1, f.Content().Run))
	if got := mustParse(t, odd); got.ID() != f.ID() || !bytes.Equal(got.Bytes(), f.Bytes()) {
		t.Errorf("got %x, want %x", got.Bytes(), f.Bytes())
	}
}

// laterSchema returns a Fact of a release that has added some fields and a kind of finding.
func laterSchema(t *testing.T) proto.Message {
	file := protodesc.ToFileDescriptorProto(factpb.File_replayaudit_fact_proto)
	added := map[string][]string{
		"Fact":    {`name: "rumour" number: 13 type: TYPE_STRING`},
		"Finding": {`name: "rank" number: 8 type: TYPE_UINT32`, `name: "link" number: 101 type: TYPE_STRING`},
	}
	for _, m := range file.MessageType {
		for _, field := range added[m.GetName()] {
			m.Field = append(m.Field, fromText(t, &descriptorpb.FieldDescriptorProto{}, field+" label: LABEL_OPTIONAL"))
		}
		if m.GetName() == "Finding" {
			m.EnumType[0].Value = append(m.EnumType[0].Value, fromText(t, &descriptorpb.EnumValueDescriptorProto{}, `name: "omen" number: 77`))
		}
	}
	later, err := protodesc.NewFile(file, protoregistry.GlobalFiles)
	if err != nil {
		t.Fatal(err)
	}
	return dynamicpb.NewMessage(later.Messages().ByName("Fact"))
}

func TestFactOfALaterReleaseKeepsItsEncoding(t *testing.T) {
	for text, understood := range map[string]bool{
		`finding { kind: halt case: "c" last_attempt: 1 detail: "d" link: "a label" }`: true,
		`finding { kind: halt case: "c" last_attempt: 1 rank: 3 detail: "d" }`:         false,
		`finding { kind: omen case: "c" }`:                                             false,
		`rumour: "a new kind of fact"`:                                                 false,
	} {
		written := new(encoder).message(fromText(t, laterSchema(t), "run: RANDOM "+text).ProtoReflect())
		f := mustParse(t, written)
		if !bytes.Equal(f.Bytes(), written) || f.Understood() != understood {
			t.Errorf("%s: understood is %t, and %x became %x", text, f.Understood(), written, f.Bytes())
		}
		relayed, err := proto.Marshal(f.Content()) // It puts unknown fields last.
		if err != nil || mustParse(t, relayed).ID() != f.ID() {
			t.Errorf("%s: it has another id once this release has passed it on (%v)", text, err)
		}
	}
}

func TestFactDoesNotChangeWithItsSource(t *testing.T) {
	content := fromText(t, &factpb.Fact{}, `run: RANDOM proof { checkpoint: ID1 }`)
	f, _ := New(content)
	data := f.Bytes()
	parsed := mustParse(t, data)
	content.GetProof().Checkpoint[0]++
	clear(data)
	for _, each := range []*Fact{f, parsed} {
		if mustParse(t, each.Bytes()).ID() != f.ID() {
			t.Errorf("it became %v", each.Content())
		}
	}
}

func TestOversizedFactsAreRefused(t *testing.T) {
	long := `"` + strings.Repeat("x", maxTextBytes) + `"`
	for want, text := range map[string]string{
		"UTF-8 of at most": `label { path: "x" ` + long + ` }`,
		"at most 524288":   `repair { unix_ms: 1 ` + strings.Repeat("cases: "+long, 200) + ` }`,
		"32 parents":       `segment { nonce: RANDOM attempt: 1 ` + strings.Repeat("parents: ID1 ", maxParents+1) + ` }`,
		"valid steps":      `finding { kind: alarm case: "c" ` + strings.Repeat("steps { segment: ID1 through: 1 }", MaxListed+1) + ` }`,
	} {
		if _, err := New(fromText(t, &factpb.Fact{}, "run: RANDOM "+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestMergeIsAUnion(t *testing.T) {
	a, shared, b := `run: RANDOM label { name: "a" }`, `run: RANDOM label { name: "both" }`, `run: RANDOM label { name: "b" }`
	var mine, theirs Set
	mine.Add(mustMake(t, a))
	mine.Add(mustMake(t, shared))
	theirs.Add(mustMake(t, shared))
	theirs.Add(mustMake(t, b))
	if added := mine.Merge(&theirs); len(added) != 1 || added[0] != mine.Get(mustMake(t, b).ID()) || mine.Len() != 3 {
		t.Errorf("it added %d facts, and has %d", len(added), mine.Len())
	}
	if again := mine.Merge(&theirs); len(again) > 0 || theirs.Len() != 2 {
		t.Errorf("a second merge added %d facts, and the other set has %d", len(again), theirs.Len())
	}
}

func TestLargeRosterIsAChainThatIgnoresTheOrderOfItsChips(t *testing.T) {
	run, chips := make([]byte, RandomBytes), make([]Chip, 2*maxRosterChips+1)
	for i := range chips {
		chips[i] = ChipOf("host", string(rune(i)))
	}
	chain, err1 := Rosters(run, nil, chips, nil)
	slices.Reverse(chips)
	again, err2 := Rosters(run, nil, append(chips, chips[0]), nil)
	if err := cmp.Or(err1, err2); err != nil || len(chain) != 3 || again[2].ID() != chain[2].ID() {
		t.Fatalf("chains of %d and %d rosters end differently (%v)", len(chain), len(again), err)
	}
	var listed []Chip
	var base []byte
	for _, f := range chain {
		if !bytes.Equal(f.Content().GetRoster().Base, base) {
			t.Errorf("%s does not build on the roster before it", f.ID())
		}
		listed, base = append(listed, Chips(f.Content().GetRoster().Joined)...), f.Ref()
	}
	if slices.SortFunc(chips, compareChips); !slices.Equal(listed, chips) {
		t.Errorf("it lists %d of %d chips", len(listed), len(chips))
	}
	if _, err := Rosters(run, nil, chips, chips[len(chips)-1:]); err != errBothWays {
		t.Errorf("a chip that joins in one part and leaves in another gave %v", err)
	}
}

func FuzzParsedFactKeepsItsID(f *testing.F) {
	f.Add(mustMake(f, `run: RANDOM outcome { case: "a" instead { kind: verdict case: "b" accused { host: "h" } steps { segment: ID1 through: 9 } } }`).Bytes())
	f.Add(mustMake(f, `run: RANDOM clearance { chip { host: "h" } steps { segment: ID1 through: 9 } }`).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data); err == nil && mustParse(t, parsed.Bytes()).ID() != parsed.ID() {
			t.Errorf("%x became another fact", data)
		}
	})
}
