package mirror

import "maps"

// places keeps where each part of a deal across ledgers was, since its other rows may not last until a cut.
func (s *script) places(parts []*part, leftOut map[string][]string) {
	var all []whereabouts
	for _, p := range parts {
		if !p.Local && leftOut[p.Reference] == nil {
			all = append(all, whereabouts{p.Reference, p.Ledger, p.Height})
		}
	}
	s.locate("parts", all)
}

func (s *script) locate(table string, all []whereabouts) {
	var deals, ledgers, heights fields
	for _, w := range all {
		deals, ledgers, heights = deals.uuid(w.deal), ledgers.text(w.ledger), heights.bigint(int64(w.height))
	}
	s.insert(table+" (deal, ledger, height)", len(all), column{uuids, deals}, column{texts, ledgers}, column{bigints, heights})
}

// anyPeer marks the rows of lacking that are for a deal which has been left out, and so has none in parts.
const anyPeer = "*"

// allLacks includes those of the deals that are left out.
func (s *sifted) allLacks() map[string][]lack {
	all := maps.Clone(s.lacks)
	for deal, ledgers := range s.leftOut {
		for _, ledger := range ledgers {
			put(&all, deal, append(all[deal], lack{Ledger: ledger, End: end{Peer: anyPeer}}))
		}
	}
	return all
}

// lacks passes over a part that an earlier transaction has stored.
func (s *script) lacks(byDeal map[string][]lack) {
	var deals, ledgers, certain, peers, sent, batches fields
	n := 0
	for deal, lacks := range byDeal {
		for _, l := range lacks {
			deals, ledgers, certain = deals.uuid(deal), ledgers.text(l.Ledger), certain.boolean(l.Certain)
			peers, sent, batches = peers.text(l.End.Peer), sent.boolean(l.End.Sent), batches.bigint(int64(l.Batch))
			n++
		}
	}
	if n > 0 {
		s.add(`INSERT INTO lacking SELECT deal, ledger, certain, peer, sent, nullif(batch, 0)
			FROM unnest($1::uuid[], $2::text[], $3::boolean[], $4::text[], $5::boolean[], $6::bigint[])
				AS new (deal, ledger, certain, peer, sent, batch)
			WHERE NOT EXISTS (SELECT FROM parts WHERE deal = new.deal AND ledger = new.ledger) ON CONFLICT DO NOTHING`,
			deals.array(uuids, n), ledgers.array(texts, n), certain.array(booleans, n), peers.array(texts, n), sent.array(booleans, n),
			batches.array(bigints, n))
	}
}

// forgetFound is for the parts that have come after all.
func (s *script) forgetFound(parts []*part) {
	var deals, ledgers fields
	for _, p := range parts {
		deals, ledgers = deals.uuid(p.Reference), ledgers.text(p.Ledger)
	}
	if n := len(parts); n > 0 {
		s.add("DELETE FROM lacking WHERE (deal, ledger) IN (SELECT * FROM unnest($1::uuid[], $2::text[]))",
			deals.array(uuids, n), ledgers.array(texts, n))
	}
}

// forgetProved is for the batches that have been seen after all, unless their parts are still held back.
func (s *script) forgetProved(lanes map[string]*lane) {
	var ledgers, peers, sent, firsts, lasts, held fields
	n, parts := 0, 0
	for name, l := range lanes {
		for e, last := range l.Reached {
			ledgers, peers, sent = ledgers.text(name), peers.text(e.Peer), sent.boolean(e.Sent)
			firsts, lasts = firsts.bigint(int64(l.Beginning.firstRead(e))), lasts.bigint(int64(last))
		}
		for _, p := range l.Held {
			if !p.Local {
				held, parts = held.uuid(p.Reference), parts+1
			}
		}
		n += len(l.Reached)
	}
	s.add(`DELETE FROM lacking l USING unnest($1::text[], $2::text[], $3::boolean[], $4::bigint[], $5::bigint[])
			AS seen (ledger, peer, sent, first, last)
		WHERE (l.ledger, l.peer, l.sent) = (seen.ledger, seen.peer, seen.sent) AND l.batch BETWEEN seen.first AND seen.last
			AND l.deal NOT IN (SELECT unnest($6::uuid[]))`,
		ledgers.array(texts, n), peers.array(texts, n), sent.array(booleans, n), firsts.array(bigints, n), lasts.array(bigints, n),
		held.array(uuids, parts))
}
