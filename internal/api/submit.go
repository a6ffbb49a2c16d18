package api

import (
	"bytes"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// MaxWait is the longest that the service may ask an agent to wait.
const MaxWait = 30 * time.Second

// DamagedRecord begins the answer to a record with a wrong checksum. A node that does not know `lists` gives it too.
const DamagedRecord = "a record was damaged on its way"

// Busy returns the error with which a node turns a call away, and says when to call again.
func Busy(wait time.Duration) error {
	err := connect.NewError(connect.CodeResourceExhausted, errors.New("the service is busy; reports must wait"))
	detail, _ := connect.NewErrorDetail(durationpb.New(wait)) // It fails only on what cannot be encoded.
	err.AddDetail(detail)
	return err
}

// WaitIn returns the wait of an error from Busy, and otherwise 0.
func WaitIn(err error) time.Duration {
	if e, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range e.Details() {
			value, _ := detail.Value()
			if wait, ok := value.(*durationpb.Duration); ok {
				return min(wait.AsDuration(), MaxWait)
			}
		}
	}
	return 0
}

// Field is a field of an encoded message, without its tag and its length.
type Field struct {
	Value []byte
	// Offset is where Value begins in that message.
	Offset int
}

// Fields yields the fields of an encoded message without decoding them, as far as it is well formed.
func Fields(message []byte) iter.Seq2[protowire.Number, Field] {
	return func(yield func(protowire.Number, Field) bool) {
		for start := 0; start < len(message); {
			number, kind, size := protowire.ConsumeField(message[start:])
			if size < 0 {
				return
			}
			_, _, tagSize := protowire.ConsumeTag(message[start:])
			value := message[start+tagSize : start+size]
			if kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if !yield(number, Field{value, start + size - len(value)}) {
				return
			}
			start += size
		}
	}
}

// NumberOf returns the number of a message's field.
func NumberOf(m proto.Message, field protoreflect.Name) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName(field).Number()
}

var (
	claimField, caseFileField       = NumberOf(&pb.Evidence{}, "claim"), NumberOf(&pb.Evidence{}, "case_file")
	reportField                     = NumberOf(&pb.Evidence{}, "report")
	dissentField, failedSampleField = NumberOf(&pb.Report{}, "dissent"), NumberOf(&pb.Report{}, "failed_sample")
	lineageField, checkpointField   = NumberOf(&pb.Report{}, "lineage"), NumberOf(&pb.Report{}, "checkpoint")
	firstBadField, gradeField       = NumberOf(&pb.Lineage{}, "first_bad"), NumberOf(&pb.Lineage{}, "grade")
	filesField, matchesField        = NumberOf(&pb.Checkpoint{}, "files"), NumberOf(&pb.File{}, "matches")
)

// Accuses reports whether an encoded Evidence may count against a chip or a checkpoint: a claim, a case file, or a report
// of a dissent, a failed sample, a taint or a damaged file. Its list of chips may be left out, since that comes later.
func Accuses(record []byte) bool {
	report := valueOf(record, reportField)
	for number, file := range Fields(valueOf(report, checkpointField)) {
		if number == filesField && valueOf(file.Value, matchesField) == nil {
			return true
		}
	}
	lineage := valueOf(report, lineageField)
	return valueOf(record, claimField) != nil || valueOf(record, caseFileField) != nil ||
		valueOf(report, dissentField) != nil || valueOf(report, failedSampleField) != nil ||
		valueOf(lineage, firstBadField) != nil || bytes.Equal(valueOf(lineage, gradeField), []byte{byte(pb.Grade_tainted)})
}

// valueOf returns nil if a message lacks a field.
func valueOf(message []byte, field protowire.Number) []byte {
	for number, f := range Fields(message) {
		if number == field {
			return f.Value
		}
	}
	return nil
}
