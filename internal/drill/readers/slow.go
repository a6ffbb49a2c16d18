package readers

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/drill/process"
)

// neverDrain is a slow client: it keeps sending requests on one connection and reads none of the answers.
func (l *load) neverDrain(ctx context.Context, node Node, rng *rand.Rand) {
	request := l.rawRequest(l.draw(rng))
	for ok := true; ok; ok = process.Sleep(ctx, time.Second) {
		conn, err := net.DialTimeout("tcp", node.Address, Timeout)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		err = conn.(*net.TCPConn).SetReadBuffer(1)
		for err == nil && process.Sleep(ctx, 20*time.Millisecond) {
			_, err = conn.Write(request)
		}
		stop()
		conn.Close()
	}
}

func (l *load) rawRequest(k key) []byte {
	path := map[string]string{
		"newest_clean": apiconnect.AuditNewestCleanProcedure,
		"verdicts":     apiconnect.AuditVerdictsProcedure,
		"machine":      apiconnect.AuditMachineProcedure,
		"history":      apiconnect.AuditCheckpointsProcedure,
		"watch":        apiconnect.AuditWatchProcedure,
	}[l.Query]
	contentType, body := "application/json", fmt.Appendf(nil, `{"run":%q}`, l.runs[k.run].ID)
	switch l.Query {
	case "machine":
		body = fmt.Appendf(nil, `{"run":%q,"machine":%q}`, l.runs[k.run].ID, k.machine)
	case "watch":
		contentType = "application/connect+json"
		body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	}
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: drill\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", path, contentType, len(body), body)
}
