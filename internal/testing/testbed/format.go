package testbed

import (
	"cmp"
	"errors"
	"fmt"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (l *Ledger) format() uint32 { return cmp.Or(l.Format, limits.Format) }

// written is the format of the next payload.
func (l *Ledger) written() uint32 {
	if rule.EnactedFormats.In(l.format()) && l.format() <= limits.Format {
		return limits.Written(l.View().Format)
	}
	return l.Format
}

// founding is what the genesis of a program of some format says.
func founding(format uint32) uint32 {
	format = cmp.Or(format, limits.Format)
	if rule.EnactedFormats.In(format) {
		return format
	}
	return 0
}

// Refound makes the consortium's genesis again if a ledger has been given an older program before its first block.
func (l *Ledger) Refound() (err error) {
	changed := false
	for _, each := range l.consortium {
		if each.Config.Ledger.Format > founding(each.Format) && each.View().Height == 0 {
			each.Config.Ledger.Format, changed = founding(each.Format), true
		}
	}
	for _, each := range l.consortium {
		if changed && err == nil && each.View().Height == 0 {
			each.Ledger, err = ledger.New(each.Config)
		}
	}
	return err
}

// Upgrade gives the validators the newest program, and switches the ledger to its format in blocks of their own.
func (l *Ledger) Upgrade(timeMs int64) error { return l.UpgradeTo(limits.Format, timeMs) }

// UpgradeTo does the same with the program of any format that is enacted.
func (l *Ledger) UpgradeTo(format uint32, timeMs int64) error {
	err := l.Refound()
	l.Format = format
	if err != nil || l.View().Format >= format {
		return err
	}
	if l.View().Format < limits.SharedFormat {
		_, err = l.Execute(&wire.Payload{Readings: l.Readings(timeMs)})
	}
	_, failure := l.Execute(&wire.Payload{Readings: l.Readings(timeMs), Decrees: [][]byte{l.Decree(SwitchTo(format))}})
	if failure == nil && l.View().Format != format {
		failure = fmt.Errorf("%s is still in format %d", l.Name, l.View().Format)
	}
	return errors.Join(err, failure)
}

// UpgradeProposal is the change that puts a ledger into the newest format.
func UpgradeProposal() *wire.Proposal { return SwitchTo(limits.Format) }

// SwitchTo is the change that puts a ledger into some format.
func SwitchTo(format uint32) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{Format: format}}}
}
