package checksum

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
)

// A frame is a 16-bit length, its complement, that many bytes, and the checksum of the call so far. The
// complement keeps a reader from waiting for bytes that were never sent. An empty frame ends the body, so
// one that is cut short does not pass for whole.
const (
	lengthBytes = 4
	sumBytes    = 4
)

// frameWriter sends each Write as frames.
type frameWriter struct {
	http.ResponseWriter
	sum     sum
	started bool
	// missing is how many bytes of the handler's Content-Length it has yet to write.
	missing int
}

func (w *frameWriter) WriteHeader(status int) {
	if w.started {
		return
	}
	h := w.Header()
	if h.Get("Content-Type") == "" {
		h.Set("Content-Type", "application/octet-stream") // or the server may guess one after we have summed it
	}
	w.started, w.sum = true, ofResponseHead(w.sum, status, h)
	h.Set(Header, w.sum.String())
	h.Set("Content-Encoding", coding)
	w.missing, _ = strconv.Atoi(h.Get("Content-Length")) // 0 if there is none
	h.Del("Content-Length")
	w.ResponseWriter.WriteHeader(status)
}

func (w *frameWriter) Write(data []byte) (written int, err error) {
	for part := range slices.Chunk(data, math.MaxUint16) {
		if err := w.writeFrame(part); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}

func (w *frameWriter) writeFrame(data []byte) error {
	w.WriteHeader(http.StatusOK)
	w.sum, w.missing = w.sum.add(data), w.missing-len(data)
	frame := make([]byte, 0, lengthBytes+len(data)+sumBytes)
	frame = binary.BigEndian.AppendUint16(frame, uint16(len(data)))
	frame = binary.BigEndian.AppendUint16(frame, ^uint16(len(data)))
	frame = binary.BigEndian.AppendUint32(append(frame, data...), uint32(w.sum))
	_, err := w.ResponseWriter.Write(frame)
	return err
}

// end sends the last frame, unless the handler gave up before its Content-Length.
func (w *frameWriter) end() {
	if w.WriteHeader(http.StatusOK); w.missing <= 0 {
		_ = w.writeFrame(nil) // If it fails, the client has gone.
	}
}

// FlushError is what http.ResponseController calls to flush.
func (w *frameWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Flush cannot return an error. If the connection has failed, the next Write reports it.
func (w *frameWriter) Flush() { _ = w.FlushError() }

// Unwrap lets http.ResponseController set deadlines.
func (w *frameWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// frameReader reads a body that frameWriter wrote.
type frameReader struct {
	io.ReadCloser
	sum      sum
	verified []byte // not yet handed over
	err      error
}

func (r *frameReader) Read(into []byte) (int, error) {
	if len(r.verified) == 0 && r.err == nil {
		r.verified, r.err = r.readFrame()
	}
	n := copy(into, r.verified)
	r.verified = r.verified[n:]
	return n, r.err
}

// readFrame returns the next frame's bytes, or io.EOF for the last frame.
func (r *frameReader) readFrame() ([]byte, error) {
	head, err := r.readExactly(lengthBytes)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint16(head)
	if ^length != binary.BigEndian.Uint16(head[2:]) {
		return nil, ErrDamaged
	}
	rest, err := r.readExactly(int(length) + sumBytes)
	if err != nil {
		return nil, err
	}
	if r.sum = r.sum.add(rest[:length]); uint32(r.sum) != binary.BigEndian.Uint32(rest[length:]) {
		return nil, ErrDamaged
	}
	if length == 0 {
		return nil, io.EOF
	}
	return rest[:length], nil
}

func (r *frameReader) readExactly(size int) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(r.ReadCloser, data)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}
