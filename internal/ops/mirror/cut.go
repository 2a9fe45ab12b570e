package mirror

import "slices"

// The rows of the blocks that a cut has lost are removed in the transaction that shows the ledger's next listing, since only that
// has the values which those blocks had replaced. Until then the tables stay as they were, and take no deal with that ledger.

func (s *sieve) hasLost() bool {
	for _, l := range s.Lanes {
		if l.LostFrom > 0 {
			return true
		}
	}
	return false
}

// undoable returns the heights from which ledgers have lost blocks, if the rows of them all can be removed now.
func (s *sieve) undoable(waiting map[string]bool) (lost map[string]uint64) {
	for name, l := range s.Lanes {
		if l.LostFrom == 0 {
			continue
		}
		if s.Begun && !l.isReady(waiting) && !l.isExcused() {
			return nil
		}
		put(&lost, name, l.LostFrom)
	}
	for name := range lost {
		s.Lanes[name].LostFrom = 0
	}
	return lost
}

// holdAtCuts holds every deal that may have a part on a ledger whose lost blocks are still shown.
func (s *sieve) holdAtCuts(d *dependence) {
	if !s.hasLost() {
		return
	}
	isCut := func(name string) bool { return s.Lanes[name] != nil && s.Lanes[name].LostFrom > 0 }
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if isCut(p.Ledger) || isCut(p.Root) || slices.ContainsFunc(p.Holders, isCut) || slices.ContainsFunc(p.Ledgers, isCut) {
				d.hold(p)
			}
		}
	}
	d.settle()
}

// ofLedger is the condition for the keys of the ledger $1, including those that are quoted.
const ofLedger = `starts_with(ltrim(key, '"'), $1::text || '/')`

// undoing deletes what came from the blocks of $1 from the height $2 on. A deal stays if anything else refers to it, and then has
// the place of one of its other rows. One that was left out stays as it is, since its unread part may have been kept.
var undoing = []string{
	"DELETE FROM records WHERE " + ofLedger + " AND height >= $2",
	"DELETE FROM events WHERE ledger = $1 AND height >= $2",
	"DELETE FROM postings WHERE ledger = $1 AND height >= $2",
	`WITH lost AS (DELETE FROM parts WHERE ledger = $1 AND height >= $2 RETURNING deal)
		INSERT INTO lacking (deal, ledger, certain) SELECT DISTINCT deal, $1, true FROM lost
		ON CONFLICT (deal, ledger) DO UPDATE SET certain = true, batch = NULL`,
	`DELETE FROM deals d WHERE ledger = $1 AND height >= $2 AND NOT EXISTS (SELECT FROM events WHERE deal = d.deal)
		AND NOT EXISTS (SELECT FROM postings WHERE deal = d.deal) AND NOT EXISTS (SELECT FROM records WHERE deal = d.deal)
		AND NOT EXISTS (SELECT FROM parts WHERE deal = d.deal)
		AND NOT EXISTS (SELECT FROM lacking WHERE deal = d.deal AND peer = '` + anyPeer + `')`,
	`UPDATE deals d SET (ledger, height, time) = (SELECT ledger, height, time FROM (
			SELECT 1 AS rank, ledger, height, time FROM postings WHERE deal = d.deal UNION ALL
			SELECT 2, ledger, height, time FROM events WHERE deal = d.deal UNION ALL
			SELECT 3, split_part(ltrim(key, '"'), '/', 1), height, d.time FROM records WHERE deal = d.deal UNION ALL
			SELECT 4, ledger, height, d.time FROM parts WHERE deal = d.deal UNION ALL
			SELECT 5, d.ledger, d.height, d.time) AS rest
		ORDER BY rank, ledger, height LIMIT 1) WHERE ledger = $1 AND height >= $2`,
	`WITH lost AS (DELETE FROM unseen WHERE ledger = $1 AND height >= $2 RETURNING deal)
		INSERT INTO lacking (deal, ledger, certain) SELECT DISTINCT deal, $1, false FROM lost
		WHERE NOT EXISTS (SELECT FROM parts WHERE deal = lost.deal AND ledger = $1) ON CONFLICT DO NOTHING`,
}

// undo deletes all of the ledger's records and balances too, unless a listing follows.
func (s *script) undo(ledger string, height uint64, listed bool) {
	if !listed {
		s.add("DELETE FROM records WHERE "+ofLedger, []byte(ledger))
		s.add("DELETE FROM balances WHERE "+ofLedger, []byte(ledger))
	}
	for _, sql := range undoing {
		s.add(sql, fields{}.text(ledger).bigint(int64(height)).parameters()...)
	}
	s.add("DELETE FROM lacking l WHERE NOT EXISTS (SELECT FROM parts WHERE deal = l.deal) AND peer IS DISTINCT FROM $1",
		[]byte(anyPeer))
}
