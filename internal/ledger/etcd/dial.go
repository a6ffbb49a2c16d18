package etcd

import (
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// adaptTransports passes the transports that raft dials with to adapt, before the server starts. etcd has no setting
// for them, and is already dialling. So they are made anew, and adapted before they get their peers.
func adaptTransports(server *etcdserver.EtcdServer, adapt func(*http.Transport) http.RoundTripper) error {
	t := (*private[rafthttp.Transporter](server, "r", "transport")).(*rafthttp.Transport)
	t.Stop()
	if err := t.Start(); err != nil {
		return err
	}
	for _, name := range []string{"streamRt", "pipelineRt"} {
		field := private[http.RoundTripper](t, name)
		*field = adapt((*field).(*http.Transport))
	}
	for _, m := range server.Cluster().Members() {
		if m.ID != server.MemberID() {
			t.AddPeer(m.ID, m.PeerURLs)
		}
	}
	return nil
}
