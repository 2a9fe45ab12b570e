package sim

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Each member has one clerk for each shift of the load. Every ledger adds and revokes each clerk at a time of its own, perhaps
// in the wrong order, and is sent old grants again.
const shifts = 4

// staff is what the ledgers have certified about delegates.
type staff struct {
	// asked has the clerk that each query is about, by its digest.
	asked          map[string]string
	added, revoked map[post]bool
	// unwelcome has the clerks that some ledger did not have when it began a part of an attempt.
	unwelcome map[*attempt][]string
}

type post struct {
	ledger *node
	clerk  string
}

func newStaff() *staff {
	return &staff{asked: map[string]string{}, added: map[post]bool{}, revoked: map[post]bool{}, unwelcome: map[*attempt][]string{}}
}

func clerkOf(member string, shift int64) string { return fmt.Sprint(member, "/", shift) }

func (w *world) shiftMs() int64 { return w.loadMs/shifts + 1 }

func (w *world) scheduleStaff() {
	if w.staff == nil {
		return
	}
	for _, n := range w.nodes {
		for _, member := range members {
			for shift := range int64(shifts) {
				clerk, beginsMs := clerkOf(member, shift), shift*w.shiftMs()
				grant := &wire.Delegate{Methods: []string{n.Name + "/" + contractName + ".*"}, ExpiresMs: w.nowMs + 100*yearMs}
				add := func() { n.changeStaff(member, clerk, testbed.Adding(clerk, grant)) }
				w.after(max(beginsMs-w.between(-w.shiftMs()/4, w.shiftMs()), 0), add)
				w.after(beginsMs+w.between(0, 2*w.shiftMs()), func() { n.changeStaff(member, clerk, testbed.Revoking(clerk)) })
				w.after(beginsMs+w.between(0, 3*w.shiftMs()), add)
			}
		}
	}
}

func (n *node) changeStaff(member, clerk string, change *wire.DelegateQuery) {
	if !rule.Delegates.In(n.View().Format) {
		return
	}
	signed := testbed.SignQueryAs(&wire.Query{Ledger: n.Name, ExpiresMs: n.clockMs() + dayMs, Delegates: change}, member)
	query, err := request.ParseQuery(testbed.Consortium, signed)
	must(err)
	n.world.staff.asked[string(query.AnswerName(false))] = clerk
	n.offer(&wire.Payload{Queries: [][]byte{signed}})
}

// delegate has a clerk sign an attempt instead. That may get no answer, so the member's own follows if there is none.
func (w *world) delegate(c *call, own []byte) []byte {
	shift := (w.nowMs - testbed.StartMs) / w.shiftMs()
	if w.staff == nil || c.signed.DryRun || c.timed || shift >= shifts || w.chance(20) {
		return own
	}
	attempt := len(c.sent) + 1
	w.after(w.between(1, 2000), func() {
		if len(c.outcomes) < attempt {
			c.root.offer(&wire.Payload{Calls: [][]byte{own}})
		}
	})
	signers := slices.Concat([]string{clerkOf(c.signed.Signers[0], shift)}, c.signed.Signers[1:])
	return testbed.SignCallAs(c.signed, uint32(attempt), signers...)
}

// excuses reports whether an answer may turn a sound request down.
func (s *staff) excuses(answer *wire.Answer) bool {
	cause := reason.Cause(answer.Fault.GetCause())
	return s != nil && (cause == reason.DelegateRevoked || cause == reason.DelegatesChanging)
}

func (s *staff) check(n *node, result *ledger.Result) {
	if s == nil {
		return
	}
	s.noteUnwelcome(n, func(p post) bool { return s.revoked[p] })
	for _, leaf := range result.Leaves {
		if page := leaf.GetAnswer().GetDelegates(); page != nil {
			p := post{n, s.asked[string(leaf.GetAnswer().Digest)]}
			if s.revoked[p] && !page.Revoked {
				n.world.violate(Revocation, "%s has added %s again", n.Name, p.clerk)
			}
			s.added[p], s.revoked[p] = s.added[p] || !page.Revoked, page.Revoked
		}
		if outcome := leaf.GetOutcome(); len(outcome.Actors()) > 0 && !outcome.Repeated {
			s.checkOutcome(n, outcome)
		}
	}
	s.noteUnwelcome(n, func(p post) bool { return !s.added[p] })
}

func (s *staff) noteUnwelcome(n *node, lacks func(post) bool) {
	for _, a := range n.begun {
		for shift := range int64(shifts) {
			if a.foreign || a.exposed { // The rogue may name any key.
				break
			}
			if clerk := clerkOf(a.signed.Signers[0], shift); lacks(post{n, clerk}) {
				s.unwelcome[a] = append(s.unwelcome[a], clerk)
			}
		}
	}
}

func (s *staff) checkOutcome(root *node, outcome *wire.Outcome) {
	w, clerk := root.world, outcome.Actors()[0].Member+"/"+outcome.Actors()[0].Name
	w.tally["by a delegate: "+outcome.Status.String()+" "+outcome.Fault.GetCause()]++
	p := post{root, clerk}
	if outcome.Status == wire.Status_STATUS_COMMITTED &&
		(!s.added[p] || s.revoked[p] || slices.Contains(s.unwelcome[w.byID[outcome.Id].attemptAt(outcome.StartedMs)], clerk)) {
		w.violate(Revocation, "%s committed under the key of %s, which one of its ledgers did not accept", outcome.Id, clerk)
	}
}
