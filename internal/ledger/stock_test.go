package ledger

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
	"go.uber.org/zap"
)

// TestStockEtcdLosesAnAcknowledgedWrite is why admission exists. It stages the case of
// TestForgetfulNodeDoesNotMakeAQuorum on etcd as it comes, and fails if etcd ever survives it.
func TestStockEtcdLosesAnAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			dirs, addrs := []string{t.TempDir(), t.TempDir(), t.TempDir()}, []string{freeAddr(), freeAddr(), freeAddr()}
			start := func(i int) stock { return startStock(t, i, dirs[i], addrs) }
			a, b, c := start(0), start(1), start(2)
			for _, e := range []stock{a, b, c} {
				stockDecide(t, e, "warm-up", "done")
			}
			c.Close()
			b.Close()
			saved := t.TempDir()
			if disk == "old" {
				must(os.CopyFS(saved, os.DirFS(dirs[1])))
			}
			b = start(1)
			if got := stockDecide(t, a, "verdict", "guilty"); got != "guilty" {
				t.Fatal(got)
			}
			a.Close()
			b.Close()

			must(errors.Join(os.RemoveAll(dirs[1]), os.CopyFS(dirs[1], os.DirFS(saved))))
			b, c = start(1), start(2)
			if got := stockDecide(t, c, "verdict", "innocent"); got != "innocent" {
				t.Errorf("stock etcd kept %q; admission may no longer be needed", got)
			}
		})
	}
}

type stock struct {
	Server *etcdserver.EtcdServer
	Close  func()
}

// An etcd that outlived its folder would end the whole process, and with it the report of what failed.
func startStock(t *testing.T, i int, dir string, addrs []string) stock {
	cfg := embed.NewConfig()
	var members []string
	for i, addr := range addrs {
		members = append(members, fmt.Sprintf("n%d=http://%s", i, addr))
	}
	cfg.Name, cfg.Dir, cfg.InitialCluster = fmt.Sprint("n", i), dir, strings.Join(members, ",")
	cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: addrs[i]}}
	cfg.AdvertisePeerUrls, cfg.ListenClientUrls = cfg.ListenPeerUrls, nil
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(etcd.Logger(onlyErrors).WithOptions(zap.IncreaseLevel(zap.FatalLevel)))
	// etcd's Close may return before its listener has closed.
	eventually(t, "the last etcd to give up its address", func() bool {
		conn, err := net.Dial("tcp", addrs[i]) // A trial listener could live on in a process being forked.
		if err == nil {
			conn.Close()
		}
		return err != nil
	})
	e, err := embed.StartEtcd(cfg)
	must(err)
	s := stock{e.Server, sync.OnceFunc(e.Close)}
	t.Cleanup(s.Close)
	return s
}

// stockDecide sets key unless it is set, and returns the value that stands.
func stockDecide(t *testing.T, e stock, key, value string) (stands string) {
	t.Helper()
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
	eventually(t, "stock etcd to decide", func() bool {
		resp, err := e.Server.Txn(t.Context(), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}},
			Success: []*pb.RequestOp{put([]byte(key), []byte(value))}, Failure: []*pb.RequestOp{get},
		})
		if stands = value; err == nil && !resp.Succeeded {
			stands = string(resp.Responses[0].GetResponseRange().Kvs[0].Value)
		}
		return err == nil
	})
	return stands
}

func put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}
