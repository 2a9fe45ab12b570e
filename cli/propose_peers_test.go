package cli

import (
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func standingOf(ledger string, peers ...*wire.PeerState) standing {
	return standing{Inspection: &wire.Inspection{Ledger: ledger, Validators: &wire.ValidatorSet{Ledger: ledger}, Peers: peers}}
}

func TestANewLedgerExpelsThoseThatTheOthersHave(t *testing.T) {
	joining := standingOf("new", &wire.PeerState{Ledger: "sound"}, &wire.PeerState{Ledger: "founder"})
	joining.named = []standing{
		joining,
		standingOf("sound", &wire.PeerState{Ledger: "founder", Expelled: true}, &wire.PeerState{Ledger: "later", Expelled: true}),
		standingOf("later", &wire.PeerState{Ledger: "sound"}, &wire.PeerState{Ledger: "founder"}),
	}
	proposal := new(wire.Proposal)
	if err := joining.registerOthers(proposal); err != nil || proposal.GetExpulsion() != "founder" {
		t.Errorf("got %v, and %v", proposal, err)
	}
	proposal = &wire.Proposal{Change: &wire.Proposal_Activation{Activation: &wire.Activation{}}}
	for range 2 {
		if err := joining.joinExpulsions(proposal); err != nil || len(proposal.Parts()) != 2 {
			t.Errorf("its first contract goes with %v, and %v", proposal, err)
		}
	}
	if joining.joinExpulsions(&wire.Proposal{Change: &wire.Proposal_Cut{}}) == nil {
		t.Error("its first proposal may leave the founder trusted")
	}
}

func TestANewLedgerExpelsNobodyOnAnOutcastsWord(t *testing.T) {
	joining := standingOf("new", &wire.PeerState{Ledger: "a"}, &wire.PeerState{Ledger: "b"}, &wire.PeerState{Ledger: "outcast"})
	joining.named = []standing{
		joining,
		standingOf("a", &wire.PeerState{Ledger: "b"}, &wire.PeerState{Ledger: "outcast", Expelled: true}),
		standingOf("b", &wire.PeerState{Ledger: "a"}, &wire.PeerState{Ledger: "outcast", Expelled: true}),
		standingOf("outcast", &wire.PeerState{Ledger: "a", Expelled: true}, &wire.PeerState{Ledger: "b"}),
	}
	if parts := joining.expelShunned(); len(parts) != 1 || parts[0].GetExpulsion() != "outcast" {
		t.Errorf("got %v", parts)
	}
}

func TestOnlyARegistrationThatWasMadeIsRepeatedAfterACut(t *testing.T) {
	file, _ := protojson.Marshal(&wire.Checkpoint{Version: limits.Version, Consortium: make([]byte, sha256.Size)})
	trust, err := receipt.FromCheckpoint(file)
	if err != nil || trust.AddLedger(certifytest.New("forgotten", wire.Scheme_SCHEME_ED25519).Set) != nil {
		t.Fatal("no trust:", err)
	}
	s := &session{Client: client.New(client.Config{Trust: trust})}
	defer s.Close()
	forgotten := standingOf("forgotten", &wire.PeerState{Ledger: "a", Received: 1})
	stranger, recovered := standingOf("stranger", &wire.PeerState{Ledger: "a"}), standingOf("a")
	forgotten.session, stranger.session = s, s
	recovered.named = []standing{recovered, forgotten, stranger}
	if lost := recovered.lostRegistrations(); len(lost) != 1 || lost[0].GetPeer().GetLedger() != "forgotten" {
		t.Errorf("got %v", lost)
	}
	forgotten.Peers[0] = &wire.PeerState{Ledger: "a", HeardBefore: true}
	if lost := recovered.lostRegistrations(); len(lost) != 1 {
		t.Errorf("once their streams have restarted, got %v", lost)
	}
}
