package prefetch_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/prefetch"
	"harbourline.example/calltree/wire"
)

type order struct {
	Buyer    string   `json:"buyer"`
	Currency string   `json:"currency"`
	Shelf    int      `json:"shelf"`
	Items    []string `json:"items"`
}

const records contract.Records[int] = ""

func buy(ctx contract.Context, o order) (int, error) {
	for _, key := range []string{
		"account/" + o.Buyer + "/" + o.Currency, "fees/" + o.Buyer + "/USD", fmt.Sprint("shelf", o.Shelf),
		"item/" + o.Items[0], "item/" + o.Items[1], "order/" + ctx.ID(),
	} {
		records.Peek(ctx, key)
	}
	return 0, nil
}

// disk counts the reads of a block that were and were not guessed, and the guesses that were not read.
type disk struct {
	testbed.Store
	latency, waited    time.Duration
	guessed            map[string]bool
	hits, misses, asks int
}

func (d *disk) Prefetch(keys []string) {
	for _, key := range keys {
		d.guessed[key] = true
	}
	d.asks += len(keys)
}

func (d *disk) Waited() time.Duration { return d.waited }

func (d *disk) Get(key string) []byte {
	if d.waited += d.latency; d.guessed[key] {
		d.hits++
	} else {
		d.misses++
	}
	return d.Store.Get(key)
}

// rebuyFrom is the block from which the orders call another method.
const rebuyFrom = 10

// shop runs blocks of random orders, and returns the disk's counts from one of them on.
func shop(t *testing.T, from int, latency time.Duration, spoil func(args string) string) *disk {
	program := contract.Native{Methods: map[string]contract.Handler{
		"buy": contract.Func(buy, contract.AnyMember), "rebuy": contract.Func(buy, contract.AnyMember),
	}}
	ledgers, err := testbed.New(testbed.Config{Members: []string{"alice"}, Ledgers: []testbed.LedgerConfig{
		{Name: "a", Contracts: []contract.Definition{{Name: "shop", Version: 1, Program: program}}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	now, d := time.UnixMilli(testbed.StartMs), &disk{Store: testbed.Store{}, latency: latency}
	reader, config := prefetch.New(d, func() time.Time { return now }), ledgers[0].Config
	config.Store, config.Sampled = d, reader.Sampled
	l, err := ledger.New(config)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for height := range 40 {
		if now, d.guessed = now.Add(100*time.Millisecond), map[string]bool{}; height == from {
			d.hits, d.misses, d.asks = 0, 0, 0
		}
		payload := &wire.Payload{Version: limits.Format, Readings: ledgers[0].Readings(now.UnixMilli())}
		method := "a/shop.buy"
		if height >= rebuyFrom {
			method = "a/shop.rebuy"
		}
		for range 60 {
			args := fmt.Sprintf(`{"buyer": "b:%d", "currency":%q,"shelf":%d,"items":["i%d","i%d"]}`,
				random.Uint32(), []string{"USD", "EUR"}[random.IntN(2)], random.IntN(1e6), random.Uint32(), random.Uint32())
			payload.Calls = append(payload.Calls, testbed.SignCall(&wire.Call{
				Id: fmt.Sprint(random.Uint32()), Signers: []string{"alice"}, Method: method, Args: []byte(spoil(args)),
				ExpiresMs: now.UnixMilli() + 1000,
			}, 1))
		}
		block := ledger.Decode(testbed.Consortium, "a", testbed.Encode(payload), testbed.Verifier{})
		reader.Block(block)
		if _, err := l.Execute(block); err != nil {
			t.Fatal(err)
		}
	}
	return d
}

func unspoilt(args string) string { return args }

func TestASlowDiskIsReadAheadWithLittleWaste(t *testing.T) {
	d := shop(t, 20, 200*time.Microsecond, unspoilt)
	if d.hits < 20*60*7 || d.misses > d.hits/20 || d.asks > d.hits+d.hits/10 {
		t.Errorf("%d guesses foresaw %d reads, and missed %d", d.asks, d.hits, d.misses)
	}
}

func TestReadingAheadBeginsWithinThreeBlocksOfALoad(t *testing.T) {
	if d := shop(t, 3, 200*time.Microsecond, unspoilt); d.misses > d.hits/20 {
		t.Errorf("the guesses foresaw %d reads, and missed %d", d.hits, d.misses)
	}
}

func TestANewMethodIsLearnedFromItsFirstBlock(t *testing.T) {
	if d := shop(t, rebuyFrom+1, 200*time.Microsecond, unspoilt); d.misses > d.hits/20 {
		t.Errorf("the guesses foresaw %d reads, and missed %d", d.hits, d.misses)
	}
}

func TestAQuickDiskIsLeftAlone(t *testing.T) {
	if d := shop(t, 20, 2*time.Microsecond, unspoilt); d.asks > 0 || d.misses == 0 {
		t.Errorf("%d guesses for %d reads", d.asks, d.hits+d.misses)
	}
}

func TestBadArgumentsDoNotSpoilTheGuessesForOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	d := shop(t, 20, 200*time.Microsecond, func(args string) string {
		bad := []string{
			args[:random.IntN(len(args))], `"`, `"":""`, strings.Repeat(`"buyer":1,`, 900), `{"buyer":"` + strings.Repeat("x", 3000),
		}
		if random.IntN(5) == 0 {
			return bad[random.IntN(len(bad))]
		}
		return args
	})
	if d.misses > d.hits/10 {
		t.Errorf("the guesses foresaw %d reads, and missed %d", d.hits, d.misses)
	}
}
