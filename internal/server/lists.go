package server

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
)

const (
	// maxListBytes bounds each of the cache's two generations. A million chips' lists take half of that.
	maxListBytes = 32 << 20
	// listCostBytes is added to each list's size.
	listCostBytes = 256
)

// lists keeps the lists of chips that agents have sent this node lately, so that others can send just a digest.
type lists struct {
	mu           sync.Mutex
	newer, older map[listKey][]byte
	bytes        int // of newer
}

type listKey struct {
	run    string
	digest string
}

// restore puts the lists that a request leaves out back into its records, and keeps those that it has. So the rest of
// the service sees only whole records. If one is unknown it fails, and none of the records counts.
func (ls *lists) restore(request *api.SubmitRequest) error {
	total := 0
	for i, l := range request.Lists {
		if int(l.Record) >= len(request.Records) || i > 0 && l.Record <= request.Lists[i-1].Record {
			return invalid(errors.New("`lists` must be in the order of the records, with at most one for each"))
		}
		record, offset, end := request.Records[l.Record], int(l.Offset), int(l.Offset)+int(l.Length)
		if total += int(l.Length); offset > len(record) || len(l.Digest) == 0 && end > len(record) || total > api.MaxMessageBytes {
			return invalid(errors.New("a list lies outside its record, or the lists are too long"))
		}
		if len(l.Digest) == 0 {
			digest := sha256.Sum256(record[offset:end])
			ls.put(listKey{request.Run, string(digest[:])}, slices.Clone(record[offset:end]))
		} else if list := ls.get(listKey{request.Run, string(l.Digest)}); list != nil && len(list) == int(l.Length) {
			request.Records[l.Record] = slices.Concat(record[:offset], list, record[offset:])
		} else {
			return connect.NewError(connect.CodeNotFound, errors.New("this node lacks a list of chips; send the records whole"))
		}
	}
	request.Lists = nil
	return nil
}

func (ls *lists) get(key listKey) []byte {
	ls.mu.Lock()
	list, older := ls.newer[key], ls.older[key]
	ls.mu.Unlock()
	if list == nil && older != nil {
		ls.put(key, older)
		return older
	}
	return list
}

func (ls *lists) put(key listKey, list []byte) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if _, has := ls.newer[key]; has {
		return
	}
	if ls.bytes += len(list) + listCostBytes; ls.newer == nil || ls.bytes > maxListBytes {
		ls.newer, ls.older, ls.bytes = map[listKey][]byte{}, ls.newer, len(list)+listCostBytes
	}
	ls.newer[key] = list
}
