package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Most of a report is a list of chips that a hundred other hosts send too, with every checkpoint. So a call gives the
// list's digest, and the list only if the node asks. The checksum is still of the whole record, so no node of any
// release can take a record without its list.

const (
	chipBytes = 16
	// A shorter list is not worth a second call.
	minSharedBytes = 64 * chipBytes
	// olderServiceFor is how long lists go whole after the service did not understand a digest.
	olderServiceFor = 10 * time.Minute
)

var launchField, chipsField = api.NumberOf(&pb.Evidence{}, "launch"), api.NumberOf(&pb.Launch{}, "chips")

// sharedList returns the part of a record's list of chips that other hosts have too. That is all but the last host's
// chips, since each host adds its own at the end.
func sharedList(record []byte) (offset, length int) {
	for number, launch := range api.Fields(record) {
		if number != launchField {
			continue
		}
		for number, chips := range api.Fields(launch.Value) {
			if list := chips.Value; number == chipsField && len(list) >= minSharedBytes {
				for lastHost := list[len(list)-chipBytes/2:]; len(list) >= chipBytes && bytes.HasSuffix(list, lastHost); {
					list = list[:len(list)-chipBytes]
				}
				return launch.Offset + chips.Offset, len(list)
			}
		}
	}
	return 0, 0
}

// abridge notes in a request where its records' lists are. It returns a copy that has digests in their place, or nil if there are none.
func abridge(request *api.SubmitRequest) (short *api.SubmitRequest) {
	for i, record := range request.Records {
		if offset, length := sharedList(record); length >= minSharedBytes {
			request.Lists = append(request.Lists, &api.SharedList{Record: uint32(i), Offset: uint32(offset), Length: uint32(length)})
		}
	}
	if len(request.Lists) == 0 {
		return nil
	}
	short = proto.CloneOf(request)
	for _, list := range short.Lists {
		record, end := short.Records[list.Record], list.Offset+list.Length
		digest := sha256.Sum256(record[list.Offset:end])
		list.Digest, short.Records[list.Record] = digest[:], slices.Delete(record, int(list.Offset), int(end))
	}
	return short
}

// call sends a request with digests for its lists, and then whole if the service needs that.
func (s *shipper) call(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	call := client.Call[api.SubmitRequest, api.SubmitResponse]
	if s.currentJobSize() > smallJobHosts && !slices.ContainsFunc(request.Records, api.Accuses) {
		if call = client.CallPatiently; s.timedOut {
			call = client.CallOne // To ask every node would treble the load of all the job's hosts.
		}
	}
	if short := abridge(request); short != nil && time.Since(s.misreadAt) > olderServiceFor {
		response, err := call(ctx, s.service, apiconnect.AuditClient.Submit, short)
		if err != nil && strings.Contains(err.Error(), api.DamagedRecord) {
			s.misreadAt = time.Now()
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			return response, err
		}
	}
	return call(ctx, s.service, apiconnect.AuditClient.Submit, request)
}
