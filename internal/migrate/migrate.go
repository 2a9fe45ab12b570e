// Package migrate carries a ledger out of format 1.
//
// A folder of format 1 ends with blocks that are in its log and not in its checkpoint, and its validators stopped at
// different heights. So format 1 is replayed, by package format1, for as long as the log is of that format. The first
// payload of a later one is one height for all seven. There each converts its state, and the core takes over for good.
package migrate

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/migrate/format1"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Ledger is a ledger.Ledger that may not have left format 1 yet.
type Ledger struct {
	config ledger.Config
	// Exactly one of these is set.
	old  *format1.Ledger
	core *ledger.Ledger
}

// Open returns the ledger that was saved, in any format. With nothing saved, it returns the ledger at height 0, in
// the format of its genesis.
func Open(config ledger.Config, saved []byte) (l *Ledger, err error) {
	l = &Ledger{config: config}
	switch {
	case len(saved) == 0 && config.Genesis.Version == limits.FirstVersion && config.Ledger.Format == 0:
		l.old, err = format1.New(config)
	case len(saved) == 0:
		l.core, err = ledger.New(config)
	case format1.Wrote(saved):
		l.old, err = format1.Restore(config, saved)
	default:
		l.core, err = ledger.Restore(config, saved)
	}
	return l, err
}

// Execute is Run, with the result sealed.
func (l *Ledger) Execute(payload []byte, block *ledger.Block) (*ledger.Result, error) {
	result, err := l.Run(payload, block)
	result.Seal()
	return result, err
}

// Run executes the next payload, of which block is what ledger.Decode makes.
func (l *Ledger) Run(payload []byte, block *ledger.Block) (*ledger.Result, error) {
	switch {
	case l.old == nil:
		return l.core.Run(block)
	case !block.Vouched(l.old.View().Validators):
		return l.old.Execute(payload)
	}
	core, err := l.converted(block.Format)
	if err != nil {
		return nil, err
	}
	before := l.old.View().Peers
	resent := slices.DeleteFunc(core.Outbox(), func(b ledger.Batch) bool { return b.Sequence <= before[b.Destination].Sent })
	l.old, l.core = nil, core
	result, err := core.Run(block)
	if err == nil {
		result.Batches = append(resent, result.Batches...)
	}
	return result, err
}

// ExecuteBeforeCut is Execute as by ledger.RunBeforeCut. Format 1 has no such block.
func (l *Ledger) ExecuteBeforeCut(payload []byte, block *ledger.Block) (*ledger.Result, error) {
	if l.old != nil {
		return l.Execute(payload, block)
	}
	result, err := l.core.RunBeforeCut(block)
	result.Seal()
	return result, err
}

// converted returns the ledger as it leaves format 1 for another.
func (l *Ledger) converted(format uint32) (*ledger.Ledger, error) {
	saved, err := convert(l.old.Save())
	if err != nil {
		return nil, fmt.Errorf("converting the ledger from format 1: %w", err)
	}
	if rule.PlannedLimits.In(format) { // A ledger that joins an old consortium may set the limits that format 1 did not have.
		planned := limits.WithDefaults(l.config.Ledger.GetLimits())
		saved.Charter.Limits.BytesPerRoot, saved.Charter.Limits.BlockSteps = planned.BytesPerRoot, planned.BlockSteps
	}
	encoded, err := proto.Marshal(saved)
	if err != nil {
		return nil, err
	}
	return ledger.Restore(l.config, encoded)
}

// state is what both formats can tell of themselves.
type state interface {
	View() *ledger.View
	Outbox() []ledger.Batch
	Save() []byte
}

func (l *Ledger) state() state {
	if l.old != nil {
		return l.old
	}
	return l.core
}

// View returns the ledger as of its last block.
func (l *Ledger) View() *ledger.View { return l.state().View() }

// Outbox returns every batch that has not been acknowledged.
func (l *Ledger) Outbox() []ledger.Batch { return l.state().Outbox() }

// Save returns what Open takes.
func (l *Ledger) Save() []byte { return l.state().Save() }

// SaveInParts returns what Save does, in parts.
func (l *Ledger) SaveInParts() [][]byte {
	if l.old != nil {
		return [][]byte{l.old.Save()}
	}
	return l.core.SaveInParts()
}

// KeptBytes returns what undecided trees are charged for. Format 1 did not count that.
func (l *Ledger) KeptBytes() int {
	if l.old != nil {
		return 0
	}
	return l.core.KeptBytes()
}

// Inspect sums up what the ledger has in flight.
func (l *Ledger) Inspect() *wire.Inspection { return l.inspected().Inspect() }

// Holds lists the holds on a key of the trees of a root.
func (l *Ledger) Holds(key, root string) []*wire.HoldDetail { return l.inspected().Holds(key, root) }

// Follow lists what the unfinished calls with an id hold and wait for.
func (l *Ledger) Follow(id string) []*wire.HoldDetail { return l.inspected().Follow(id) }

// CheckScheduled fails if this binary lacks a version of a contract that is to become active.
func (l *Ledger) CheckScheduled() error { return l.inspected().CheckScheduled() }

// Estate is what the ledger has besides its contracts' keys.
func (l *Ledger) Estate() ledger.Estate { return l.inspected().Estate() }

// inspected shows a ledger of format 1 as it would be if it switched now.
func (l *Ledger) inspected() *ledger.Ledger {
	if l.old == nil {
		return l.core
	}
	core, err := l.converted(limits.SharedFormat)
	if err != nil {
		panic(err) // The state is this program's own, and its contracts have been loaded once.
	}
	return core
}
