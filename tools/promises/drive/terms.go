package drive

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

// other returns one of the probe's ledgers that the governor does not govern.
func (g *governor) other(n int) string {
	return slices.DeleteFunc(slices.Clone(ledgers), func(ledger string) bool { return ledger == g.ledger })[n]
}

// doomed is a trial whose last segment, on another ledger, is rejected as planned if the tree gets that far.
func (g *governor) doomed(far string, signers ...client.Signer) client.Call {
	steps := []step{{Op: "call", Calls: []*segment{{far, []step{{Op: plannedCode}}}}}}
	return client.Call{
		ID: record.TrialPrefix + g.own.label(), Method: g.ledger + "/probe.run", Args: []byte(encode(map[string]any{"steps": steps})),
		Signers: signers,
	}
}

// keysAcrossLedgers gives the guest's name to different keys on two ledgers, and then to one.
func (g *governor) keysAcrossLedgers(ctx context.Context) {
	far := &governor{run: g.run, ledger: g.other(0), own: g.own}
	own, ownFile := g.newKey(ctx)
	_, rivalFile := g.newKey(ctx)
	try := func(when, want string) {
		for _, signers := range [][]client.Signer{{own}, {g.signers[member(1)], own}} {
			_, err := g.spare.Do(ctx, g.doomed(far.ledger, signers...))
			g.expect(record.Governed, "a tree that reaches a ledger "+when, answer(err), want)
		}
	}
	g.enact(ctx, "an admission to the root", g.propose(ctx, "member", ownFile), succeeded)
	try("that has not admitted its signer", "unauthorized")
	far.enact(ctx, "an admission of the same name", far.propose(ctx, "member", rivalFile), succeeded)
	try("that knows its signer's name by another key", "unauthorized")
	far.enact(ctx, "a change to the same key", far.propose(ctx, "member", ownFile), succeeded)
	try("that knows its signer's key", plannedCode)
	far.enact(ctx, "a removal", far.propose(ctx, "removal", guest), succeeded)
	try("that has removed its signer", "unauthorized")
	if g.err == nil {
		g.err = far.err
	}
}

// expulsion shuts out a healthy ledger under load, and lets it back. The judge expects no tree to be split by either.
func (g *governor) expulsion(ctx context.Context) {
	out, bystander := g.other(1), g.other(2)
	try := func(what, root, far string, want record.Verdict) {
		tree := g.own.marked(root)
		tree.Steps = append(tree.Steps, step{Op: "call", Calls: []*segment{g.own.marked(far)}})
		patience := client.DefaultPatience
		if want == record.Refused {
			patience = time.Second
		}
		g.expect(record.Governed, what, string(g.send(ctx, g.spare, g.own.call(tree), patience).Verdict), string(want))
	}
	g.enact(ctx, "an expulsion", g.propose(ctx, "expel", out), succeeded)
	try("a call to an expelled ledger", g.ledger, out, record.Refused)
	try("a call from an expelled ledger", out, g.ledger, record.Refused)
	try("a call beside an expulsion", g.ledger, bystander, record.Accepted)
	try("a call from a ledger that only another has expelled", out, bystander, record.Accepted)
	g.enact(ctx, "a return", g.propose(ctx, "ledger", out), succeeded)
	try("a call to a ledger that was let back", g.ledger, out, record.Accepted)
	try("a call from a ledger that was let back", out, g.ledger, record.Accepted)
}

// draft returns a trial that binds the probe's version by its number, or by the time if that is zero.
func (g *governor) draft(version int) client.Call {
	call := g.doomed(g.other(0), g.signers[member(1)], g.signers[member(2)])
	call.ContractVersion = uint32(version)
	return drafted(g.main, call)
}

// tryCursors gives each ledger a cursor from its own future, and one from another ledger.
func (r *run) tryCursors(ctx context.Context) {
	for i, f := range r.followers[:len(ledgers)] {
		for what, cursor := range map[string]client.Cursor{
			"ahead of its ledger": {Height: f.cursor.Height + 1_000_000},
			"from another ledger": r.followers[(i+1)%len(ledgers)].cursor,
		} {
			got := succeeded
			for _, err := range r.spare.History(ctx, r.signers[auditor], f.ledger, client.Range{From: cursor, Everyone: true}) {
				got = answer(err)
				break
			}
			r.expect(record.Durable, "a cursor "+what, got, client.CodeForeignCursor)
		}
	}
}
