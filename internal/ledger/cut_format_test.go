package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestALedgerOfFormat5JudgesACutAsItsReleaseDid(t *testing.T) {
	for want, w := range map[string]cutWorld{"the cut is malformed": newCutWorldOfFormatFive(t, nil), "": newCutWorld(t, nil)} {
		a := w.ledger("a")
		last := testbed.Encode(w.block(a, &wire.Payload{}).Header)
		file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{Uncertified: [][]byte{last}}))
		w.wantAnswer("b", &wire.Proposal{Change: &wire.Proposal_Cut{Cut: testbed.Encode(file)}}, want)
	}
}

// A peer of format 6 sends its proofs however long they are.
func TestARootOfFormat5PassesOverALongProofAsItsReleaseDid(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.submit(w.call("sale", "a", "call c [ put k 1 ]"))
	w.flow("a", "c")
	commit := &ledgerpb.Commit{
		Serial: w.ledger("c").Holds("", "")[0].Serial, Signers: []string{"alice"}, Id: "sale", Proof: make([]byte, 1201),
	}
	file, batch := must(a.CutInFormat5(kept, ledger.CutTerms{})), &ledgerpb.Batch{Version: limits.Version}
	w.block(a, &wire.Payload{})
	for _, step := range []*ledgerpb.Levelling{
		{Standing: &ledgerpb.Standing{}}, {Taken: &ledgerpb.Record{Commits: []*ledgerpb.Commit{commit}}}, {Done: &ledgerpb.Done{}},
	} {
		batch.Levelling = append(batch.Levelling, testbed.Encode(step))
	}
	w.block(a, &wire.Payload{Deliveries: []*wire.Delivery{a.Forged("b", [][]byte{testbed.Encode(batch)})}})
	w.accept(file, "c", "d")
	w.linger()
	w.wantSaleDroppedBy("a")
	w.expect(map[string]bool{"c": false}, "k")
}

func TestALedgerOfFormat5RefusesEvidenceWithACutsSitesAsItsReleaseDid(t *testing.T) {
	for refuses, w := range map[bool]cutWorld{true: newCutWorldOfFormatFive(t, nil), false: newCutWorld(t, nil)} {
		a, newcomer := w.ledger("a"), testbed.Validator("newcomer")
		sites := []*wire.Placement{{Validator: "newcomer", Site: "north"}}
		passedOver := must(must(a.Twin()).Cut(a.Checkpoint(), ledger.CutTerms{Sites: sites})).Handovers
		w.enact("a", rotation(0, newcomer))
		w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
		w.submit(w.call("open", "a", "call b [ open f ] call c [ open f ]"))
		w.run()
		if !w.committed("open") {
			t.Fatal(w.outcomes["open"])
		}
		serial, _ := w.strandBoth()
		w.expelRootEverywhere()
		statements := w.statements("c", serial, "a b d")
		statements[0].Handovers = passedOver
		proposal := commitOn(serial, statements...)
		if cause := w.enact("c", proposal); (cause == reason.BadStatement) != refuses || !refuses && cause != "" {
			t.Errorf("in format %d, got %q", a.View().Format, cause)
		}
	}
}
