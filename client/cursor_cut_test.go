package client

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func TestABoundAtAHeightThatWasUsedTwiceIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		first, second      *wire.Cut
		kept, lost, resume string
		// rival is the last block that a rival of the first cut has kept, if there was one.
		rival    uint64
		followed bool
	}{
		"a cut follows another":        {&wire.Cut{}, &wire.Cut{}, "15.0@1", "25.0@1", "21.0@2", 0, false},
		"a cut supersedes a lower one": {&wire.Cut{}, &wire.Cut{Number: 2}, "8.0@1", "15.0@1", "11.0@2", 0, false},
		"a whole cut was not whole":    {&wire.Cut{Whole: true}, &wire.Cut{}, "8.0", "15.0", "11.0@1", 0, false},
		"a lower rival was followed":   {&wire.Cut{}, &wire.Cut{}, "4.0@1", "8.0@1", "6.0@2", 5, true},
		"a higher rival was followed":  {&wire.Cut{}, &wire.Cut{}, "8.0@1", "25.0@1", "11.0@2", 15, true},
		"a rival is only named":        {&wire.Cut{}, &wire.Cut{}, "8.0", "8.0@1", "1.0@2", 5, false},
	} {
		consortium, committee := make([]byte, 32), certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
		root := merkle.LeafHash(nil, nil)
		grown := func(chain *certifytest.Chain) *certifytest.Chain {
			for len(chain.Certificates) < 30 {
				chain.Append(&wire.Header{LeafRoot: root[:]})
			}
			return chain
		}
		old := grown(certifytest.NewChain(consortium, committee))
		chain, _ := old.Cut(10, c.first, committee.Rotate())
		if c.second.Number > 0 { // It goes back to the blocks that the first has lost.
			old.Committees, old.Handovers, chain = chain.Committees, chain.Handovers, old
		}
		var followed []*wire.Certificate
		if c.rival > 0 {
			rival, _ := old.Cut(c.rival, new(wire.Cut), committee.Rotate())
			digest := certify.CutDigest(rival.Handovers[0].Header)
			if c.second.Earlier = [][]byte{digest[:]}; c.followed {
				followed = rival.Handovers
			}
		}
		chain, file := grown(chain).Cut(20, c.second, committee.Rotate().Rotate())
		checkpoint, _ := protojson.Marshal(&wire.Checkpoint{
			Version: limits.Version, Consortium: consortium, Ledgers: []*wire.Lineage{{First: committee.Set, Handovers: followed}},
		})
		trust, err := receipt.FromCheckpoint(checkpoint)
		if err == nil && trust.Accept(file) == nil {
			checkpoint, _ = trust.Checkpoint()
			trust, err = receipt.FromCheckpoint(checkpoint)
		}
		if err != nil {
			t.Fatal(name, err)
		}
		answers, err := trust.Open("cash", &wire.Excerpt{Certificate: grown(chain).Certificates[29], Proofs: []*wire.Proof{{}}})
		if err != nil {
			t.Fatal(name, err)
		}
		s := &statement{sources: sources{client: New(Config{Trust: trust}), ledger: "cash"}, answer: answers[0]}
		locate := func(text string) error {
			bound, _ := ParseBound(text)
			_, err := s.locate(t.Context(), bound, Moment{})
			return err
		}
		if err := locate(c.kept); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if lost, ok := errors.AsType[*LostCursorError](locate(c.lost)); !ok || lost.Resume().String() != c.resume {
			t.Errorf("%s: %s gives %v", name, c.lost, locate(c.lost))
		}
	}
}
