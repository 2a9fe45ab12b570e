package script

import (
	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/verbatim"
)

// portOperations are the context's methods for a contract that has a port.
func portOperations() map[string]operation {
	return map[string]operation{"ask": askOutside, "require_reconciled": doing(contract.Context.RequireReconciled)}
}

func askOutside(call *invocation, ctx contract.Context, method string) (starlark.Value, error) {
	args, err := call.operand("args?")
	if err != nil {
		return nil, err
	}
	return call.fromJSON(contract.Outside[verbatim.JSON, verbatim.Value](method).Ask(ctx, args))
}
