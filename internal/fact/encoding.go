package fact

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// firstLabelField is the lowest number of a field that no answer depends on.
const firstLabelField = 100

// encoder writes the canonical encoding. Protobuf's own promises no order of fields, and Go's puts those that it
// does not know last, so two releases would give one fact two ids.
type encoder struct {
	// metNew says that there was an unknown enum value, or an unknown field that is not a label.
	metNew bool
	err    error
}

// field is one tag with its value.
type field struct {
	number protowire.Number
	bytes  []byte
}

func (e *encoder) message(m protoreflect.Message) (data []byte) {
	fields := e.unknownFields(m.GetUnknown())
	for d, v := range m.Range { // It leaves out the scalars that are at their defaults.
		if !d.IsList() {
			fields = append(fields, e.field(d, v))
			continue
		}
		for i := range v.List().Len() {
			fields = append(fields, e.field(d, v.List().Get(i)))
		}
	}
	slices.SortStableFunc(fields, func(a, b field) int { return cmp.Compare(a.number, b.number) })
	for _, f := range fields {
		data = append(data, f.bytes...)
	}
	return data
}

func (e *encoder) field(d protoreflect.FieldDescriptor, v protoreflect.Value) field {
	varint := func(n uint64) field {
		return field{d.Number(), protowire.AppendVarint(protowire.AppendTag(nil, d.Number(), protowire.VarintType), n)}
	}
	sized := func(b []byte) field {
		return field{d.Number(), protowire.AppendBytes(protowire.AppendTag(nil, d.Number(), protowire.BytesType), b)}
	}
	switch d.Kind() {
	case protoreflect.MessageKind:
		return sized(e.message(v.Message()))
	case protoreflect.BytesKind:
		return sized(v.Bytes())
	case protoreflect.StringKind:
		if s := v.String(); len(s) > maxTextBytes || !utf8.ValidString(s) {
			e.err = fmt.Errorf("%s must be UTF-8 of at most %d bytes", d.FullName(), maxTextBytes)
		}
		return sized([]byte(v.String()))
	case protoreflect.BoolKind:
		return varint(protowire.EncodeBool(v.Bool()))
	case protoreflect.EnumKind:
		e.metNew = e.metNew || d.Number() < firstLabelField && d.Enum().Values().ByNumber(v.Enum()) == nil
		return varint(uint64(v.Enum()))
	default: // A test holds the schema to these kinds.
		return varint(v.Uint())
	}
}

// unknownFields leaves each field as it is. The release that knew it has written it canonically.
func (e *encoder) unknownFields(raw []byte) (fields []field) {
	for len(raw) > 0 {
		number, _, size := protowire.ConsumeField(raw)
		if size < 0 {
			e.err = protowire.ParseError(size)
			return nil
		}
		e.metNew = e.metNew || number < firstLabelField
		fields, raw = append(fields, field{number, raw[:size]}), raw[size:]
	}
	return fields
}
