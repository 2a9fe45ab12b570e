package mesh

import (
	"strconv"
	"testing"
)

type counter chan struct{}

func (c counter) Receive(Peer, Channel, []byte) { c <- struct{}{} }
func (counter) Connected(Key)                   {}

// BenchmarkLoopback sends bursts of messages from one validator to another, over real sockets.
func BenchmarkLoopback(b *testing.B) {
	const burst = 16
	arrived := make(counter, burst)
	from, to := onLoopback(b, arrived)
	for _, size := range []int{200, 256 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			message := make([]byte, size)
			b.SetBytes(int64(burst * size))
			for b.Loop() {
				for range burst {
					from.Send(to.self, Order, message)
				}
				for range burst {
					<-arrived
				}
			}
		})
	}
}
