package validator_test

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// distantCluster starts seven validators that are far apart. Every engine that one of them opens is shown to a function first.
func distantCluster(t *testing.T, meddle func(*order.Config), prepare ...func(*seated)) (c *cluster, subject *seated) {
	t.Parallel()
	c = newCluster(t, "simplex")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	proxy := faultproxy.Serve(listener)
	t.Cleanup(proxy.Close)
	proxy.Delay(order.FarTrip, 0)
	for seat, v := range c.seats {
		v.Proxy = proxy.Address()
		proxy.Admit(v.Name, v.PeerListen, faultproxy.Place{Ledger: "main", Seat: seat})
	}
	subject = c.seats[3]
	for _, change := range prepare {
		change(subject)
	}
	subject.Engines = map[string]order.Factory{"simplex": func(config order.Config) (order.Engine, error) {
		meddle(&config)
		return simplex.New(config)
	}}
	c.start(c.seats...)
	c.ready(c.seats...)
	return c, subject
}

func TestValidatorGoesBackOnceFromABlockThatIsAbandoned(t *testing.T) {
	var starts atomic.Int32
	c, subject := distantCluster(t, func(config *order.Config) {
		starts.Add(1)
		anticipate := config.Anticipate
		config.Anticipate = func(block order.Anticipation) error {
			block.Payload, block.ID = []byte("a block that nobody else will see"), make([]byte, len(block.ID))
			return anticipate(block)
		}
	})
	c.until("it has gone back", func() bool { c.add(0); return starts.Load() > 1 })
	c.ready(subject)
	c.stop(c.seats[5:]...) // Every certificate now needs its share.
	for range 10 {
		c.add(0)
	}
	if starts.Load() != 2 {
		t.Errorf("it started %d times", starts.Load())
	}
}

// strandedCluster has a validator that has executed a block, and does not learn that it is final until it is released.
func strandedCluster(t *testing.T) (c *cluster, subject *seated, release func()) {
	var held atomic.Bool
	var calls atomic.Int64
	released := make(chan struct{})
	c, subject = distantCluster(t, func(config *order.Config) {
		anticipate := config.Anticipate
		config.Anticipate = func(block order.Anticipation) error {
			if !bytes.Contains(block.Payload, []byte("padding")) {
				return nil // If this one were abandoned, the validator would execute no other early.
			}
			before := calls.Load()
			err := anticipate(block)
			if calls.Load() > before && !held.Swap(true) { // A validator may decline to execute it.
				<-released
			}
			return err
		}
	}, func(v *seated) { v.Contracts = counterThat(1, func() { calls.Add(1) }) })
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	c.until("it follows the ledger", func() bool { return subject.health().Height > 3 })
	c.until("it has executed a call early", func() bool { c.add(0); return held.Load() })
	return c, subject, release
}

func TestValidatorIsBackedUpWhileItsLastBlockIsNotFinal(t *testing.T) {
	c, subject, release := strandedCluster(t)
	if _, err := validator.Backup(c.ctx, subject.Config, io.Discard, 0); err != nil {
		t.Error(err)
	}
	release()
	c.stop(subject) // This waits for every reader of the state.
}

func TestStateIsNotExportedFromABlockThatIsNotFinal(t *testing.T) {
	c, _, release := strandedCluster(t)
	validators, err := c.client.Validators("main")
	c.must(err)
	export := func() error { return validators[3].Export(c.ctx, alice, func(string, []byte) error { return nil }) }
	if err := export(); err == nil || !strings.Contains(err.Error(), "not final") {
		t.Errorf("the export ended with %v", err)
	}
	if _, err := validators[3].Inspect(c.ctx, alice); err != nil {
		t.Errorf("an operator cannot look at it: %v", err)
	}
	release()
	c.must(export())
}

func TestDecreeIsNotExecutedBeforeItIsFinal(t *testing.T) {
	var starts, shown atomic.Int32
	c, _ := distantCluster(t, func(config *order.Config) {
		starts.Add(1)
		decree, err := request.SignDecree(&wire.Proposal{
			Version: limits.Version, Consortium: config.Consortium, Ledger: "main",
			Change: &wire.Proposal_Activation{Activation: &wire.Activation{Contract: &wire.ContractVersion{Name: "counter", Version: 1}}},
		}, config.Key)
		if err != nil {
			t.Error(err)
		}
		payload, _ := proto.Marshal(&wire.Payload{Version: limits.Format, Decrees: [][]byte{decree}})
		anticipate := config.Anticipate
		config.Anticipate = func(block order.Anticipation) error {
			shown.Add(1)
			block.Payload = payload
			return anticipate(block)
		}
	})
	c.until("it has been shown some", func() bool { c.add(0); return shown.Load() > 10 })
	if starts.Load() != 1 {
		t.Error("it executed the decree, and had to go back")
	}
}
