package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/client"
)

// A listing's pages are of many heights, and show the effects of deals that are held. So a listing is gathered in a table of its
// own, together with each change that is read after it has begun, while the tables go on taking deals. It takes the place of the
// ledger's records and balances once every deal that a page may show has been let through. A change that was read before the
// listing began never goes into it: the pages have its effect, and other rules may have judged it.

// listing is one ledger's, while it is under way.
type listing struct {
	// goal has the greatest height of a page.
	goal
	// cuts is the greatest of a page's cursor.
	cuts uint32
	// paged is set after the last page.
	paged bool
	// again is set if a change has been left out since it began, so that another must follow.
	again bool

	pages <-chan listedPage
	stop  context.CancelFunc
	// heard is when it began or last had a page, and named is set once the user has been told what it waits for.
	heard time.Time
	named bool
}

// goal is a height of a ledger up to which every deal is to be let through.
type goal struct {
	height uint64
	// counts are those of that block, or of a later one.
	counts map[string]count
	// needed is nil until all those deals are complete. It then has every deal that is, since some may not show their parts here.
	needed map[string]bool
}

// relist drops the listing that is under way, so that another begins.
func (l *lane) relist() {
	if l.listing != nil && l.listing.stop != nil {
		l.listing.stop()
	}
	l.Listed, l.listing, l.unlistable = false, nil, nil
}

// heed never drops a listing for what a member has written, or that member could keep every one from ending.
func (l *lane) heed(block *client.ChangedBlock) {
	switch {
	case block.ListAgain == "" || block.OnlyUnreadable:
	case block.ListAgain == client.RulesChanged:
		l.relist()
	case l.listing != nil:
		l.listing.again = true
	default:
		l.Listed = false
	}
}

// needsListing waits, in a new mirror, for every ledger's history.
func (s *sieve) needsListing(l *lane) bool {
	return !l.Listed && l.listing == nil && l.caughtUp && (s.Begun || s.isCaughtUp())
}

func (l *lane) beginListing() *listing {
	l.listing = &listing{goal: goal{height: l.Cursor.Height}}
	return l.listing
}

func (g *listing) notePage(at client.Moment) {
	g.height, g.cuts = max(g.height, at.Height), max(g.cuts, at.Cursor.Cuts)
}

// stages reports whether something that was read during a listing, or none, belongs in the present one.
func (l *lane) stages(during *listing) bool { return during != nil && during == l.listing }

// noteNeeds takes the deals that are incomplete.
func (s *sieve) noteNeeds(incomplete map[string]bool) {
	for name, l := range s.Lanes {
		if g := l.listing; g != nil && g.paged && g.cuts <= l.Cursor.Cuts {
			s.pursue(name, &g.goal, incomplete)
		}
		if l.start != nil {
			s.pursue(name, l.start, incomplete)
		}
	}
}

func (s *sieve) pursue(ledger string, g *goal, incomplete map[string]bool) {
	if g.needed != nil || !s.reaches(ledger, g) {
		return
	}
	g.needed = map[string]bool{}
	for name, l := range s.Lanes {
		for _, p := range l.Held {
			if !p.IsNotice() && (!incomplete[p.Reference] || name == ledger && p.Height <= g.height) {
				g.needed[p.Reference] = true
			}
		}
	}
}

// reaches reports whether every deal that a ledger had applied by a goal is complete.
func (s *sieve) reaches(ledger string, g *goal) bool {
	l := s.Lanes[ledger]
	if l.Cursor.Height < g.height {
		return false
	}
	if g.counts == nil {
		g.counts = l.Counts
	}
	for root, c := range g.counts {
		if !s.departed(root, ledger, c.Received) || s.onItsWay(root, ledger, batches{0, c.Received}) != nil {
			return false
		}
	}
	return len(l.Sendings) == 0 || l.Sendings[0].Height > g.height
}

// isMet reports whether none of a goal's deals is among those that wait.
func (g *goal) isMet(waiting map[string]bool) bool {
	for reference := range g.needed {
		if waiting[reference] {
			return false
		}
	}
	return g.needed != nil
}

func (l *lane) isReady(waiting map[string]bool) bool {
	return l.listing != nil && l.listing.isMet(waiting)
}

// isExcused reports whether the mirror must do without a listing of the ledger.
func (l *lane) isExcused() bool { return l.gone || l.unlistable != nil }

// canBegin reports whether a new mirror has all the listings that it can have. It shows them at once.
func (s *sieve) canBegin(waiting map[string]bool) bool {
	for _, l := range s.Lanes {
		if !l.isReady(waiting) && !l.isExcused() {
			return false
		}
	}
	return true
}

// finishListings returns the ledgers whose listings are shown together with the deals that do not wait.
func (s *sieve) finishListings(waiting map[string]bool) (listed []string) {
	for _, name := range slices.Sorted(maps.Keys(s.Lanes)) {
		l := s.Lanes[name]
		if l.start != nil && l.start.isMet(waiting) {
			l.start = nil
		}
		if s.Begun && l.isReady(waiting) && l.LostFrom == 0 {
			listed = append(listed, name)
		}
	}
	for _, name := range listed {
		l := s.Lanes[name]
		l.Listed, l.listing, l.unlistable, l.Unsure = !l.listing.again, nil, nil, false
	}
	return listed
}

func (s *sieve) isCaughtUp() bool {
	for _, l := range s.Lanes {
		if !l.caughtUp && !l.gone {
			return false
		}
	}
	return true
}

// isLevel reports whether the tables have all that the ledgers had when their reading began, as far as they can.
func (s *sieve) isLevel() bool {
	for _, l := range s.Lanes {
		if !l.Listed && !l.isExcused() || l.start != nil && !l.gone || l.LostFrom > 0 {
			return false
		}
	}
	return s.isCaughtUp()
}

// unlistable returns why some ledger cannot be listed, or nil.
func (s *sieve) unlistable() error {
	for _, name := range slices.Sorted(maps.Keys(s.Lanes)) {
		if err := s.Lanes[name].unlistable; err != nil {
			return fmt.Errorf("listing %s: %w", name, err)
		}
	}
	return nil
}
