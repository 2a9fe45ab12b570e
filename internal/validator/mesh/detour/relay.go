package detour

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
)

const (
	// packetCost is for reading a packet and writing the next, and cardCost for a signature and an exchange of keys.
	packetCost = 5 * budget.Message
	cardCost   = 5 * budget.Signature
	// askersPerRelay is how many peers must ask a relay for all that they may, before the next validator has had enough of it.
	askersPerRelay = 3
	// closed is the next number of a stream that takes no more letters.
	closed = math.MaxUint64
)

// allowance bounds the work that a peer's packets cause: those that it asks to have passed on, and those that it has passed.
// What is over it is dropped. To keep the link waiting, as the door does, would let a liar hold up a relay's own votes.
type allowance struct{ asks, passes *rate.Limiter }

func newAllowance(ownLedger bool) allowance {
	share, saved := budget.Foreign, int(budget.Sent(2*limits.PayloadBytes))
	if ownLedger {
		share = budget.Seat
	}
	perSecond := rate.Limit(time.Second / time.Duration(share))
	return allowance{rate.NewLimiter(perSecond/askersPerRelay, saved), rate.NewLimiter(perSecond, askersPerRelay*saved)}
}

// Receive takes a packet from a direct link. It reports false if that was unreadable or over the peer's allowance, and the host
// then makes the peer pay for it as for any message.
func (r *Router) Receive(now time.Time, from ID, packet []byte) bool {
	r.now = now
	p := r.byID[from]
	return p != nil && r.unpack(p, packet, 0)
}

// unpack takes a packet that has come out of some number of others.
func (r *Router) unpack(from *peer, encoded []byte, nested int) bool {
	packet := new(meshpb.Packet)
	if untrusted.Unmarshal(encoded, packet) != nil || len(packet.NodeKey) != len(from.Key) {
		return false
	}
	purse := from.asks
	if packet.Passed {
		purse = from.passes
	}
	other := r.byID[ID{packet.Ledger, [32]byte(packet.NodeKey)}]
	switch {
	case !purse.AllowN(r.now, int(packetCost+budget.Sent(len(encoded)))):
		return false
	case other == nil || other == from || packet.Depth > mostDepth || nested > mostDepth:
	case packet.Passed && mayRelay(from.ID, other.ID, r.Self):
		r.read(other, from, packet, nested)
	case !packet.Passed && mayRelay(r.Self, from.ID, other.ID):
		r.pass(from, other, packet)
	}
	return true
}

// mayRelay keeps a third ledger out of the affairs of two.
func mayRelay(relay, a, b ID) bool { return relay.Ledger == a.Ledger || relay.Ledger == b.Ledger }

func (r *Router) pass(from, to *peer, packet *meshpb.Packet) {
	wanted := min(time.Duration(packet.WantedMs)*time.Millisecond, wantedFor)
	to.askedUntil = latest(to.askedUntil, r.now.Add(wanted))
	packet.Ledger, packet.NodeKey, packet.Passed = from.Ledger, from.Key[:], true
	packet.Depth++
	packet.LossPermille = permille(r.Host.Link(to.ID).Loss)
	if to.route != nil {
		packet.LossPermille = permille(to.route.Loss)
	}
	r.forward(to, parcel{about: from, packet: encode(packet), depth: packet.Depth}, packet.Seek != 0)
}

// parcel is a packet for one peer, which has come from another or is to be passed to it.
type parcel struct {
	about  *peer
	packet []byte
	depth  uint32
	at     time.Time
}

// forward sends a packet by the present way. A seek or an offer is also kept, and sent again if a route is found in time. So a
// chain is found in one pass, and the rounds of a search can soon be far apart.
func (r *Router) forward(to *peer, p parcel, keep bool) {
	const keptBytes = 512
	if to.route != nil && to.route.via != p.about {
		r.post(to, 0, p.packet, p.depth)
		return
	}
	if r.Host.Link(to.ID).Up || !keep {
		r.Host.Write(to.ID, p.packet)
	}
	if keep && len(p.packet) <= keptBytes {
		p.at = r.now
		to.kept = append(slices.DeleteFunc(to.kept, func(old parcel) bool { return old.about.ID == p.about.ID || r.isOld(old.at) }), p)
	}
}

