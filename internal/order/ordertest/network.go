package ordertest

import (
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/order"
)

// linkMessages is far more than any test has in flight, so a link loses nothing unless it is cut.
const linkMessages = 1 << 14

// network joins validators in memory. Twins share a key, so one message may have two recipients.
type network struct {
	sent  atomic.Int64
	delay atomic.Int64 // one way, in nanoseconds

	mu         sync.Mutex
	validators []*validator
	links      map[[2]*validator]chan parcel
	cut        func(a, b *validator) bool
	tamper     func(from *validator, message []byte) [][]byte
	watch      func(from *validator, to order.NodeKey)
	carriers   sync.WaitGroup
}

type parcel struct {
	message []byte
	due     time.Time
}

func (n *network) send(from *validator, to order.NodeKey, message []byte) {
	n.sent.Add(1)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.watch != nil {
		n.watch(from, to)
	}
	messages := [][]byte{message}
	if n.tamper != nil {
		messages = n.tamper(from, message)
	}
	for _, peer := range n.validators {
		if peer.key != to || !n.joined(from, peer) {
			continue
		}
		for _, message := range messages {
			n.link(from, peer) <- parcel{message, time.Now().Add(time.Duration(n.delay.Load()))}
		}
	}
}

func (n *network) joined(a, b *validator) bool {
	return a.key != b.key && (n.cut == nil || !n.cut(a, b) && !n.cut(b, a))
}

func (n *network) link(from, to *validator) chan parcel {
	ends := [2]*validator{from, to}
	if n.links[ends] == nil {
		link := make(chan parcel, linkMessages)
		n.links[ends] = link
		n.carriers.Go(func() {
			for parcel := range link {
				time.Sleep(time.Until(parcel.due))
				to.ifRunning(func(engine order.Engine) { engine.Receive(from.key, parcel.message) })
			}
		})
	}
	return n.links[ends]
}

// partition cuts the links for which cut holds either way round, and restores the rest. Nil restores all.
func (n *network) partition(cut func(a, b *validator) bool) {
	n.mu.Lock()
	n.cut = cut
	n.mu.Unlock()
	for _, v := range n.all() {
		n.announce(v)
	}
}

// announce reports a fresh link at both ends of each link of a validator.
func (n *network) announce(v *validator) {
	for _, peer := range n.all() {
		n.mu.Lock()
		joined := n.joined(v, peer)
		n.mu.Unlock()
		if joined && peer.running() {
			peer.ifRunning(func(engine order.Engine) { engine.Connected(v.key) })
			v.ifRunning(func(engine order.Engine) { engine.Connected(peer.key) })
		}
	}
}

func (n *network) setTamper(tamper func(from *validator, message []byte) [][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.tamper = tamper
}

func (n *network) setWatch(watch func(from *validator, to order.NodeKey)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.watch = watch
}

func (n *network) add(v *validator) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.validators = append(n.validators, v)
}

func (n *network) all() []*validator {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.validators
}

func (n *network) close() {
	for _, link := range n.links {
		close(link)
	}
	n.carriers.Wait()
}
