package validator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/validator"
)

func TestAValidatorThatMissedACutSetsItsLaterBlocksAside(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.noteEpochs()
		images, absent, others := t.TempDir(), c.seats[6], c.seats[:6]
		c.start(c.seats...)
		c.add(0)
		c.checkpointed(c.seats...)
		c.stopTogether(c.seats...)
		kept := c.count
		c.replaceFolder(images, c.seats[0].Dir)
		c.start(c.seats...)
		c.add(0)
		c.awaitCheckpoint(absent)
		c.stopTogether(c.seats...)
		c.empty(others...)
		for _, v := range others {
			c.must(os.RemoveAll(strings.TrimSuffix(v.MarkFile, ".mark") + ".farewell"))
		}

		request := validator.Recovery{Folders: []string{images}, Cut: &validator.CutRequest{File: filepath.Join(t.TempDir(), "cut")}}
		signer := others[0]
		c.wantCut(false, 3, validator.Awaiting, request, signer)
		c.replaceFolder(signer.Dir, images)
		if err := validator.Run(t.Context(), signer.Config); err == nil || !strings.Contains(err.Error(), "has signed a cut") {
			c.t.Fatalf("a signer ran in the epoch that it had ended, and got %v", err)
		}
		c.wantCut(false, 0, validator.Entering, request, others...)

		c.start(c.seats...)
		c.until("the absent one has the new history", func() bool {
			return absent.health().Epoch == 1 && absent.reports("history_from_height")
		})
		c.stopTogether(c.seats...)
		aside, _ := filepath.Glob(filepath.Join(absent.Dir, "archive", "replaced", "*", "*"))
		if count := c.countOf(absent); count != kept || len(aside) == 0 {
			c.t.Errorf("its count is %d, not %d, and it has set aside %v", count, kept, aside)
		}
	})
}
