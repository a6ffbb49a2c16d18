package server

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// maxSharedBytes bounds the cache by the encoded size of its reports. Decoded they take about four times as
// much.
const maxSharedBytes = 512 << 10

var reportField = api.NumberOf(&pb.Evidence{}, "report")

// decoder decodes records, and shares one decoded copy among identical reports. Every host of a job sends the
// same report, and the copies waiting for the judge would otherwise take most of a busy node's memory.
type decoder struct {
	mu      sync.Mutex
	reports map[string]*pb.Report // by their encoding
	bytes   int
}

// decode decodes and validates one record, which must belong to run.
func (d *decoder) decode(run string, record []byte) (*pb.Evidence, error) {
	if len(record) > api.MaxRecordBytes {
		return nil, fmt.Errorf("the record is longer than %d bytes", api.MaxRecordBytes)
	}
	e := &pb.Evidence{}
	rest, report := splitReport(record)
	err := proto.Unmarshal(rest, e)
	if err == nil && report != nil && e.Body == nil {
		body := &pb.Evidence_Report{}
		e.Body = body
		body.Report, err = d.report(report)
	} else if err == nil && report != nil { // It has two bodies, and protobuf's rules say what that means.
		err = proto.Unmarshal(record, e)
	}
	if err != nil {
		return nil, err
	}
	if e.Run != run {
		return nil, fmt.Errorf("the record is of run %.140q, not %q", e.Run, run)
	}
	if err := version.Check("the record", e.Format, version.Evidence); err != nil {
		return nil, err
	}
	return e, judge.Validate(e)
}

// splitReport separates the first report field from the rest of an encoded Evidence. report is nil if there
// is none.
func splitReport(record []byte) (rest, report []byte) {
	for start := 0; start < len(record); {
		number, kind, size := protowire.ConsumeField(record[start:])
		if size < 0 {
			break
		}
		if number == reportField && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(record[start:])
			report, _ = protowire.ConsumeBytes(record[start+tagSize:])
			return append(record[:start:start], record[start+size:]...), report
		}
		start += size
	}
	return record, nil
}

func (d *decoder) report(encoded []byte) (*pb.Report, error) {
	d.mu.Lock()
	r := d.reports[string(encoded)]
	d.mu.Unlock()
	if r != nil {
		return r, nil
	}
	r = &pb.Report{}
	if err := proto.Unmarshal(encoded, r); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bytes += len(encoded); d.reports == nil || d.bytes > maxSharedBytes {
		d.reports, d.bytes = map[string]*pb.Report{}, len(encoded)
	}
	d.reports[string(encoded)] = r
	return r, nil
}
