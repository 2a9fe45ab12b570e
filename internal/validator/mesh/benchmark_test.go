package mesh

import (
	"net"
	"strconv"
	"testing"
)

type counter chan struct{}

func (c counter) Receive(Peer, Channel, []byte) { c <- struct{}{} }
func (counter) Connected(Key)                   {}

// BenchmarkLoopback sends bursts of messages from one validator to another, over real sockets.
func BenchmarkLoopback(b *testing.B) {
	const burst = 16
	cash, arrived := newHistory("cash", 0), make(counter, burst)
	cash.set(0).Validators = cash.set(0).Validators[:2]
	var listeners []net.Listener
	for _, v := range cash.set(0).Validators {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		listeners, v.PeerAddress = append(listeners, listener), listener.Addr().String()
	}
	var meshes []*Mesh
	for seat, listener := range listeners {
		config := cash.seat(0, seat)
		config.Listener = listener
		m, err := New(config)
		if err != nil {
			b.Fatal(err)
		}
		meshes = append(meshes, m)
		go func() { _ = m.Run(b.Context(), arrived) }()
	}
	for _, size := range []int{200, 256 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			message := make([]byte, size)
			b.SetBytes(int64(burst * size))
			for b.Loop() {
				for range burst {
					meshes[0].Send(meshes[1].self, Order, message)
				}
				for range burst {
					<-arrived
				}
			}
		})
	}
}
