package script

import (
	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/verbatim"
)

// logOperations are the context's methods for numbered logs.
func logOperations() map[string]operation {
	appendEntry := func(ctx contract.Context, log string, entry verbatim.JSON) {
		contract.Log[verbatim.JSON](log).Append(ctx, entry)
	}
	return map[string]operation{"append": writing(appendEntry), "log_length": logLength, "log_entry": logEntry}
}

func logLength(call *invocation, ctx contract.Context, log string) (starlark.Value, error) {
	if err := call.unpack(); err != nil {
		return nil, err
	}
	return starlark.MakeInt64(contract.Log[verbatim.Value](log).Len(ctx)), nil
}

func logEntry(call *invocation, ctx contract.Context, log string) (starlark.Value, error) {
	asked, err := only(call, "number", starlark.Int{})
	if err != nil {
		return nil, err
	}
	number, fits := asked.Int64()
	if !fits { // No entry will ever have it.
		return starlark.None, nil
	}
	entry, _ := contract.Log[verbatim.Value](log).Get(ctx, number)
	return call.fromJSON(entry)
}
