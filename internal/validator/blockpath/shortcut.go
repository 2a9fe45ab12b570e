package blockpath

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// Distant validators save a delay between ledgers. Each sends its share straight to the destination's leader, and their own
// leader adds the block's batches. The destination's leader then has the certificate as soon as the source has, and treats
// the result like any other delivery. Nothing relies on this, since the certified batches follow as usual.
//
// They save another delay by sending that share before the block is final, when the engine anticipates it. A quorum's shares
// then prove that it will be. Such a share never goes to their own ledger, which keeps only one from each seat for a height.

const (
	// shortcuts is how many headers of one source are being joined at once.
	shortcuts = 16
	// spoiledFor is how long a source has no shortcut after one whose shares were false to the end. Finding that out takes
	// several pairings, for which the honest seats in a join cannot be charged.
	spoiledFor = time.Second
)

// shortcut is a block of another ledger, whose shares this validator joins itself.
type shortcut struct {
	round
	delivery *arrival
	joining  bool
	// joined is the delivery once it has its certificate, while it waits for the batches before it.
	joined *arrival
	// failed says that the last join made no certificate.
	failed bool
}

// Anticipates reports whether the next block is worth executing before it is final. It is not while the share might have
// to be held back, after a restart, a restore or a handover.
func (m *Machine) Anticipates() bool {
	return m.far() && m.caughtUp && m.seat >= 0 && !m.replay.underWay() && m.view.Unsealed == nil
}

// Anticipated sends the share of the next block by the shortcut, and changes nothing else. The block may yet be abandoned.
func (m *Machine) Anticipated(now time.Time, id []byte, result *ledger.Result, signed Signed) {
	if m.now = now; !m.Anticipates() || result.Header.GetNext() != nil {
		return
	}
	digest := certify.HeaderDigest(result.HeaderBytes)
	m.certifier.anticipated = result.View.Height
	m.record(order.Signed{Height: result.View.Height, Digest: digest[:], Anticipated: id}, func() {
		m.sendShortcuts(result, signed.share)
	})
}

func (m *Machine) sendShortcuts(result *ledger.Result, share []byte) {
	block, digest := certified{result, &wire.Certificate{Header: result.HeaderBytes}}, certify.HeaderDigest(result.HeaderBytes)
	for _, p := range m.peers {
		var own outbox
		for _, batch := range result.Batches {
			if batch.Destination == p.name {
				own.batches = append(own.batches, batch)
			}
		}
		if len(own.batches) == 0 || p.out.leader < 0 {
			continue
		}
		message := &relaypb.Message{}
		if m.leads() {
			own.acknowledged = own.batches[0].Sequence - 1
			message = block.message(&peer{name: p.name, out: own}, &seat{})
		}
		if message != nil {
			message.Share = &relaypb.Share{Digest: digest[:], Signature: share}
			m.send([]mesh.Key{keyOf(m.Validators(p.name), p.out.leader)}, mesh.Relay, message)
		}
	}
}

// takeShortcut keeps a share, and the delivery that may have come with it. One that is large has to wait for its certificate.
func (m *Machine) takeShortcut(p *peer, share *relaypb.Share, a *arrival) {
	digest := share.GetDigest()
	if !m.leads() || m.now.Before(p.spoiledUntil) || p.in.validators.Seat(a.from.Key[:]) < 0 ||
		len(digest) != len(identity.Digest{}) || a.size > mesh.Shares.Limit() || len(share.GetSignature()) > shareBytes {
		return
	}
	i := slices.IndexFunc(p.shortcuts, func(s *shortcut) bool { return bytes.Equal(s.digest[:], digest) })
	if i < 0 {
		if len(p.shortcuts) == shortcuts {
			if p.shortcuts[0].failed {
				p.shortcuts, p.spoiledUntil = nil, m.now.Add(spoiledFor)
				return
			}
			p.shortcuts = slices.Delete(p.shortcuts, 0, 1)
		}
		added := &shortcut{round: round{set: p.in.validators, digest: identity.Digest(digest)}}
		i, p.shortcuts = len(p.shortcuts), append(p.shortcuts, added)
	}
	s := p.shortcuts[i]
	s.keep(a.from.Key, &nodepb.Share{Digest: s.digest[:], Signature: bytes.Clone(share.GetSignature())}, m.now)
	if header := a.GetCertificate().GetHeader(); s.header == nil && header != nil && certify.HeaderDigest(header) == s.digest {
		// Shares of a later epoch would join under the set that is known, and fail under their own if that has another size.
		if parsed, _ := certify.ParseHeader(m.Consortium, p.name, header); parsed.GetEpoch() == s.set.GetEpoch() {
			s.delivery, s.header = a, header
		}
	}
	m.joinShortcut(p, s)
}

// joinShortcut does no work until a quorum has spoken, so liars alone can cause none.
func (m *Machine) joinShortcut(p *peer, s *shortcut) {
	if s.joining || s.delivery == nil {
		return
	}
	if j, _ := s.join(); j != nil { // All its shares are for one digest, so none can diverge.
		s.joining = true
		for _, w := range s.words {
			m.Budget.Charge(w.from, budget.Certificate/budget.Cost(s.set.Quorum()))
		}
		m.start(func() { j.run(m.Gather) }, func() {
			if s.joining, s.failed = false, j.certificate == nil; s.failed {
				m.joinShortcut(p, s)
				return
			}
			s.joined, s.delivery = s.delivery, nil
			s.joined.Certificate = j.certificate
		})
	}
}

// followShortcuts lets the joined deliveries arrive in order. Each has only its own block's batches, and can overtake the
// certified ones of two earlier blocks. If it were dropped for that gap, so would every later one be.
func (m *Machine) followShortcuts(p *peer) {
	for _, s := range p.shortcuts {
		if a := s.joined; a != nil && a.GetFirst() <= p.expected() {
			a.at, s.joined = m.now, nil
			m.arrive(p, a)
		}
	}
}

// expected is the first batch that has not come, whether or not those before it have been checked.
func (p *peer) expected() uint64 {
	next := p.in.held().sequence + 1
	for _, a := range p.arrivals {
		next = max(next, a.GetFirst()+uint64(len(a.GetBatches())))
	}
	return next
}
