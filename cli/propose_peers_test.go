package cli

import (
	"crypto/sha256"
	"fmt"
	"strings"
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
	heard := append(opinions{standingOf("founder", &wire.PeerState{Ledger: "sound"})}, joining.named[1:]...)
	if err := joining.registerOthers(proposal, heard); err != nil || proposal.GetExpulsion() != "founder" {
		t.Errorf("got %v, and %v", proposal, err)
	}
	proposal = &wire.Proposal{Change: &wire.Proposal_Activation{Activation: &wire.Activation{}}}
	for range 2 {
		if err := joining.joinExpulsions(proposal, heard); err != nil || len(proposal.Parts()) != 2 {
			t.Errorf("its first contract goes with %v, and %v", proposal, err)
		}
	}
	if joining.joinExpulsions(&wire.Proposal{Change: &wire.Proposal_Cut{}}, heard) == nil {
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
	if parts, err := joining.expelShunned(joining.named[1:], nil); err != nil || len(parts) != 1 ||
		parts[0].GetExpulsion() != "outcast" {
		t.Errorf("got %v, and %v", parts, err)
	}
}

// viewOf is a ledger's state with some peers, of which those that begin with a minus are expelled.
func viewOf(ledger string, peers ...string) standing {
	view := standingOf(ledger)
	for _, peer := range peers {
		name, expelled := strings.CutPrefix(peer, "-")
		view.Peers = append(view.Peers, &wire.PeerState{Ledger: name, Expelled: expelled})
	}
	view.Format, view.Limits = limits.Format, limits.WithDefaults(nil)
	return view
}

func TestAFirstProposalGuessesNothingAboutFounders(t *testing.T) {
	a, b, bad := viewOf("a", "b", "-bad"), viewOf("b", "a", "-bad"), viewOf("bad", "-a", "b")
	for name, c := range map[string]struct {
		heard           opinions
		chosen, refusal string
	}{
		"only the two that have expelled each other answer": {heard: opinions{a, bad}, refusal: "b does not answer"},
		"none answers":             {refusal: "would trust every founder"},
		"only the outcast answers": {heard: opinions{bad}, refusal: "does not answer"},
		"the third takes no side":  {heard: opinions{a, viewOf("b", "a", "bad"), bad}, refusal: "must choose"},
		"operators take a side":    {heard: opinions{a, viewOf("b", "a", "bad"), bad}, chosen: "bad"},
		"the outcast is gone":      {heard: opinions{a, b}},
	} {
		proposal := &wire.Proposal{Change: &wire.Proposal_Activation{Activation: &wire.Activation{}}}
		if c.chosen != "" {
			proposal.Change = &wire.Proposal_Expulsion{Expulsion: c.chosen}
		}
		err := viewOf("new", "a", "b", "bad").joinExpulsions(proposal, c.heard)
		var expelled string
		for _, part := range proposal.Parts() {
			expelled += part.GetExpulsion()
		}
		if c.refusal == "" && (err != nil || expelled != "bad") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("if %s, it expels %q, with %v", name, expelled, err)
		}
	}
}

func TestASilentFounderHoldsUpOnlyAProposalThatChangesWhomALedgerDealsWith(t *testing.T) {
	for name, c := range map[string]struct {
		a, silent *wire.PeerState
		ofA       string
		waits     bool
	}{
		"it deals with both":           {&wire.PeerState{Received: 1}, &wire.PeerState{HeardBefore: true}, "d", false},
		"it refuses the one that's up": {&wire.PeerState{Received: 1, Unvouched: true}, &wire.PeerState{Received: 1}, "d", true},
		"it is still joining":          {&wire.PeerState{Received: 1}, &wire.PeerState{}, "d", true},
		"it would expel on one's word": {&wire.PeerState{Received: 1}, &wire.PeerState{Received: 1}, "-d", true},
	} {
		c.a.Ledger, c.silent.Ledger = "a", "d"
		removal := &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "bob"}}}
		err := standingOf("new", c.a, c.silent).joinExpulsions(removal, opinions{viewOf("a", c.ofA)})
		if (err != nil) != c.waits || len(removal.Parts()) != 1 {
			t.Errorf("if %s, it has %v, and %v", name, removal, err)
		}
	}
}

func TestAFirstProposalThatNoFounderAnswersForTrustsNoOutcast(t *testing.T) {
	a, b, bad := viewOf("a", "b", "-bad"), viewOf("b", "a", "-bad"), viewOf("bad", "a", "b")
	for name, c := range map[string]struct {
		heard, listed     opinions
		trusted, expelled string
	}{
		"none answers":             {},
		"only the outcast answers": {heard: opinions{bad}},
		"one is listed":            {heard: opinions{a, bad}, listed: opinions{a}, trusted: "a"},
		"all answer":               {heard: opinions{a, b, bad}, trusted: "ab", expelled: "bad"},
		"all are listed":           {heard: opinions{a, b, bad}, listed: opinions{a, b, bad}, trusted: "ab", expelled: "bad"},
	} {
		joining, proposal := viewOf("new", "a", "b", "bad"), new(wire.Proposal)
		joining.named, joining.session = c.listed, new(session)
		for _, founder := range joining.Peers {
			founder.Unvouched = true
		}
		err := joining.registerOthers(proposal, c.heard)
		var trusted, expelled string
		for _, part := range proposal.Parts() {
			trusted, expelled = trusted+part.GetTrust(), expelled+part.GetExpulsion()
		}
		if trusted != c.trusted || expelled != c.expelled || (err != nil) != (trusted == "") {
			t.Errorf("if %s, it has %v, and %v", name, proposal, err)
		}
	}
}

func TestANewLedgerOfFormatSixThatNotEveryFounderVouchesForGetsAProposal(t *testing.T) {
	a, b, old := viewOf("a", "b"), viewOf("b", "a"), viewOf("b", "a")
	old.Format = 5
	for name, named := range map[string][]standing{"all": {a, b}, "one": {a}, "one of format 5": {a, old}} {
		joining, proposal := viewOf("new", "a", "b"), new(wire.Proposal)
		joining.named, joining.Format = named, 6
		if err := joining.registerOthers(proposal, opinions{a, b}); (proposal.GetLimits() == nil) != (name == "all") {
			t.Errorf("with %s, it has %v, and %v", name, proposal, err)
		}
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
