package view

import (
	"encoding/json"

	"harbourline.example/calltree/client"
)

// Value is the JSON form of a value that has been read or listed.
type Value struct {
	Key    string          `json:"key"`
	Value  json.RawMessage `json:"value"`
	Height uint64          `json:"height"`
	Cursor string          `json:"cursor"`
}

// OfValue describes a value.
func OfValue(value client.Value) Value {
	return Value{value.Key, value.JSON, value.At.Height, value.At.Cursor.String()}
}

// Page is the JSON form of a page of a listing.
type Page struct {
	Height uint64  `json:"height"`
	TimeMs int64   `json:"time_ms"`
	Values []Value `json:"values"`
	Next   string  `json:"next,omitempty"`
}

// OfValues describes some values, and never returns nil.
func OfValues(values []client.Value) []Value {
	views := make([]Value, len(values))
	for i, value := range values {
		views[i] = OfValue(value)
	}
	return views
}

// OfPage describes a page.
func OfPage(page *client.Page) Page {
	return Page{page.At.Height, page.At.Time.UnixMilli(), OfValues(page.Values), page.Next}
}

// Posting is the opening balance, a change, or the closing balance.
type Posting struct {
	Kind   string `json:"kind"`
	Key    string `json:"key"`
	Height uint64 `json:"height"`
	TimeMs int64  `json:"time_ms,omitempty"`
	// Only a change has these.
	Root      string `json:"root,omitempty"`
	Submitter string `json:"submitter,omitempty"`
	ID        string `json:"id,omitempty"`
	Amount    int64  `json:"amount,omitempty"`
	Balance   int64  `json:"balance"`
	// Only the opening and the closing have a cursor.
	Cursor string `json:"cursor,omitempty"`
}

// Opening is the balance before a sheet.
func Opening(key string, sheet *client.Sheet) Posting {
	return balanceAt("opening", key, sheet.From, sheet.Opening)
}

// Closing is the balance after a sheet.
func Closing(key string, sheet *client.Sheet) Posting {
	return balanceAt("closing", key, sheet.To, sheet.Closing)
}

func balanceAt(kind, key string, at client.Moment, balance int64) Posting {
	return Posting{
		Kind: kind, Key: key, Height: at.Height, TimeMs: max(at.Time.UnixMilli(), 0), Balance: balance, Cursor: at.Cursor.String(),
	}
}

// Changes describes a sheet's changes, and never returns nil.
func Changes(key string, sheet *client.Sheet) []Posting {
	changes := make([]Posting, len(sheet.Changes))
	for i, c := range sheet.Changes {
		changes[i] = Posting{"change", key, c.Height, c.Time.UnixMilli(), c.Root, c.Submitter, c.ID, c.Amount, c.Balance, ""}
	}
	return changes
}
