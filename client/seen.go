package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"harbourline.example/calltree/client/internal/dial"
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
// been verified. It fails with CodeRolledBack if more validators than may lie have found one that is not of their history.
func (c *Client) Show(ctx context.Context, ledger string, certificates []*wire.Certificate) error {
	validators, err := c.Validators(ledger)
	if err != nil {
		return err
	}
	ctx, cancel := Within(ctx, showPatience*time.Duration(1+len(certificates)/limits.ShownCertificates), validators...)
	defer cancel()
	answers := make(chan error, len(validators))
	for _, v := range validators {
		go func() { answers <- dial.Show(ctx, c.Trust(), ledger, v.conn, certificates) }()
	}
	set, agreeing, contradicting := validators[0].set, 0, 0
	for range validators {
		err := <-answers
		if _, contradicts := errors.AsType[*dial.ContradictedError](err); contradicts {
			if contradicting++; contradicting == set.Witnesses() {
				cause := fmt.Errorf("%s has lost a block that it had certified, and has stopped: %w", ledger, err)
				return refused(CodeRolledBack, ledger, cause)
			}
		} else if err == nil {
			if agreeing++; agreeing == set.Quorum() {
				break
			}
		}
	}
	return nil
}
