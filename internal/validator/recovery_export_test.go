package validator_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
)

func exportNowhere(string, []byte) bool { return true }

// One of three survivors has signed a last block before it was final, and the others may have certified that.
func TestAnExportHasEveryBlockThatACutWouldKeepOrIsRefused(t *testing.T) {
	t.Parallel()
	c, up := threeSurvive(t)
	signed := c.anticipateOneMore(up[:3], seven.Quorum)
	files := c.handIn(up[:3]...)
	export := func(request validator.Recovery) (uint64, error) {
		c.watchdog.Reset(patience)
		request.Export = exportNowhere
		found, err := c.recover(c.dryRun(request), up[4])
		return found.Height, err
	}
	if height, err := export(validator.Recovery{Files: files}); err != nil || height != signed {
		t.Errorf("three survivors export block %d, and a cut keeps block %d: %v", height, signed, err)
	}

	_, signer := c.lastFinal(up[:3])
	alone := c.handIn(signer)
	if height, err := export(validator.Recovery{Files: alone}); !errors.Is(err, validator.ErrUndecidedBlock) {
		t.Errorf("the signer's file alone exports block %d: %v", height, err)
	}
	if height, err := export(validator.Recovery{Files: alone, AcceptDamage: true}); err != nil || height != signed-1 {
		t.Errorf("on the operator's word, that file exports block %d, and not %d: %v", height, signed-1, err)
	}
	_, backup := c.backUp(signer)
	_, err := validator.Verify(signer.Config, bytes.NewReader(backup), validator.Trial{Scratch: t.TempDir(), Export: exportNowhere})
	if !errors.Is(err, validator.ErrUndecidedBlock) {
		t.Error("the check of that file exports it:", err)
	}
}

// The folders were put back to before a cut, have made checkpoints past the block that it had kept, and are all that is left.
func TestAStateThatACutHasGivenUpIsExportedOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	for _, v := range up {
		v.LogBytes = 0
	}
	c.runCalls(up, 1)
	older := c.takeImages(up...)
	c.start(up...)
	c.add(0)
	c.checkpointedAnew(up...)
	c.stopTogether(up...)
	c.watchdog.Reset(patience)
	givenUp := c.takeImages(up...)
	older()
	file := c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...).Draft.File
	givenUp()
	c.watchdog.Reset(patience)

	request := validator.Recovery{Evidence: []validator.Evidence{{Holder: "a receipt", Certificate: cut.Certificate(file)}}}
	request.Export = exportNowhere
	c.wantRefused("must be founded again", c.dryRun(request), up[0])
	request.AcceptDamage = true
	found, err := c.recover(c.dryRun(request), up[0])
	if err != nil || found.Height < cut.Of(file).Height || !strings.Contains(strings.Join(found.Missing, "\n"), "has undone") {
		t.Errorf("it has exported block %d, and says %q: %v", found.Height, found.Missing, err)
	}
}
