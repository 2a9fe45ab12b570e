package view

import (
	"fmt"
	"slices"
	"testing"
)

func TestOnlyALaterMendOfTheSamePartTakesASplitBack(t *testing.T) {
	event := func(name, field string) func(uint32, string) Entry {
		return func(index uint32, ledger string) Entry {
			data := fmt.Appendf(nil, `{%q:%q}`, field, ledger)
			said := &Event{Name: name, Data: data, Root: "a", Signers: []string{"ann"}, ID: "sale"}
			return Entry{Ledger: "a", Height: uint64(1 + index/10), index: index % 10, Event: said}
		}
	}
	split, mended := event("split", "dropped_by"), event("mended", "applied_by")
	butFor := func(change func(*Entry)) []Entry {
		other := mended(2, "b")
		change(&other)
		return []Entry{split(1, "b"), other}
	}
	for name, c := range map[string]struct {
		entries []Entry
		mended  bool
	}{
		"in the same block":   {[]Entry{split(1, "b"), mended(2, "b")}, true},
		"in a later block":    {[]Entry{split(5, "b"), mended(10, "b")}, true},
		"twice":               {[]Entry{split(1, "b"), mended(2, "b"), split(3, "b"), mended(4, "b")}, true},
		"split again":         {[]Entry{split(1, "b"), mended(2, "b"), split(3, "b")}, false},
		"on one of two":       {[]Entry{split(1, "b"), split(2, "c"), mended(3, "b")}, false},
		"by a contract":       {butFor(func(e *Entry) { e.Event.Contract = "s" }), false},
		"by another ledger":   {butFor(func(e *Entry) { e.Ledger = "b" }), false},
		"another id":          {butFor(func(e *Entry) { e.Event.ID = "gift" }), false},
		"another submitter's": {butFor(func(e *Entry) { e.Event.Signers = []string{"bob"} }), false},
	} {
		for range 2 {
			var splits Splits
			for _, e := range c.entries {
				splits.Note(e)
			}
			if err := splits.Err(); (err == nil) != c.mended {
				t.Errorf("%s: got %v", name, err)
			}
			slices.Reverse(c.entries)
		}
	}
}

func TestARepairedOrderTakesBackItsOwnSplit(t *testing.T) {
	event := func(height uint64, name, data string) Entry {
		return Entry{Ledger: "b", Height: height, Event: &Event{Name: name, Data: []byte(data), Root: "a", ID: "sale"}}
	}
	for split, mended := range map[string]bool{
		`{"dropped_by":"b/core","order":"01","verb":"confirm"}`: true,
		`{"dropped_by":"b/core","order":"02","verb":"confirm"}`: false,
		`{"dropped_by":"b/core","order":"01","verb":"cancel"}`:  false,
		`{"dropped_by":"b"}`: false,
	} {
		var splits Splits
		splits.Note(event(2, "booked", `{"port":"b/core","order":"01","repaired":true}`))
		splits.Note(event(1, "split", split))
		if err := splits.Err(); (err == nil) != mended {
			t.Errorf("%s: got %v", split, err)
		}
	}
}
