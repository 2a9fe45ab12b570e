package validator_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator"
)

// signedByThree returns the request for a cut that lacks one signature.
func (c *cluster) signedByThree() validator.Recovery {
	c.noteEpochs()
	request := validator.Recovery{Files: c.handIn(c.stoppedWithCalls()[:3]...), Cut: c.byCut()}
	c.wantCut(1, validator.Awaiting, request, c.seats[:3]...)
	c.watchdog.Reset(patience)
	return request
}

func TestOperatorsWhoCompleteACutAtOnceEnterItWithTheSameSignatures(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	request, last := c.signedByThree(), c.seats[3:]
	found := make([]validator.Findings, len(last))
	var operators sync.WaitGroup
	for n, v := range last {
		operators.Go(func() {
			var err error
			if found[n], err = c.recover(request, v); err != nil {
				t.Error(v.Name, err)
			}
		})
	}
	operators.Wait()
	file, err := cut.Read(request.Cut.File)
	c.must(err)
	signers := cut.Certificate(file).Signers
	for n, f := range found {
		if f.Draft == nil || f.Verdicts[0].Fate != validator.Entering || cut.Certificate(f.Draft.File).Signers != signers {
			t.Fatalf("%s has not entered the cut of the file: %+v", last[n].Name, f.Verdicts)
		}
	}
	c.watchdog.Reset(patience)
	c.wantFate(validator.Entering, request, c.seats[:3]...)
	c.start(c.seats...)
	c.ready(c.seats...)
}

func TestAValidatorThatHasCompletedACopyOfACutIsToldSoAndCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	request, odd := c.signedByThree(), c.seats[6]
	copied := validator.Recovery{Files: request.Files, Cut: c.byCut()}
	text, err := os.ReadFile(request.Cut.File)
	c.must(err)
	c.must(os.WriteFile(copied.Cut.File, text, 0o600))
	c.wantFate(validator.Entering, copied, odd)
	c.wantFate(validator.Entering, request, slices.Concat(c.seats[3:4], c.seats[:3])...)
	c.watchdog.Reset(patience)
	t.Run("it has the others' state all the same", func(t *testing.T) {
		own, err := c.recover(c.dryRun(validator.Recovery{}), odd)
		theirs, otherErr := c.recover(c.dryRun(validator.Recovery{}), c.seats[0])
		if err = errors.Join(err, otherErr); err == nil && !bytes.Equal(own.StateHash, theirs.StateHash) {
			err = errors.New("the state depends on who has signed")
		}
		knownbug.Expect(t, err, "depends on who has signed")
	})
	c.wantRefused("with other signatures", request, odd)
	c.empty(odd)
	c.start(c.seats...)
	c.ready(c.seats...)
}
