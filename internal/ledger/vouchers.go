package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// One liar can compute the tag in a commit's proof, so only the root's certificate shows beyond doubt that a tree has committed.
// A participant therefore keeps the certificate that brought a commit for as long as it remembers that commit, with what leads
// from one to the other. It makes a voucher of those only when a settlement asks for one.

// noteCommits comes before a batch's commits are taken or held up. A batch that waits is delivered many times, and is noted only
// while it has news.
func (l *peering) noteCommits(root *peer, batch *stream.Inbound) {
	if !l.has(rule.CommitsVouched) || len(batch.Proofs) != len(batch.Commits) {
		return
	}
	for i, serial := range batch.Commits {
		if !request.IsShared(batch.Proofs[i]) {
			continue
		}
		if p := root.trees.bySerial.Get(serial); p != nil && !p.CommitHeld {
			root.fates.noted = append(root.fates.noted, &ledgerpb.BatchCommits{Commits: batch.Commits, Proofs: batch.Proofs})
			return
		}
	}
}

// keepParcel keeps the commits that have been noted in a parcel. Before that, the stream had come to a number and a chain hash.
func (p *peer) keepParcel(parcel stream.Certified, received uint64, chain []byte) {
	f := &p.fates
	if len(f.noted) == 0 {
		return
	}
	kept := &ledgerpb.KeptParcel{Certified: encode(parcel.Extract(received, chain, f.noted))}
	for _, batch := range f.noted {
		kept.Serials = append(kept.Serials, batch.Commits...)
	}
	f.noted = nil
	f.PruneIn -= int64(len(kept.Certified))
	if f.PruneIn < 0 {
		p.pruneParcels()
	}
	if size := f.ParcelBytes + uint64(len(kept.Certified)); size <= limits.KeptParcelBytes {
		f.Parcels, f.ParcelBytes = append(f.Parcels, kept), size
	}
}

// pruneParcels drops those whose commits are finished. It runs again once as much has come as is left.
func (p *peer) pruneParcels() {
	f := &p.fates
	needed := func(serial uint64) bool {
		return f.of(serial) == wire.Fate_FATE_COMMITTED || p.trees.bySerial.Get(serial) != nil
	}
	f.Parcels = slices.DeleteFunc(f.Parcels, func(kept *ledgerpb.KeptParcel) bool {
		if slices.ContainsFunc(kept.Serials, needed) {
			return false
		}
		f.ParcelBytes -= uint64(len(kept.Certified))
		return true
	})
	f.PruneIn = int64(f.ParcelBytes)
}

// voucherOf returns an encoded voucher for one of the peer's trees, or nil.
func (p *peer) voucherOf(serial uint64) []byte {
	if place, settled := p.fates.findSettled(serial); settled && len(p.fates.Settled[place].Voucher) > 0 {
		return p.fates.Settled[place].Voucher
	}
	for _, kept := range p.fates.Parcels {
		if !slices.Contains(kept.Serials, serial) {
			continue
		}
		if voucher := stream.Vouch(decodeStored(kept.Certified, &ledgerpb.CertifiedCommits{}), serial); voucher != nil {
			voucher.Head.Handovers = p.Handovers
			return encode(voucher)
		}
	}
	return nil
}
