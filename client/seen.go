package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// CodeRolledBack is for a ledger whose validators say that it has lost a block, although it has had no cut. They stop for that.
const CodeRolledBack = "rolled_back"

// showPatience is for each request of Show's.
const showPatience = 3 * time.Second

// Seen returns the latest certificate that has answered a call or a query, by ledger. The client shows it to each validator
// before it sends that anything, so a ledger whose machines have been put back to before that block stops instead of answering.
// Save it with the Trust's checkpoint, and give it to the next client's Config.
func (c *Client) Seen() map[string]*wire.Certificate {
	seen := map[string]*wire.Certificate{}
	maps.Copy(seen, c.config.Seen)
	c.mu.RLock()
	defer c.mu.RUnlock()
	for ledger, r := range c.routes {
		if latest := r.courier.Seen(); latest != nil {
			seen[ledger] = latest
		}
	}
	return seen
}

// Show has a ledger's validators compare some certificates with their own blocks, such as those of receipts. They must have
// been verified. It fails with CodeRolledBack if more validators than may lie have found one that is not of their history, or
// have other handovers than the Trust. It is refused as unavailable if less than a quorum has taken them all.
// It is rejected with CodePruned if too few validators still keep a block at such a height, since the ledger then cannot tell
// whether it has lost that.
func (c *Client) Show(ctx context.Context, ledger string, certificates []*wire.Certificate) error {
	validators, err := c.Validators(ledger)
	if err != nil {
		return err
	}
	ctx, cancel := Within(ctx, showPatience*time.Duration(1+len(certificates)/limits.ShownCertificates), validators...)
	defer cancel()
	type answer struct {
		compared bool
		err      error
	}
	answers := make(chan answer, len(validators))
	for _, v := range validators {
		go func() {
			compared, err := dial.Compare(ctx, c.Trust(), ledger, v.conn.Line, certificates)
			answers <- answer{compared, err}
		}()
	}
	set, agreeing, comparing, contradicting := validators[0].set, 0, 0, 0
	var trouble error
	for range validators {
		said := <-answers
		if _, contradicts := errors.AsType[*dial.ContradictedError](said.err); contradicts {
			contradicting++
		}
		if said.compared {
			comparing++
		}
		if said.err == nil {
			agreeing++
		} else {
			trouble = said.err
		}
		switch {
		case contradicting == set.Witnesses():
			return refused(CodeRolledBack, ledger, fmt.Errorf("%s has lost a block that it had certified: %w", ledger, said.err))
		case agreeing >= set.Quorum() && comparing >= set.Witnesses():
			return nil
		}
	}
	if agreeing >= set.Quorum() {
		return rejected(CodePruned, ledger, fmt.Errorf("the validators of %s have pruned a block that was shown, "+
			"so they cannot tell whether the ledger has lost it by being restored from old images", ledger))
	}
	cause := fmt.Errorf("too few validators of %s have taken the certificates for their own, so it may have lost those blocks: %w",
		ledger, trouble)
	return refused(contract.Unavailable, ledger, cause)
}

// showSeen is for a request that no session carries, and whose answer would miss what a ledger has lost.
func (v *Validator) showSeen(ctx context.Context) error {
	r, failure := v.client.route(v.ledger)
	if failure != nil {
		return failure
	}
	err := r.courier.Show(ctx, v.conn.Line)
	if err == nil {
		return nil
	}
	failure = v.failure(err)
	if _, contradicts := errors.AsType[*dial.ContradictedError](err); contradicts {
		failure.Code = CodeRolledBack
	}
	return failure
}
