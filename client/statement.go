package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Bound is one end of a period: a cursor or a time, or neither.
type Bound struct {
	// Cursor is that of a read, a listing, an event or an earlier statement, or else AfterHeight's.
	Cursor Cursor
	// Time is by the ledger's clock. The bound lies just before the first block that has reached it. A time that the clock has yet
	// to reach is refused, unless it is only seconds away. So is one that the clock has passed twice, because it was set back.
	Time time.Time
}

// AfterHeight is the cursor at the end of a block. The values that a read or a listing gives are those of that place.
// Above a cut that admits a loss, a statement can begin or end there only if Cuts is set, since heights are used twice.
func AfterHeight(height uint64) Cursor { return Cursor{Height: height + 1} }

// ParseBound reads a time in RFC 3339, a date (which begins at midnight UTC), a cursor, or a height, which means the end of that
// block. An empty text is no bound.
func ParseBound(text string) (Bound, error) {
	if text == "" {
		return Bound{}, nil
	}
	for _, layout := range []string{time.RFC3339Nano, time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil && !at.IsZero() {
			return Bound{Time: at}, nil
		}
	}
	cursor, err := ParseCursor(text)
	if !strings.Contains(text, ".") {
		cursor.Height++
	}
	if err != nil || cursor.Height == 0 {
		const forms = "a cursor, a height, a date such as 2027-03-01, or a time such as 2027-03-01T09:00:00Z"
		return Bound{}, fmt.Errorf("%.80q is not %s", text, forms)
	}
	return Bound{Cursor: cursor}, nil
}

// Period says which changes to a balance are wanted.
type Period struct {
	// From is by default the oldest that the validators keep, and To the present.
	From, To Bound
}

// Change is one committed deal's net effect on a balance.
type Change struct {
	// Root, Submitter and ID name the deal.
	Root, Submitter, ID string
	// Amount is negative for a debit. Balance is what the deal left.
	Amount, Balance int64
	// Height and Time are those of the block that applied the deal to this balance.
	Height uint64
	Time   time.Time
}

// Sheet is one part of a statement. It is whole by itself, and the next one opens where it closes.
type Sheet struct {
	From, To         Moment
	Opening, Closing int64
	Changes          []Change
	// More is set unless this is the last sheet.
	More bool
	// Refuted has an error for each validator whose account of this sheet was shown to be false, and was set aside.
	Refuted []error
}

// ErrOmitted is the cause when a validator has left a change out of a statement.
var ErrOmitted = errors.New("it left out part of the statement")

// Statement yields every change to the balance ledger/contract/rest in a period, in at least one sheet. It ends at the first
// error. The contract must let the signer see the balance's statement, unless the signer is an auditor.
//
// Every change is certified, and so is the fact that there are no others: the balance's postings are numbered, and the first
// and the last link to what lies outside the period. So one honest validator is enough.
func (c *Client) Statement(ctx context.Context, signer Signer, key string, period Period) iter.Seq2[*Sheet, error] {
	return func(yield func(*Sheet, error) bool) {
		ledger, rest, err := splitKey(key)
		if err != nil {
			yield(nil, err)
			return
		}
		s := &statement{sources: sources{client: c, signer: signer, ledger: ledger}, key: rest}
		if err := s.begin(ctx, period); err != nil {
			yield(nil, resumingBy(s.from.Cursor, err))
			return
		}
		for {
			if sheet, err := s.next(ctx); !yield(sheet, resumingBy(s.from.Cursor, err)) || err != nil || !sheet.More {
				return
			}
		}
	}
}

// statement is one that is being fetched.
type statement struct {
	sources
	key string
	// answer holds the balance's head. It is the signer's right to the postings, and shows where they end.
	answer   receipt.Statement
	from, to Moment
	// anywhere is set while from may still move up to what the validators keep.
	anywhere bool
	// last is the latest posting that has been checked.
	last receipt.Statement
	// size keeps a page from taking so long that other validators are asked for copies of it.
	size pageSize
	// setbacks is nil until they have been looked for.
	setbacks []setback
}

func (s *statement) head() *wire.BalanceHead { return s.answer.GetAnswer().GetHead() }

func (s *statement) renewHead(ctx context.Context) (err error) {
	if !s.client.now.stale(s.headAt) {
		return nil
	}
	old := s.answer
	s.answer, err = s.client.query(ctx, s.ledger, s.signer, &wire.Query{Head: s.key})
	s.headAt = s.client.now()
	if err != nil || old.Leaf == nil {
		return err
	}
	// The sheets so far, and the period's bounds, are of the old head's history, which a cut may have replaced.
	before := Entry{old}.Next()
	if before.Height > s.answer.Header().Height {
		return s.client.foreign(ctx, s.ledger, before, "it is ahead of the ledger")
	}
	_, _, err = s.bookmark(ctx, before)
	return err
}

