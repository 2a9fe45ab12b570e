package validator_test

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator"
)

// The others start slowly, so their links with the survivor are made while they have no cut to show.
func TestASurvivorLearnsOfACutFromValidatorsThatWereStillStarting(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	survivor, others := c.seats[6], c.seats[:6]
	c.start(c.seats...)
	c.add(0)
	c.stopTogether(c.seats...)
	terms := &validator.CutRequest{File: filepath.Join(t.TempDir(), "main.cut"), AdmitLoss: true}
	c.wantCut(false, 0, validator.Entering, validator.Recovery{Cut: terms}, others...)
	for _, v := range others {
		v.Log = slog.New(slog.NewTextHandler(slowStart{}, nil))
	}
	c.start(survivor)
	c.start(others...)
	c.until("the survivor to enter the cut", func() bool { return survivor.health().Epoch == 1 })
}

// slowStart is a log that holds a validator up after it has begun to listen, and before it has read its state.
type slowStart struct{}

func (slowStart) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("msg=history")) {
		time.Sleep(2 * time.Second)
	}
	return len(line), nil
}
