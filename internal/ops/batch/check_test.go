package batch

import (
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

func TestARehearsalPassesOnlyIfItReachedTheMethod(t *testing.T) {
	for name, c := range map[string]struct {
		kind         error
		code, ledger string
		cause        reason.Cause
		version      uint32
		brief, want  bool
	}{
		"the root is full":          {kind: client.ErrRefused, code: contract.Overloaded, ledger: "cash"},
		"it never left the queue":   {kind: client.ErrRefused, code: contract.Deadline, ledger: "cash", version: 1},
		"another version is active": {kind: client.ErrRejected, code: contract.Invalid, ledger: "cash"},
		"the reason is left out":    {kind: client.ErrRejected, code: contract.Invalid, ledger: "cash", version: 1, brief: true},
		"the contract said no":      {kind: client.ErrRejected, code: "unwanted", ledger: "cash", version: 1, want: true},
		"it met another tree":       {kind: client.ErrRefused, code: contract.Conflict, ledger: "cash", version: 1, want: true},
		"it called a missing peer":  {kind: client.ErrRefused, code: contract.Unavailable, ledger: "fx", version: 1, want: true},
		"it is of a stopped port":   {kind: client.ErrRefused, code: contract.Unavailable, cause: reason.PortStopped, want: true},
		"it called a stopped port": {
			kind: client.ErrRefused, code: contract.Unavailable, cause: reason.PortStopped, ledger: "cash", version: 1, want: true,
		},
	} {
		outcome := &wire.Outcome{ContractVersion: c.version, Brief: c.brief, Fault: &wire.Fault{Code: c.code, Ledger: c.ledger}}
		outcome.Fault.Cause = string(c.cause)
		r := Result{Line: &Line{Method: defaults.Method}, Outcome: &client.Outcome{Outcome: outcome}, Err: &client.Error{Kind: c.kind}}
		if got := r.unfit() == nil && r.reachedMethod(); got != c.want {
			t.Errorf("%s: passed is %v", name, got)
		}
	}
}
