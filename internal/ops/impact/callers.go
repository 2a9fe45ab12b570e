package impact

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/schema"
)

var errGo = errors.New("the calls of a Go contract cannot be read")

// checkCallers reads the other contracts that may call a changed method. No contract that the old rules bar can be a caller.
func (k *check) checkCallers(changes []change, contracts []string) {
	hurt := func(caller string) []change {
		return slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return !c.hurts(caller) })
	}
	contracts = slices.DeleteFunc(slices.Clone(contracts), func(c string) bool { return c == k.next.address || len(hurt(c)) == 0 })
	if len(contracts) == 0 {
		k.add(Checked, Callers, "no other contract is known that may call a method with a break")
	}
	var read []string
	for i, caller := range each(contracts, k.other) {
		if caller.err == nil && caller.value.port != nil {
			k.add(Checked, Callers, "%s is a port, which calls nothing", contracts[i])
			continue
		}
		if caller.err == nil && caller.value.source == "" {
			caller.err = errGo
		}
		var methods []string
		for _, c := range hurt(contracts[i]) {
			methods = append(methods, c.method)
			if caller.err == nil {
				k.checkCaller(caller.value, c)
			}
		}
		switch {
		case caller.err == nil:
			read = append(read, fmt.Sprintf("%s version %d", contracts[i], caller.value.number))
		case errors.Is(caller.err, errNoContract):
			k.add(Checked, Callers, "%s may call %s, but does not exist", contracts[i], abridge(methods))
		default:
			k.add(Unchecked, Callers, "%s, which may call %s: %v", contracts[i], abridge(methods), caller.err)
		}
	}
	if len(read) > 0 {
		k.add(Checked, Callers, "the source of %s", abridge(read))
	}
}

func (k *check) checkCaller(caller *version, c change) {
	for _, s := range caller.sites {
		if s.timer || !s.mayCall(k.next.address+"."+c.method) {
			continue
		}
		where := fmt.Sprintf("%s, line %d,", caller.address, s.line)
		problem := k.problemWith(s, caller, k.next, c.method)
		if problem == "" && !caller.proposed && k.problemWith(s, caller, k.old, c.method) == "" {
			problem = k.problemWithAny(s, c)
		}
		switch {
		case problem != "" && s.exact():
			k.add(Breaks, Callers, "%s calls %s, which %s", where, c.method, problem)
		case problem != "":
			k.add(Unchecked, Callers, "%s computes what it calls. That may be %s, which %s", where, c.method, problem)
		case slices.ContainsFunc(c.args, func(m schema.Misfit) bool { return s.mayMeet(m, schemaOf(k.next.Method(c.method))) }):
			k.add(Unchecked, Callers, "%s computes arguments for %s that may no longer fit", where, c.method)
		case len(c.results) > 0:
			k.add(Unchecked, Callers, "%s may use what %s no longer returns", where, c.method)
		}
	}
}

// problemWith returns why a method would surely reject a site's call, if that can be seen.
func (k *check) problemWith(s site, caller, callee *version, method string) string {
	ledger, _, _ := strings.Cut(callee.address, "/")
	handler := callee.Method(method)
	switch {
	case handler == nil:
		return fmt.Sprint("is not in version ", callee.number)
	case !s.timer && !(probe{ledger: ledger, caller: caller.address, signers: k.members()}).allowedBy(handler):
		return "does not allow that caller"
	}
	var problems []string
	for _, m := range s.misfits(schemaOf(handler)) {
		switch place := placeOf(m, "its arguments"); m.Problem {
		case schema.Unknown:
			problems = append(problems, "does not take "+place)
		case schema.Missing:
			problems = append(problems, "needs "+place)
		case schema.Mistyped:
			problems = append(problems, fmt.Sprintf("takes %s as %v", place, m.Read))
		}
	}
	return strings.Join(problems, " and ")
}

// problemWithAny returns a change that rejects all of a site's calls which the old version takes, whatever the site computes.
func (k *check) problemWithAny(s site, c change) string {
	for _, m := range c.args {
		if len(m.Path) != 1 || m.Problem == schema.Narrowed {
			continue
		}
		old := schemaOf(k.old.Method(c.method)).Args.Field(m.Path[0])
		isGiven := old != nil && (!old.Optional || s.args != nil && s.args.Field(old.Name) != nil)
		if isNeeded := m.Problem == schema.Missing; isNeeded && old == nil || !isNeeded && isGiven {
			return describeArgument(m)
		}
	}
	return ""
}

func (s site) misfits(method schema.Method) []schema.Misfit {
	if s.args == nil || method.Args == nil {
		return nil
	}
	return schema.Arguments(s.args, method.Args)
}

// mayMeet reports whether a change to a method's arguments concerns a value that the site computes.
func (s site) mayMeet(changed schema.Misfit, method schema.Method) bool {
	return s.args == nil || slices.ContainsFunc(s.misfits(method), func(doubt schema.Misfit) bool {
		shared := min(len(doubt.Path), len(changed.Path), 1)
		return slices.Equal(doubt.Path[:shared], changed.Path[:shared])
	})
}

// checkCalls tries the calls and the timers in the new source on their methods.
func (k *check) checkCalls() {
	if k.next.source == "" {
		k.add(Unchecked, Calls, "those that version %d makes: %v", k.To, errGo)
		return
	}
	var callees, vague []string
	for _, s := range k.next.sites {
		switch ledger, name, _, valid := request.SplitMethod(s.method); {
		case valid:
			callees = append(callees, ledger+"/"+name)
		case s.exact():
			k.add(Breaks, Calls, "line %d calls %.80q, which is not ledger/contract.method", s.line, s.method)
		}
		if !s.exact() || s.args == nil {
			vague = append(vague, fmt.Sprint(s.line))
		}
	}
	callees = sortedSet(callees)
	var unread failures
	tried := 0
	for i, callee := range each(callees, k.other) {
		if callee.err != nil && !errors.Is(callee.err, errNoContract) {
			unread.add(callees[i], callee.err)
			continue
		}
		for _, s := range k.next.sites {
			method, ours := strings.CutPrefix(s.method, callees[i]+".")
			if !ours || !s.exact() {
				continue
			}
			tried++
			if callee.err != nil {
				k.add(Breaks, Calls, "line %d calls %s, but %v", s.line, s.method, callee.err)
			} else if callee.value.port != nil {
				k.checkOrder(s, callee.value.port)
			} else if problem := k.problemWith(s, k.next, callee.value, method); problem != "" {
				k.add(Breaks, Calls, "line %d %s %s, which %s", s.line, s.verb(), s.method, problem)
			}
		}
	}
	for _, f := range unread {
		k.add(Unchecked, Calls, "those to %s: %s", abridge(f.names), f.reason)
	}
	if len(vague) > 0 {
		k.add(Unchecked, Calls, "the method or the arguments are computed on line %s", abridge(slices.Compact(vague)))
	}
	if tried > 0 {
		k.add(Checked, Calls, "%s in version %d, but not the values that are computed", counted(tried, "call"), k.To)
	}
}

func (s site) verb() string {
	if s.timer {
		return "sets a timer for"
	}
	return "calls"
}
