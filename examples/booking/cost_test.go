package booking

import (
	"fmt"
	"os"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// BenchmarkBook is what one replica of each ledger spends on a booking, with the contracts in either language.
func BenchmarkBook(b *testing.B) {
	b.Run("Go", func(b *testing.B) { bookMany(b, inGo) })
	b.Run("Starlark", func(b *testing.B) {
		programs := map[string]contract.Program{}
		for name := range inGo {
			source, err := os.ReadFile(name + ".star")
			if err == nil {
				programs[name], err = script.Compile(name, string(source))
			}
			if err != nil {
				b.Fatal(err)
			}
		}
		bookMany(b, programs)
	})
}

func bookMany(b *testing.B, programs map[string]contract.Program) {
	const perBlock = 100
	ledger := func(name, runs string, state map[string][]byte) testbed.LedgerConfig {
		definition := contract.Definition{Name: runs, Version: 1, Program: programs[runs]}
		return testbed.LedgerConfig{Name: name, Contracts: []contract.Definition{definition}, State: state}
	}
	plenty, price := []byte("1000000000"), []byte(`{"price":50}`)
	ledgers, err := testbed.New(testbed.Config{Members: []string{"alice"}, Ledgers: []testbed.LedgerConfig{
		ledger("agency", "trips", nil),
		ledger("hotel", "rooms", map[string][]byte{"rooms/free/may-1": plenty, "rooms/rate/may-1": price}),
		ledger("train", "seats", map[string][]byte{"seats/free/ic7": plenty, "seats/fare/ic7": price}),
	}})
	if err != nil {
		b.Fatal(err)
	}
	calls := make([][]byte, b.N)
	for i := range calls {
		calls[i] = testbed.SignCall(&wire.Call{
			Method: "agency/trips.book", Args: []byte(`{"night":"may-1","train":"ic7","budget":200}`),
			Signers: []string{"alice"}, Id: fmt.Sprint(i), ExpiresMs: testbed.StartMs + 3600_000,
		}, 1)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for now, applied := int64(testbed.StartMs), 0; applied < b.N; now++ {
		for _, l := range ledgers {
			payload := &wire.Payload{Readings: l.Readings(now), Deliveries: l.Undelivered(ledgers)}
			if l.Name == "agency" {
				n := min(perBlock, len(calls))
				payload.Calls, calls = calls[:n], calls[n:]
			}
			result, err := l.Execute(payload)
			if err != nil {
				b.Fatal(err)
			}
			for _, leaf := range result.Leaves {
				if fault := leaf.GetOutcome().GetFault(); fault != nil {
					b.Fatal(fault)
				} else if leaf.GetApplied() != nil {
					applied++
				}
			}
		}
	}
}

type priced struct {
	Price int64 `json:"price"`
}

type stay struct {
	Guest string `json:"guest"`
	Night string `json:"night"`
}

type ticket struct {
	Passenger string `json:"passenger"`
	Train     string `json:"train"`
}

type wish struct {
	Night  string `json:"night"`
	Train  string `json:"train"`
	Budget int64  `json:"budget"`
}

type booked struct {
	Night string `json:"night,omitempty"`
	Train string `json:"train,omitempty"`
	Price int64  `json:"price,omitempty"`
}

// inGo does what book and the two reserve methods do in Starlark.
var inGo = map[string]contract.Program{
	"trips": contract.Native{Methods: map[string]contract.Handler{"book": contract.Func(book, contract.AnyMember)}},
	"rooms": contract.Native{Methods: map[string]contract.Handler{"reserve": contract.Func(reserveRoom, byAgency)}},
	"seats": contract.Native{Methods: map[string]contract.Handler{"reserve": contract.Func(reserveSeat, byAgency)}},
}

var byAgency = contract.CalledBy("agency/trips")

func book(ctx contract.Context, w wish) (priced, error) {
	room := contract.Remote[stay, priced]("hotel/rooms.reserve").Start(ctx, stay{ctx.Submitter(), w.Night})
	seat := contract.Remote[ticket, priced]("train/seats.reserve").Start(ctx, ticket{ctx.Submitter(), w.Train})
	trip := booked{w.Night, w.Train, room.Wait().Price + seat.Wait().Price}
	if trip.Price > w.Budget {
		ctx.Reject("too_dear", "the trip costs %d", trip.Price)
	}
	contract.Records[booked]("trip/").Insert(ctx, ctx.Submitter()+"/"+ctx.ID(), trip)
	ctx.Emit("booked", trip)
	return priced{trip.Price}, nil
}

func reserveRoom(ctx contract.Context, s stay) (priced, error) {
	rate, open := contract.Records[priced]("rate/").Get(ctx, s.Night)
	if !open {
		ctx.Reject(contract.NotFound, "the hotel is closed on %s", s.Night)
	}
	contract.Balances("free/").Debit(ctx, s.Night, 1)
	contract.Records[booked]("stay/").Insert(ctx, s.Guest+"/"+ctx.ID(), booked{Night: s.Night})
	return rate, nil
}

func reserveSeat(ctx contract.Context, t ticket) (priced, error) {
	contract.Balances("free/").Debit(ctx, t.Train, 1)
	fare, onSale := contract.Records[priced]("fare/").Peek(ctx, t.Train)
	if !onSale {
		ctx.Reject(contract.NotFound, "train %s is not on sale yet", t.Train)
	}
	contract.Records[booked]("ticket/").Insert(ctx, t.Passenger+"/"+ctx.ID(), booked{Train: t.Train})
	return fare, nil
}
