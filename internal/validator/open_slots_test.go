package validator_test

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// rejoining is an engine that is past its forgotten votes when a test says so.
type rejoining struct {
	order.Engine
	past  *atomic.Bool
	asked *atomic.Int32
}

func (e rejoining) PastForgotten() bool {
	e.asked.Add(1)
	return e.past.Load()
}

func TestAFolderStaysStaleUntilItHasABlockForEveryOpenSlot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.runOnce()
	v, past, asked := c.seats[6], new(atomic.Bool), new(atomic.Int32)
	v.Engines = map[string]order.Factory{"simplex": func(config order.Config) (order.Engine, error) {
		if !config.Forgetful() {
			t.Error("the engine is not told that its folder is stale")
		}
		engine, err := simplex.New(config)
		if _, is := engine.(order.Rejoiner); !is {
			t.Error("the engine cannot say when it is past its votes")
		}
		return rejoining{engine, past, asked}, err
	}}
	c.empty(v)
	c.start(c.seats...)
	c.until("it signs", func() bool { c.add(0); return v.health().Signing })
	c.until("it has had three chances", func() bool { return asked.Load() >= 3 || v.health().Ready })
	if v.health().Ready {
		t.Fatal("its folder counts as sound")
	}
	past.Store(true)
	c.ready(v)
}

func TestFarewellsBringBackALedgerThatWasStoppedWithSlotsOpen(t *testing.T) {
	var deepest, delivered atomic.Uint64
	c, shipper := distantCluster(t, func(config *order.Config) {
		anticipate := config.Anticipate
		config.Application = noting{config.Application, &delivered}
		config.Anticipate = func(block order.Anticipation) error {
			deepest.Store(max(deepest.Load(), block.Height-delivered.Load()))
			return anticipate(block)
		}
	}, func(v *seated) { (&cluster{t: t}).ship(v) })
	end := c.keepAdding(16)
	c.until("it has shipped", shipper.hasShipped)
	c.until("several slots are open", func() bool { return deepest.Load() > 1 })
	c.stopTogether(c.seats...)
	c.empty(c.seats...)
	c.wantEachRestoredAlone(validator.Recovery{Storages: []*storage.Storage{shipper.Backup}})
	c.start(c.seats...)
	end()
	c.add(0)
}

// noting is an application that notes the height of its last final block.
type noting struct {
	order.Application
	height *atomic.Uint64
}

func (a noting) Deliver(block order.Block) (*wire.ValidatorSet, error) {
	a.height.Store(block.Height)
	return a.Application.Deliver(block)
}

// openChain gives a stopped validator blocks in the slots after a block, of which it has signed the first and the last.
func (c *cluster) openChain(last *simplexpb.Statement, blocks int, holder *seated) (chain []*simplexpb.Statement) {
	for n := range blocks {
		last = c.notarizeAfter(last, last.Slot+1, seven.Quorum, holder, n == 0 || n == blocks-1)
		chain = append(chain, last)
	}
	return chain
}

// threeLevel is threeSurvive with logs that end at the same block.
func threeLevel(t *testing.T) (c *cluster, up []*seated, last *simplexpb.Statement) {
	c, up = threeSurvive(t)
	last, furthest := c.lastFinal(up[:3])
	for _, v := range up[:3] {
		if v != furthest {
			c.replaceFolder(filepath.Join(v.Dir, "order"), filepath.Join(furthest.Dir, "order"))
		}
	}
	return c, up, last
}

func TestBlocksThatWereSignedAndPassedOverAreNotMissing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.add(0)
	c.checkpointed(up...)
	c.stopTogether(up...)
	last, furthest := c.lastFinal(up)
	chain := c.openChain(last, 3, furthest)
	for _, passOver := range []bool{false, true} {
		if passOver {
			c.notarizeAfter(last, chain[2].Slot+1, seven.Quorum, furthest, false)
		}
		if found := c.wantFate(validator.Intact, validator.Recovery{}, furthest); len(found.Missing) > 0 {
			t.Error(found.Missing)
		}
		_, backup := c.backUp(furthest)
		_, err := c.verify(backup, 0)
		c.must(err)
	}
}

func TestACutKeepsJustThoseOpenBlocksThatLeadToTheLatestNotarization(t *testing.T) {
	t.Parallel()
	const blocks = 4
	for name, story := range map[string]struct {
		kept  uint64
		after func(c *cluster, up []*seated, chain []*simplexpb.Statement)
	}{
		"all stand": {blocks, func(*cluster, []*seated, []*simplexpb.Statement) {}},
		"another survivor has seen the last two passed over": {2, func(c *cluster, up []*seated, chain []*simplexpb.Statement) {
			last, _ := c.lastFinal(up[:3])
			c.openChain(last, 2, up[1])
			c.notarizeAfter(chain[1], chain[blocks-1].Slot+1, seven.Quorum, up[1], false)
		}},
		"a liar adds one without a quorum": {0, func(c *cluster, up []*seated, chain []*simplexpb.Statement) {
			c.notarizeAfter(chain[blocks-1], chain[blocks-1].Slot+1, seven.Quorum-1, up[0], true)
		}},
		"a liar adds one that nothing leads to": {0, func(c *cluster, up []*seated, chain []*simplexpb.Statement) {
			c.changeLog(up[0], func(log *blocklog.Log) {
				hash, last := blocklog.Hash{1}, chain[blocks-1]
				log.Add(hash, &simplexpb.Block{Slot: last.Slot + 1, Height: last.Height + 1, Parent: last.Hash})
				log.AddSigned([]order.Signed{{Height: last.Height + 1, Digest: hash[:], Anticipated: hash[:]}})
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, up, last := threeLevel(t)
			story.after(c, up, c.openChain(last, blocks, up[0]))
			request := validator.Recovery{Files: c.handIn(up[:3]...), Cut: c.byCut()}
			if kept := c.wantFate(validator.Awaiting, request, up[4]).Height - last.Height; kept != story.kept {
				t.Fatalf("the cut keeps %d open blocks, and not %d", kept, story.kept)
			}
			slices.Reverse(request.Files)
			c.wantCut(0, validator.Entering, request, up[3], c.seats[5], c.seats[6])
		})
	}
}
