package client

import (
	"context"
	"errors"
	"sync"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/receipt"
)

// A ledger that has been recovered goes on by a cut, which may have lost its last blocks. A client that sees one fails everything
// on that ledger until its Trust has accepted the cut. Validators take nothing from it meanwhile, so it cannot fail to see it.

const (
	// CodeUnacceptedCut is for a ledger that has gone on by a cut which the Trust has not accepted. The cause is a
	// *receipt.UnacceptedError, whose File can be given to the Trust's Accept.
	CodeUnacceptedCut = "unaccepted_cut"
	// CodeBeyondCut is for a commit or a receipt whose block has been lost. Its call has not run, or is split, or has run again:
	// Status tells which, unless the ledger's health names a period whose deals could not be listed.
	// The cause is a *receipt.BeyondCutError.
	CodeBeyondCut = "beyond_cut"
)

// unaccepted refuses the use of a ledger, or returns nil.
func (c *Client) unaccepted(ledger string) *Error {
	if cut := c.Trust().Unaccepted(ledger); cut != nil {
		return refused(CodeUnacceptedCut, ledger, cut)
	}
	return nil
}

func stoppedAtCut(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Code == CodeUnacceptedCut
}

// Lost reports whether the error of a wait for a commit to be applied says that the commit's own block has been lost.
func Lost(unapplied error) bool {
	_, lost := errors.AsType[*receipt.BeyondCutError](unapplied)
	failure, coded := errors.AsType[*Error](unapplied)
	return lost || coded && failure.Code == CodeBeyondCut
}

// LookForCut asks a ledger's validators whether it has had a cut that the Trust has not been shown. It learns handovers only if
// there is one. It returns false if less than a quorum has answered, since those may be lying, or have been left behind.
func (c *Client) LookForCut(ctx context.Context, ledger string) (answered bool) {
	scout := c.Trust().Clone()
	for set := scout.Validators(ledger); set != nil; set = scout.Validators(ledger) {
		var conns []*dial.Line
		validators := c.connect(ledger, set)
		for _, validator := range validators {
			conns = append(conns, validator.conn.Line)
		}
		lookUp(ctx, validators)
		// Anybody may show a cut, but only the holders of the seats can say that there is none.
		var search sync.WaitGroup
		search.Go(func() { dial.Discover(ctx, scout, ledger, c.config.Seeds[ledger]) })
		heard := dial.DiscoverOn(ctx, scout, ledger, conns)
		search.Wait()
		if cut := scout.Unaccepted(ledger); cut != nil {
			c.Trust().Offer(ledger, cut.File)
			return true
		}
		if scout.Validators(ledger) == set {
			return heard >= set.Quorum()
		}
	}
	return false
}

// watchCuts ends whatever a cut has overtaken. It comes before anything is signed or delivered.
func (r *route) watchCuts() {
	cut, latest := r.trust.Unaccepted(r.ledger), r.trust.LatestCut(r.ledger)
	if cut == nil && latest == r.cuts {
		return
	}
	r.cuts = latest
	for _, f := range r.calls.applying {
		if err := r.trust.Stands(f.outcome.Statement); err != nil {
			f.end(nil, unknown(CodeBeyondCut, r.ledger, err))
		}
	}
	if cut == nil {
		return
	}
	// Ending a flight may begin those that were waiting for it.
	for r.calls.busy() {
		for _, f := range r.calls.flights {
			f.stop(cut)
		}
	}
	r.calls.toSign = nil
	r.queries.abandon(CodeUnacceptedCut, cut)
}

// stop ends a flight at a cut that has not been accepted.
func (f *flight) stop(cut error) {
	ledger := f.calls.route.ledger
	if f.mayHaveCommitted() && !f.neverSent() {
		f.end(nil, unknown(CodeUnacceptedCut, ledger, cut))
	} else {
		f.end(nil, refused(CodeUnacceptedCut, ledger, cut))
	}
}
