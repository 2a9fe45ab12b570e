//go:build unix

package cost

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/agenda"
	"harbourline.example/calltree/internal/testing/fleet"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// A flood lasts for long enough that the credit which its sender has saved up is the smaller part of what it spends.
const floodLasts = 300 * time.Millisecond

// routes are who floods whom. Seat 0 leads.
var routes = []struct {
	name, ledger     string
	seat, victimSeat int
}{
	{"a follower to its leader", "a", 3, 0}, {"a leader to a follower", "a", 0, 3}, {"a follower to another", "a", 4, 3},
	{"another ledger to the leader", "b", 0, 0}, {"another ledger to a follower", "b", 0, 3},
}

// pricedKeys adds up what real checks would take in place of the stand-ins.
type pricedKeys struct {
	fleet.Keys
	price *budget.Cost
}

func (k pricedKeys) Signatures(claims []identity.Claim) []bool {
	*k.price += budget.Cost(len(claims)) * budget.Signature
	return k.Keys.Signatures(claims)
}

func (k pricedKeys) Certificates(claims []certify.Claim) []bool {
	*k.price += budget.Cost(len(claims)) * budget.Certificate
	return k.Keys.Certificates(claims)
}

// newFleet returns two ledgers of whole validators. Their rules are left to the simulator.
func newFleet(keys fleet.Keys) *fleet.Fleet {
	ledgers, config := newLedgers(planned{new(int)})[:2], fleet.Config{
		Rand: rand.New(rand.NewPCG(1, 0)), Agenda: new(agenda.Agenda), Keys: keys,
		Violate: func(fleet.Rule, string, ...any) {}, Tally: map[string]int{},
	}
	for _, l := range ledgers {
		config.Ledgers = append(config.Ledgers, l.Config)
	}
	config.Execute = func(name string, _ []byte, block *ledger.Block) *ledger.Result {
		result, err := ledgers[name[0]-'a'].Ledger.Execute(block)
		check(err)
		return result
	}
	return fleet.New(config)
}

// trade gives the logs some large blocks, and the streams some batches.
func trade(f *fleet.Fleet) {
	const rounds, calls, padding, pause = 4, 4, 60_000, 100 * time.Millisecond
	w, noise := &world{nowMs: testbed.StartMs}, rand.NewChaCha8([32]byte{})
	for range rounds {
		payload := new(wire.Payload)
		for _, call := range w.newCalls(calls, func(int) []byte {
			args := make([]byte, padding)
			_, _ = noise.Read(args) // It never fails.
			copy(args, plan{Waits: true}.encoded())
			return args
		}) {
			payload.Calls = append(payload.Calls, testbed.SignCall(call, 1))
		}
		f.Submit("a", payload)
		for until := f.Now() + pause; f.Now() < until; {
			f.Next()()
		}
	}
}

// forgeGene returns real messages, or forgeries of one. A field that is repeated or long may be added to each.
func forgeGene(siege *fleet.Siege, g gene, channel mesh.Channel) (messages []mesh.Message, what string) {
	random := rand.New(rand.NewPCG(uint64(binary.LittleEndian.Uint16(g[2:])), 0))
	age, variants, changes := max(int(g[4])-128, 0), pick(g[1], []int{1, 16, 16, 16}), pick(g[1]>>2, []int{0, 0, 1, 3})
	what = fmt.Sprintf("channel %d, age %d, %d variants with %d changes", channel, age, variants, changes)
	var field []byte
	if g[1] >= 192 {
		var words string
		field, words = encodeGene(g, fleet.Messages[channel].ProtoReflect().Descriptor(), min(messageBytes, channel.Limit()/2))
		what += ", and " + words
	}
	for _, encoded := range siege.Forge(random, channel, age, variants, changes) {
		messages = append(messages, mesh.Message{Channel: channel, Bytes: append(encoded, field...)})
	}
	return messages, what
}

// handlers floods one whole validator, through its door, from another. All that the victim does meanwhile is set against the
// sender's share of that time, which is the most that the sender can have been charged and the least if it kept the door busy.
func handlers(in input) cost {
	runtime.LockOSThread() // The fleet's coroutines then run on this thread too.
	defer runtime.UnlockOSThread()
	keys, route := pricedKeys{fleet.Cheap(), new(budget.Cost)}, pick(in[0][0]>>4, routes)
	f := newFleet(keys)
	defer f.Close()
	siege := f.Besiege(route.ledger, route.seat, route.victimSeat)
	trade(f)
	channels := append(slices.Sorted(maps.Keys(fleet.Messages)), mesh.Order, mesh.Order, mesh.Relay)
	if route.ledger != "a" {
		channels = []mesh.Channel{mesh.Relay}
	}
	var messages []mesh.Message
	what := route.name
	for _, g := range in[:min(len(in), 1+int(in[0][0]>>3&1))] {
		forged, words := forgeGene(siege, g, pick(g[0], channels))
		messages, what = append(messages, forged...), what+"; "+words
	}
	var took work
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	read := func() work {
		metrics.Read(allocated)
		return work{cpu: threadTime() + time.Duration(*keys.price), allocated: allocated[0].Value.Uint64()}
	}
	siege.Flood(messages, floodLasts, func(event func() bool) bool {
		if before := read(); event() {
			after := read()
			took.add(work{cpu: after.cpu - before.cpu, allocated: after.allocated - before.allocated})
		}
		return took.cpu < patience
	})
	// A budget is in time, so the standard mix stands for work that is charged exactly the time that it takes.
	yardstick := standard().blocks
	took.charged, yardstick.charged = int(floodLasts/time.Duration(siege.Share())), int(yardstick.cpu)
	c := took.against(yardstick)
	c.what = what
	return c
}
