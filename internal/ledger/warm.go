package ledger

import (
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/warm"
)

// A result, a vote or a decision comes blocks after its tree was last touched, so the tree has left the processor's cache. Acting
// on it follows some twenty pointers, and would wait for memory at each. So while one message is acted on, the trees of the next
// few are fetched: the furthest ahead at its first level of pointers, and the nearest at its last. That changes no result.

// warmer is a Store that can fetch into the processor's cache what it will need for a key.
type warmer interface {
	WarmRead(key string)
	WarmWrite(key string)
}

// How many messages ahead each level is fetched.
const (
	slotLead    = 9
	treeLead    = 7
	partsLead   = 5
	entriesLead = 3
	textsLead   = 2
	keysLead    = 1
)

// treeWarmer fetches the trees of the inputs from next to end. The forest may be nil, and may lack the tree.
type treeWarmer struct {
	// It has either the holds or a helper, which may look into a tree only while it has that reserved.
	holds     *hold.Table
	helper    *helper
	treeOf    func(i int) (*forest, uint64)
	next, end int
	found     [treeLead + 1]*presence
}

// advance must be called before each input, in order.
func (w *treeWarmer) advance(i int) {
	if w.treeOf == nil {
		return
	}
	for early := i - slotLead; i == w.next && early < i; early++ {
		w.step(early)
	}
	w.step(i)
}

func (w *treeWarmer) step(i int) {
	ahead := func(lead int) *presence {
		if n := i + lead; n >= w.next && n < w.end {
			if p := w.found[n%len(w.found)]; p != nil && w.mayLookInto(p) {
				return p
			}
		}
		return nil
	}
	if n := i + slotLead; n < w.end {
		if f, serial := w.treeOf(n); f != nil {
			f.bySerial.Warm(serial)
		}
	}
	if n := i + treeLead; n >= w.next && n < w.end {
		w.found[n%len(w.found)] = warmTree(w.treeOf(n))
	}
	if n := i + partsLead; w.helper != nil && n >= w.next && n < w.end {
		w.helper.reserve(w.found[n%len(w.found)])
	}
	if p := ahead(partsLead); p != nil {
		p.warmParts()
	}
	if p := ahead(entriesLead); p != nil {
		p.warmCalls()
	}
	if p := ahead(textsLead); p != nil {
		p.warmArguments()
	}
	if w.holds != nil {
		warmHolds(w.holds, ahead)
	}
}

// mayLookInto must be asked at every step, since an input is taken between any two. That may have ended the tree, whose record is
// then wiped or used again. On a helper it may have been a trial of the same tree, which has freed that for other threads.
func (w *treeWarmer) mayLookInto(p *presence) bool {
	if w.helper != nil {
		return w.helper.hasReserved(p)
	}
	return p.Presence != nil
}

// warmHolds fetches what it takes to release the trees that are so far ahead.
func warmHolds(holds *hold.Table, ahead func(lead int) *presence) {
	if p := ahead(partsLead); p != nil {
		p.owner.WarmHolds()
		warm.Record(p.account)
		if root := p.forest.root; root != nil {
			root.fates.applied.Warm(p.Tree.Serial)
		}
	}
	if p := ahead(entriesLead); p != nil {
		p.owner.WarmEntries()
	}
	if p := ahead(textsLead); p != nil {
		p.owner.WarmTexts()
	}
	if p := ahead(keysLead); p != nil {
		holds.WarmKeys(&p.owner)
	}
}

func warmTree(f *forest, serial uint64) (p *presence) {
	if f != nil {
		p = f.bySerial.Get(serial)
		if p != nil {
			warm.Record(p)
		}
	}
	return p
}

func first[T any](list []T) []T { return list[:min(len(list), usual)] }

func (p *presence) warmParts() {
	warm.String(p.Tree.Id)
	if p.isRoot() {
		warm.Record(p.Attempt)
		warm.Bytes(p.Trace)
		warm.String(p.key)
	}
	for _, s := range first(p.segments) {
		warm.Record(s)
	}
	for _, e := range first(p.events) {
		warm.Record(e)
	}
}

