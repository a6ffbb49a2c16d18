package server

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// rolesFor says who may use a path of the public port. Anything that writes must be listed here.
func rolesFor(path string) []credential.Role {
	switch path {
	case "/healthz", "/readyz":
		return nil
	case apiconnect.AuditSubmitProcedure:
		return []credential.Role{credential.Host}
	case "/ledger/backup", apiconnect.AuditRepairProcedure, apiconnect.AuditLiftHaltProcedure, apiconnect.AuditEndProcedure:
		return []credential.Role{credential.Operator}
	}
	return credential.Roles
}

// checkSender keeps one host from posing as two witnesses. It refuses the request and not the record,
// so that an agent with the wrong credential keeps its evidence.
func checkSender(ctx context.Context, request *api.SubmitRequest) error {
	caller, known := credential.Caller(ctx)
	if !known {
		return nil
	}
	for _, record := range request.Records {
		// The judging node rejects a record that does not decode.
		if e := (&pb.Evidence{}); proto.Unmarshal(record, e) == nil && e.Sender != nil && e.Sender.Host != caller.Name {
			return connect.NewError(connect.CodePermissionDenied,
				fmt.Errorf("the credential of host %q cannot speak for host %.140q", caller.Name, e.Sender.Host))
		}
	}
	return nil
}
