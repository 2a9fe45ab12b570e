package explorer

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/wire"
)

const (
	listedDeals = 40
	// lookBack is how many blocks before the present a feed may go back.
	lookBack = 3000
)

// stretch is the blocks from one height until another. None of them is later than untilMs.
type stretch struct {
	from, to uint64
	untilMs  int64
}

// lists are one ledger's newest entries, oldest first, with what has not been read.
type lists struct {
	mu                      sync.Mutex
	deals, failures, splits []client.Entry
	// mends are all kept, since the splits that they take back may be read later.
	mends view.Mends
	// unread is in order of height. Unless the ledger is being followed, the blocks from next on are unread too.
	unread    []stretch
	following bool
	next      uint64
	// floor is the lowest height that is worth asking for.
	floor uint64
}

// resume notes that the ledger is followed from a height on, and the time of the block before that.
func (l *lists) resume(height uint64, timeMs int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from := max(l.next, 1); from < height {
		l.unread = append(l.unread, stretch{from, height, timeMs})
	}
	l.following, l.floor = true, max(l.floor, height-min(height, lookBack))
	// Of the stretches that will never be read, only the newest tells anything.
	for len(l.unread) > 1 && l.unread[1].to <= l.floor {
		l.unread = l.unread[1:]
	}
}

// pause notes that the ledger is no longer followed, perhaps from the middle of a block.
func (l *lists) pause(height uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.following, l.next = false, height
}

func (l *lists) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.deals, l.failures, l.splits, l.unread, l.next, l.floor = nil, nil, nil, nil, 0, 0
	l.mends = view.Mends{}
}

func (l *lists) giveUpBefore(height uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.floor = max(l.floor, height)
}

// wanted returns the newest unread blocks, up to some number, or none if they could change neither list.
func (l *lists) wanted(most uint64) (from, to uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unread) == 0 {
		return 0, 0
	}
	last := l.unread[len(l.unread)-1]
	if last.to <= l.floor || len(l.failures) == listedDeals && l.failures[0].Header().Height >= last.to {
		return 0, 0
	}
	return max(last.from, l.floor, last.to-min(last.to, most)), last.to
}

// fill takes all the entries of the blocks that were wanted.
func (l *lists) fill(from, to uint64, entries []client.Entry) {
	for _, entry := range entries {
		l.add(entry)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := slices.IndexFunc(l.unread, func(s stretch) bool { return s.to == to }); at >= 0 {
		l.unread[at].to = from
		if len(entries) > 0 {
			l.unread[at].untilMs = entries[0].Header().TimeMs - 1
		}
	}
	l.unread = slices.DeleteFunc(l.unread, func(s stretch) bool { return s.from >= s.to })
}

func (l *lists) add(entry client.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if outcome := entry.GetOutcome(); outcome != nil {
		l.deals = insert(l.deals, entry)
		if outcome.Fault != nil && !outcome.DryRun {
			l.failures = insert(l.failures, entry)
		}
	} else if event := entry.GetEvent(); event != nil && event.Contract == "" {
		if shown := viewOf(entry); shown.MayTakeBack() {
			l.mends.Note(shown)
			l.splits = slices.DeleteFunc(l.splits, func(s client.Entry) bool { return l.mends.TakeBack(viewOf(s)) })
		} else if shown.Split() != nil && !l.mends.TakeBack(shown) {
			l.splits = insert(l.splits, entry)
		}
	}
}

func viewOf(event client.Entry) view.Entry { return view.OfStatement(event.Statement)[0] }

// insert puts an entry in its place, unless it is there already, and keeps as many as are listed.
func insert(list []client.Entry, entry client.Entry) []client.Entry {
	at, known := slices.BinarySearchFunc(list, entry, func(a, b client.Entry) int {
		return cmp.Or(cmp.Compare(a.Header().Height, b.Header().Height), cmp.Compare(a.Index(), b.Index()))
	})
	if known {
		return list
	}
	return newest(slices.Insert(list, at, entry), listedDeals)
}

// recent returns the lists, and the time up to which they may lack something, or zero. It takes every ledger's splits.
func (l *lists) recent(splits []*wire.Event) (deals, failures []deal, unreadMs int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.following {
		unreadMs = math.MaxInt64
	} else if len(l.unread) > 0 {
		unreadMs = l.unread[len(l.unread)-1].untilMs
	}
	deals, failures = describeListed(l.deals, splits), describeListed(l.failures, splits)
	for _, entry := range l.splits {
		// The deal's own outcome may be long gone, so the event stands for it. That names no method.
		event := entry.GetEvent()
		d := describe(&client.Outcome{Outcome: &wire.Outcome{Id: event.Id, Signers: event.Signers}, Statement: entry.Statement})
		d.Root, d.Status, d.Unheard, d.Tree = event.Root, split, true, []segment{}
		d.DroppedBy = viewOf(entry).Event.About()
		failures = append(failures, d)
	}
	return deals, failures, unreadMs
}

func (l *lists) splitEvents() (events []*wire.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range l.splits {
		events = append(events, entry.GetEvent())
	}
	return events
}

// describeListed allows for splits, since an outcome in history says only that the root has committed.
func describeListed(entries []client.Entry, splits []*wire.Event) (deals []deal) {
	for _, entry := range entries {
		outcome := entry.GetOutcome()
		d := describe(&client.Outcome{Outcome: outcome, Statement: entry.Statement})
		if outcome.Status == wire.Status_STATUS_COMMITTED && slices.ContainsFunc(splits, func(s *wire.Event) bool {
			return s.Root == d.Root && s.Id == outcome.Id && slices.Equal(s.Signers, outcome.Signers)
		}) {
			d.Status, d.Unheard = split, true
		}
		deals = append(deals, d)
	}
	return deals
}

// latest returns as many deals as are listed, newest first, and whether an unread block may hold one that belongs among them.
func latest(deals []deal, unreadMs int64) (listed []deal, partial bool) {
	slices.SortStableFunc(deals, func(a, b deal) int { return cmp.Compare(a.blockMs, b.blockMs) })
	listed = append([]deal{}, newest(deals, listedDeals)...)
	partial = unreadMs != 0 && (len(listed) < listedDeals || listed[0].blockMs <= unreadMs)
	slices.Reverse(listed)
	return listed, partial
}
