package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// A ledger that joins later knows every founder from the genesis, even those that are now expelled. So it deals with none of them
// until a proposal of its own has named it.

func (l *governance) checkTrust(name string) *wire.Fault {
	switch founder := l.streams[name]; {
	case founder == nil:
		return l.fault(contract.Invalid, reason.Unregistered, l.name, name)
	case founder.Expelled: // It is let back with its validators.
		return l.fault(contract.Invalid, reason.Expelled, l.name, name)
	}
	return nil
}

func (l *governance) trust(name string) { l.streams[name].Unnamed = false }
