package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// proposedAfar returns a distant follower, and a block with a call to fx that it has yet to execute.
func proposedAfar(t *testing.T, format uint32) (*validator, Block) {
	w := newWorldIn(t, format)
	w.delay = 40 * ms
	w.cross(time.Second)
	w.settle()
	v := w.cash.seat(3)
	w.cash.seat(0).submit("alice", "fx put")
	w.until("a block is proposed", time.Second, func() bool { return len(w.cash.blocks) > v.next })
	b := *w.cash.blocks[v.next]
	var err error
	b.Signed, err = v.Sign(b.Result, v.view.Validators)
	w.must(err)
	return v, b
}

// effects counts the digests that a validator records, and the shares that it then sends to its own ledger and to the other.
type effects struct{ recorded, own, other int }

func (v *validator) effects() (e effects) {
	count := func() {
		for _, message := range v.out.Sends {
			switch body := Decode(message.Channel, message.Bytes).body.(type) {
			case *nodepb.Notice:
				e.own += len(body.GetShares())
			case *relaypb.Message:
				if body.GetShare() != nil {
					e.other++
				}
			}
		}
	}
	count()
	if len(v.out.Signed) > 0 && e != (effects{}) {
		v.l.w.t.Fatal("it sent its share before that was recorded")
	}
	e = effects{recorded: len(v.out.Signed)}
	v.Recorded(v.l.w.now, e.recorded)
	count()
	v.out = Output{}
	return e
}

func TestAnAnticipatedShareIsRecordedAndSentOnce(t *testing.T) {
	const others = seven.Seats - 1
	for name, c := range map[string]struct {
		format       uint32
		finalID      string
		early, final effects
	}{
		"usually":                              {limits.Format, "id", effects{1, 1, 1}, effects{}},
		"the payload is final in another slot": {limits.Format, "other", effects{1, 1, 1}, effects{1, 1, 1}},
		"in format 6":                          {6, "id", effects{1, 0, 1}, effects{0, others, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			v, b := proposedAfar(t, c.format)
			v.certifier.routes.presentAt = v.now
			if signed := v.Anticipated(v.now, []byte("id"), b.Result, b.Signed); signed != nil {
				b.Signed = *signed
			}
			if got := v.effects(); got != c.early {
				t.Errorf("before the block was final: %+v", got)
			}
			b.ID = []byte(c.finalID)
			v.Executed(v.now, b)
			if got := v.effects(); got != c.final {
				t.Errorf("once it was final: %+v", got)
			}
		})
	}
}

func TestAFinalBlockWaitsForTheRecordOfItsAnticipation(t *testing.T) {
	v, b := proposedAfar(t, 6)
	b.ID = []byte("id")
	v.Anticipated(v.now, b.ID, b.Result, b.Signed)
	v.Executed(v.now, b)
	if got := v.effects(); got != (effects{1, seven.Seats - 1, 1}) {
		t.Errorf("%+v", got)
	}
}

func TestNothingIsAnticipatedWhileSharesMayBeWithheld(t *testing.T) {
	v, b := proposedAfar(t, limits.Format)
	v.replay.catchingUp = true
	v.Anticipated(v.now, []byte("id"), b.Result, b.Signed)
	if got := v.effects(); got != (effects{}) {
		t.Errorf("%+v", got)
	}
}

func TestAHeightIsCertifiedAfterTwoAbandonedSharesWithTwoSeatsSilent(t *testing.T) {
	v, b := proposedAfar(t, limits.Format)
	cash, height := v.l, b.Result.View.Height
	cash.seat(5).dead, cash.seat(6).dead = true, true
	abandoned := &nodepb.Share{Height: height, Digest: make([]byte, 32), Signature: []byte("signed"), Anticipated: true}
	for _, misled := range []*validator{cash.seat(1), cash.seat(2)} {
		cash.each(func(to *validator) {
			if to != misled {
				to.hearFrom(misled, mesh.Shares, encode(&nodepb.Notice{Shares: []*nodepb.Share{abandoned}}))
			}
		})
	}
	cash.w.until("the block is certified", time.Second, func() bool { return v.certified >= height })
}

// A seat that has anticipated one header may yet sign another, so it does not show that the other has no quorum.
func TestAnticipatedSharesDoNotFreeAValidatorFromItsRecord(t *testing.T) {
	v, b := proposedAfar(t, limits.Format)
	for _, anticipated := range []bool{true, false} {
		r := &round{height: b.Result.View.Height, set: v.view.Validators}
		for _, seat := range v.otherSeats() {
			r.keep(seat, &nodepb.Share{Digest: r.digest[:], Signature: []byte("signed"), Anticipated: anticipated}, v.now)
		}
		err := v.replay.contradiction(&withheld{round: r, Record: Record{Signed: []byte("another header")}})
		if (err != nil) != anticipated {
			t.Errorf("anticipated %t: %v", anticipated, err)
		}
	}
}

func TestADistantFollowerJoinsSharesOnlyIfItCannotWaitForTheLeader(t *testing.T) {
	for name, c := range map[string]struct{ client, withheld bool }{
		"nobody waits": {}, "a client waits": {client: true}, "the leader withholds certificates": {withheld: true},
	} {
		t.Run(name, func(t *testing.T) {
			v, _ := proposedAfar(t, limits.Format)
			w, joins, asks, gather := v.l.w, 0, 0, v.Gather
			w.run(time.Second)
			v.Gather = func(set *wire.ValidatorSet, header []byte) Gathering { joins++; return gather(set, header) }
			w.tamper = func(from, to *validator, message proto.Message) bool {
				notice, _ := message.(*nodepb.Notice)
				if notice.GetWanted() > 0 && !c.withheld {
					t.Error("a validator had to ask for a certificate")
				} else if notice.GetWanted() > 0 && from == v && to.leads() {
					asks++
				}
				return !c.withheld || len(notice.GetShares()) == 0 || notice.Shares[0].Certificate == nil
			}
			if c.client {
				v.submit("alice", "put")
			}
			before := v.certified
			w.cash.load(time.Second, "put")
			w.run(time.Second)
			// The others send it no shares until they have heard that it wants them, so it misses those of the first blocks.
			blocks, unheard := int(v.certified-before), v.pace.window()
			if wants := c.client || c.withheld; wants && joins < blocks-unheard || !wants && joins > 0 || blocks < 2*unheard {
				t.Errorf("it joined the shares of %d of %d blocks", joins, blocks)
			}
			if asks > 1 {
				t.Errorf("it asked %d times for certificates", asks)
			}
		})
	}
}
