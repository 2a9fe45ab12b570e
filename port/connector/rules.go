package connector

import (
	"maps"
	"slices"

	"harbourline.example/calltree/port"
)

// rules are what a Check tests. Each test relies on the rules before it, and leaves the asset as it found it.
var rules = []struct {
	text string
	test func(*trial)
}{
	{"a try holds what is free, and is rejected if there is too little", func(t *trial) {
		t.back().try("a try to spend from the empty account", port.Rejected)
		t.forth().hold().cancel()
	}},
	{"a cancel frees what was held", func(t *trial) {
		t.forth().try("a try for what a cancel should have freed", port.Held).cancel()
	}},
	{"a try that another deal's cancel would let through is busy", func(t *trial) {
		held := t.forth().hold()
		t.forth().try("a try for what another id holds", port.Busy)
		held.cancel()
	}},
	{"a try that another deal's confirm would let through is busy", func(t *trial) {
		held := t.forth().hold()
		t.back().try("a try to spend what another hold may bring", port.Busy)
		held.cancel()
	}},
	{"a try that only its own attempt's holds stand in the way of is rejected", ownHolds},
	{"a confirm moves what was held", func(t *trial) {
		t.forth().hold().confirm()
		t.forth().try("a try for what a confirm has taken away", port.Rejected)
		t.back().try("a try to spend what a confirm has brought", port.Held).confirm()
		t.expectAtRest("two confirms")
	}},
	{"an order that comes again changes nothing, and gets the same answer", repeatedOrders},
	{"an id that has ended never changes", endedIDs},
	{"an ending that comes with no try moves nothing, and a cancel is remembered", func(t *trial) {
		t.forth().send(port.Confirm, "the confirm of an id that has had no try", port.Unknown)
		late := t.forth()
		late.send(port.Cancel, "the cancel of an id that has had no try", port.Cancelled)
		late.try("a try that came after its cancel", port.Cancelled)
		t.expectAtRest("endings with no hold")
	}},
	{"terms that make no sense are rejected", func(t *trial) {
		for _, terms := range []string{`null`, `{}`, `[1]`, `"'; --"`, `{"method": "?", "args": 7, "signers": []}`} {
			t.draw([]byte(terms)).try("a try with the terms "+terms, port.Rejected)
		}
	}},
	{"orders that come at once act as if they had come in turn", func(t *trial) {
		for range raceRounds {
			racingOrders(t)
		}
	}},
	{"a hold never times out, and no id is forgotten", func(t *trial) {
		ended, held := t.forth().hold().cancel(), t.forth().hold()
		sleep(t.ctx, t.Wait)
		t.forth().try("a try for what an old hold has taken", port.Busy)
		ended.try("an old try that had been cancelled", port.Cancelled)
		held.send(port.Confirm, "the confirm of an old hold", port.Confirmed)
		t.back().hold().confirm()
	}},
	{"the books show each id in its state", books},
}

func ownHolds(t *trial) {
	pair := func(terms []byte) (first, second probe, named bool) {
		first, second = t.forth(), t.draw(terms)
		second.terms, named = inAttempt(terms, first.id)
		return first, second, named
	}
	first, second, named := pair(t.Forth)
	if !named {
		return
	}
	first.hold()
	second.try("a try for what its own attempt holds", port.Rejected)
	first.cancel()

	first, second, _ = pair(t.Forth)
	second.hold()
	first.try("a try for what a later order of its own attempt holds", port.Rejected)
	second.cancel()

	first, second, _ = pair(t.Back)
	first.hold()
	second.try("a try to spend what its own attempt may bring", port.Rejected)
	first.cancel()
}

func repeatedOrders(t *trial) {
	t.back().tryTwice("a try to spend from the empty account", port.Rejected)
	t.forth().tryTwice("a try for what is free", port.Held).cancel().send(port.Cancel, "a cancel, sent again,", port.Cancelled)
	t.expectAtRest("a try and a cancel came twice")
	t.forth().hold().confirm().send(port.Confirm, "a confirm, sent again,", port.Confirmed)
	t.back().hold().confirm()
	t.expectAtRest("a confirm came twice")
}

func endedIDs(t *trial) {
	rejected, cancelled := t.back().try("a try to spend from the empty account", port.Rejected), t.forth().hold()
	busy := t.forth().try("a try for what another id holds", port.Busy)
	cancelled.cancel()
	stays := func(p probe, state port.State) {
		for _, verb := range []port.Verb{port.Try, port.Confirm, port.Cancel} {
			p.send(verb, "a "+verb.String()+" of an id that is "+state.String(), state)
		}
	}
	stays(busy, port.Busy)
	stays(cancelled, port.Cancelled)
	confirmed := t.forth().hold().confirm()
	stays(rejected, port.Rejected)
	t.back().hold().confirm()
	stays(confirmed, port.Confirmed)
	t.expectAtRest("orders for ids that had ended")
}

const raceRounds, racers = 10, 8

func racingOrders(t *trial) {
	rivals, answers := make([]probe, racers), make([]port.Answer, racers)
	for i := range rivals {
		rivals[i] = t.forth()
	}
	atOnce(racers, func(i int) { answers[i] = rivals[i].send(port.Try, "one of several tries", port.Held, port.Busy) })
	if held := slices.DeleteFunc(answers, func(a port.Answer) bool { return a.State != port.Held }); len(held) > 1 {
		t.fail("%d tries for the same thing were all answered held", len(held))
	}
	atOnce(2*racers, func(i int) { rivals[i/2].send(port.Cancel, "one of several cancels", port.Cancelled, port.Busy) })

	overtaken := t.forth()
	atOnce(racers, func(i int) {
		if i%2 == 0 {
			overtaken.try("a try beside its cancel", port.Cancelled, port.Held, port.Busy)
		} else {
			overtaken.send(port.Cancel, "a cancel beside its try", port.Cancelled, port.Busy)
		}
	})
	t.expectAtRest("tries and cancels came at once")

	copied := t.forth()
	atOnce(racers, func(int) { copied.try("one of several copies of a try", port.Held) })
	atOnce(racers, func(int) { copied.confirm() })
	t.back().hold().confirm()
	t.expectAtRest("copies of a try and of its confirm came at once")
}

func books(t *trial) {
	held := t.forth().hold()
	ids := slices.SortedFunc(maps.Keys(t.states), port.ID.Compare)
	found, err := t.Outside.Books(t.ctx, Inquiry{IDs: ids, Thorough: true})
	if err != nil {
		t.fail("they cannot be read: %w", err)
	}
	for _, id := range ids {
		if found.States[id] != t.states[id] {
			t.fail("they show %v as %v, and it was answered %v", id, found.States[id], t.states[id])
		}
	}
	if !slices.ContainsFunc(found.Held, func(h Hold) bool { return h.ID == held.id }) {
		t.fail("they leave out the hold %v", held.id)
	}
	for _, problem := range found.Problems {
		t.fail("the system says: %s", problem)
	}
	held.cancel()
}