func (r *Router) isOld(sent time.Time) bool { return r.now.Sub(sent) > offerLasts }

func (r *Router) sendKept(to *peer) {
	for _, p := range to.kept {
		if !r.isOld(p.at) && p.about != to.route.via {
			r.post(to, 0, p.packet, p.depth)
		}
	}
	to.kept = nil
}

func permille(share float64) uint32 { return uint32(share * 1000) }

// address returns a packet that asks a relay to pass something of this validator's own.
func (r *Router) address(to *peer, packet *meshpb.Packet) []byte {
	packet.Ledger, packet.NodeKey, packet.Card = to.Ledger, to.Key[:], r.card
	return encode(packet)
}

// answer sends a letter back by the relay that has passed the question.
func (r *Router) answer(to, relay *peer, letter *meshpb.Letter, nested int) {
	packet := r.address(to, r.seal(to.keys, letter))
	relay.askedUntil = latest(relay.askedUntil, r.now.Add(wantedFor/2))
	r.forward(relay, parcel{about: to, packet: packet, depth: uint32(nested)}, letter.Offer != nil)
}

// read takes a packet that is for this validator. Only the letter is known to be the sender's.
func (r *Router) read(sender, relay *peer, packet *meshpb.Packet, nested int) {
	if !sender.keys.match(packet.Card) {
		if !relay.passes.AllowN(r.now, int(cardCost)) {
			return
		}
		checked := r.checkCard(sender, packet.Card)
		if checked == nil {
			return
		}
		sender.keys = checked
	}
	if packet.Seek != 0 {
		r.tickets++
		sender.doubts = true
		loss := max(packet.LossPermille, permille(r.Host.Link(relay.ID).Loss))
		offer := &meshpb.Offer{Seek: packet.Seek, Ticket: r.tickets, Hears: r.Host.Link(sender.ID).Hears, LossPermille: loss}
		r.answer(sender, relay, &meshpb.Letter{Offer: offer}, nested)
		return
	}
	switch letter := sender.keys.open(packet); {
	case letter == nil:
	case letter.Offer != nil:
		r.noteOffer(sender, letter.Offer)
	case letter.Echo != 0:
		r.noteEcho(sender, letter.Echo)
	case letter.Broken != 0:
		r.noteBroken(sender, letter.Broken)
	case !r.isAwaited(sender, letter):
	case letter.Number != sender.next-1 || !r.take(sender, letter, nested):
		sender.next = closed
		r.answer(sender, relay, &meshpb.Letter{Broken: letter.Ticket}, nested)
	case letter.Check != 0:
		r.answer(sender, relay, &meshpb.Letter{Echo: letter.Check}, nested)
	}
}

// take reports whether there was room for what a letter holds.
func (r *Router) take(sender *peer, letter *meshpb.Letter, nested int) bool {
	if letter.Channel != 0 {
		return letter.Channel <= math.MaxUint8 && r.Host.Deliver(sender.ID, byte(letter.Channel), letter.Message)
	}
	if len(letter.Message) > 0 {
		r.unpack(sender, letter.Message, nested+1)
	}
	return true
}

// isAwaited counts a letter if it is new, and of the open stream. None is taken twice, since a stream begins only with a later
// ticket than any before it.
func (r *Router) isAwaited(sender *peer, letter *meshpb.Letter) bool {
	if letter.Number == 0 && sender.ticket < letter.Ticket && letter.Ticket <= r.tickets {
		sender.ticket, sender.next = letter.Ticket, 0
		r.Host.Resumed(sender.ID)
	}
	if letter.Ticket != sender.ticket || letter.Number < sender.next || sender.next == closed {
		return false
	}
	sender.next++
	return true
}
