package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Reserve returns a loopback address for a program that will listen on it, stop, and listen again.
// The port lies below the range that the kernel hands out, and until Close a UDP socket of the
// same number tells other drills that it is taken.
func (n *Network) Reserve() (string, error) {
	const lowest, count = 12_000, 20_000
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
