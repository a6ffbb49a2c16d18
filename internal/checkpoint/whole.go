package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// prime is the modulus of the sums that ranks take together.
const prime = 1<<61 - 1

// VerifyWhole is Verify without a limit: it also hashes a large checkpoint, and the files that only the manifest lists.
func VerifyWhole(c *pb.Checkpoint) error {
	p, _, err := statFiles(c, false)
	if err != nil {
		return err
	}
	if err := p.hashEach(c.Files); err != nil {
		return err
	}
	l := p.readListing()
	names := l.uncertified(c)
	if names != nil && l.SizeBytes > 0 {
		return l.checkShards(p)
	}
	var listed []*pb.File
	for _, name := range names {
		digest, _ := l.Files[name][1].(string)
		listed = append(listed, &pb.File{Name: name, Digest: digest})
	}
	return p.hashEach(listed)
}

// checkShards compares the shards with the sum of their digests, as python/replayaudit/torch/checkpoint/saving.py takes it.
func (l listing) checkShards(p place) error {
	sum := uint64(0)
	for rank, found := range p.digests(l.Ranks, shardName) {
		if found.err != nil {
			return explain(p.Checkpoint, shardName(rank), found.err)
		}
		sum = (sum + draw(strconv.Itoa(rank), found.digest)) % prime
	}
	if sum != l.Digests {
		return errors.New("a shard has changed since it was certified")
	}
	return nil
}

func shardName(rank int) string { return fmt.Sprintf("__%d_0.distcp", rank) }

// draw must match that of python/replayaudit/digest.py.
func draw(items ...string) uint64 {
	var data []byte
	for _, item := range items {
		data = append(binary.LittleEndian.AppendUint64(data, uint64(len(item))), item...)
	}
	hash := xxh3.Hash128(data).Bytes()
	return bits.Rem64(binary.LittleEndian.Uint64(hash[8:]), binary.LittleEndian.Uint64(hash[:8]), prime)
}