func (p *presence) warmCalls() {
	if p.isRoot() {
		warm.Bytes(p.Attempt.Intent)
		warm.Bytes(p.Attempt.Token)
		warm.Bytes(p.Attempt.Value)
	}
	for _, s := range first(p.segments) {
		warm.Record(s.kept)
		warm.Bytes(s.Log)
		warm.String(s.method)
	}
	for _, e := range first(p.events) {
		warm.Bytes(e.Data)
		warm.String(e.Name)
	}
}

func (p *presence) warmArguments() {
	for _, s := range first(p.segments) {
		warm.Bytes(s.Call.Args)
	}
}

// Another core has decoded the block, so its messages are not in this one's cache either.
func (in *inputs) warmAfter(i int) {
	if in.warm != nil {
		in.warm(i)
	}
}

// warmAttempts fetches the signed calls that come after the first of these.
func warmAttempts(calls []*request.Call) {
	ahead := func(lead int) *request.Call { return calls[min(lead, len(calls)-1)] }
	warm.Record(ahead(partsLead))
	call := ahead(entriesLead)
	warm.Record(call.Call)
	warm.List(call.Claims)
	call = ahead(textsLead)
	warm.String(call.Id)
	warm.String(call.Method)
	warm.Bytes(call.Args)
	warm.List(call.Signers)
	for _, claim := range first(call.Claims) {
		warm.Record(claim.Signature)
	}
	for _, claim := range first(ahead(keysLead).Claims) {
		warm.Bytes(claim.Signature.PublicKey)
	}
}

// warmOwed fetches the commits that an acknowledgement will come to after the first of these.
func (l *shared) warmOwed(owed []owedCommit) {
	ahead := func(lead int) *committed { return owed[min(lead, len(owed)-1)].committed }
	warm.Record(ahead(slotLead))
	if c := ahead(partsLead); c.waiting == 1 {
		warm.String(c.key)
		warm.String(c.Id)
	}
	if c := ahead(textsLead); c.waiting == 1 {
		l.unapplied.Warm(c.key)
	}
}

// warmTrials fetches what accepting the trials after the first of these will need. Other cores have written most of it.
func (l *waves) warmTrials(trials []*trial) {
	ahead := func(lead int) *trial {
		if lead < len(trials) && trials[lead] != nil && trials[lead].open {
			return trials[lead]
		}
		return nil
	}
	warm.Record(trials[min(slotLead, len(trials)-1)])
	if t := ahead(treeLead); t != nil {
		warm.Record(t.tree)
		warm.List(t.notes)
		warm.List(t.leaves)
		warm.List(t.claims)
		warm.List(t.reads)
	}
	if t := ahead(partsLead); t != nil {
		t.warmParts()
	}
	if t := ahead(entriesLead); t != nil {
		t.claims.WarmSlots(l.holds)
		if p := t.tree; p.key != "" && (t.fresh || p.Failed) {
			l.running.Warm(p.key)
		}
		if t.commit != nil {
			l.unapplied.Warm(t.tree.key)
			warm.Bytes(t.commit.Proof)
		}
		if t.outcome != nil && l.store.warmer != nil {
			l.store.warmer.WarmWrite(t.tree.key)
		}
	}
	warmHolds(l.holds, func(lead int) *presence {
		if t := ahead(lead); t != nil && (t.tree.Failed || len(t.claims) > 0) {
			return t.tree
		}
		return nil
	})
}

func (t *trial) warmParts() {
	for _, n := range t.notes {
		warm.Closure(n.do)
	}
	for i := range t.reads {
		warm.String(t.reads[i].key)
		warm.Bytes(t.reads[i].value)
	}
	warm.List(t.messages)
	warm.List(t.outcome)
	if t.commit != nil {
		warm.Record(t.commit)
	}
	if t.queued != nil {
		warm.Record(t.queued)
		warm.Record(t.job)
	}
	t.claims.WarmEntries()
	if p := t.tree; t.fresh || p.Failed { // A tree that has ended has halted.
		p.forest.bySerial.Warm(p.Tree.Serial)
		warm.String(p.key)
		warm.String(p.Tree.Id)
	}
}
