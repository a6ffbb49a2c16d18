package lookback

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path/filepath"
)

// Every host of the job can write in a board, even the one in doubt. So with TLS a result counts only if it is signed with
// the board's key. That follows from the operator's credential, is given only to the replayers, and is never stored.

// keyOf returns a board's key, or "" without TLS.
func (c Config) keyOf(board string) string {
	if c.Secret == nil {
		return ""
	}
	return sign(c.Secret, fmt.Appendf(nil, "%s\n%s", c.Service.Run, filepath.Base(board)))
}

// Order returns the value of REPLAYAUDIT_LOOK_BACK for a board's replayers.
func (c Config) Order(board string) string {
	if key := c.keyOf(board); key != "" {
		return board + "#" + key
	}
	return board
}

func sign(key, data []byte) string {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return hex.EncodeToString(mac.Sum(nil))
}

// isSigned reports whether a line of JSON begins with the signature of its rest, or needs none.
func isSigned(line []byte, key string) bool {
	first, rest, _ := bytes.Cut(line, []byte(","))
	return key == "" || hmac.Equal(first, fmt.Appendf(nil, `{"signature":"%s"`, sign([]byte(key), rest)))
}
