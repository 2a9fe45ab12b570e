package validator_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/wire"
)

// addOnce starts some validators for one call, and returns the header of its block.
func (c *cluster) addOnce(up []*seated) *wire.Header {
	c.start(up...)
	outcome, err := c.client.Do(c.ctx, addition)
	c.must(err)
	c.awaitBlocks(up[0], 1)
	c.stopTogether(up...)
	c.watchdog.Reset(patience)
	header, err := anchor.Decode(outcome.Statement.Receipt().Certificate.Header)
	c.must(err)
	return header.Header
}

func TestACutSaysWhereTheHistoryThatItGivesUpHadParted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	shared := c.wantFate(validator.Intact, c.dryRun(validator.Recovery{}), up...).Height
	shipper, backup := up[0], up[0].Backup
	first := c.addOnce(up)
	putBack()
	c.until("the clocks show another second", func() bool { return time.Now().Unix() > first.TimeMs/1000 })
	shipper.Backup = nil
	c.changeClient()
	second := c.addOnce(up)
	wantParted := func(what string, request validator.Recovery, lowest uint64) {
		t.Helper()
		request.Cut = c.byCut()
		draft := c.wantFate(validator.Awaiting, c.dryRun(request), up[1]).Draft
		if parted := draft.PartedAt(); parted < lowest || parted > min(first.Height, second.Height) {
			t.Errorf("%s, the cut names block %d, and the calls are in %d and %d", what, parted, first.Height, second.Height)
		}
	}

	request := validator.Recovery{Storages: []*storage.Storage{backup}}
	found := c.wantHistories(request, up[1])
	for _, words := range []string{"shipped", "the folder of"} {
		request.Keep = found.on(c, words)
		wantParted("keeping "+words, request, shared)
	}

	// An operator who has seen the other history signs no cut that is silent about it.
	request.Cut = c.byCut()
	var verdict error
	if blind := c.wantFate(validator.Awaiting, validator.Recovery{Cut: request.Cut}, up[1]).Draft; blind.PartedAt() == blind.Height {
		verdict = errors.New("a drafter with no trace of the fork names none")
	}
	knownbug.Expect(t, verdict, "names none")
	c.wantRefused("does not send its readers back", request, up[1])

	// With no source of the first history, there is only what has stopped the validator.
	cause := blockpath.RolledBack("a member", first).Error()
	c.must(os.WriteFile(filepath.Join(up[1].Dir, "rolled-back"), []byte(cause), 0o600))
	wantParted("after a put-back", validator.Recovery{}, 1)
}
