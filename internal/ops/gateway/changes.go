package gateway

import (
	"context"
	"encoding/json"
	"iter"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

// changedBlocks is the next blocks that have something to show.
type changedBlocks struct {
	Blocks []view.ChangedBlock `json:"blocks"`
	// Cursor resumes after them.
	Cursor string `json:"cursor"`
	// More is set if they end before the present.
	More bool `json:"more"`
}

func (r *request) changeRange() client.ChangeRange {
	span, err := view.ChangesFrom(r.query.Get("from"))
	if err != nil {
		r.fail("from: %v", err)
	}
	return span
}

// changes gives what there is up to the present. If that is nothing, it may wait for one block that has something.
func (g *gateway) changes(r *request) (any, error) {
	ledger, span := r.required("ledger"), r.changeRange()
	limit, wait := int(r.number("limit", usualEntries, 1, mostEntries)), r.duration("wait_ms", 0, 0)
	if r.err != nil {
		return nil, r.err
	}
	found, err := gather(g.Client.Changes(r.ctx, r.signer, ledger, span), limit)
	if err != nil || wait == 0 || found.More || len(found.Blocks) > 0 {
		return found, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, wait)
	defer cancel()
	span, _ = view.ChangesFrom(found.Cursor) // The client has made it.
	span.Follow = true
	later, err := gather(g.Client.Changes(ctx, r.signer, ledger, span), 1)
	if err != nil && ctx.Err() != nil {
		return found, nil
	}
	return later, err
}

func (g *gateway) versions(r *request) (any, error) {
	key, span, limit := r.required("key"), r.changeRange(), int(r.number("limit", usualEntries, 1, mostEntries))
	if r.err != nil {
		return nil, r.err
	}
	return gather(g.Client.Versions(r.ctx, r.signer, key, span), limit)
}

// gather takes whole blocks until they have so many changes or bytes. A failure after the first block only ends the reply, and
// the request that resumes it is told why.
func gather(blocks iter.Seq2[*client.ChangedBlock, error], limit int) (changedBlocks, error) {
	found, room := changedBlocks{Blocks: []view.ChangedBlock{}}, replyBytes
	for block, err := range blocks {
		if err != nil && found.Cursor == "" {
			return found, err
		}
		if err != nil {
			break
		}
		found.Cursor, found.More = block.At.Cursor.String(), !block.CaughtUp
		if !block.IsEmpty() {
			shown := view.OfChanges(block)
			text, _ := json.Marshal(shown) // If that fails, so does the reply.
			found.Blocks, limit, room = append(found.Blocks, shown), limit-max(1, len(block.Deals)), room-len(text)
		}
		if limit <= 0 || room <= 0 {
			break
		}
	}
	return found, nil
}

// followChanges sends blocks as they come, until the request's time is up. It begins and ends with one, and sends one now and
// then, even if they have nothing but a cursor.
func (g *gateway) followChanges(r *request) (any, error) {
	ledger, span := r.required("ledger"), r.changeRange()
	if r.err != nil {
		return nil, r.err
	}
	// A follower waits out an outage, which the program could not tell from a quiet spell.
	if _, err := g.Client.Status(r.ctx, r.signer, ledger, r.signer.Name, "-"); err != nil {
		return nil, err
	}
	span.Follow = true
	var unsent *client.ChangedBlock
	var spoke time.Time
	for block, err := range g.Client.Changes(r.ctx, r.signer, ledger, span) {
		if err != nil && !r.lines.begun {
			return nil, err
		}
		if err != nil {
			break
		}
		unsent = block
		if !block.IsEmpty() || time.Since(spoke) > longestQuiet {
			if r.lines.send(view.OfChanges(block)) != nil {
				return r.lines, nil //nolint:nilerr // The program has hung up.
			}
			unsent, spoke = nil, time.Now()
		}
	}
	if unsent != nil {
		_ = r.lines.send(view.OfChanges(unsent)) // The reply ends either way.
	}
	return r.lines, nil
}
