package view

import (
	"encoding/json"
	"fmt"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Entry is the JSON form of something that a ledger has certified.
type Entry struct {
	Ledger string `json:"ledger"`
	Epoch  uint64 `json:"epoch"`
	Height uint64 `json:"height"`
	TimeMs int64  `json:"time_ms"`
	// Cursor resumes a history after this statement.
	Cursor string   `json:"cursor,omitempty"`
	Call   *Outcome `json:"call,omitempty"`
	Event  *Event   `json:"event,omitempty"`

	index uint32
}

// Event is something that a contract emitted. One with no contract is the ledger's own word that a call is split, or mended.
type Event struct {
	Contract string          `json:"contract"`
	Name     string          `json:"name"`
	Data     json.RawMessage `json:"data"`
	Root     string          `json:"root"`
	Signers  []string        `json:"signers"`
	ID       string          `json:"id"`
	// Parties is set if the reader did not sign. Signers then has only the submitter.
	Parties []string `json:"parties,omitempty"`
}

// Split returns an error if the entry shows that its call is split.
func (e Entry) Split() error {
	switch {
	case e.Call != nil && e.Call.Outcome == Split:
		return fmt.Errorf("call %s: %w", e.Call.ID, e.Call.Certified.Err())
	case e.is(request.SplitEvent):
		reason := fmt.Sprintf("a ledger has settled it as an abort or lost it in a cut, or a port has not ended it alike: %s",
			e.Event.Data)
		return fmt.Errorf("call %s: %w", e.Event.ID, &client.Error{Kind: client.ErrSplit, Code: client.CodeSplit, Reason: reason})
	}
	return nil
}

// OfStatement returns a view of each outcome or event in a statement.
func OfStatement(statement receipt.Statement) (views []Entry) {
	header := statement.Header()
	block := Entry{Ledger: header.Ledger, Epoch: header.Epoch, Height: header.Height, TimeMs: header.TimeMs}
	block.index = statement.Index()
	if e := statement.GetEvent(); e != nil {
		block.Event = &Event{e.Contract, e.Name, e.Data, e.Root, e.Signers, e.Id, e.Parties}
		return []Entry{block}
	}
	outcomes := statement.GetAnswer().GetOutcomes()
	if outcome := statement.GetOutcome(); outcome != nil {
		outcomes = []*wire.Outcome{outcome}
	}
	for _, certified := range outcomes {
		outcome := &client.Outcome{Outcome: certified, Statement: statement}
		block.Call = new(OfOutcome(certified.Id, outcome, outcome.Err()))
		views = append(views, block)
	}
	return views
}

// OfEntry is OfStatement with the cursor that resumes after the entry.
func OfEntry(entry client.Entry) []Entry {
	views := OfStatement(entry.Statement)
	for i := range views {
		views[i].Cursor = entry.Next().String()
	}
	return views
}
