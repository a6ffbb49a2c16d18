package checkpoint

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// Name is that of a state's checkpoint in the run's folder.
func Name(l *pb.Lineage) string { return fmt.Sprintf("attempt-%d-step-%d", l.Attempt, l.Step) }

// ReadLineage returns what a checkpoint's manifest says of its state. That is only its job's word, and whoever loads
// it checks the manifest's own digest.
func ReadLineage(path string) (*pb.Lineage, error) {
	at, err := locate(path)
	if err != nil {
		return nil, err
	}
	file, err := open(at(manifest))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var m struct {
		Lineage json.RawMessage
		Problem string
	}
	l := &pb.Lineage{}
	err = json.NewDecoder(io.LimitReader(file, maxManifestBytes)).Decode(&m)
	if err != nil || (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(m.Lineage, l) != nil {
		return nil, fmt.Errorf("%s is damaged", at(manifest))
	}
	if m.Problem != "" {
		l.Grade = pb.Grade_tainted
	}
	return l, nil
}

// Inspect is like ReadLineage, and also checks that the files which the manifest lists are there, at their sizes.
func Inspect(path string) (*pb.Lineage, error) {
	at, err := locate(path)
	if err != nil {
		return nil, err
	}
	l, err1 := ReadLineage(path)
	info, err2 := storage.Stat(at(manifest))
	digest, err3 := Digest(at(manifest))
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	return l, Verify(&pb.Checkpoint{Path: path, Files: []*pb.File{{Name: manifest, SizeBytes: uint64(info.Size()), Digest: digest}}})
}
