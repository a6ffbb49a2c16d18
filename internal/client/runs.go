package client

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// RunIn returns the name by which to ask the service for the run that a folder belongs to. status calls the
// service's Status.
//
// If the job began before runs had IDs, its checkpoints belong to a run without an ID, until it has saved one
// under its new name.
func RunIn(folder string, status func(*api.StatusRequest) (*api.StatusResponse, error)) (string, error) {
	label, err := identity.ReadLabel(folder)
	if err != nil {
		return "", err
	}
	run := label.Run
	if !storage.Same(folder, label.Folder) {
		return "", fmt.Errorf("%s was copied or moved from %s, and the service knows only the checkpoints there; ask for %s to see those, "+
			"and give the job the same checkpoint in this folder", folder, label.Folder, run)
	}
	// If the service does not answer, it is safe to go by the label.
	old, _ := status(&api.StatusRequest{Run: identity.Exact(identity.Name(run))})
	if len(old.GetRuns()) == 0 || identity.Look(old.Runs[0].Folder).Run != run {
		return run, nil
	}
	if own, _ := status(&api.StatusRequest{Run: run}); len(own.GetRuns()) > 0 && (own.Runs[0].Resume != nil || own.Runs[0].Unproved != nil) {
		return run, nil
	}
	return old.Runs[0].FullName, nil
}

// disambiguate handles the service's refusal of a name that several runs share. If this machine's view of
// their folders leaves only one, it returns a copy of the request with that run's full name.
func disambiguate[Request any](request *Request, refusal error) (*Request, error) {
	var ambiguous *connect.Error
	if !errors.As(refusal, &ambiguous) {
		return nil, refusal
	}
	var namesakes []*api.Namesake
	for _, detail := range ambiguous.Details() {
		value, _ := detail.Value()
		if n, ok := value.(*api.Namesake); ok {
			namesakes = append(namesakes, n)
		}
	}
	meant, _ := identity.Choose(namesakes, identity.Look)
	if len(meant) == 0 {
		return nil, refusal
	} else if len(meant) > 1 {
		return nil, identity.Ambiguous(meant)
	}
	exact := proto.Clone(any(request).(proto.Message)).ProtoReflect()
	exact.Set(exact.Descriptor().Fields().ByName("run"), protoreflect.ValueOfString(identity.Exact(meant[0].Run)))
	return any(exact.Interface()).(*Request), nil
}
