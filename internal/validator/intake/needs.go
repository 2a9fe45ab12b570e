package intake

import (
	"maps"
	"strings"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

const (
	sampleEvery = time.Second
	needLasts   = 10 * time.Second
)

// needs is which ledgers each kind of call has lately gone to, as the traces in its outcomes show. Another ledger's
// strain may be a lie, so it holds back only the calls that this ledger has seen go there.
type needs map[callKind]*need

type callKind struct{ submitter, method string }

type need struct {
	sampledAt time.Time
	calledAt  map[string]time.Time // by ledger
}

func (n needs) learn(now time.Time, result *ledger.Result) {
	for _, leaf := range result.Leaves {
		outcome := leaf.GetOutcome()
		if len(outcome.GetTrace()) == 0 || len(outcome.GetSigners()) == 0 || outcome.GetRepeated() {
			continue
		}
		kind := callKind{outcome.GetSigners()[0], outcome.GetMethod()}
		if n[kind] == nil {
			n[kind] = &need{calledAt: map[string]time.Time{}}
		}
		var trace wire.Trace
		if now.Sub(n[kind].sampledAt) < sampleEvery {
			continue
		}
		n[kind].sampledAt = now
		_ = untrusted.Unmarshal(outcome.GetTrace(), &trace) // A trace that another ledger has spoiled counts as far as it reads.
		for _, span := range trace.GetSpans() {
			if name, _, _ := strings.Cut(span.GetMethod(), "/"); result.View.Peers[name] != nil {
				n[kind].calledAt[name] = now
			}
		}
	}
}

func (n needs) has(now time.Time, kind callKind, ledger string) bool {
	return n[kind] != nil && now.Sub(n[kind].calledAt[ledger]) < needLasts
}

func (n needs) forget(now time.Time) {
	maps.DeleteFunc(n, func(_ callKind, need *need) bool { return now.Sub(need.sampledAt) >= needLasts })
}
