package validator_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/archive"
)

func TestLostHistoryIsAnErrorUntilOperatorsAcceptTheLoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	pass := c.hastened()
	up := c.seats[:5] // Every block needs them all, and none executes three checkpoints beyond its disk's.
	for range 2 {
		c.start(up...)
		pass(5, 0)
		c.stop(up...)
		c.watchdog.Reset(patience)
	}
	for _, v := range up {
		c.must(os.Remove(archive.PathOf(filepath.Join(v.Dir, "archive"), 1)))
	}
	for _, v := range c.seats[5:] {
		v.StateFile = "" // They would make the history again from the genesis.
	}
	c.start(c.seats...)
	for _, v := range c.seats {
		c.until(v.Name+" warns", func() bool { return v.warns("forget-history") })
	}
	read := func(within time.Duration) error {
		ctx, cancel := context.WithTimeout(c.ctx, within)
		defer cancel()
		for _, err := range c.client.History(ctx, alice, "main", client.Range{}) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	if err := read(3 * time.Second); err == nil || strings.Contains(fmt.Sprint(err), client.CodePruned) {
		t.Fatal("a reader of all the history got", err)
	}

	c.stop(c.seats...)
	c.watchdog.Reset(patience)
	rebuilt := c.seats[0]
	c.must(os.RemoveAll(filepath.Join(rebuilt.Dir, "state")))
	request := validator.Recovery{Validators: []validator.Config{rebuilt.Config}, AcceptDamage: true}
	for _, v := range c.seats[1:] {
		request.Folders = append(request.Folders, v.Dir)
	}
	c.must(validator.Recover(c.ctx, request, func(*validator.Findings) {}))
	if floors, err := archive.FloorsOf(filepath.Join(rebuilt.Dir, "archive")); floors.Own != 1 {
		t.Errorf("after a recovery, history is called pruned below block %d: %v", floors.Own, err)
	}
	for _, v := range c.seats {
		holding, err := archive.Survey(filepath.Join(v.Dir, "archive"), 0)
		c.must(err)
		c.must(validator.ForgetHistory(v.Config, holding.From))
	}
	c.start(c.seats...)
	c.until("the rest can be read", func() bool { return read(patience) == nil })
}
