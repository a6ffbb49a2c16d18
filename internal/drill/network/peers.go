package network

import (
	"bytes"
	"context"
	"net"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/process"
)

// Peers are the proxies in front of the nodes' peer ports. They pass bytes and not requests,
// because raft's streams carry messages in the bodies of responses that never end.
type Peers struct {
	// Addresses are where the other nodes reach each node.
	Addresses []string

	network *Network
	names   []string
	tap     func([]byte)
}

// ProxyPeers starts a proxy in front of each node's peer port. names and ports list the nodes in the same
// order. tap sees all bytes before they are passed on, and delays them for as long as it runs.
func (n *Network) ProxyPeers(names, ports []string, tap func([]byte)) (*Peers, error) {
	p := &Peers{network: n, names: names, tap: tap}
	var listeners []net.Listener
	for range names {
		listener, err := n.listen()
		if err != nil {
			return nil, err
		}
		listeners, p.Addresses = append(listeners, listener), append(p.Addresses, listener.Addr().String())
	}
	for i, listener := range listeners {
		go func() {
			for n.ctx.Err() == nil {
				if conn, err := listener.Accept(); err == nil {
					go p.serve(conn, names[i], ports[i])
				} else {
					process.Sleep(n.ctx, 10*time.Millisecond)
				}
			}
		}()
	}
	return p, nil
}

var sourceHeader = regexp.MustCompile(`(?i)\r\n(?:X-Replayaudit-From: |X-PeerURLs: http://)(\S+)\r\n`)

// source returns the node that a request says it is from, or "".
func (p *Peers) source(request []byte) string {
	m := sourceHeader.FindSubmatch(request)
	if m == nil {
		return ""
	}
	if i := slices.Index(p.Addresses, string(m[1])); i >= 0 {
		return p.names[i]
	}
	return string(m[1])
}

// likelySource guesses the sender of one of etcd's probes, which do not say who they are from. It picks a
// node whose link is open if there is one, so a probe gets through if any node's would.
func (p *Peers) likelySource(to string) (name string) {
	for _, from := range p.names {
		if from != to {
			if name = from; !p.network.effect(from, to).cut {
				break
			}
		}
	}
	return name
}

type segment struct {
	data []byte
	read time.Time
}

// read queues what conn sends. The queue's bound plays the part of TCP's window.
func read(ctx context.Context, conn net.Conn, ended func()) <-chan segment {
	segments := make(chan segment, 256)
	go func() {
		defer close(segments)
		defer ended()
		buffer := make([]byte, 32<<10)
		for {
			size, err := conn.Read(buffer)
			if err != nil {
				return
			}
			select {
			case segments <- segment{bytes.Clone(buffer[:size]), time.Now()}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return segments
}

// serve proxies one connection to the node named to, whose real address is port.
func (p *Peers) serve(client net.Conn, to, port string) {
	ctx, cancel := context.WithCancel(p.network.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })

	// Across a cut the connection would never have been made. So if the client gives up while waiting,
	// nothing that it sent is delivered.
	connecting, gaveUp := context.WithCancel(ctx)
	defer gaveUp()
	requests := read(ctx, client, gaveUp)
	first, ok := <-requests
	if !ok {
		return
	}
	var known atomic.Pointer[string]
	from := func(request []byte) string {
		if name := known.Load(); name != nil {
			return *name
		}
		if name := p.source(request); name != "" {
			known.Store(&name)
			return name
		}
		return p.likelySource(to)
	}
	if _, ok := p.network.awaitOpen(connecting, from(first.data), to); !ok {
		return
	}
	server, err := net.DialTimeout("tcp", port, time.Second)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })

	var both sync.WaitGroup
	both.Go(func() {
		defer cancel()
		p.pass(ctx, segment{}, read(ctx, server, func() {}), client, func([]byte) (string, string) { return to, from(nil) })
	})
	p.pass(ctx, first, requests, server, func(data []byte) (string, string) { return from(data), to })
	cancel()
	both.Wait()
}

// pass copies one direction of a connection. Under TCP, loss and reordering show only as delay,
// and duplicates not at all. The end of the stream has to cross the link too.
func (p *Peers) pass(ctx context.Context, s segment, more <-chan segment, out net.Conn, link func([]byte) (from, to string)) {
	for open := true; open; s, open = <-more {
		if len(s.data) == 0 {
			continue
		}
		p.tap(s.data)
		from, to := link(s.data)
		f, ok := p.network.awaitOpen(ctx, from, to)
		if !ok {
			return
		}
		delay := f.latency + f.overtaken/10
		if f.lost {
			delay += retransmission
		}
		if delay > 0 {
			process.Sleep(ctx, time.Until(s.read.Add(delay)))
		}
		if _, err := out.Write(s.data); err != nil {
			return
		}
	}
	from, to := link(nil)
	p.network.awaitOpen(ctx, from, to)
}
