package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
	"unicode/utf8"
)

// Head is the end of a stream. The zero Head is the end of an empty one.
type Head struct {
	Seq  uint64   // how many entries the stream holds
	Hash [32]byte // covers the stream's name and every entry up to Seq
}

// Entry is one record of a stream. Its Head is the stream's head just after it; the first has Seq 1.
type Entry struct {
	Head
	Data []byte
}

// Stream names a stream and its current end.
type Stream struct {
	Name string
	Head Head
}

// Next is the head of the stream once data follows h.
func (h Head) Next(stream string, data []byte) Head {
	sum := sha256.New()
	sum.Write(binary.BigEndian.AppendUint64(nil, h.Seq))
	sum.Write(h.Hash[:])
	sum.Write([]byte(stream + "\x00"))
	sum.Write(data)
	return Head{Seq: h.Seq + 1, Hash: [32]byte(sum.Sum(nil))}
}

// The layout of etcd's key space. An entry's value holds the hash before it as well as its own,
// so that any page of a stream can be checked without reading the rest.
const (
	headPrefix  = "h/" // h/STREAM -> seq, hash, checksum
	headsEnd    = "h0" // the first key after all heads
	entryPrefix = "e/" // e/STREAM\0SEQ -> previous hash, hash, data

	maxNameBytes = 512
)

func checkName(stream string) error {
	if stream == "" || stream[0] == '.' || !utf8.ValidString(stream) || len(stream) > maxNameBytes || strings.ContainsRune(stream, 0) {
		return fmt.Errorf("%w: a stream's name has 1 to %d bytes of UTF-8, no NUL and no leading dot, unlike %q", ErrInvalid, maxNameBytes, stream)
	}
	return nil
}

func entryKey(stream string, seq uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(entryPrefix+stream+"\x00"), seq)
}

func (h Head) encode() []byte {
	value := append(binary.BigEndian.AppendUint64(nil, h.Seq), h.Hash[:]...)
	return binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value))
}

// fence is the value that a stream's head key must have for an append after h to succeed. It is nil for an
// empty stream, which has no head key.
func (h Head) fence() []byte {
	if h == (Head{}) {
		return nil
	}
	return h.encode()
}

func decodeHead(value []byte) (h Head, err error) {
	if len(value) >= 8+32 {
		h = Head{Seq: binary.BigEndian.Uint64(value), Hash: [32]byte(value[8:])}
	}
	if !bytes.Equal(value, h.encode()) {
		return Head{}, fmt.Errorf("%w: a stream's head does not match its checksum", ErrDamaged)
	}
	return h, nil
}

func encodeEntry(before Head, e Entry) []byte {
	value := make([]byte, 0, 64+len(e.Data))
	return append(append(append(value, before.Hash[:]...), e.Hash[:]...), e.Data...)
}

// decodeEntry checks an entry against its own hash, and returns the head that it claims to follow.
func decodeEntry(key, value []byte) (stream string, before Head, e Entry, err error) {
	if len(key) < len(entryPrefix)+1+8 || len(value) < 64 || string(key[:len(entryPrefix)]) != entryPrefix || key[len(key)-9] != 0 {
		return "", Head{}, Entry{}, fmt.Errorf("%w: entry %q is malformed", ErrDamaged, key)
	}
	stream = string(key[len(entryPrefix) : len(key)-9])
	seq := binary.BigEndian.Uint64(key[len(key)-8:])
	before = Head{Seq: seq - 1, Hash: [32]byte(value)}
	e = Entry{Head: Head{Seq: seq, Hash: [32]byte(value[32:])}, Data: value[64:]}
	if before.Next(stream, e.Data) != e.Head {
		return "", Head{}, Entry{}, fmt.Errorf("%w: entry %d of %q does not match its hash", ErrDamaged, seq, stream)
	}
	return stream, before, e, nil
}
