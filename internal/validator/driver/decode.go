package driver

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/blockpath"
)

// previews is how many payloads are kept decoded ahead of their delivery. It is as many as an engine votes for ahead. With fewer,
// a validator that is behind would drop the next one that it needs, and decode every block again on its executing thread.
const previews = 12

// decoder has the payloads that are decoded while the engine is still ordering them.
type decoder struct {
	mu      sync.Mutex
	pending []*decoding // oldest first
	// late says that the last block had been certified before this validator came to execute it.
	late atomic.Bool
}

type decoding struct {
	payload []byte
	seen    time.Time
	done    thread.Signal
	// late puts the checks off, in the hope of a certificate that makes them needless.
	late bool
	// These are set once it is done.
	block *ledger.Block
	took  time.Duration
}

func (d *decoder) find(payload []byte) int {
	return slices.IndexFunc(d.pending, func(p *decoding) bool { return bytes.Equal(p.payload, payload) })
}

func (d *Driver) newDecoding(payload []byte) *decoding {
	return &decoding{payload: payload, seen: d.runtime.Now(), done: thread.NewSignal(), late: d.decoder.late.Load()}
}

// Preview implements order.Application.
func (d *Driver) Preview(payload []byte) {
	ahead := &d.decoder
	ahead.mu.Lock()
	defer ahead.mu.Unlock()
	if len(ahead.pending) == previews && len(ahead.pending[0].done) > 0 {
		ahead.pending = slices.Delete(ahead.pending, 0, 1)
	}
	if len(ahead.pending) < previews && ahead.find(payload) < 0 {
		begun := d.newDecoding(payload)
		ahead.pending = append(ahead.pending, begun)
		d.runtime.Go(func() { d.decode(begun) })
	}
}

func (d *Driver) finishDecoding(payload []byte, before *ledger.View) (begun *decoding) {
	ahead := &d.decoder
	ahead.mu.Lock()
	if i := ahead.find(payload); i >= 0 {
		begun = ahead.pending[i]
		ahead.pending = slices.Delete(ahead.pending, 0, i+1)
	}
	ahead.mu.Unlock()
	if begun == nil {
		begun = d.newDecoding(payload)
		d.decode(begun)
	}
	thread.Receive(context.Background(), d.runtime, begun.done)
	if !d.vouched(begun.block, before) && begun.late {
		began := d.runtime.Now()
		begun.block = d.check(payload)
		begun.took += d.runtime.Since(began)
	}
	return begun
}

// vouched reports whether the next block is known to have passed its checks on the validators that have certified it.
// Their certificate is verified even if this block does not need it, or else a liar could have the next one's checks put off.
func (d *Driver) vouched(block *ledger.Block, view *ledger.View) (holds bool) {
	var voucher *blockpath.Voucher
	d.Look(func(m *blockpath.Machine) { voucher = m.Voucher(block, view.Height+1, view.Validators) })
	if voucher != nil {
		holds = d.config.Verifier.Certificates(voucher.Claims)[0]
		if !holds {
			d.Look(func(m *blockpath.Machine) { m.Refute(voucher) })
		}
	}
	d.decoder.late.Store(holds)
	return holds
}

func (d *Driver) decode(job *decoding) {
	if job.late {
		job.block = d.host.Decode(job.payload, ledger.Credulous{Verifier: d.config.Verifier})
	} else {
		job.block = d.check(job.payload)
	}
	d.host.Prepare(job.block)
	job.took = d.runtime.Since(job.seen)
	job.done.Raise()
}

// check makes the checks that need no state. It also checks the deliveries' certificates against the keys that are
// known now, so that the verifier remembers the verdicts when the ledger asks. This ledger's own join that batch.
func (d *Driver) check(payload []byte) *ledger.Block {
	var own []certify.Claim
	var verdicts []bool
	var checked bool
	checkCertificates := func(block *ledger.Block) {
		d.Look(func(m *blockpath.Machine) { own = m.Unchecked() })
		verdicts, checked = d.config.Verifier.Certificates(slices.Concat(own, block.Claims(d.View()))), true
	}
	block := d.host.Decode(payload, ledger.SideBySide{Verifier: d.config.Verifier, Spread: d.spread, Unpacked: checkCertificates})
	if !checked {
		checkCertificates(block)
	}
	if len(own) > 0 {
		d.step(func(now time.Time) { d.path.machine.Checked(now, own, verdicts) })
	}
	block.Forged = slices.Contains(verdicts[len(own):], false) || block.Forged
	return block
}

// decodingThreads is how many may share one list of jobs. A block seldom has more large deliveries.
const decodingThreads = 3

func (d *Driver) spread(jobs int, do func(job int)) {
	d.runtime.Spread(decodingThreads, jobs, func(_, job int) { do(job) })
}
