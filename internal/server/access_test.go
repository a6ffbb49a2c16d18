package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/credential"
)

func TestEveryCallListsItsRolesAndOnlyThoseThatReadAreOpenToAll(t *testing.T) {
	service := api.File_replayaudit_api_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		roles := rolesFor("/" + string(service.FullName()) + "/" + string(method.Name()))
		onlyReads := method.IsStreamingServer() || method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
		if len(roles) == 0 || slices.Contains(roles, credential.Nobody) || slices.Contains(roles, credential.Reader) && !onlyReads {
			t.Errorf("%s is open to %v", method.Name(), roles)
		}
	}
	if roles := rolesFor("/" + string(service.FullName()) + "/Unlisted"); !slices.Equal(roles, []credential.Role{credential.Nobody}) {
		t.Errorf("a call that is not listed is open to %v", roles)
	}
}
