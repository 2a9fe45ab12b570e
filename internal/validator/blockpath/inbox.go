package blockpath

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// inbox is the checked part of one incoming stream that the ledger has not executed yet.
type inbox struct {
	executed *ledger.Peer
	// handovers lead from the executed epoch to validators.
	handovers  []*wire.Certificate
	validators *wire.ValidatorSet
	// batches follow the executed ones without a gap, and evidence proves them all to those validators.
	batches  []batch
	bytes    int
	evidence evidence

	// proposed is how far the leader has put the stream into blocks, or how far a follower has passed it on, at passedAt.
	proposed progress
	passedAt time.Time
	// awaited is what was held when the wait began, all of which the leader owes a block.
	awaited progress
	wait    pool.Wait
}

type batch struct {
	bytes []byte
	stream.Hashes
}

type evidence struct {
	certificate *wire.Certificate
	head        *wire.Proof
	later       [][]byte
}

func (in *inbox) received() progress {
	return progress{in.executed.Received, in.executed.Validators.GetEpoch()}
}

func (in *inbox) held() progress {
	return progress{in.executed.Received + uint64(len(in.batches)), in.validators.GetEpoch()}
}

// latest is the source's newest certificate that has been checked here.
func (in *inbox) latest() *wire.Certificate {
	return certify.Later(cmp.Or(in.evidence.certificate, in.executed.Latest), in.executed.Settled)
}

func (in *inbox) holding() bool {
	return len(in.batches) > 0 || len(in.handovers) > 0
}

// full reports whether a block's worth is waiting.
func (in *inbox) full() bool {
	return in.bytes >= limits.PayloadBytes || len(in.handovers) >= deliveryHandovers
}

// early reports whether the ledger has found the next batch stamped too far ahead, so that no block can take it yet.
func (in *inbox) early() bool { return in.executed.WaitsUntilMs != 0 }

func (in *inbox) chain() []byte {
	if len(in.batches) == 0 {
		return in.executed.Chain
	}
	return in.batches[len(in.batches)-1].Chain
}

// advance drops what the ledger has executed, and whatever it would now refuse.
func (in *inbox) advance(executed *ledger.Peer) {
	if len(in.batches) > 0 && executed.Received > in.executed.Received {
		done := min(executed.Received-in.executed.Received, uint64(len(in.batches)))
		if !bytes.Equal(in.batches[done-1].Chain, executed.Chain) {
			done = uint64(len(in.batches))
		}
		in.drop(int(done))
	}
	in.executed = executed
	if in.early() {
		in.proposed = progress{}
	}
	if executed.Deferred { // The leader has delivered, and it is the ledger that is taking its time.
		in.wait = pool.Wait{}
	}
	epoch, known := executed.Validators.GetEpoch(), in.validators.GetEpoch()
	if epoch < known {
		in.handovers = in.handovers[len(in.handovers)-int(known-epoch):]
		return
	}
	if epoch > known {
		in.drop(len(in.batches))
	}
	in.handovers, in.validators = nil, executed.Validators
}

func (in *inbox) drop(count int) {
	for _, b := range in.batches[:count] {
		in.bytes -= len(b.bytes)
	}
	in.batches = slices.Delete(in.batches, 0, count)
	if len(in.batches) == 0 {
		in.evidence = evidence{}
	}
}

// handOver follows the source to a later epoch. What its retired keys certified no longer counts.
func (in *inbox) handOver(handovers []*wire.Certificate, validators *wire.ValidatorSet) {
	in.handovers, in.validators = append(in.handovers, handovers...), validators
	in.drop(len(in.batches))
	in.proposed = progress{}
}

// extend adds a checked run of batches, of which the ledger may meanwhile have executed some.
func (in *inbox) extend(after uint64, batches []batch, proof evidence) {
	held := in.held().sequence
	if after > held || after+uint64(len(batches)) <= held {
		return
	}
	for _, b := range batches[held-after:] {
		in.batches, in.bytes = append(in.batches, b), in.bytes+len(b.bytes)
	}
	in.evidence = proof
}

// delivery returns what is held past a point, as far as it fits in some room, or nil. It also returns where that ends. One
// batch always fits, and so do as many bytes as the digests of the rest would take.
func (in *inbox) delivery(after progress, room int) (*wire.Delivery, progress) {
	end := progress{max(after.sequence, in.executed.Received), in.validators.GetEpoch()}
	d := &wire.Delivery{Handovers: slices.Clone(in.handovers)}
	if len(d.Handovers) > deliveryHandovers { // The rest might not fit, and the batches wait for them.
		d.Handovers, end.epoch = d.Handovers[:deliveryHandovers], in.received().epoch+deliveryHandovers
	} else if end.sequence < in.held().sequence && !in.early() {
		d.Certificate, d.Head, d.First = in.evidence.certificate, in.evidence.head, end.sequence+1
		room = max(room, (len(in.batches)+len(in.evidence.later))*sha256.Size)
		for _, b := range in.batches[end.sequence-in.executed.Received:] {
			room -= len(b.bytes)
			if room >= 0 || len(d.Batches) == 0 {
				d.Batches = append(d.Batches, b.bytes)
			} else {
				d.Later = append(d.Later, b.Digest)
			}
		}
		d.Later = append(d.Later, in.evidence.later...)
		end.sequence += uint64(len(d.Batches))
	}
	switch {
	case len(d.Batches) > 0:
		return d, end
	case len(d.Handovers) > 0 && after.epoch < end.epoch:
		return &wire.Delivery{Handovers: d.Handovers}, end
	}
	return nil, after
}

// unproposed reports whether there is something that no block under way has taken.
func (in *inbox) unproposed() bool {
	return len(in.batches) > 0 && !in.early() && in.proposed.sequence < in.held().sequence ||
		len(in.handovers) > 0 && in.proposed.epoch < in.held().epoch
}

// settle follows a block that was to take the stream to some point. If it fell short, the rest is proposed again.
func (in *inbox) settle(end progress) {
	if !in.received().covers(end) {
		in.proposed = progress{}
	}
}
