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
//
// A validator that has pruned a block finds nothing against its certificate. Use Compare to tell that from having the block.
func (c *Client) Show(ctx context.Context, ledger string, certificates []*wire.Certificate) error {
	_, err := c.Compare(ctx, ledger, certificates)
	return err
}

// Compare is Show, and also reports whether more validators than may lie still have their own blocks at those heights. If they do
// not, the ledger cannot tell whether it has lost them.
func (c *Client) Compare(ctx context.Context, ledger string, certificates []*wire.Certificate) (compared bool, _ error) {
	validators, err := c.Validators(ledger)
	if err != nil {
		return false, err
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
			compared, err := dial.Compare(ctx, c.Trust(), ledger, v.conn, certificates)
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
			return false, refused(CodeRolledBack, ledger, fmt.Errorf("%s has lost a block that it had certified: %w", ledger, said.err))
		case agreeing >= set.Quorum() && comparing >= set.Witnesses():
			return true, nil
		}
	}
	if agreeing >= set.Quorum() {
		return false, nil
	}
	cause := fmt.Errorf("too few validators of %s have taken the certificates for their own, so it may have lost those blocks: %w",
		ledger, trouble)
	return false, refused(contract.Unavailable, ledger, cause)
}

// showSeen is for a request that no session carries, and whose answer would miss what a ledger has lost.
func (v *Validator) showSeen(ctx context.Context) error {
	r, failure := v.client.route(v.ledger)
	if failure != nil {
		return failure
	}
	err := r.courier.Show(ctx, v.conn)
	if err == nil {
		return nil
	}
	failure = v.failure(err)
	if _, contradicts := errors.AsType[*dial.ContradictedError](err); contradicts {
		failure.Code = CodeRolledBack
	}
	return failure
}
