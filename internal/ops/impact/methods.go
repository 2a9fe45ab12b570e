package impact

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/schema"
)

// change is how one method of the old version differs in the new, as far as that can hurt its callers.
type change struct {
	method        string
	gone          bool
	args, results []schema.Misfit
	// callers are the contracts that may call it now, and barred those of them that no longer could.
	callers, barred []string
}

func (c change) hurts(caller string) bool {
	return slices.Contains(c.callers, caller) && (c.gone || len(c.args)+len(c.results) > 0 || slices.Contains(c.barred, caller))
}

// schemaOf has no Args for a handler that cannot describe itself.
func schemaOf(handler contract.Handler) schema.Method {
	if described, ok := handler.(schema.Handler); ok {
		return described.Schema()
	}
	return schema.Method{}
}

func sortedSet(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (k *check) methodsOf(v *version) []string {
	listed, ok := v.Program.(schema.Program)
	if _, native := v.Program.(contract.Native); !native && v.source == "" {
		k.add(Unchecked, Methods, "version %d is no plain contract.Native, so it may have methods that it does not list", v.number)
	}
	if !ok {
		return nil
	}
	return listed.MethodNames()
}

func (k *check) compareMethods() {
	names := sortedSet(k.methodsOf(k.old), k.methodsOf(k.next))
	parties := k.partiesTo(names)
	var changes []change
	for _, name := range names {
		old, next := k.old.Method(name), k.next.Method(name)
		c := change{method: name, gone: next == nil}
		c.callers, c.barred = k.compareAccess(name, parties)
		switch {
		case old == nil:
			continue
		case c.gone:
			k.add(Breaks, Methods, "%s is gone", name)
		default:
			c.args, c.results = k.compareSchemas(name, schemaOf(old), schemaOf(next))
		}
		changes = append(changes, c)
	}
	k.add(Checked, Methods, "%s of version %d: names, arguments, and who may call", counted(len(changes), "method"), k.From)
	if k.old.source == "" && k.next.source == "" {
		k.add(Unchecked, Methods, "what they do, and whether they understand the stored records")
	} else {
		k.add(Unchecked, Methods, "what they do and return, and whether they understand the stored records")
	}
	k.checkCallers(changes, parties.contracts)
}

func (k *check) compareSchemas(method string, old, next schema.Method) (args, results []schema.Misfit) {
	if old.Args == nil || next.Args == nil {
		k.add(Unchecked, Arguments, "%s: %v", method, errOpaque)
		return nil, nil
	}
	args = schema.Arguments(old.Args, next.Args)
	for _, m := range args {
		k.add(Breaks, Arguments, "%s %s", method, describeArgument(m))
	}
	if old.Result != nil && next.Result != nil {
		results = schema.Results(next.Result, old.Result)
	}
	for _, m := range results {
		if m.Problem == schema.Missing {
			k.add(Breaks, Results, "%s may no longer return %s", method, placeOf(m, ""))
		} else {
			k.add(Breaks, Results, "%s returns %s as %v, and no longer as %v", method, placeOf(m, "its result"), m.Written, m.Read)
		}
	}
	return args, results
}

func placeOf(m schema.Misfit, whole string) string {
	if len(m.Path) == 0 {
		return whole
	}
	return fmt.Sprintf("%q", strings.Join(m.Path, "."))
}

func describeArgument(m schema.Misfit) string {
	switch place := placeOf(m, "its arguments"); m.Problem {
	case schema.Unknown:
		return "no longer takes " + place
	case schema.Missing:
		return "now needs " + place
	default:
		return fmt.Sprintf("takes %s as %v, and no longer as %v", place, m.Read, m.Written)
	}
}
