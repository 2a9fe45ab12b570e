package judge

import (
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/tools/promises/record"
)

// checkListings takes a listing for a read of every key under its prefix that its asker may read, listed or not.
func (j *judge) checkListings() {
	if len(j.Last) == 0 {
		return
	}
	keys := slices.Sorted(maps.Keys(j.Last[0]))
	for _, listing := range j.Listings {
		owed := func(key string) bool { return strings.HasPrefix(key, listing.Prefix) && !keptFrom(listing.Asker, key) }
		check := func(key string) {
			j.checkRead(&record.Read{Key: key, Value: listing.Values[key], Sent: listing.Sent, Done: listing.Done})
		}
		for key := range listing.Values {
			check(key)
			if !owed(key) {
				j.fail(record.Private, "%s listed %s, and was shown %s", listing.Asker, listing.Prefix, key)
			}
		}
		first, _ := slices.BinarySearch(keys, listing.Prefix)
		for _, key := range keys[first:] {
			if !strings.HasPrefix(key, listing.Prefix) {
				break
			}
			if listing.Values[key] == "" && owed(key) {
				check(key)
			}
		}
	}
}

func (j *judge) checkBooks() {
	for _, book := range j.Books {
		j.checkBook(book)
	}
}

// checkBook checks that every commit that moved a balance is either in its listed value or on exactly one later line.
func (j *judge) checkBook(book *record.Book) {
	unbooked := map[string]*commit{}
	for _, c := range j.balance(book.Key).movers {
		if c.Plan.Moves[book.Key] != 0 {
			unbooked[c.Name()] = c
		}
	}
	listed := book.Statements[0]
	balance, previous := listed.Closing, listed
	for _, statement := range book.Statements[1:] {
		if statement.Opening != balance {
			j.fail(record.Booked, "a statement of %s opens at %d, where the last closed at %d", book.Key, statement.Opening, balance)
		}
		for _, change := range statement.Changes {
			c, found := unbooked[change.Call]
			delete(unbooked, change.Call)
			balance += change.Amount
			switch {
			case !found || c.Plan.Moves[book.Key] != change.Amount || ledgerOf(c.Method) != change.Root ||
				c.undecidedAt(statement.Done):
				j.fail(record.Booked, "%s has the line %+v, which is a repeat or is not what a commit did", book.Key, change)
			case c.appliedBefore(previous.Sent):
				j.fail(record.Fresh, "%s lacked %s %v after it was applied", book.Key, c.Name(), previous.Sent.Sub(c.applied))
			case change.Balance != balance:
				j.fail(record.Booked, "%s has the line %+v, where the sum is %d", book.Key, change, balance)
			case balance < 0:
				j.fail(record.Solvent, "%s was overdrawn by %+v", book.Key, change)
			}
		}
		previous = statement
		if statement.Closing != balance {
			j.fail(record.Booked, "a statement of %s closes at %d, where the sum is %d", book.Key, statement.Closing, balance)
		}
	}
	before := amount(j.First[book.Key])
	for _, c := range unbooked {
		before += c.Plan.Moves[book.Key]
		if c.undecidedAt(listed.Done) {
			j.fail(record.Booked, "no statement of %s has %s", book.Key, c.Name())
		}
	}
	if before != listed.Closing {
		j.fail(record.Booked, "%s was listed as %d, and the commits on no statement leave %d", book.Key, listed.Closing, before)
	}
}
