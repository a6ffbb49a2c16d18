// Package api holds the messages of the service's API, generated from proto/replayaudit/api.proto. json.go
// adds their size limits and their JSON encoding. The subpackage apiconnect has the generated client and
// handler.
package api

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Limits that both sides of a Submit keep to.
const (
	MaxRecords     = 256
	MaxRecordBytes = 4 << 20
	// MaxMessageBytes leaves room for a batch that ends with one record of the largest size.
	MaxMessageBytes = 3 * MaxRecordBytes
)

// MaxUnusable bounds NewestCleanRequest.Unusable.
const MaxUnusable = 4096

// MaxSweepWait bounds SweepRequest.WaitMs. Storage that takes longer counts as hanging.
const MaxSweepWait = 3 * time.Second

// JSON encodes m as the service does: fields keep their names, and zero values are shown.
func JSON(m proto.Message) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m)
}

// JSONCodec makes Connect encode messages as the function JSON does. Its value is the content subtype that it
// serves.
type JSONCodec string

// Name implements connect.Codec.
func (c JSONCodec) Name() string { return string(c) }

// Marshal implements connect.Codec.
func (JSONCodec) Marshal(message any) ([]byte, error) {
	m, ok := message.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a protobuf message", message)
	}
	return JSON(m)
}

// Unmarshal implements connect.Codec. It refuses unknown fields and values, so that a misspelt
// `accept` is not taken for the default.
func (JSONCodec) Unmarshal(data []byte, message any) error {
	m, ok := message.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a protobuf message", message)
	}
	return protojson.Unmarshal(data, m)
}
