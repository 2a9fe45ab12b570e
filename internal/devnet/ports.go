package devnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// A validator's ports must stay its own while it is dead, so they cannot come from the range that the system gives to
// outgoing connections. A devnet owns a whole block below that range for as long as it listens on the block's first port.
const (
	firstPort  = 10240
	blockPorts = 64
	blocks     = 350
)

type ports struct {
	host string

	mu     sync.Mutex
	owned  map[int]net.Listener // by the block's first port
	unused []int
}

func listen(host string, port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
}

func (p *ports) own(block int) error {
	listener, err := listen(loopback, block)
	if err == nil {
		p.owned[block] = listener
	}
	return err
}

// take returns free ports.
func (p *ports) take(count int) ([]int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lastErr := errors.New("no block of ports is free")
	for _, index := range rand.Perm(blocks) {
		if len(p.unused) >= count {
			taken := p.unused[:count]
			p.unused = p.unused[count:]
			return taken, nil
		}
		block := firstPort + index*blockPorts
		if p.own(block) != nil {
			continue
		}
		for port := block + 1; port < block+blockPorts; port++ {
			probe, err := listen(p.host, port)
			if err != nil {
				lastErr = err
				continue
			}
			probe.Close()
			p.unused = append(p.unused, port)
		}
	}
	return nil, fmt.Errorf("finding free ports on %s: %w", p.host, lastErr)
}

// retake owns the block of an address that a kept devnet had before.
func (p *ports) retake(address string) error {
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

func (p *ports) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, listener := range p.owned {
		listener.Close()
	}
}
