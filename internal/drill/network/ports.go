package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
)

// Reserve returns a loopback address for a program that will listen on it, stop, and listen again. The port
// is below the kernel's range of ephemeral ports, so no other socket gets it meanwhile. Until Close, a UDP
// socket with the same number tells other drills that it is taken.
func (n *Network) Reserve() (string, error) {
	lowest, count := StablePorts()
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", lowest+rand.IntN(count))
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if tryListening(address) != nil {
			claim.Close()
			continue
		}
		n.closeAtEnd(claim)
		return address, nil
	}
	return "", errors.New("there is no free port on 127.0.0.1")
}

// StablePorts returns the range of ports to reserve from, which the kernel does not hand out.
func StablePorts() (lowest, count int) {
	lowest = 10_000
	return lowest, max(firstEphemeralPort()-lowest, 2000)
}

// tryListening returns why nothing can listen on an address, if so.
func tryListening(address string) error {
	// A child that was forked now would keep the probe open until its exec, and the port with it.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	probe, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return probe.Close()
}

// firstEphemeralPort reads the start of the kernel's ephemeral range, or assumes Linux's default.
func firstEphemeralPort() int {
	first := 32768
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &first) // If it fails, the usual one stands.
	}
	return first
}
