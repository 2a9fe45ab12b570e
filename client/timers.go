package client

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Timer is one that a contract has set, and that has not ended.
type Timer struct {
	// Key is ledger/contract/name.
	Key string
	At  time.Time
	// Method and OnReject are methods of that contract, and both take Args.
	Method, OnReject string
	Args             json.RawMessage
	Parties          []string
	// Submitter and ID name its next firing, for [Client.Status].
	Submitter, ID string
	// Attempts is how often that has been refused, and Refusal is why it last was.
	Attempts int
	Refusal  *wire.Fault
	// Rejection is set once Method has been rejected. The next firing is then of OnReject.
	Rejection *wire.Fault
}

// TimerPage is one certified part of a listing of timers.
type TimerPage struct {
	// Timers are in the order of their keys. There may be none, even if more pages follow.
	Timers []Timer
	// Lag is how far the timers' clock is behind the ledger's time, after an outage or a leap of the clocks.
	Lag time.Duration
	At  Moment
	// Next goes on after this page, or is empty if the listing is complete.
	Next string
}

// Timers is [Client.List] for the timers of which the signer is a party. An auditor gets them all. The listing's prefix is a
// ledger's name, which a slash and the beginning of contract/name may follow.
func (c *Client) Timers(ctx context.Context, signer Signer, listing Listing) iter.Seq2[*TimerPage, error] {
	ledger, prefix, _ := strings.Cut(listing.Prefix, "/")
	listing.Prefix = ledger + "/" + request.TimerPrefix + prefix
	pages := listPages(ctx, c, signer, listing, func(answer *wire.Answer, at Moment, next string) (*TimerPage, int) {
		page := &TimerPage{Lag: time.Duration(answer.Timers.GetLagMs()) * time.Millisecond, At: at, Next: next}
		for _, t := range answer.Timers.GetTimers() {
			page.Timers = append(page.Timers, Timer{
				Key: ledger + "/" + t.Contract + "/" + t.Name, At: time.UnixMilli(t.DueMs).UTC(),
				Method: t.Method, OnReject: t.OnReject, Args: t.Args, Parties: t.Parties, Submitter: t.Submitter, ID: t.Id,
				Attempts: int(t.Attempts), Refusal: t.Refusal, Rejection: t.Rejection,
			})
		}
		return page, len(page.Timers)
	})
	return func(yield func(*TimerPage, error) bool) {
		pages(func(page *TimerPage, err error) bool { return yield(page, explainNoTimers(ledger, err)) })
	}
}

// explainNoTimers is for a ledger in format 6, which takes the timers' prefix for a contract's name.
func explainNoTimers(ledger string, err error) error {
	failure, ok := errors.AsType[*Error](err)
	if !ok || failure.Code != contract.NotFound || !strings.Contains(failure.Reason, strings.TrimSuffix(request.TimerPrefix, "/")) {
		return err
	}
	return rejected(contract.Invalid, ledger, errors.New("a ledger has timers only from format 7 on: see `propose format`"))
}
