package impact_test

import (
	"testing"

	"harbourline.example/calltree/wire"
)

func TestACallToAPortBreaksOnlyIfThePortWouldTurnItAway(t *testing.T) {
	w := withFirst(nil)
	w.amends = map[string]*wire.Inspection{"b": {Ports: []*wire.PortStatus{
		{Port: &wire.Port{Name: "shop", Callers: []string{"a/c"}}},
		{Port: &wire.Port{Name: "others", Callers: []string{"a/desk", "ann"}}},
		{Port: &wire.Port{Name: "shut", Callers: []string{"a/c"}, Closed: true}},
		{Port: &wire.Port{Name: "owned"}},
	}}}
	r := w.check(`def f(ctx):
    ctx.call("b/shop.pay", {"n": 1})
    ctx.call("b/others.pay")
    ctx.call("b/shut.pay")
    ctx.call("b/owned.pay")` + edited("method(close", "#"))
	r.has(t, "breaks calls", "line 3 calls b/others.pay, whose port does not allow that caller",
		"line 4 calls b/shut.pay, whose port is closed", "line 5 calls b/owned.pay, but there is no such contract")
	r.has(t, "unchecked calls", "line 2 calls b/shop.pay, which a port passes on to its outside system")
	r.has(t, "checked callers", "b/shop is a port, which calls nothing")
}
