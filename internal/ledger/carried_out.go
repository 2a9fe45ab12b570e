package ledger

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Levelling tells a root of the commits that its peers have records of. A peer may also know of calls with no such record: those
// that its ports have paid in lost blocks, and those that it had applied before the consortium was founded again. So after its
// cut or its founding a root waits for each such peer to list them, which the peer does once its ports are in no doubt.
//
// Nothing proves such a claim, and a faulty peer must not use up ids at will. A claimed call therefore becomes a split only when
// it runs again and reaches that peer, or when the root's operators take the peer's word.

// claimPrefix is followed by a peer, and the key of an id that is undecided here.
const claimPrefix = "#claimed/"

func (v peerLosses) claimKey(submitter, id string) string {
	return claimPrefix + v.Peer() + "/" + idKey(submitter, id)
}

func (v peerLosses) telling() *ledgerpb.Telling {
	if v.Telling == nil {
		v.Telling = new(ledgerpb.Telling)
	}
	return v.Telling
}

// tellingAtFounding is nil unless both ledgers begin from first states, in a format that has this exchange.
func tellingAtFounding(config Config, other *wire.LedgerGenesis, latecomer bool) *ledgerpb.Telling {
	inherits := func(g *wire.LedgerGenesis) bool { return len(g.StateHash) > 0 && rule.PaidCallsWait.In(g.Format) }
	if latecomer || !inherits(config.Ledger) || !inherits(other) {
		return nil
	}
	return &ledgerpb.Telling{AwaitedMs: untilOpen, Cursor: new("")}
}

// isUntold reports whether this ledger waits for the peer's list. A first state that is no export has lost nothing.
func (v peerLosses) isUntold() bool { return v.Telling.GetAwaitedMs() > 0 && v.l.cutsEver() > 0 }

func (v peerLosses) portsDoubt() bool {
	return v.l.lacksPort() || slices.ContainsFunc(v.l.ports, func(book *orders.Book) bool { return book.DoubtsRoot(v.Peer()) })
}

// mayHaveToList looks among some paidSources. A closed ledger may yet learn of a port that it has lost.
func (v peerLosses) mayHaveToList(sources ...string) bool {
	found := v.l.closed() || v.portsDoubt() || v.l.appliedUntilMs(v.Peer()) > 0
	for _, source := range sources {
		v.l.store.Scan(source+v.Peer()+"/", "", func(string, []byte) bool { found = true; return false })
	}
	return found
}

// promiseList goes into a Done. It reports whether a list is to follow.
func (v peerLosses) promiseList() bool {
	if !v.l.weighsPaidCalls() || !v.Restart.Theirs.AwaitsList {
		return false
	}
	follows := v.mayHaveToList(v.l.paidSources()...)
	v.telling().Cursor = nil
	if follows {
		v.Telling.Cursor = new("")
	}
	return follows
}

// awaitList takes that promise.
func (v peerLosses) awaitList(follows bool) {
	switch {
	case follows && v.Restart.OwnCut:
		v.telling().AwaitedMs = untilOpen
	case !follows && v.Telling != nil:
		v.Telling.AwaitedMs = 0
	}
}

// listAgain is for a call that is to be listed, and may sort before those that have been.
func (l *losses) listAgain(root string) {
	if p := l.streams[root]; p != nil && p.Telling.GetCursor() > unpromised {
		p.Telling.Cursor = new("")
	}
}

// unpromised is the cursor of a list that the peer has yet to be told to wait for. It is told by a page with no calls.
const unpromised = "!"

// promiseAnotherList is for a doubt that has arisen since the levelling. A peer that has lost nothing need not hear of it.
func (v peerLosses) promiseAnotherList() {
	if v.Cuts > 0 || v.l.predecessor.cuts > 0 {
		v.telling().Cursor = new(unpromised)
	}
}

