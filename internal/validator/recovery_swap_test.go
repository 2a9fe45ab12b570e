package validator_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"harbourline.example/calltree/internal/validator"
)

func TestARecoveryThatStopsInTheOnlyFolderWithDataCanBeRunAgain(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"state", "order", "archive"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, "simplex")
			c.noteEpochs()
			up, survivor := c.seats[:5], c.seats[0]
			c.start(up...)
			c.add(0)
			c.checkpointed(up...)
			c.stopTogether(up...)
			c.empty(up[1:]...)
			c.loseFarewells(up[1:]...)
			request := validator.Recovery{Cut: c.byCut()}
			for _, v := range up {
				request.Validators = append(request.Validators, v.Config)
			}

			var obstacle string
			err := validator.Recover(c.ctx, request, func(found *validator.Findings) {
				obstacle = filepath.Join(survivor.Dir, part, found.Verdicts[0].Aside)
				c.must(errors.Join(os.MkdirAll(filepath.Dir(obstacle), 0o700), os.WriteFile(obstacle, nil, 0o600)))
			})
			if !errors.Is(err, syscall.ENOTDIR) {
				t.Fatalf("it did not stop there: %v", err)
			}
			c.must(os.Remove(obstacle))
			_, err = validator.Backup(c.ctx, survivor.Config, io.Discard, 0)
			if err == nil || !strings.Contains(err.Error(), "interrupted") {
				t.Errorf("a folder that is half filled can be used: %v", err)
			}
			request.Validators = nil
			c.wantFate(validator.Entering, request, survivor)
			found := c.wantFate(validator.Intact, validator.Recovery{}, survivor)
			if found.HistoryFrom != 1 || c.countOf(survivor) != c.count {
				t.Errorf("it found %+v", found)
			}
		})
	}
}
