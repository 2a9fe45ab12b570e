package script

import (
	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/contract/internal/verbatim"
	"harbourline.example/calltree/internal/protocol/limits"
)

// timerOperations are the context's methods for timers.
func timerOperations() map[string]operation {
	return map[string]operation{"schedule": schedule, "unschedule": doing(contract.Context.Unschedule), "scheduled": scheduled}
}

// timerProperties say which timer has called the method. Each is None if none has.
func timerProperties() map[string]func(contract.Context) starlark.Value {
	of := func(field func(contract.Firing) starlark.Value) func(contract.Context) starlark.Value {
		return func(ctx contract.Context) starlark.Value {
			if firing, found := ctx.Firing(); found && field(firing) != starlark.String("") {
				return field(firing)
			}
			return starlark.None
		}
	}
	return map[string]func(contract.Context) starlark.Value{
		"timer":       of(func(f contract.Firing) starlark.Value { return starlark.String(f.Name) }),
		"due_ms":      of(func(f contract.Firing) starlark.Value { return starlark.MakeInt64(f.At.UnixMilli()) }),
		"rejection":   of(func(f contract.Firing) starlark.Value { return starlark.String(f.Rejection) }),
		"rejected_by": of(func(f contract.Firing) starlark.Value { return starlark.String(f.RejectedBy) }),
	}
}

func schedule(call *invocation, _ contract.Context, name string) (starlark.Value, error) {
	var (
		atMs             int64
		method, onReject string
		args             = noArguments
		named            *starlark.List
		parties          stringList
	)
	if err := call.charge(call.weighArguments(call.args, call.kwargs)); err != nil {
		return nil, err
	}
	err := call.unpack("time_ms", &atMs, "method", &method, "args?", &args, "on_reject??", &onReject, "parties??", &named)
	if err == nil && named != nil {
		parties = stringList{}
		err = parties.Unpack(named)
	}
	if err != nil {
		return nil, err
	}
	encoded, err := call.toJSON(args)
	if err != nil {
		return nil, err
	}
	call.context.host.(contract.Scheduler).Schedule(name, atMs, method, encoded, onReject, parties)
	return starlark.None, nil
}

func scheduled(call *invocation, ctx contract.Context, name string) (starlark.Value, error) {
	if err := call.unpack(); err != nil {
		return nil, err
	}
	if at, found := ctx.Scheduled(name); found {
		return starlark.MakeInt64(at.UnixMilli()), nil
	}
	return starlark.None, nil
}

// Check implements contract.Checker.
func (m *method) Check(host contract.Host, args []byte) {
	run := borrowMachine(limits.ScriptSteps, m.dialect)
	defer func() {
		spend(host, len(args)/decodedBytesPerStep+run.spent())
		run.release()
	}()
	run.method, run.context = m, context{handle: contextType, host: host}
	contract.Func(func(_ contract.Context, args verbatim.Object) (struct{}, error) {
		if err := run.pushArguments(args); err != nil {
			fault.At("the timer's arguments", err).Reject(host, contract.Invalid)
		}
		return struct{}{}, nil
	}).Run(host, args)
}
