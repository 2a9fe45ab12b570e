package script

import (
	"maps"
	"slices"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
)

// staffOperations are the context's methods about the keys that signed. Each takes a member first.
func staffOperations() map[string]operation {
	return map[string]operation{"actors": actors, "require_role": requireRole, "require_limit": requireLimit}
}

func actors(call *invocation, ctx contract.Context, member string) (starlark.Value, error) {
	if err := starlark.UnpackPositionalArgs(call.name, call.args, call.kwargs, 0); err != nil {
		return nil, err
	}
	var all []starlark.Value
	for _, actor := range ctx.Actors(member) {
		if err := call.charge(hostSteps * (1 + len(actor.Roles) + len(actor.Limits))); err != nil {
			return nil, err
		}
		var name starlark.Value = starlark.None
		if actor.Name != "" {
			name = starlark.String(actor.Name)
		}
		var roles []starlark.Value
		for _, role := range actor.Roles {
			roles = append(roles, starlark.String(role))
		}
		// A new dict takes any string as a key.
		limits, fields := new(starlark.Dict), new(starlark.Dict)
		for _, limit := range slices.Sorted(maps.Keys(actor.Limits)) {
			_ = limits.SetKey(starlark.String(limit), starlark.MakeInt64(actor.Limits[limit]))
		}
		_ = fields.SetKey(starlark.String("name"), name)
		_ = fields.SetKey(starlark.String("roles"), starlark.NewList(roles))
		_ = fields.SetKey(starlark.String("limits"), limits)
		all = append(all, fields)
	}
	return starlark.NewList(all), nil
}

func requireRole(call *invocation, ctx contract.Context, member string) (starlark.Value, error) {
	var role string
	if err := starlark.UnpackPositionalArgs(call.name, call.args, call.kwargs, 1, &role); err != nil {
		return nil, err
	}
	if err := call.charge(call.weigh(call.args[0])); err != nil {
		return nil, err
	}
	ctx.RequireRole(member, role)
	return starlark.None, nil
}

func requireLimit(call *invocation, ctx contract.Context, member string) (starlark.Value, error) {
	var limit string
	var amount int64
	if err := starlark.UnpackPositionalArgs(call.name, call.args, call.kwargs, 2, &limit, &amount); err != nil {
		return nil, err
	}
	if err := call.charge(call.weigh(call.args[0])); err != nil {
		return nil, err
	}
	ctx.RequireLimit(member, limit, amount)
	return starlark.None, nil
}
