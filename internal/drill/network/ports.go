package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

// Reserve returns a loopback address for a program that will listen on it, stop, and listen again. The port
// is below the kernel's range of ephemeral ports, so no other socket gets it meanwhile. Until Close, a UDP
// socket with the same number tells other drills that it is taken.
func (n *Network) Reserve() (string, error) {
	const lowest = 10_000
	count := max(firstEphemeralPort()-lowest, 2000)
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", lowest+rand.IntN(count))
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		probe, err := net.Listen("tcp", address)
		if err != nil {
			claim.Close()
			continue
		}
		n.closeAtEnd(claim)
		return address, probe.Close()
	}
	return "", errors.New("there is no free port on 127.0.0.1")
}

// firstEphemeralPort reads the start of the kernel's ephemeral range, or assumes Linux's default.
func firstEphemeralPort() int {
	first := 32768
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &first) // If it fails, the usual one stands.
	}
	return first
}
