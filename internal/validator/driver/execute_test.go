package driver_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// slowHost gives one result, which took long enough to be sealed behind the next block.
type slowHost struct {
	driver.Host
	result *ledger.Result
}

func (*slowHost) Send(...mesh.Message)                         {}
func (*slowHost) Follow(mesh.Roster)                           {}
func (*slowHost) Decode([]byte, ledger.Verifier) *ledger.Block { return &ledger.Block{} }
func (*slowHost) Final(*driver.Executed)                       {}
func (*slowHost) SyncPublished() func() error                  { return func() error { return nil } }
func (*slowHost) Prepare(*ledger.Block)                        {}

func (h *slowHost) Execute([]byte, *ledger.Block, time.Time) (*driver.Executed, error) {
	return &driver.Executed{Result: h.result, Work: time.Second}, nil
}

type idleEngine struct{ order.Engine }

func (idleEngine) Leader() int           { return 1 }
func (idleEngine) CaughtUp() bool        { return true }
func (idleEngine) Record([]order.Signed) {}
func (idleEngine) Wake()                 {}
func (idleEngine) Complain()             {}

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

	d := newDriver(t, &slowHost{result: handover}, before)
	if next, err := d.Deliver(order.Block{Height: handover.View.Height}); err != nil || next.GetEpoch() != 1 {
		t.Fatalf("the engine was told to go on with %v: %v", next, err)
	}
}

func newDriver(t *testing.T, host driver.Host, view *ledger.View) *driver.Driver {
	ctx, stop := context.WithCancelCause(t.Context())
	d, err := driver.New(ctx, stop, configOf(host, view))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func configOf(host driver.Host, view *ledger.View) driver.Config {
	key := testbed.Key(view.Validators.GetValidators()[0].GetNodeKey())
	return driver.Config{
		Host: host, View: view,
		Path: blockpath.Config{
			Consortium: testbed.Consortium, Self: mesh.Key(key), Keys: certify.Keys{Node: key}, Verifier: testbed.Verifier{},
			Archived: func(uint64, int) ([]*wire.Certificate, int) { return nil, 0 }, Clock: time.Now,
			Validators: func(string) *wire.ValidatorSet { return view.Validators }, RoundTrip: func(mesh.Key) time.Duration { return 0 },
		},
		NewEngine: func(order.Config) (order.Engine, error) { return idleEngine{}, nil },
	}
}

// watchingHost notes whether a block's checks are put off.
type watchingHost struct {
	slowHost
	putOff *bool
}

func (h *watchingHost) Decode(payload []byte, verifier ledger.Verifier) *ledger.Block {
	block := ledger.Decode(testbed.Consortium, "cash", payload, verifier)
	*h.putOff = *h.putOff || block.Unchecked
	return block
}

func TestOnlyATrueCertificatePutsOffTheChecksOfTheNextBlock(t *testing.T) {
	for signers, want := range map[uint32]bool{testbed.Quorum: true, 1: false} {
		ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "cash"}}})
		if err != nil {
			t.Fatal(err)
		}
		l, putOff := ledgers[0], false
		host := &watchingHost{putOff: &putOff}
		d, set := newDriver(t, host, l.View()), l.View().Validators
		for n := range 2 {
			payload := &wire.Payload{Version: limits.Format, Readings: l.Readings(testbed.StartMs)}
			if host.result, err = l.Execute(payload); err != nil {
				t.Fatal(err)
			}
			share := &nodepb.Share{Height: l.View().Height, Certificate: testbed.Certify(set, signers, host.result.HeaderBytes)}
			if notice, _ := proto.Marshal(&nodepb.Notice{Shares: []*nodepb.Share{share}}); n == 0 {
				d.Receive(mesh.Peer{Key: mesh.Key(set.GetValidators()[6].GetNodeKey()), Ledger: "cash"}, mesh.Shares, notice)
			}
			encoded, _ := proto.Marshal(payload)
			if _, err := d.Deliver(order.Block{Height: share.Height, Payload: encoded}); err != nil {
				t.Fatal(err)
			}
		}
		if putOff != want {
			t.Errorf("after a certificate by seats %b, checks were put off: %v", signers, putOff)
		}
	}
}

// countingHost counts the payloads that it decodes.
type countingHost struct {
	slowHost
	decoded  *atomic.Int32
	prepared chan struct{}
}

func (h *countingHost) Decode([]byte, ledger.Verifier) *ledger.Block {
	h.decoded.Add(1)
	return &ledger.Block{}
}

func (h *countingHost) Prepare(*ledger.Block) { h.prepared <- struct{}{} }

func TestAValidatorAsFarBehindAsItMayVoteDecodesEachBlockOnce(t *testing.T) {
	const behind = 12
	ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "cash"}}})
	if err != nil {
		t.Fatal(err)
	}
	l := ledgers[0]
	host := &countingHost{decoded: new(atomic.Int32), prepared: make(chan struct{}, 2*behind)}
	d := newDriver(t, host, l.View())
	for n := range byte(behind) {
		d.Preview([]byte{n})
		<-host.prepared
	}
	for n := range byte(behind) {
		if host.result, err = l.Execute(&wire.Payload{Readings: l.Readings(testbed.StartMs)}); err != nil {
			t.Fatal(err)
		}
		if _, err := d.Deliver(order.Block{Height: l.View().Height, Payload: []byte{n}}); err != nil {
			t.Fatal(err)
		}
	}
	if got := host.decoded.Load(); got != behind {
		t.Errorf("%d blocks were decoded %d times", behind, got)
	}
}

// The race detector checks this test too.
func TestABlockMayBeSealedByAnInspectionWhileItIsDelivered(t *testing.T) {
	ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "cash"}}})
	if err != nil {
		t.Fatal(err)
	}
	l, host := ledgers[0], &slowHost{}
	d := newDriver(t, host, l.View())
	payload := testbed.Encode(&wire.Payload{Version: limits.Format, Readings: l.Readings(testbed.StartMs)})
	if host.result, err = l.Run(ledger.Decode(testbed.Consortium, "cash", payload, testbed.Verifier{})); err != nil {
		t.Fatal(err)
	}
	inspected := make(chan *wire.Inspection)
	go func() { inspected <- l.Inspect() }()
	if _, err := d.Deliver(order.Block{Height: 1}); err != nil {
		t.Fatal(err)
	}
	if shown := (<-inspected).StateDigest; len(shown) == 0 || !bytes.HasPrefix(host.result.Header.StateDigest, shown) {
		t.Errorf("the inspection shows the state %x, and the header has %x", shown, host.result.Header.StateDigest)
	}
}
