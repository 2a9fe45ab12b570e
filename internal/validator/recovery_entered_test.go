package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

func TestACutsEpochBeginsOnlyOnce(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.noteEpochs()
		shipper := c.seats[6]
		c.ship(shipper)
		byCut := func() validator.Recovery {
			terms := &validator.CutRequest{File: filepath.Join(c.t.TempDir(), "main.cut")}
			return validator.Recovery{Storages: []*storage.Storage{shipper.Backup}, Cut: terms}
		}
		c.start(c.seats...)
		c.add(0)
		c.awaitCheckpoint(shipper)
		c.stopTogether(c.seats...)
		c.empty(c.seats...)
		request := byCut()
		cut := c.wantFate(validator.Entering, request, c.seats[:4]...).Draft

		// A run that was killed between two folders is run again.
		found, err := c.recover(request, c.seats[3:5]...)
		c.must(err)
		if found.Verdicts[0].Fate != validator.Intact || found.Verdicts[1].Fate != validator.Entering {
			c.t.Errorf("the second run gives %+v", found.Verdicts)
		}

		// The cut's epoch is lost before any of it has been shipped.
		c.empty(c.seats...)
		c.wantRefused("later epoch", request, c.seats[0])
		if next := c.wantFate(validator.Awaiting, byCut(), c.seats[1]).Draft; next.Epoch != cut.Epoch+1 || next.Cut.Number != 2 {
			c.t.Errorf("the next cut is %v", next.Header)
		}
		c.must(os.Remove(c.seats[0].EpochFile + ".handovers"))
		c.wantRefused("later epoch", byCut(), c.seats[0])

		later, err := proto.Marshal(&wire.Header{
			Version: cut.Version, Consortium: cut.Consortium, Ledger: cut.Ledger, Epoch: cut.Epoch + 1, Height: cut.Height + 1,
			LeafRoot: cut.LeafRoot, StateDigest: cut.StateDigest,
		})
		c.must(err)
		shown := request
		shown.Evidence = []validator.Evidence{{Holder: "a receipt", Certificate: &wire.Certificate{Header: later}}}
		c.wantRefused("a receipt goes past", shown, c.seats[5])

		c.must(os.RemoveAll(filepath.Dir(c.seats[0].EpochFile)))
		c.wantRefused("from a copy", request, c.seats[0])
	})
}
