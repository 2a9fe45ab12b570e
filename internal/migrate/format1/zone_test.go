package format1

import (
	"testing"
	"time"

	"harbourline.example/calltree/identity"
	core "harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// zoneSpy notes the local zone when a block checks a signature, which is the zone that the block's contracts get too.
type zoneSpy struct {
	testbed.Verifier
	seen **time.Location
}

func (s zoneSpy) Signatures(claims []identity.Claim) []bool {
	*s.seen = time.Local
	return make([]bool, len(claims))
}

func TestABlockIsReplayedInTheHostsZoneAndNothingElseIs(t *testing.T) {
	own, usual := hostZone, time.Local
	t.Cleanup(func() { hostZone = own })
	hostZone = time.FixedZone("CET", 3600)

	var seen *time.Location
	signature := &wire.Signature{PublicKey: make([]byte, 32), Signature: make([]byte, 64)}
	founding := &wire.LedgerGenesis{Validators: &wire.ValidatorSet{Ledger: "cash"}}
	l, err := New(core.Config{Genesis: &wire.Genesis{}, Ledger: founding, Store: testbed.Store{}, Verifier: zoneSpy{seen: &seen}})
	if err == nil {
		_, err = l.Execute(testbed.Encode(&wire.Payload{Version: version, Readings: []*wire.Reading{{Signature: signature}}}))
	}
	if err != nil || seen != hostZone || time.Local != usual {
		t.Errorf("the block ran in %v, and left the zone %v: %v", seen, time.Local, err)
	}
}