func (v levelling) sendList() {
	if v.Telling == nil || v.Telling.Cursor == nil || v.Restart != nil || v.Expelled {
		return
	}
	if *v.Telling.Cursor == unpromised {
		if !v.has(rule.PortsCounted) {
			return
		}
		v.say(&ledgerpb.Levelling{CarriedOut: new(ledgerpb.CarriedOut)})
		v.Telling.Cursor = new("")
	}
	if v.l.closed() || v.portsDoubt() {
		return
	}
	for room := limits.LevelledBytes; room > 0 && v.Telling.Cursor != nil && v.Backlog() <= v.Window/2; {
		room -= v.say(&ledgerpb.Levelling{CarriedOut: v.nextPage()})
	}
}

func (v levelling) nextPage() *ledgerpb.CarriedOut {
	page, room := new(ledgerpb.CarriedOut), limits.RecordBytes
	for _, source := range v.l.paidSources() {
		prefix := source + v.Peer() + "/"
		v.l.store.Scan(prefix, *v.Telling.Cursor, func(key string, _ []byte) bool {
			key = strings.Clone(key)
			submitter, id := splitIDKey(key[len(prefix):])
			page.Calls, v.Telling.Cursor = append(page.Calls, &wire.CallRef{Submitter: submitter, Id: id}), &key
			room -= len(key)
			return room > 0
		})
		if room <= 0 {
			return page
		}
	}
	page.Last, page.UuidsUntilMs, v.Telling.Cursor = true, v.l.appliedUntilMs(v.Peer()), nil
	return page
}

// takeList takes a page even from an expelled peer, which would not send it again. One that claims too much is never heard to
// the end, which leaves it to the operators.
func (v levelling) takeList(page *ledgerpb.CarriedOut) {
	l := v.l
	if len(page.Calls) == 0 && !page.Last && l.weighsPaidCalls() && l.isSoonAfterOpening() {
		v.telling().AwaitedMs = max(v.telling().AwaitedMs, l.openedMs())
	}
	if v.Telling.GetAwaitedMs() == 0 {
		return
	}
	for _, call := range page.Calls {
		l.meter.spent += operationSteps
		key := v.claimKey(call.Submitter, call.Id)
		switch {
		case v.Telling.Claims == limits.ClaimedCalls:
			return
		case !v.isUntold(), request.CheckCallRef(call) != nil, l.store.Get(key) != nil, l.usedByPredecessor(call.Submitter, call.Id):
		case l.lookUp(call.Submitter, call.Id).undecided() && !l.mayBeForgotten(call.Submitter, call.Id):
			l.store.Set(key, []byte{1})
			v.Telling.Claims++
		}
	}
	if !page.Last || v.Telling.Claims == limits.ClaimedCalls {
		return
	}
	untilMs := min(page.UuidsUntilMs, v.Telling.AwaitedMs, l.clock.TimeMs) // A later time would bar new ids.
	v.Telling.AwaitedMs = 0
	if l.predecessor.exists && untilMs > l.predecessor.untilMs {
		l.predecessor.untilMs = untilMs
		l.store.Set(usedUUIDsKey, strconv.AppendInt(nil, untilMs, 10))
	}
}

// claimantsOf returns the peers that have named an id.
func (l *losses) claimantsOf(submitter, id string) (claimants []*peer) {
	for _, p := range l.peers {
		if p.Telling.GetClaims() > 0 && l.store.Get(l.lossesWith(p).claimKey(submitter, id)) != nil {
			claimants = append(claimants, p)
		}
	}
	return claimants
}

// dropClaims is for an id that has been decided.
func (l *losses) dropClaims(submitter, id string) {
	for _, p := range l.claimantsOf(submitter, id) {
		l.store.Delete(l.lossesWith(p).claimKey(submitter, id))
		p.Telling.Claims--
	}
}

// hasOpenList reports whether operators have anything to settle with a peer, which may be nil.
func (l *losses) hasOpenList(p *peer) bool {
	return p != nil && !l.closed() && (l.lossesWith(p).isUntold() || p.Telling.GetClaims() > 0)
}

// closeList is the operators' word that the peer has no more to say. Its claims become splits, unless it is expelled.
func (l *trees) closeList(p *peer) {
	prefix := claimPrefix + p.Peer() + "/"
	for _, key := range keysWith(l.store, prefix) {
		submitter, id := splitIDKey(key[len(prefix):])
		if commit := (&ledgerpb.Commit{Signers: []string{submitter}, Id: id}); !p.Expelled && l.lookUp(submitter, id).undecided() {
			l.keepAsPaid(commit, p.Peer())
		}
		l.store.Delete(key)
	}
	p.Telling.AwaitedMs, p.Telling.Claims = 0, 0
}

