package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// spoil damages some of a payload's calls and one of its deliveries, and returns the calls that are still whole.
func spoil(random *rand.Rand, payload *wire.Payload) (whole [][]byte) {
	for i, call := range payload.Calls {
		if random.IntN(10) == 0 {
			payload.Calls[i] = call[:oneOf(random, 3, len(call)-1)]
		} else {
			whole = append(whole, call)
		}
	}
	spoiled := random.IntN(len(payload.Deliveries))
	payload.Deliveries[spoiled] = proto.CloneOf(payload.Deliveries[spoiled])
	payload.Deliveries[spoiled].First++
	return whole
}

func TestDecodingSideBySideGivesTheSameBlock(t *testing.T) {
	for seed := range 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			crew := testbed.Crew{Size: 3}
			if seed%2 == 0 {
				crew.Shuffle = rand.NewPCG(uint64(seed), 1)
			}
			g := newThrong(t, 10*seed, crew)
			for _, name := range []string{"b", "c"} {
				g.block(g.ledger(name), g.payload(name, 50))
			}
			a, payload := g.ledger("a"), g.payload("a", 300)
			payload.Deliveries = a.Undelivered(g.ledgers)
			require.Len(t, payload.Deliveries, 2)
			whole, sound := payload.Calls, 2
			if seed > 1 {
				whole, sound = spoil(g.Rand, payload), 1
			}
			payload.Version = a.View().Format
			encoded := testbed.Encode(payload)

			var jobs atomic.Int64
			var early []certify.Claim
			got := ledger.Decode(testbed.Consortium, "a", bytes.Clone(encoded), ledger.SideBySide{
				Verifier: a.Config.Verifier,
				Spread: func(count int, do func(int)) {
					jobs.Add(int64(count))
					crew.Spread(crew.Size, count, func(_, job int) { do(job) })
				},
				Unpacked: func(b *ledger.Block) { early = b.Claims(a.View()) },
			})
			require.Greater(t, jobs.Load(), int64(8))
			require.Len(t, early, sound)
			require.Equal(t, sound == 1, got.Forged)
			require.Len(t, got.Calls, len(whole))
			for i, call := range got.Calls {
				require.Equal(t, whole[i], call.Raw)
			}
			want := ledger.Decode(testbed.Consortium, "a", encoded, a.Config.Verifier)
			require.Equal(t, want.Mark(), got.Mark())
			require.Len(t, got.Queries, len(want.Queries))
		})
	}
}
