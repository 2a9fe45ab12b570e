package api

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

const fingerprintBytes = 8

// sight picks out the changes that one viewer may see, by the rules of one view.
type sight struct {
	who    viewer
	reader ledger.Reader
	// seesAll is also set for an auditor's delegate, whose scope then narrows that.
	seesAll bool
	// key, if it is set, is the only record that is wanted.
	key string
	// fingerprint changes whenever a key may become readable, or cease to be, without a write.
	fingerprint []byte
	statements  map[string]verdict
	// balances has the read rule's verdicts that do not depend on the amount.
	balances map[string]verdict
	// unjudged is set once something in the present piece has had no verdict, and unsure if that may have been a readable record.
	unjudged, unsure bool
}

type verdict struct{ allowed, judged bool }

func newSight(view *ledger.View, who viewer, reader ledger.Reader, key string) *sight {
	seesAll := who.seesAll || view.Members[who.name].GetAuditor()
	rules := fmt.Appendln(nil, who.name, seesAll, who.scope.Whole(), who.scope.Delegate().GetReads())
	for _, name := range slices.Sorted(maps.Keys(view.Sources)) {
		rules = fmt.Appendln(rules, name, view.Sources[name].Version)
	}
	for _, stopped := range view.Cut.GetStopped() {
		rules = fmt.Appendln(rules, stopped.Name, "is stopped")
	}
	if rule.RightsLogged.In(view.Format) { // Validators of earlier releases may have shown a reader more than a listing has.
		rules = fmt.Appendln(rules, "rights are logged")
	}
	digest := sha256.Sum256(rules)
	return &sight{
		who: who, reader: reader, key: key, fingerprint: digest[:fingerprintBytes], seesAll: seesAll,
		statements: map[string]verdict{}, balances: map[string]verdict{},
	}
}

// see adds what may be seen of a piece to a block, and returns the size of that.
func (s *sight) see(piece *changelog.Piece, block *wire.ChangedBlock) (bytes int) {
	s.unjudged, s.unsure = false, false
	if part := s.partOf(piece); part != nil {
		block.Deals, bytes = append(block.Deals, part), part.SizeVT()
	}
	for _, balance := range piece.Balances {
		if change := s.closing(balance); change != nil {
			block.Balances, bytes = append(block.Balances, change), bytes+change.SizeVT()
		}
	}
	if s.key == "" && (slices.Contains(piece.Rights, changelog.Everybody) || slices.Contains(piece.Rights, s.who.name)) {
		block.RulesChanged = true
	}
	if s.unjudged {
		block.Unjudged, block.MayHideRemoval = true, new(block.GetMayHideRemoval() || s.unsure)
	}
	return bytes
}

func (s *sight) heed(allowed, judged bool) bool {
	s.unjudged = s.unjudged || !judged
	return allowed
}

func (s *sight) seesStatement(key string) bool {
	if s.seesAll {
		return true
	}
	v, known := s.statements[key]
	if !known {
		v.allowed, v.judged = s.reader.MaySeeStatement(key)
		s.statements[key] = v
	}
	return s.heed(v.allowed, v.judged)
}

func (s *sight) readsRecord(key string, json []byte) bool {
	return json != nil && s.heed(s.reader.MayRead(key, func() hold.Value { return hold.Record(json) }))
}

func (s *sight) readsBalance(key string, amount uint64) bool {
	v, known := s.balances[key]
	if !known {
		looked := false
		v.allowed, v.judged = s.reader.MayRead(key, func() hold.Value { looked = true; return hold.Balance(int64(amount)) })
		if !looked {
			s.balances[key] = v
		}
	}
	return s.heed(v.allowed, v.judged)
}

// readBefore reports whether the record that a write has replaced was readable. If the log had no room for that record, only a
// rule that goes by the key can say.
func (s *sight) readBefore(record *changelog.Record) bool {
	if !record.OldLeftOut {
		return s.readsRecord(record.Key, record.Old)
	}
	looked := false
	allowed, judged := s.reader.MayRead(record.Key, func() hold.Value { looked = true; return nil })
	s.unsure = s.unsure || looked
	return s.heed(allowed && !looked, judged && !looked)
}

// partOf returns nil if the viewer sees nothing of the piece.
func (s *sight) partOf(piece *changelog.Piece) *wire.DealPart {
	deal := piece.Deal
	if deal == nil {
		return nil
	}
	records, postings, events := s.records(piece), s.postings(piece), s.events(piece)
	signed := s.seesAll || slices.Contains(deal.Signers, s.who.name) || slices.Contains(piece.Parties, s.who.name)
	signed = signed && (s.who.scope.Whole() || deal.Method != "" && s.who.scope.SeesCall(deal.Method))
	if len(records)+len(postings)+len(events) == 0 && (!signed || s.key != "" || deal.Method == "") {
		return nil
	}
	part := &wire.DealPart{
		Index: deal.Index, Root: deal.Root, Reference: deal.Reference, Batch: deal.Batch, Local: deal.Local,
		Records: records, Postings: postings, Events: events,
	}
	if signed || len(postings)+len(events) > 0 {
		part.Submitter, part.Id = deal.Submitter, deal.Id
	}
	if signed {
		part.Signers, part.Ledgers = deal.Signers, deal.Ledgers
		part.Method, part.Args, part.Result = deal.Method, deal.Args, deal.Result
	}
	return part
}

func (s *sight) records(piece *changelog.Piece) (changes []*wire.RecordChange) {
	for i := range piece.Records {
		switch record := &piece.Records[i]; {
		case s.key != "" && s.key != record.Key, !s.who.scope.Reads(record.Key):
		case s.readsRecord(record.Key, record.New):
			changes = append(changes, &wire.RecordChange{Key: record.Key, Json: record.New, LogHead: record.LogHead})
		case s.readBefore(record):
			changes = append(changes, &wire.RecordChange{Key: record.Key, LogHead: record.LogHead})
		}
	}
	return changes
}

func (s *sight) postings(piece *changelog.Piece) (changes []*wire.BalanceChange) {
	for _, posting := range piece.Postings {
		switch {
		case s.key != "" || !s.who.scope.Reads(posting.Key) || !s.seesStatement(posting.Key):
		case s.seesAll || s.readsBalance(posting.Key, posting.Balance):
			changes = append(changes, posting)
		default:
			changes = append(changes, &wire.BalanceChange{Key: posting.Key, Amount: posting.Amount, Balance: posting.Balance, Gone: true})
		}
	}
	return changes
}

func (s *sight) events(piece *changelog.Piece) (events []*wire.DealEvent) {
	for _, leaf := range piece.Events {
		if s.key == "" && request.InHistory(leaf, s.who.name, s.seesAll) && s.who.scope.SeesLeaf(leaf) {
			event := leaf.GetEvent()
			events = append(events, &wire.DealEvent{Contract: event.Contract, Name: event.Name, Data: event.Data})
		}
	}
	return events
}

// closing returns what a read after the block would show of a balance, if that is news and all that the viewer may see of it.
func (s *sight) closing(b *changelog.Balance) *wire.BalanceChange {
	switch {
	case s.key != "" || !s.who.scope.Reads(b.Key) || b.Closing == b.Opening && !b.Opened || s.seesStatement(b.Key):
	case s.readsBalance(b.Key, b.Closing):
		return &wire.BalanceChange{Key: b.Key, Balance: b.Closing}
	case !b.Opened && s.readsBalance(b.Key, b.Opening):
		return &wire.BalanceChange{Key: b.Key, Gone: true}
	}
	return nil
}
