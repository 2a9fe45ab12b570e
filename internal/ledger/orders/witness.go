package orders

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// Change takes what governance has decided. If the witnesses differ, all that the earlier ones have said without a quorum is
// forgotten, and the new ones take over their doubt.
func (b *Book) Change(changed *wire.Port) {
	from, doubted := b.DoubtedFrom()
	if !slices.Equal(b.Port.GetWitnesses(), changed.Witnesses) {
		heard := make([]int64, len(changed.Witnesses))
		for seat, name := range changed.Witnesses {
			if was := b.Seat(name); was >= 0 {
				heard[seat] = b.HeardMs[was]
			}
		}
		b.HeardMs, b.Audits, b.Accounts, b.Doubts, b.Port = heard, nil, nil, nil, changed
		if doubted {
			b.Doubt(from)
		}
		for _, e := range b.entries {
			e.Testimonies = nil
		}
	}
	b.Port, b.Revoked = changed, nil
}

// Seat returns a member's place among the witnesses, or -1.
func (b *Book) Seat(member string) int { return slices.Index(b.Port.GetWitnesses(), member) }

func (b *Book) isQuorum(seats uint32) bool {
	return bits.OnesCount32(seats) >= port.Quorum(len(b.Port.Witnesses))
}

// Testify takes a witness's well-formed answer, in place of any that it has given to the same order. It reports whether a quorum
// now agree on that answer.
func (b *Book) Testify(seat int, answer *wire.PortAnswer) (e Entry, agreed bool) {
	e, open := b.entries[port.ID(answer.Id)]
	verb, state, witness := port.Verb(answer.Verb), port.State(answer.State), uint32(1)<<seat
	if !open || e.Cursor == 0 || e.Verb() != verb || state == port.Unknown && verb != port.Confirm {
		return e, false
	}
	if b.isQuorum(witness) {
		return e, true
	}
	digest := identity.Hash("calltree testimony", []byte{byte(state)})
	if verb == port.Try {
		digest = identity.Hash("calltree testimony", []byte{byte(state)}, heeded(answer, port.Held, string(answer.Result)),
			heeded(answer, port.Rejected, answer.Code), heeded(answer, port.Rejected, answer.Reason))
	}
	e.Testimonies, agreed = b.add(e.Testimonies, witness, digest[:])
	return e, agreed
}

// add moves a witness to the testimony with a digest. If that makes a quorum, it says so, and drops that testimony.
func (b *Book) add(given []*ledgerpb.Testimony, witness uint32, digest []byte) (rest []*ledgerpb.Testimony, agreed bool) {
	seats := witness
	rest = slices.DeleteFunc(given, func(t *ledgerpb.Testimony) bool {
		if bytes.Equal(t.Digest, digest) {
			seats |= t.Witnesses
			return true
		}
		t.Witnesses &^= witness
		return t.Witnesses == 0
	})
	if b.isQuorum(seats) {
		return rest, true
	}
	return append(rest, &ledgerpb.Testimony{Digest: digest, Witnesses: seats}), false
}

// heeded returns a part of an answer only in the state in which the ledger uses it.
func heeded(answer *wire.PortAnswer, in port.State, part string) []byte {
	if port.State(answer.State) != in {
		return nil
	}
	return []byte(part)
}

// TakeAudit stops the port once a quorum have found that the books differ. Once a quorum have found that they agree, apart from
// the same parts, it resumes the port and leaves those out, unless lost orders are still to be carried out again.
func (b *Book) TakeAudit(seat int, audit *wire.PortAudit) {
	if audit.Review != b.Review {
		return
	}
	b.noteDoubt(seat, audit.DoubtedFrom)
	b.takeAccount(seat, audit.Account)
	var digest []byte
	if audit.Reconciles {
		hash := identity.Hash("calltree audit", fmt.Appendf(nil, "%x", audit.LeftOut))
		digest = hash[:]
	}
	var agreed bool
	b.Audits, agreed = b.add(b.Audits, 1<<seat, digest)
	if agreed && audit.Reconciles {
		b.AwaitAccount(0)
	}
	switch {
	case !agreed, audit.Reconciles && len(b.Again) > 0:
	case !audit.Reconciles && !b.Stopped():
		b.SetStop(wire.PortStop_PORT_STOP_BOOKS_DIFFER)
	case audit.Reconciles && (b.Stopped() || !slices.Equal(b.LeftOut, audit.LeftOut)):
		b.LeftOut = nil
		for _, part := range audit.LeftOut {
			b.LeftOut = append(b.LeftOut, strings.Clone(part))
		}
		b.SetStop(wire.PortStop_PORT_STOP_UNSPECIFIED)
	}
}

// Stopped reports whether the port awaits an audit that reconciles.
func (b *Book) Stopped() bool { return b.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED }

// SetStop stops or resumes the port.
func (b *Book) SetStop(stop wire.PortStop) { b.Stop, b.Review, b.Audits = stop, b.Review+1, nil }

// Suspended reports whether the port's terms are in doubt, so that no witness is believed until governance has stated them again.
func (b *Book) Suspended() bool { return len(b.Revoked) > 0 }
