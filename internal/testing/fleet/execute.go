package fleet

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/blockpath"
)

// uncertifiedBlocks is how far execution may run ahead of certification.
const uncertifiedBlocks = blockpath.Window / 2

// executor stands for the goroutines that decode and execute blocks.
type executor struct {
	previews []*decoding
	finals   []final
	busy     bool
}

type final struct {
	order.Block
	epoch uint64
}

type decoding struct {
	payload []byte
	seen    time.Time
	took    time.Duration
	block   *ledger.Block
}

// preview begins to decode a payload, unless that has begun already.
func (r *replica) preview(payload []byte) *decoding {
	if i := slices.IndexFunc(r.previews, func(d *decoding) bool { return bytes.Equal(d.payload, payload) }); i >= 0 {
		return r.previews[i]
	}
	d := &decoding{payload: payload, seen: r.wall(), took: r.takes(decodeUnits)}
	r.previews = append(r.previews, d)
	own, view := r.path.Unchecked(), r.view
	r.later(d.took, func() {
		d.block = ledger.Decode(testbed.Consortium, r.name, payload, r.Keys)
		verdicts := r.Keys.Certificates(slices.Concat(own, d.block.Claims(view)))
		if len(own) > 0 {
			r.step(func(now time.Time) { r.path.Checked(now, own, verdicts) })
		}
		if d.block.Forged = d.block.Forged || slices.Contains(verdicts[len(own):], false); d.block.Forged {
			r.checkForgery(d.block)
		}
	})
	return d
}

func (r *replica) deliver(epoch uint64, block order.Block) {
	r.finals = append(r.finals, final{block, epoch})
	r.later(r.takes(1), r.execute)
}

// execute begins on the next final block, if it can.
func (r *replica) execute() {
	r.finals = slices.DeleteFunc(r.finals, func(f final) bool { return f.epoch < r.view.Validators.Epoch })
	if r.busy || len(r.finals) == 0 || r.view.Height > r.certified+uncertifiedBlocks {
		return
	}
	next, began, work := r.finals[0], r.wall(), r.takes(executeUnits)
	if r.liar.does(crawls) {
		work += 100 * time.Millisecond
	}
	d := r.preview(next.Payload)
	r.busy, r.finals, r.previews = true, r.finals[1:], r.previews[slices.Index(r.previews, d)+1:]
	r.later(max(d.seen.Add(d.took).Sub(began), 0)+work, func() {
		r.record(next.Height, next.Payload, d.block)
		signers, result := r.view.Validators, must(r.ledger.Execute(d.block))
		if !r.checkHeader(next.Height, result) {
			return
		}
		if _, saved := r.checkpoints[next.Height]; result.Checkpoint && !saved {
			r.checkpoints[next.Height] = testbed.Checkpoint{Store: maps.Clone(r.store), Saved: r.ledger.Save()}
		}
		r.checkOffence(d.block)
		r.view = result.View
		r.follow(r.view)
		executed := blockpath.Block{
			Payload: next.Payload, Decoded: d.block, Result: result, Signed: must(r.path.Sign(result, signers)),
			Seen: d.seen, Began: began, Work: min(work, executeUnits*leastUnit), Effort: d.took + next.Sync,
			Contention: max(r.unit+r.starved-leastUnit, 0),
		}
		r.step(func(now time.Time) { r.path.Executed(now, executed) })
		r.engine.take(func() { r.engine.core.Delivered(result.Header.Next) })
		if r.busy = false; r.liar != nil {
			r.liar.forward(d.block)
		}
		r.execute()
	})
}
