package judge

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/tools/promises/record"
)

func (j *judge) checkFeeds() {
	for _, whole := range j.Feeds {
		if whole.Asker != record.Auditor {
			continue
		}
		j.checkDeals(whole)
		j.checkCopy(whole)
		for _, share := range j.Feeds {
			if share.Ledger == whole.Ledger && share != whole {
				j.checkShare(whole, share)
			}
		}
	}
}

// checkDeals checks that an auditor's feed has each commit once, with what it did on that ledger, and no other call.
func (j *judge) checkDeals(feed *record.Feed) {
	unseen := j.commitsByName()
	maps.DeleteFunc(unseen, func(_ string, c *commit) bool { return c.appliedBefore(feed.Opened) })
	for _, deal := range feed.Deals {
		if c := unseen[deal.Call]; c == nil || !describes(deal, c.Plan, feed.Ledger) {
			j.fail(record.Fed, "the changes of %s have %+v, which is a repeat or is not what a commit did", feed.Ledger, deal)
		}
		delete(unseen, deal.Call)
	}
	for name, c := range unseen {
		if !describes(record.Deal{}, c.Plan, feed.Ledger) {
			j.fail(record.Fed, "the changes of %s lack %s", feed.Ledger, name)
		}
	}
}

func describes(deal record.Deal, plan record.Plan, ledger string) bool {
	surplus, events := maps.Clone(deal.Records), 0
	for key, value := range plan.Writes {
		if ledgerOf(key) == ledger && !sameJSON(deal.Records[key], value) {
			return false
		}
		delete(surplus, key)
	}
	for _, access := range plan.Accesses {
		if access.Mode == record.Bump && ledgerOf(access.Key) == ledger {
			if deal.Records[access.Key] == "" {
				return false
			}
			delete(surplus, access.Key)
		}
	}
	for _, log := range plan.Appends {
		maps.DeleteFunc(surplus, func(key, _ string) bool { return strings.HasPrefix(key, log) })
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(plan.Moves)), maps.Keys(deal.Postings)) {
		if ledgerOf(key) == ledger && deal.Postings[key].Amount != plan.Moves[key] {
			return false
		}
	}
	for data, at := range plan.Events {
		if at == ledger {
			events++
			if !slices.Contains(deal.Events, data) {
				return false
			}
		}
	}
	return len(surplus) == 0 && events == len(deal.Events)
}

// checkCopy checks that an auditor's feed leads from the first state to the last.
func (j *judge) checkCopy(feed *record.Feed) {
	if len(j.Last) == 0 {
		return
	}
	state := maps.Clone(j.First)
	for _, deal := range feed.Deals {
		maps.Copy(state, deal.Records)
		for key, posting := range deal.Postings {
			if amount(state[key])+posting.Amount != posting.Balance {
				j.fail(record.Fed, "%s was %s, and %s then posted %+v", key, state[key], deal.Call, posting)
			}
			state[key] = strconv.FormatInt(posting.Balance, 10)
		}
	}
	for key, value := range j.Last[0] {
		if ledgerOf(key) == feed.Ledger && !sameJSON(state[key], value) {
			j.fail(record.Fed, "the changes leave %s as %q, and the ledger has %s", key, state[key], value)
		}
	}
}

// checkShare checks that a member's feed has, in order, the records that it may read and the postings of its own accounts.
func (j *judge) checkShare(whole, share *record.Feed) {
	for _, deal := range share.Deals {
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(deal.Records)), maps.Keys(deal.Postings)) {
			if isPlain(key) && keptFrom(share.Asker, key) {
				j.fail(record.Private, "the changes of %s showed it %s", share.Asker, key)
			}
		}
	}
	if owed, shown := linesFor(share.Asker, whole), linesFor(share.Asker, share); !slices.Equal(owed, shown) {
		j.fail(record.Fed, "the %d changes of %s on %s are not the %d it is owed", len(shown), share.Asker, share.Ledger, len(owed))
	}
}

// isPlain reports whether a key alone says who may read it.
func isPlain(key string) bool {
	return strings.Contains(key, "/probe/") || strings.HasPrefix(key, "cash/bank/balance/")
}

func linesFor(member string, feed *record.Feed) (lines []string) {
	for _, deal := range feed.Deals {
		for _, key := range slices.Sorted(maps.Keys(deal.Records)) {
			if isPlain(key) && !keptFrom(member, key) {
				lines = append(lines, key+" "+deal.Records[key])
			}
		}
		for _, key := range slices.Sorted(maps.Keys(deal.Postings)) {
			if isPlain(key) && institution.FindString(key) == member {
				lines = append(lines, fmt.Sprint(key, deal.Call, deal.Postings[key]))
			}
		}
	}
	return lines
}
