package archive_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// The busiest ledger makes about 6 MB of history a second at 10,000 deals a second.
const busyBlocks, busyBlockBytes, busyGap = 800, 200_000, 33 * time.Millisecond

// distantLink delays each message, and counts the bytes.
type distantLink struct {
	link
	delay  time.Duration
	flying *sync.WaitGroup
	mu     *sync.Mutex
	bytes  *int
}

func (l distantLink) Send(to order.NodeKey, message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	*l.bytes += len(message)
	l.flying.Go(func() {
		time.Sleep(l.delay)
		l.link.Send(to, message)
	})
}

// costlyChecker takes 1.5 ms for each block, which stands for all the work of checking it.
type costlyChecker struct{ *certify.Verifier }

func (c costlyChecker) Certificates(claims []certify.Claim) []bool {
	if len(claims) > 1 {
		time.Sleep(time.Duration(len(claims)) * 1500 * time.Microsecond)
	}
	return c.Verifier.Certificates(claims)
}

// busyHistory returns the folder of an archive whose last block is a handover, so that each block is anchored by later ones.
func busyHistory(t *testing.T) (dir string, c *certifytest.Chain) {
	dir, c = t.TempDir(), certifytest.NewChain(consortium, founders)
	a, err := archive.Open(dir, 0, 0)
	must(t, err)
	random := rand.NewChaCha8([32]byte{})
	for height := range busyBlocks {
		data := make([]byte, busyBlockBytes/2+int(random.Uint64()%busyBlockBytes))
		_, _ = random.Read(data[:len(data)/3]) // History shrinks to about a third.
		result := executed(true, event(data))
		if result.Header.TimeMs = int64(height+1) * busyGap.Milliseconds(); height < busyBlocks-1 {
			c.Append(result.Header)
		} else {
			c.HandOver(result.Header, founders.Rotate(0))
		}
		must(t, a.Append(archive.Block(result, c.Certificates[height])))
	}
	must(t, a.Close())
	return dir, c
}

func TestHistoryIsCopiedManyTimesAsFastAsItWasMade(t *testing.T) {
	dir, c := busyHistory(t)
	forge := func(p *nodepb.Past) *nodepb.Past {
		p.Run.Blocks[0].Leaves[0][100]++
		return p
	}
	silent := func(*nodepb.Past) *nodepb.Past { return &nodepb.Past{DiskFull: true} }
	for name, k := range map[string]struct {
		trip, crowding time.Duration
		lies           bool
		// spared is what faulty seats may cost, which is once in a minute.
		spared time.Duration
		speed  float64
	}{
		"near":            {trip: time.Millisecond, speed: 15},
		"far and crowded": {trip: 100 * time.Millisecond, crowding: 70 * time.Millisecond, speed: 7},
		"with two liars":  {trip: 100 * time.Millisecond, lies: true, spared: 5 * time.Second, speed: 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, sent := newNetwork(t), 0
				if n.chain = c; k.lies {
					n.tamper[3], n.tamper[4] = forge, silent
				}
				n.add(filled(t, dir, busyBlocks, busyBlocks, 0, nil), 1, 2, 3, 4, 5, 6)
				newcomer := n.add(filled(t, t.TempDir(), busyBlocks, busyBlocks, 0, nil), 0)
				newcomer.Peers = func() []order.NodeKey { return []order.NodeKey{{1}, {2}, {3}, {4}, {5}, {6}} }
				newcomer.Verifier, newcomer.Crowding = costlyChecker{certify.NewVerifier()}, func() time.Duration { return k.crowding }
				flying, mu := new(sync.WaitGroup), new(sync.Mutex)
				for key, member := range n.members {
					member.Network = distantLink{link{n, key}, k.trip / 2, flying, mu, &sent}
				}
				took := copyAll(t, newcomer)
				flying.Wait()
				speed := float64(busyBlocks*busyGap) / float64(max(took-k.spared, 1))
				t.Logf("it took %v, which is %.1f times as fast, and %d MB", took, speed, sent/1e6)
				if speed < k.speed || !k.lies && sent > busyBlocks*busyBlockBytes*5/4 {
					t.Error("that is too slow, or too much")
				}
				next := uint64(1)
				must(t, newcomer.Archive.Read(1, func(b *nodepb.Archived) bool {
					if !proto.Equal(b.Certificate, c.Certificates[next-1]) {
						t.Fatalf("block %d is another", next)
					}
					next++
					return true
				}))
				if next != busyBlocks+1 {
					t.Errorf("it lacks block %d", next)
				}
			})
		})
	}
}

func copyAll(t *testing.T, backfill *archive.Backfill) (took time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	began, ended := time.Now(), make(chan error)
	go func() { ended <- backfill.Run(ctx) }()
	for !backfill.Holding().Whole && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	took = time.Since(began)
	cancel()
	must(t, <-ended)
	return took
}
