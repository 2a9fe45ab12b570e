package driver_test

import (
	"context"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// slowHost gives one result, which took long enough to be sealed behind the next block.
type slowHost struct {
	driver.Host
	result *ledger.Result
}

func (slowHost) Send(...mesh.Message)        {}
func (slowHost) Follow(mesh.Roster)          {}
func (slowHost) Decode([]byte, ledger.Verifier) *ledger.Block { return &ledger.Block{} }
func (slowHost) Prepare(*ledger.Block)       {}

func (h slowHost) Execute([]byte, *ledger.Block, time.Time) (*driver.Executed, error) {
	return &driver.Executed{Result: h.result, Work: time.Second}, nil
}

type idleEngine struct{ order.Engine }

func (idleEngine) Leader() int    { return 1 }
func (idleEngine) CaughtUp() bool { return true }
func (idleEngine) Wake()          {}
func (idleEngine) Complain()      {}

func TestASlowHandoverStillEndsTheEnginesEpoch(t *testing.T) {
	ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "cash"}}})
	if err != nil {
		t.Fatal(err)
	}
	l, newcomer := ledgers[0], testbed.Validator("newcomer")
	block := func(payload *wire.Payload) *ledger.Result {
		payload.Readings = append(payload.Readings, l.Readings(testbed.StartMs)...)
		result, err := l.Execute(payload)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	rotation := &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: 6, Newcomer: newcomer}}}
	before := block(&wire.Payload{Decrees: [][]byte{l.Decree(rotation)}}).View
	handover := block(&wire.Payload{Readings: []*wire.Reading{l.Reading(newcomer, testbed.StartMs)}})

	ctx, stop := context.WithCancelCause(t.Context())
	key := testbed.Key(before.Validators.GetValidators()[0].GetNodeKey())
	d, err := driver.New(ctx, stop, driver.Config{
		Host: slowHost{result: handover}, View: before,
		Path: blockpath.Config{
			Consortium: testbed.Consortium, Self: mesh.Key(key), Keys: certify.Keys{Node: key}, Verifier: testbed.Verifier{},
			Archived: func(uint64, int) []*wire.Certificate { return nil }, Clock: time.Now,
			Validators: func(string) *wire.ValidatorSet { return before.Validators }, RoundTrip: func(mesh.Key) time.Duration { return 0 },
		},
		NewEngine: func(order.Config) (order.Engine, error) { return idleEngine{}, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	if next, err := d.Deliver(order.Block{Height: handover.View.Height}); err != nil || next.GetEpoch() != 1 {
		t.Fatalf("the engine was told to go on with %v: %v", next, err)
	}
}
