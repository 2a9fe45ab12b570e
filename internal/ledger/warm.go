package ledger

import (
	"iter"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/reuse"
)

// A result, a vote or a decision comes blocks after its tree was last touched, so the tree has left the processor's cache. Acting
// on it follows some twenty pointers, and each waits for memory in turn. But the processor can wait for many at once, if none
// depends on another. So the trees of several messages are read first, one level of pointers at a time. That changes no result.

// warmedTogether is as many trees as fit the nearest cache.
const warmedTogether = 12

// warmed yields some messages, each once its tree is in the cache. The tree may be nil.
func warmed[M any](l *Ledger, messages []M, treeOf func(M) *presence) iter.Seq2[int, M] {
	return func(yield func(int, M) bool) {
		for i, message := range messages {
			if i%warmedTogether == 0 {
				trees := make([]*presence, 0, warmedTogether)
				for _, next := range messages[i:min(i+warmedTogether, len(messages))] {
					if p := treeOf(next); p != nil {
						trees = append(trees, p)
					}
				}
				l.records.warmth += warm(trees)
			}
			if !yield(i, message) {
				return
			}
		}
	}
}

func warmPresences(trees []*presence) (sum byte) {
	for _, p := range trees {
		sum += reuse.Warm(p)
	}
	return sum
}

func warm(trees []*presence) byte {
	sum := warmPresences(trees)
	owners := make([]*hold.Owner, 0, warmedTogether)
	for _, p := range trees {
		owners = append(owners, &p.owner)
		sum += reuse.Warm(p.account) + reuse.WarmText(p.Tree.Id)
		if p.isRoot() {
			sum += reuse.Warm(p.Attempt) + reuse.WarmText(p.Trace) + reuse.WarmText(p.key)
		}
		for _, s := range p.segments[:min(len(p.segments), usual)] {
			sum += reuse.Warm(s)
		}
		for _, e := range p.events[:min(len(p.events), usual)] {
			sum += reuse.Warm(e)
		}
	}
	for _, p := range trees {
		for _, s := range p.segments[:min(len(p.segments), usual)] {
			sum += reuse.Warm(s.Call) + reuse.WarmText(s.Log) + reuse.WarmText(s.method)
		}
		for _, e := range p.events[:min(len(p.events), usual)] {
			sum += reuse.WarmText(e.Data) + reuse.WarmText(e.Name)
		}
	}
	return sum + hold.Warm(owners)
}