func (s *statement) begin(ctx context.Context, period Period) (err error) {
	if err := s.renewHead(ctx); err != nil {
		return err
	}
	if err := s.reach(ctx, slices.MaxFunc([]time.Time{period.From.Time, period.To.Time}, time.Time.Compare)); err != nil {
		return err
	}
	kept := max(s.head().GetKeptFrom(), 1)
	s.anywhere = period.From.Cursor == Cursor{} && period.From.Time.IsZero()
	if s.from, err = s.locate(ctx, period.From, s.momentBefore(kept)); err != nil {
		return err
	}
	if s.to, err = s.locate(ctx, period.To, momentAfter(s.answer)); err != nil {
		return err
	}
	if min(s.from.Cursor.inNextBlock().Height, s.to.Cursor.inNextBlock().Height) < kept {
		const early = "the ledger has kept statements only since it was upgraded, so none can begin before height %d"
		return rejected(CodePruned, s.ledger, fmt.Errorf(early, kept-1))
	}
	// A height may lie beyond the cursor of an answer in the same block, but no posting lies between the two.
	if s.from.Height > s.to.Height || !period.To.Time.IsZero() && period.To.Time.Before(period.From.Time) {
		return rejected(contract.Invalid, s.ledger, errors.New("the period ends before it begins"))
	}
	if s.to.Cursor.Compare(s.from.Cursor) < 0 {
		s.to = s.from
	}
	return nil
}

func (s *statement) momentBefore(height uint64) Moment {
	return Moment{Height: height - 1, Cursor: Cursor{Height: height, Cuts: s.answer.Header().Cuts}}
}

// next fetches postings until it has a sheet.
func (s *statement) next(ctx context.Context) (*Sheet, error) {
	for {
		if err := s.renewHead(ctx); err != nil {
			return nil, err
		}
		postings, err := s.fetch(ctx)
		if gone, ok := errors.AsType[prunedError](err); ok && s.anywhere && gone.oldest <= s.to.Height {
			s.from = s.momentBefore(gone.oldest)
			continue
		}
		if errors.Is(err, ErrRefused) && ctx.Err() == nil && s.headIsStale() {
			continue
		}
		if err != nil {
			return nil, s.explain(ctx, err)
		}
		if sheet := s.sheet(postings); !sheet.More || len(sheet.Changes) > 0 {
			sheet.Refuted, s.refuted, s.from, s.anywhere = s.refuted, nil, sheet.To, false
			return sheet, nil
		}
	}
}

// explain returns the error with which to end. If a cut has lost the head, validators deny it, or say that they are catching
// up while the ledger is lower than it. Only a new head can show that.
func (s *statement) explain(ctx context.Context, err error) error {
	failure, ok := errors.AsType[*Error](err)
	if !ok || ctx.Err() != nil || failure.Code != contract.Unauthorized && failure.Code != contract.Unavailable {
		return err
	}
	s.headAt = time.Time{}
	if renewal := s.renewHead(ctx); errors.Is(renewal, ErrRejected) || stoppedAtCut(renewal) {
		return renewal
	}
	return err
}

// fetch returns the next postings, or none if the head shows that the balance has not changed since the period began.
func (s *statement) fetch(ctx context.Context) ([]receipt.Statement, error) {
	from := Cursor{Height: s.from.Cursor.inNextBlock().Height}
	if s.last.Leaf != nil {
		from = Entry{s.last}.Next()
	} else if latest(s.head().GetEarlier()) < from.Height {
		return nil, nil
	}
	head, height, until, last := s.answer.Receipt().Proof, s.answer.Header().Height, s.to.Cursor, s.last
	size, began := cmp.Or(s.size, firstSheetBytes), time.Now()
	s.size = size
	defer func() { s.size.keepWithin(time.Since(began), hedgeAfter) }()
	ask := func(ctx context.Context, v *Validator, permit *wire.SignedPermit) ([]receipt.Statement, error) {
		size := size
		size.keepWithin(max(time.Since(began), hedgeAfter), hedgeAfter) // If the link is what is slow, a copy must be smaller.
		reply, err := unary(ctx, v, v.conn.Wary.Postings, &wire.PostingsRequest{
			Permit: permit, Head: head, HeadHeight: height, From: from.position(), Until: until.position(), Epoch: s.epoch(),
			SharedPaths: true, PageBytes: uint32(size),
		})
		if err != nil {
			return nil, err
		}
		if len(reply.Excerpts) == 0 && reply.Oldest > from.Height {
			return nil, prunedError{reply.Oldest}
		}
		postings, err := s.client.Trust().OpenAll(s.ledger, reply.Excerpts)
		if err != nil {
			return nil, v.failure(err)
		}
		if !follows(postings, s.key, last, from.Height, height) {
			return nil, v.failure(ErrOmitted)
		}
		return postings, nil
	}
	return consult(ctx, &s.sources, "Postings", ask)
}

