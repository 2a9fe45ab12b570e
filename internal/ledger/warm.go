package ledger

import (
	"iter"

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

// warmed yields some messages, each once its tree is in the cache. The forest may be nil, and may lack the tree.
func warmed[M any](l *Ledger, messages []M, treeOf func(M) (*forest, uint64)) iter.Seq2[int, M] {
	return func(yield func(int, M) bool) {
		var found [treeLead + 1]*presence
		for i := -slotLead; i < len(messages); i++ {
			// A tree may have ended since it was found, and its record may have been wiped or used again.
			ahead := func(lead int) *presence {
				if n := i + lead; n >= 0 && n < len(messages) {
					if p := found[n%len(found)]; p != nil && p.Presence != nil {
						return p
					}
				}
				return nil
			}
			if n := i + slotLead; n < len(messages) {
				if f, serial := treeOf(messages[n]); f != nil {
					f.bySerial.Warm(serial)
				}
			}
			if n := i + treeLead; n >= 0 && n < len(messages) {
				found[n%len(found)] = warmTree(treeOf(messages[n]))
			}
			if p := ahead(partsLead); p != nil {
				p.warmParts()
			}
			if p := ahead(entriesLead); p != nil {
				p.warmEntries()
			}
			if p := ahead(textsLead); p != nil {
				p.warmTexts()
			}
			if p := ahead(keysLead); p != nil {
				l.holds.WarmKeys(&p.owner)
			}
			if i >= 0 && !yield(i, messages[i]) {
				return
			}
		}
	}
}

func warmTree(f *forest, serial uint64) (p *presence) {
	if f != nil {
		if p = f.bySerial.Get(serial); p != nil {
			warm.Record(p)
		}
	}
	return p
}

func first[T any](list []T) []T { return list[:min(len(list), usual)] }

func (p *presence) warmParts() {
	p.owner.WarmHolds()
	warm.Record(p.account)
	warm.String(p.Tree.Id)
	if p.isRoot() {
		warm.Record(p.Attempt)
		warm.Bytes(p.Trace)
		warm.String(p.key)
	} else {
		p.forest.root.fates.applied.Warm(p.Tree.Serial)
	}
	for _, s := range first(p.segments) {
		warm.Record(s)
	}
	for _, e := range first(p.events) {
		warm.Record(e)
	}
}

func (p *presence) warmEntries() {
	p.owner.WarmEntries()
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

func (p *presence) warmTexts() {
	p.owner.WarmTexts()
	for _, s := range first(p.segments) {
		warm.Bytes(s.Call.Args)
	}
}
