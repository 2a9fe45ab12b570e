package view

import (
	"encoding/json"

	"harbourline.example/calltree/client"
)

// ChangedBlock is the JSON form of what a block did.
type ChangedBlock struct {
	Height    uint64          `json:"height"`
	TimeMs    int64           `json:"time_ms"`
	Cursor    string          `json:"cursor"`
	ListAgain string          `json:"list_again,omitempty"`
	Deals     []Deal          `json:"deals"`
	Balances  []BalanceChange `json:"balances,omitempty"`
}

// Deal is what a committed deal did on one ledger.
type Deal struct {
	Reference string          `json:"deal"`
	Root      string          `json:"root"`
	Submitter string          `json:"submitter,omitempty"`
	ID        string          `json:"id,omitempty"`
	Signers   []string        `json:"signers,omitempty"`
	Method    string          `json:"method,omitempty"`
	Args      json.RawMessage `json:"args,omitempty"`
	Result    json.RawMessage `json:"result,omitempty"`
	Ledgers   []string        `json:"ledgers,omitempty"`
	Records   []RecordChange  `json:"records,omitempty"`
	Postings  []BalanceChange `json:"postings,omitempty"`
	Events    []DealEvent     `json:"events,omitempty"`
}

// RecordChange has either a value or Gone.
type RecordChange struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value,omitempty"`
	Gone  bool            `json:"gone,omitempty"`
}

// BalanceChange has an amount only in a deal. Gone says that it may not be read, and only a deal's then has a balance.
type BalanceChange struct {
	Key     string `json:"key"`
	Amount  *int64 `json:"amount,omitempty"`
	Balance *int64 `json:"balance,omitempty"`
	Gone    bool   `json:"gone,omitempty"`
}

// DealEvent is an event within its deal.
type DealEvent struct {
	Contract string          `json:"contract"`
	Name     string          `json:"name"`
	Data     json.RawMessage `json:"data"`
}

// OfChanges describes a block.
func OfChanges(block *client.ChangedBlock) ChangedBlock {
	shown := ChangedBlock{
		Height: block.At.Height, TimeMs: block.At.Time.UnixMilli(), Cursor: block.At.Cursor.String(), ListAgain: block.ListAgain,
		Deals: make([]Deal, len(block.Deals)),
	}
	for i := range block.Deals {
		shown.Deals[i] = ofDeal(&block.Deals[i])
	}
	for _, b := range block.Balances {
		change := BalanceChange{Key: b.Key, Gone: b.Gone}
		if !b.Gone {
			change.Balance = &b.Balance
		}
		shown.Balances = append(shown.Balances, change)
	}
	return shown
}

func ofDeal(deal *client.Deal) Deal {
	shown := Deal{
		Reference: deal.Reference, Root: deal.Root, Submitter: deal.Submitter, ID: deal.ID, Signers: deal.Signers, Method: deal.Method,
		Args: deal.Args, Result: deal.Result, Ledgers: deal.Ledgers,
	}
	for _, r := range deal.Records {
		shown.Records = append(shown.Records, RecordChange{r.Key, r.JSON, r.JSON == nil})
	}
	for _, p := range deal.Postings {
		shown.Postings = append(shown.Postings, BalanceChange{Key: p.Key, Amount: &p.Amount, Balance: &p.Balance, Gone: p.Gone})
	}
	for _, e := range deal.Events {
		shown.Events = append(shown.Events, DealEvent(e))
	}
	return shown
}

// ChangesFrom reads where a reader of changes is to begin: a cursor, "now", or nothing for the oldest that is kept.
func ChangesFrom(from string) (span client.ChangeRange, err error) {
	switch from {
	case "":
	case "now":
		span.FromNow = true
	default:
		span.From, err = client.ParseCursor(from)
	}
	return span, err
}
