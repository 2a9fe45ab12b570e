package receipt_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const cutVectorsFile = "testdata/cuts.json"

// cutVector is a cut, and some receipts, each with its verdict before the cut is accepted and after.
type cutVector struct {
	Name       string          `json:"name"`
	Checkpoint json.RawMessage `json:"checkpoint"`
	Cut        json.RawMessage `json:"cut"`
	Receipts   []judgedReceipt `json:"receipts"`
}

type judgedReceipt struct {
	Receipt json.RawMessage `json:"receipt"`
	Before  string          `json:"before"`
	After   string          `json:"after"`
}

func verdictOf(trust *receipt.Trust, r *wire.Receipt) string {
	_, err := trust.Verify(r)
	_, beyond := errors.AsType[*receipt.BeyondCutError](err)
	_, unaccepted := errors.AsType[*receipt.UnacceptedError](err)
	switch {
	case err == nil:
		return "good"
	case beyond:
		return "beyond"
	case unaccepted:
		return "unaccepted"
	case errors.Is(err, receipt.ErrUnanchored):
		return "unanchored"
	}
	return "false"
}

// The TypeScript SDK must give the same verdicts, for the cuts that real validators seldom make.
func TestCutVectors(t *testing.T) {
	w := newWorld()
	old := w.chains["cash"]
	var vectors []cutVector
	add := func(name string, known int, file *wire.Succession, receipts ...*wire.Receipt) {
		vector := cutVector{name, must(w.trusting(old.Handovers[:known]).Checkpoint()), must(protojson.Marshal(file)), nil}
		for _, r := range receipts {
			before, after := w.trusting(old.Handovers[:known]), w.trusting(old.Handovers[:known])
			_ = before.Follow("cash", file.Handovers) // It stops at the cut.
			must(0, after.Accept(file))
			vector.Receipts = append(vector.Receipts, judgedReceipt{must(receipt.Marshal(r)), verdictOf(before, r), verdictOf(after, r)})
		}
		vectors = append(vectors, vector)
	}

	digest := certify.HeaderDigest(old.Certificates[4].Header)
	chain, file := w.cut(5, 0, &wire.Cut{Whole: true, Uncertified: [][]byte{digest[:]}})
	covered, bare := w.receiptOf(chain, 5, 1), w.receiptOf(chain, 4, 0)
	covered.Certificate = &wire.Certificate{Header: covered.Certificate.Header}
	bare.Certificate = &wire.Certificate{Header: bare.Certificate.Header}
	add("a whole cut lists a block", 0, file, covered, bare, w.receiptOf(old, 6, 0))

	chain, file = w.cut(5, 1, &wire.Cut{})
	kept := w.receiptOf(chain, 2, 2)
	kept.Anchor = chain.Anchor(2)
	add("a handover was lost", 0, file, kept, w.receiptOf(old, 7, 0), w.receiptOf(old, 12, 0), w.receiptOf(chain, 8, 0))

	chain, file = w.cut(15, 1, &wire.Cut{})
	later, lost := w.receiptOf(chain, 18, 0), w.receiptOf(old, 22, 0)
	for _, r := range []*wire.Receipt{later, lost} {
		r.Certificate = chain.Committees[2].Certify(r.Certificate.Header, 0, 1, 2, 4, 5)
	}
	add("only the member saw a handover", 2, file, later, lost)

	chain, file = w.cut(5, 0, &wire.Cut{})
	outdated, shallow := w.receiptOf(old, 2, 1), w.receiptOf(old, 5, 1)
	outdated.Anchor, shallow.Anchor = old.Anchor(2), old.Anchor(5)
	add("anchors lead to a lost handover", 0, file, outdated, shallow, w.receiptOf(chain, 8, 0))

	old.NamesCuts = true
	chain, file = w.cut(5, 0, &wire.Cut{})
	rival, _ := w.cut(6, 0, &wire.Cut{})
	add("a rival has the same validators", 0, file, w.receiptOf(chain, 9, 0), w.receiptOf(rival, 9, 0))

	chain, file = w.cut(5, 0, &wire.Cut{Uncertified: [][]byte{digest[:]}})
	covered = w.receiptOf(chain, 5, 1)
	covered.Certificate = &wire.Certificate{Header: covered.Certificate.Header}
	add("a cut that admits a loss lists a block", 0, file, covered, w.receiptOf(old, 5, 0), w.receiptOf(old, 6, 0))

	epoch, unlisted := len(old.Handovers), uint64(len(old.Certificates))+2
	for range anchor.MostListed + 2 {
		old.Append(&wire.Header{TimeMs: 1.9e12, LeafRoot: w.root[:]})
	}
	for room, name := range []string{"an anchor vouches for a block below a full list", "a list has room left"} {
		terms := &wire.Cut{Uncertified: make([][]byte, anchor.MostListed-room)}
		chain, file = w.cut(unlisted+anchor.MostListed, uint64(epoch), terms)
		unsigned := func(anchorOf uint64) *wire.Receipt {
			r := w.receiptOf(chain, unlisted, epoch+1)
			r.Certificate, r.Anchor = &wire.Certificate{Header: r.Certificate.Header}, chain.Anchor(anchorOf)
			return r
		}
		add(name, 0, file, unsigned(unlisted), unsigned(unlisted-1))
	}

	got := append(must(json.Marshal(vectors)), '\n')
	if *update {
		must(0, os.WriteFile(cutVectorsFile, got, 0o644))
	}
	if !bytes.Equal(got, must(os.ReadFile(cutVectorsFile))) {
		t.Errorf("%s has changed", cutVectorsFile)
	}
}
