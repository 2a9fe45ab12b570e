// Package ports finds addresses for validators that share a machine with other programs, and with other devnets.
//
// A validator's ports must stay its own while it is dead, so they cannot come from the range that the system gives to
// outgoing connections. A pool owns a whole block below that range for as long as it listens on the block's first port.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
)

const (
	firstPort  = 10240
	blockPorts = 64
	blocks     = 350
	// Some systems give ports to outgoing connections from 16384 on, so the blocks below that are tried first.
	lowBlocks = (16384 - firstPort) / blockPorts
)

// Pool hands out ports. Its zero value is ready, and it is safe for concurrent use.
type Pool struct {
	mu     sync.Mutex
	owned  map[int]net.Listener // by the block's first port
	unused []int
}

func listen(host string, port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
}

func (p *Pool) own(block int) error {
	listener, err := listen("127.0.0.1", block)
	if err != nil {
		return err
	}
	if p.owned == nil {
		p.owned = map[int]net.Listener{}
	}
	p.owned[block] = listener
	return nil
}

// Take returns a free address on a host of this machine.
func (p *Pool) Take(host string) (string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.unused) > 0 || p.grow() {
		probe, err := listen(host, p.unused[0])
		address := net.JoinHostPort(host, strconv.Itoa(p.unused[0]))
		p.unused = p.unused[1:]
		if err == nil {
			return address, probe.Close()
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			return "", err
		}
	}
	return "", errors.New("no port is free")
}

func (p *Pool) grow() bool {
	order := rand.Perm(blocks)
	slices.SortStableFunc(order, func(a, b int) int { return a/lowBlocks - b/lowBlocks })
	for _, index := range order {
		if block := firstPort + index*blockPorts; p.own(block) == nil {
			for port := block + 1; port < block+blockPorts; port++ {
				p.unused = append(p.unused, port)
			}
			return true
		}
	}
	return false
}

// Retake owns the block of an address that an earlier pool gave out.
func (p *Pool) Retake(address string) error {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	block := at.Port - (at.Port-firstPort)%blockPorts
	if p.owned[block] != nil {
		return nil
	}
	if err := p.own(block); err != nil {
		return fmt.Errorf("another devnet has the ports that this one was made with: %w", err)
	}
	return nil
}

// Release lets other pools have the ports.
func (p *Pool) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, listener := range p.owned {
		listener.Close()
	}
}
