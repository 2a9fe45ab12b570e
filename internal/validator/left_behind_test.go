package validator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/validator"
)

// The last two seats miss the cut. One has its state. The other has only its history, and so goes straight to a snapshot.
func TestValidatorsThatMissedACutSetTheirLaterBlocksAside(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.noteEpochs()
		images, absent, others := t.TempDir(), c.seats[5:], c.seats[:5]
		c.start(c.seats...)
		c.add(0)
		c.checkpointed(c.seats...)
		c.stopTogether(c.seats...)
		kept := c.count
		c.replaceFolder(images, c.seats[0].Dir)
		c.start(c.seats...)
		c.add(0)
		c.awaitCheckpoint(absent[0])
		c.ready(absent...)
		c.stopTogether(c.seats...)
		c.must(os.RemoveAll(filepath.Join(absent[1].Dir, "state")))
		c.empty(others...)
		for _, v := range others {
			c.must(os.RemoveAll(strings.TrimSuffix(v.MarkFile, ".mark") + ".farewell"))
		}

		request := validator.Recovery{Folders: []string{images}, Cut: &validator.CutRequest{File: filepath.Join(t.TempDir(), "cut")}}
		signer := others[0]
		c.wantCut(3, validator.Awaiting, request, signer)
		c.replaceFolder(signer.Dir, images)
		if err := validator.Run(t.Context(), signer.Config); err == nil || !strings.Contains(err.Error(), "has signed a cut") {
			c.t.Fatalf("a signer ran in the epoch that it had ended, and got %v", err)
		}
		c.wantCut(0, validator.Entering, request, others...)

		c.start(others...)
		c.ready(others...)
		c.start(absent...)
		for i, v := range absent {
			c.until(v.Name+" has the new history, and the count of the cut", func() bool {
				count, err := c.exportedCount(len(others) + i)
				return err == nil && count == kept && v.health().Epoch == 1 && v.reports("history_from_height")
			})
			if aside, _ := filepath.Glob(filepath.Join(v.Dir, "archive", "replaced", "*", "*")); len(aside) == 0 {
				c.t.Errorf("%s has kept the lost blocks in its history", v.Name)
			}
			if floors, _ := filepath.Glob(filepath.Join(v.Dir, "archive", "replaced", "*", "pruned-*")); len(floors) > 0 {
				c.t.Errorf("%s has set its whole archive aside", v.Name)
			}
		}
	})
}