// A first state lists such calls too, since its ledger's records stay behind.
//
//	#applied/ROOT/SUBMITTER/ID    true      a call of another root that the ledger has applied, or that a port of its has paid
//	#applied/ROOT/uuids-until     a time    the date of the newest UUIDv7 among those that are not listed
const (
	// AppliedPrefix begins those keys.
	AppliedPrefix = "#applied/"
	appliedUUIDs  = "uuids-until"
)

// appliedUntilMs is zero if the first state had no such time for a root.
func (l *losses) appliedUntilMs(root string) int64 {
	untilMs, _ := strconv.ParseInt(string(l.store.Get(AppliedPrefix+root+"/"+appliedUUIDs)), 10, 64)
	return untilMs
}

// paidSources begin the keys of all the calls to be listed, in order. A root and the key of an id follow each.
func (l *losses) paidSources() []string {
	sources := []string{paidSource("")}
	for _, book := range l.ports {
		sources = append(sources, paidSource(book.Port.Name))
	}
	return slices.Sorted(slices.Values(sources))
}

// importApplied returns the key under which a line is stored. A call is kept as if a port with no name had paid it.
func importApplied(key string, value []byte) (string, error) {
	root, rest, _ := strings.Cut(key[len(AppliedPrefix):], "/")
	if rest == appliedUUIDs {
		return key, cmp.Or(request.CheckName("ledger", root), checkTime(key, value))
	}
	submitter, id, _ := strings.Cut(rest, "/")
	misnamed := cmp.Or(request.CheckName("ledger", root), request.CheckCallRef(&wire.CallRef{Submitter: submitter, Id: id}))
	return paidKey("", root, submitter, id), cmp.Or(misnamed, checkTrue(key, value))
}

// exportApplied yields those lines, in order.
func (l *losses) exportApplied(yield func(key string, value []byte) bool) {
	var keys []string
	untilMs := map[string]int64{}
	l.store.Scan(paidPrefix, "", func(key string, _ []byte) bool {
		parts := strings.SplitN(key[len(paidPrefix):], "/", 3)
		submitter, id := splitIDKey(parts[2])
		keys = append(keys, parts[1]+"/"+submitter+"/"+id)
		return true
	})
	for _, p := range l.peers {
		root := p.Peer()
		untilMs[root] = max(l.appliedUntilMs(root), p.takenLog.newestGoneMs())
		l.lossesWith(p).eachCarriedOut(func(commit *ledgerpb.Commit, recordedMs int64) {
			if dateMs, dated := request.IDDate(commit.Id); dated && dateMs <= recordedMs {
				untilMs[root] = max(untilMs[root], dateMs)
			} else {
				keys = append(keys, root+"/"+commit.Signers[0]+"/"+commit.Id)
			}
		})
		for _, settled := range p.fates.Settled { // Such a commit has no record until its root confirms it.
			if settled.Commit && settled.Id != "" {
				keys = append(keys, root+"/"+settled.Submitter+"/"+settled.Id)
			}
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if !yield(AppliedPrefix+key, []byte("true")) {
			return
		}
	}
	for _, p := range l.peers {
		if ms := untilMs[p.Peer()]; ms > 0 && !yield(AppliedPrefix+p.Peer()+"/"+appliedUUIDs, strconv.AppendInt(nil, ms, 10)) {
			return
		}
	}
}

// eachCarriedOut shows the peer's commits that this ledger has records of, whether as applied or as split.
func (v peerLosses) eachCarriedOut(show func(commit *ledgerpb.Commit, recordedMs int64)) {
	for _, log := range []*commitLog{v.takenLog, v.sentLog} {
		v.l.store.Scan(log.prefix, "", func(_ string, value []byte) bool {
			record := decodeStored(value, &ledgerpb.Record{})
			commits := record.Commits
			if log == v.sentLog {
				commits = record.Dropped
			}
			for _, commit := range commits {
				show(commit, record.TimeMs)
			}
			return true
		})
	}
}
