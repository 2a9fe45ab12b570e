package blockpath

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// Distant validators save a delay between ledgers. Each sends its share straight to the destination's leader, and their own
// leader adds the block's batches. The destination's leader then has the certificate as soon as the source has, and treats
// the result like any other delivery. Nothing relies on this, since the certified batches follow as usual.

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
	// failed says that the last join made no certificate.
	failed bool
}

func (m *Machine) sendShortcuts(r *round) {
	for _, p := range m.peers {
		first := slices.IndexFunc(r.result.Batches, func(b ledger.Batch) bool { return b.Destination == p.name })
		if first < 0 || p.out.leader < 0 {
			continue
		}
		message := &relaypb.Message{}
		if m.leads() {
			block := certified{r.result, &wire.Certificate{Header: r.header}}
			message = block.message(p, &seat{pushed: r.result.Batches[first].Sequence - 1})
		}
		if message != nil {
			message.Share = &relaypb.Share{Digest: r.own.GetDigest(), Signature: r.own.GetSignature()}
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
		s.delivery, s.header = a, header
	}
	m.joinShortcut(p, s)
}

// joinShortcut does no work until five seats have spoken, so liars alone can cause none.
func (m *Machine) joinShortcut(p *peer, s *shortcut) {
	if s.joining || s.delivery == nil {
		return
	}
	if j, _ := s.join(); j != nil { // All its shares are for one digest, so none can diverge.
		s.joining = true
		for _, w := range s.words {
			m.Budget.Charge(w.from, budget.Certificate/limits.Quorum)
		}
		m.start(func() { j.run(m.Gather) }, func() {
			if s.joining, s.failed = false, j.certificate == nil; s.failed {
				m.joinShortcut(p, s)
				return
			}
			s.delivery.Certificate, s.delivery.at = j.certificate, m.now
			m.arrive(p, s.delivery)
			s.delivery = nil
		})
	}
}