func (c Cursor) position() *wire.Position { return &wire.Position{Height: c.Height, Index: c.Index} }

func latest(heights []uint64) uint64 {
	if len(heights) == 0 {
		return 0
	}
	return heights[len(heights)-1]
}

// follows reports whether some leaves are the very next postings of a key, and none is newer than its head. If there is no last
// one, they must begin with the first at or above a height.
func follows(postings []receipt.Statement, key string, last receipt.Statement, from, headHeight uint64) bool {
	for _, leaf := range postings {
		switch posting, height := leaf.GetPosting(), leaf.Header().Height; {
		case posting.GetKey() != key || height < from || height > headHeight:
			return false
		case last.Leaf == nil && latest(posting.Earlier) >= from:
			return false
		case last.Leaf != nil && posting.Number != last.GetPosting().Number+1:
			return false
		}
		last = leaf
	}
	return len(postings) > 0
}

// sheet takes the next postings. The period ends at one that lies beyond it, or with the last that the head counts.
func (s *statement) sheet(postings []receipt.Statement) *Sheet {
	balance := int64(s.head().GetBalance())
	if len(postings) > 0 {
		balance = int64(postings[0].GetPosting().Opening)
	}
	sheet := &Sheet{From: s.from, To: s.to, Opening: balance}
	for _, leaf := range postings {
		posting, at := leaf.GetPosting(), Entry{leaf}.cursor()
		sheet.More = at.Compare(s.to.Cursor) < 0
		if !sheet.More {
			break
		}
		for _, m := range posting.Movements {
			balance += m.Amount
			if at.Compare(s.from.Cursor) < 0 {
				sheet.Opening = balance
				continue
			}
			sheet.Changes = append(sheet.Changes, Change{m.Root, m.Submitter, m.Id, m.Amount, balance, at.Height, timeOf(leaf.Header())})
		}
		s.last, sheet.More = leaf, posting.Number+1 < s.head().GetPostings()
	}
	sheet.Closing = balance
	if sheet.More {
		sheet.To = momentAfter(s.last)
	}
	return sheet
}

// locate turns a bound into a moment that is no later than the present. A time or a mark is checked against certified headers.
func (s *statement) locate(ctx context.Context, bound Bound, byDefault Moment) (Moment, error) {
	present, cursor := momentAfter(s.answer), bound.Cursor
	_, malformed := ParseCursor(cursor.String())
	switch lost := s.client.checkUnmarked(s.ledger, cursor); {
	case malformed != nil:
		return Moment{}, rejected(contract.Invalid, s.ledger, malformed)
	case cursor != Cursor{} && !bound.Time.IsZero():
		return Moment{}, rejected(contract.Invalid, s.ledger, errors.New("a bound is a cursor or a time, and not both"))
	case lost != nil:
		return Moment{}, lost
	case !bound.Time.IsZero():
		return s.locateTime(ctx, bound.Time)
	case cursor == Cursor{}:
		return byDefault, nil
	case cursor.Height == 0:
		return s.momentBefore(1), nil
	case cursor.Compare(AfterHeight(present.Height)) > 0 || cursor.Mark != "" && cursor.Height > present.Height:
		why := fmt.Sprintf("it is ahead of the ledger, which is at height %d", present.Height)
		return Moment{}, s.client.foreign(ctx, s.ledger, cursor, why)
	}
	moment := Moment{Height: cursor.Height, Cursor: cursor}
	moment.Cursor.Cuts = present.Cursor.Cuts
	if cursor.Index == 0 {
		moment.Height--
	}
	if cursor.Mark == "" {
		return moment, nil
	}
	header, err := s.header(ctx, cursor.Height)
	switch gone, isGone := errors.AsType[prunedError](err); {
	case isGone && gone.oldest <= cursor.Height+1: // The postings' links will show whether any of that block's are needed.
		cursor.Mark, moment.Cursor.Mark = "", ""
		return moment, s.client.checkUnmarked(s.ledger, cursor)
	case err != nil:
		return Moment{}, err
	case !request.HasMark(header, cursor.markBytes()):
		return Moment{}, s.client.foreign(ctx, s.ledger, cursor, "the ledger has another block at that height")
	case cursor.Index > 0:
		moment.Time = timeOf(header)
	}
	return moment, nil
}
