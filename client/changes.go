package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"iter"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// ChangeRange says which of a ledger's changes are wanted.
type ChangeRange struct {
	// From is the cursor of a ChangedBlock, a read or a listing. Zero means the oldest changes that the validators keep.
	From Cursor
	// FromTime is the time of From's block, if it is known. With it, a LostCursorError allows for a cut that has kept a fork.
	FromTime time.Time
	// FromNow begins at the present instead.
	FromNow bool
	// Follow and ObserverAlone are as in Range.
	Follow, ObserverAlone bool
	// Streams asks for every block, with the counts from which a reader can tell that it has a deal's parts on all ledgers.
	// Versions ignores it.
	Streams bool
}

// The reasons why a reader that keeps a copy of the state must list the ledger again.
const (
	// RulesChanged says that keys may have become readable, or ceased to be, without being written. A contract has been
	// deployed, upgraded, stopped or resumed, or the signer's rights have changed.
	RulesChanged = "rules_changed"
	// NoVerdict says that the block has a change on which a rule gave no verdict, and which has been left out.
	NoVerdict = "no_verdict"
)

// ChangedBlock is what one block did, as far as the signer may see that.
type ChangedBlock struct {
	// At is the end of the block. Its cursor resumes there.
	At Moment
	// Deals are in the order in which the ledger applied them.
	Deals []Deal
	// Balances are those that the signer may read, but whose statements it may not see. They have no amounts.
	Balances []BalanceChange
	// ListAgain is empty, or RulesChanged or NoVerdict.
	ListAgain string
	// OnlyUnreadable adds to NoVerdict that all which was left out is missing from a listing with SkipUnjudged too.
	OnlyUnreadable bool
	// LogsInTurn comes with Streams. It says that the entries of each log have the order in which their deals were decided.
	LogsInTurn bool
	// CaughtUp is set from the block on at which the ledger stood when the reading began.
	CaughtUp bool
	Streams  []*wire.StreamCount
}

// IsEmpty reports whether the block says only how far the reader has come.
func (b *ChangedBlock) IsEmpty() bool { return len(b.Deals)+len(b.Balances) == 0 && b.ListAgain == "" }

// Deal is what a committed deal did on one ledger.
type Deal struct {
	// Index is its place among all the deals of its block.
	Index uint32
	Root  string
	// Reference is 32 hex digits, which are the same on every ledger.
	Reference string
	// These are shown to signers, auditors, and those who see one of its postings or events here.
	Submitter, ID string
	// Signers are shown to themselves and to auditors. So are the next three lines, which only the root ledger has.
	Signers      []string
	Method       string
	Args, Result json.RawMessage
	// Ledgers are the others that took part.
	Ledgers []string

	Records  []RecordChange
	Postings []BalanceChange
	Events   []DealEvent

	// Local says that no other ledger took part. Batch is the root's that brought the commit, on any other ledger.
	Local bool
	Batch uint64
}

// IsNotice reports whether this is no commit, but only the ledger's own event about one, such as a split. Its reference is then
// another, which begins with a time of zero.
func (d *Deal) IsNotice() bool { return strings.HasPrefix(d.Reference, "000000000000") }

// RecordChange is a write.
type RecordChange struct {
	// Key is ledger/contract/rest.
	Key string
	// JSON is nil if the signer could read the record before, and it has been deleted or is no longer readable.
	JSON json.RawMessage
	// LogHead marks the head of a numbered log, which deals change without waiting for each other.
	LogHead bool
}

// BalanceChange is a deal's net change to a balance, which is zero if it only opened it.
type BalanceChange struct {
	// Key is ledger/contract/rest.
	Key             string
	Amount, Balance int64
	// Gone says that the signer may not read the balance now. Only a posting then has the figures.
	Gone bool
}

// DealEvent is an event that the signer may see. One with no contract is the ledger's own.
type DealEvent struct {
	Contract, Name string
	Data           json.RawMessage
}

// Changes yields, in order and each once, the blocks with writes, postings or events that the signer may see, and its own
// calls that committed. It also yields blocks with nothing in them, to say how far it has come. More validators than may lie have
// vouched for each, so none is added, altered or hidden. It ends at the first error, and waits as History does.
func (c *Client) Changes(ctx context.Context, signer Signer, ledger string, span ChangeRange) iter.Seq2[*ChangedBlock, error] {
	return func(yield func(*ChangedBlock, error) bool) {
		(&changeReader{client: c, signer: signer, ledger: ledger, ChangeRange: span}).read(ctx, yield)
	}
}

// Versions is Changes for one record, given as ledger/contract/rest. A balance has a Statement instead.
func (c *Client) Versions(ctx context.Context, signer Signer, key string, span ChangeRange) iter.Seq2[*ChangedBlock, error] {
	return func(yield func(*ChangedBlock, error) bool) {
		ledger, rest, _ := strings.Cut(key, "/")
		if err := request.CheckKey(rest); err != nil {
			yield(nil, rejected(contract.Invalid, "", err))
			return
		}
		(&changeReader{client: c, signer: signer, ledger: ledger, key: rest, ChangeRange: span}).read(ctx, yield)
	}
}

// extend adds some more of a block, which may go on with its last deal.
func (b *ChangedBlock) extend(ledger string, more *wire.ChangedBlock) {
	for _, part := range more.Deals {
		if n := len(b.Deals); n == 0 || b.Deals[n-1].Index != part.Index {
			b.Deals = append(b.Deals, Deal{
				Index: part.Index, Root: part.Root, Reference: hex.EncodeToString(part.Reference), Signers: part.Signers,
				Method: part.Method, Args: part.Args, Result: part.Result, Ledgers: part.Ledgers, Local: part.Local, Batch: part.Batch,
			})
		}
		deal := &b.Deals[len(b.Deals)-1]
		deal.Submitter, deal.ID = cmp.Or(deal.Submitter, part.Submitter), cmp.Or(deal.ID, part.Id)
		for _, record := range part.Records {
			deal.Records = append(deal.Records, RecordChange{ledger + "/" + record.Key, record.Json, record.LogHead})
		}
		for _, event := range part.Events {
			deal.Events = append(deal.Events, DealEvent{event.Contract, event.Name, event.Data})
		}
		deal.Postings = appendBalances(deal.Postings, ledger, part.Postings)
	}
	b.Balances, b.Streams = appendBalances(b.Balances, ledger, more.Balances), more.Streams
	b.LogsInTurn = more.LogsInTurn
	if more.Unjudged {
		harmless := more.MayHideRemoval != nil && !*more.MayHideRemoval // Earlier validators do not say.
		b.ListAgain, b.OnlyUnreadable = NoVerdict, harmless && (b.ListAgain == "" || b.OnlyUnreadable)
	}
}

func appendBalances(changes []BalanceChange, ledger string, more []*wire.BalanceChange) []BalanceChange {
	for _, change := range more {
		changes = append(changes, BalanceChange{ledger + "/" + change.Key, change.Amount, int64(change.Balance), change.Gone})
	}
	return changes
}
