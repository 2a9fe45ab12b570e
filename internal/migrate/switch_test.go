package migrate_test

import (
	"crypto"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/migrate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// fanOut's one method starts as many calls to b as it may.
type fanOut struct{}

func (f fanOut) Method(string) contract.Handler { return f }
func (fanOut) MayRead(string, string) bool      { return true }
func (fanOut) Allows(contract.Host) bool        { return true }

func (fanOut) Run(host contract.Host, _ []byte) []byte {
	for range limits.FanOut {
		host.Start("b/s.run", []byte("{}"))
	}
	return []byte("{}")
}

// oldRoot is ledger a in format 1, with trees that wait for b. That one is in the present format.
type oldRoot struct {
	*migrate.Ledger
	t       *testing.T
	ledgers []*testbed.Ledger
	signers []string
}

func newOldRoot(t *testing.T, trees int) *oldRoot {
	a := &oldRoot{t: t}
	var keys []crypto.Signer
	for n := range limits.Signers {
		name := fmt.Sprintf("clearing-member-number-%02d", n)
		a.signers, keys = append(a.signers, name), append(keys, testbed.KeyOf(name))
	}
	contracts := []contract.Definition{{Name: "s", Version: 1, Program: fanOut{}}}
	var err error
	a.ledgers, err = testbed.New(testbed.Config{
		Members: a.signers, Ledgers: []testbed.LedgerConfig{
			{Name: "a", Format: 4, Contracts: contracts}, {Name: "b", Format: 4, Contracts: contracts},
		},
	})
	must(t, err)
	config := a.ledgers[0].Config
	config.Genesis.Version = limits.FirstVersion
	a.Ledger, err = migrate.Open(config, nil)
	must(t, err)
	old := &wire.Payload{Version: limits.FirstVersion}
	for n := range trees {
		signed, err := request.SignCall(&wire.Call{
			Version: limits.FirstVersion, Consortium: testbed.Consortium, Method: "a/s.run", Args: []byte("{}"),
			Signers: a.signers, Id: fmt.Sprint("deal", n), ExpiresMs: testbed.StartMs + 60_000,
		}, 1, keys...)
		must(t, err)
		old.Calls = append(old.Calls, signed)
	}
	a.execute(old)
	return a
}

// execute adds readings of the payload's format.
func (a *oldRoot) execute(payload *wire.Payload) *ledger.Result {
	height, timeMs := a.View().Height, int64(testbed.StartMs)
	numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), uint64(timeMs))
	for _, validator := range a.View().Validators.Validators {
		digest := identity.Hash(fmt.Sprintf("calltree/v%d/reading", payload.Version), testbed.Consortium, []byte("a"), numbers)
		signature, err := identity.Sign(testbed.Key(validator.NodeKey), digest)
		must(a.t, err)
		payload.Readings = append(payload.Readings, &wire.Reading{Height: height, TimeMs: timeMs, Signature: signature})
	}
	encoded := testbed.Encode(payload)
	result, err := a.Execute(encoded, ledger.Decode(testbed.Consortium, "a", encoded, a.ledgers[0].Config.Verifier))
	must(a.t, err)
	return result
}

// A tree of format 1 has no fingerprints, and the block that switches takes deliveries before it gives such trees up.
func TestAFailureOfAnyCauseEndsATreeOfFormatOneAtTheSwitch(t *testing.T) {
	for _, cause := range []reason.Cause{reason.OtherKey, reason.KeyChanging, reason.NotAMember, reason.NoContract} {
		a, sent := newOldRoot(t, 1), new(ledgerpb.Batch)
		must(t, sent.UnmarshalVT(a.Outbox()[0].Bytes))
		fault := &wire.Fault{Code: contract.Unauthorized, Ledger: "b", Cause: string(cause), Details: []string{a.signers[1], "b"}}
		failures := []*ledgerpb.Failure{{Root: "a", Serial: sent.Calls[0].Tree.Serial, Fault: fault}}
		delivery := a.ledgers[0].Forged("b", [][]byte{testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Failures: failures})})
		result := a.execute(&wire.Payload{Version: limits.SharedFormat, Deliveries: []*wire.Delivery{delivery}})
		if a.View().Peers["b"].Received != 1 || result.Leaves[0].GetOutcome().GetStatus() != wire.Status_STATUS_REFUSED {
			t.Errorf("%s gave %v", cause, result.Leaves[0].Leaf)
		}
	}
}

// Format 1 did not count a call's signers towards its batch, and delivered batches of up to 3 MiB. One of those is still
// unconsumed at the upgrade. All that follows it in the stream waits for it, and so do the commits that are sent again.
func TestALargeBatchOfFormatOneIsStillDelivered(t *testing.T) {
	a := newOldRoot(t, 50)
	latest := a.execute(&wire.Payload{Version: limits.SharedFormat})

	head := slices.IndexFunc(latest.Leaves, func(leaf ledger.Leaf) bool { return leaf.GetStreamHead() != nil })
	delivery := &wire.Delivery{
		Certificate: testbed.Certify(a.View().Validators, testbed.Quorum, latest.HeaderBytes), Head: latest.Proof(head), First: 1,
	}
	for _, batch := range a.Outbox() {
		delivery.Batches = append(delivery.Batches, batch.Bytes)
	}
	if _, err := stream.Prove(delivery, testbed.Consortium, "b"); err != nil {
		t.Errorf("a's first batch has %d bytes, and b will never take it: %v", len(delivery.Batches[0]), err)
	}
	b := a.ledgers[1]
	_, err := b.Execute(&wire.Payload{Readings: b.Readings(testbed.StartMs), Deliveries: []*wire.Delivery{delivery}})
	if must(t, err); b.Received("a") != uint64(len(delivery.Batches)) {
		t.Errorf("b has consumed %d of %d batches", b.Received("a"), len(delivery.Batches))
	}
}
