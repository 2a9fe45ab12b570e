package fleet

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

type lie string

const (
	hasTwin           lie = "has a twin"
	garbles           lie = "garbles messages"
	withholdsVotes    lie = "withholds votes"
	answersPingsLate  lie = "answers pings late"
	complains         lie = "complains of every leader"
	misreadsClock     lie = "has a wrong clock"
	forgesReadings    lie = "forges readings"
	misdatesReadings  lie = "signs readings for other heights"
	announcesEarly    lie = "announces certificates that do not exist yet"
	forwardsOld       lie = "forwards old requests"
	resendsHoard      lie = "keeps sending all old calls again"
	stuffsBlocks      lie = "pads blocks with an old call"
	withholdsShares   lie = "withholds shares"
	forgesShares      lie = "forges shares"
	signsOtherHeaders lie = "signs other headers"
	hidesCertificates lie = "withholds certificates"
	forgesCertificate lie = "forges certificates"
	deniesHistory     lie = "says that certificates are gone"
	forgesRequests    lie = "forwards forged requests"
	carriesNothing    lie = "carries nothing"
	forgesDeliveries  lie = "forges deliveries"
	misstatesPosition lie = "misstates its position"
	showsRollback     lie = "shows a false rollback"
	censorsRequests   lie = "censors requests"
	censorsStreams    lie = "censors streams"
	censorsRotations  lie = "censors rotations"
	hoardsReadings    lie = "hoards readings"
	proposesForgeries lie = "proposes forgeries"
	replaysBlocks     lie = "proposes old inputs again"
	dawdles           lie = "dawdles"
	forcesBlocks      lie = "asks for empty blocks"
	crawls            lie = "executes blocks slowly"
)

var lies = []lie{
	hasTwin, garbles, withholdsVotes, answersPingsLate, complains, misreadsClock, forgesReadings, withholdsShares, forgesShares,
	signsOtherHeaders, hidesCertificates, forgesCertificate, deniesHistory, forgesRequests, carriesNothing, forgesDeliveries,
	misstatesPosition, showsRollback, censorsRequests, censorsStreams, censorsRotations, hoardsReadings, proposesForgeries,
	replaysBlocks, dawdles, misdatesReadings, misdatesReadings, announcesEarly, forwardsOld, crawls, forcesBlocks,
	resendsHoard, stuffsBlocks,
}

// liar runs the honest code, and changes what that sends and proposes. Lies made from nothing would mostly fail the first check.
type liar struct {
	*machine
	*forger
	lies []lie
	// It behaves until it has turned, which it may do only once it leads.
	turned, waitsToLead bool
	// victims has a bit for each machine to which it lies, and audience for each that hears this twin and not the other.
	victims, audience uint64
	// hoard is an old payload.
	hoard      *wire.Payload
	hoarder    hoarder
	proposedAt time.Duration
	misdate    func(height uint64) uint64
	// plot, if it is set, changes each proposal in a way that a test has made up.
	plot func(*wire.Payload)
	// withholds, if it is set, says which of its messages a test has it keep back.
	withholds func(to *machine, message proto.Message) bool
}

// corrupt makes liars of as many validators as the ledger tolerates, or fewer. They are often the first to lead, and often tell
// the same lies.
func (g *group) corrupt() {
	first := certify.Seats(1<<g.tolerated - 1)
	reversed := slices.Clone(first)
	slices.Reverse(reversed)
	seats := pick(g.Fleet, first, reversed, g.Perm(g.present().Seats()))[:pick(g.Fleet, 0, 1, g.tolerated, g.tolerated)]
	var chosen []lie
	if g.Trial {
		seats, chosen = first, []lie{pick(g.Fleet, hidesCertificates, dawdles, crawls, stuffsBlocks, resendsHoard, resendsHoard)}
		if chosen[0] == resendsHoard {
			seats = []int{g.present().Seats() - 1}
		}
	} else if g.Siege {
		seats, chosen = g.Perm(g.present().Seats())[:g.tolerated], []lie{floods}
	}
	for _, seat := range seats {
		if chosen == nil || !g.Trial && !g.Siege && g.chance(30) {
			chosen = g.drawLies()
		}
		m := g.seated()[seat]
		g.lied = g.mayFail(m.member)
		m.becomeLiar(chosen, pick(g.Fleet, all, all, g.Uint64()), all)
		for _, told := range chosen {
			g.Tally["a liar "+string(told)]++
		}
		if slices.Contains(chosen, hasTwin) {
			m.liar.audience = g.Uint64()
			g.add(m.member).becomeLiar(chosen, m.liar.victims, ^m.liar.audience)
		}
	}
}

func (g *group) drawLies() (chosen []lie) {
	blind := pick(g.Fleet, 0, 0, 1, 1, 2)
	for range blind {
		chosen = append(chosen, pick(g.Fleet, blindLies...))
	}
	for _, i := range g.Perm(len(lies))[:max(pick(g.Fleet, 1, 1, 2, 4)-blind, 0)] {
		chosen = append(chosen, lies[i])
	}
	if g.chance(30) { // The other lies may help it to get away with these.
		chosen = append(chosen, pick(g.Fleet, censorsRequests, censorsRotations, deniesHistory))
	}
	if slices.Contains(chosen, misstatesPosition) && g.chance(50) { // It says that it has what it keeps from its ledger.
		chosen = append(chosen, censorsStreams)
	}
	return chosen
}

// becomeLiar has a machine lie from the start, from some later time, or once it leads.
func (m *machine) becomeLiar(chosen []lie, victims, audience uint64) {
	l := &liar{machine: m, lies: chosen, victims: victims, audience: audience}
	l.misdate = pick(m.Fleet,
		func(uint64) uint64 { return 0 },
		func(height uint64) uint64 { return height / 2 },
		func(height uint64) uint64 { return pick(m.Fleet, height+1000, height, height/2) })
	m.liar = l
	if slices.ContainsFunc(chosen, func(told lie) bool { return slices.Contains(blindLies, told) }) {
		l.forger = l.newForger()
	}
	switch {
	case m.Trial || !m.Siege && m.chance(50):
		l.turn()
	case m.Siege || m.chance(60):
		m.After(m.upTo(2*time.Second), l.turn)
	default:
		m.Tally["a liar behaves until it leads"]++
		l.waitsToLead = true
	}
}

func (l *liar) turn() {
	l.tell("%s begins to lie", l.member.Name)
	l.turned, l.waitsToLead = true, false
	if l.does(misreadsClock) {
		const ms = time.Millisecond
		l.offset = pick(l.Fleet, 150*ms, time.Second, -time.Second, 5*time.Second, -5*time.Second, 24*time.Hour, -24*time.Hour)
	}
	if l.does(floods) {
		l.After(0, l.flood)
	}
	if l.does(misstatesPosition) {
		l.After(tick, l.boast)
	}
}

// boast tells the other ledgers' validators its position unasked, before any of them has a reason to ask the honest seats.
func (l *liar) boast() {
	position := testbed.Encode(&relaypb.Message{Body: &relaypb.Message_Position{Position: &relaypb.Position{}}})
	for _, peer := range l.machines {
		if peer.group != l.group && l.process != nil {
			l.send(mesh.Message{To: peer.key, Channel: mesh.Relay, Bytes: position})
		}
	}
}

const all = ^uint64(0)

func (l *liar) does(told lie) bool { return l != nil && l.turned && slices.Contains(l.lies, told) }

func (l *liar) speaksTo(peer *machine) bool { return l == nil || l.audience>>(peer.index%64)&1 == 1 }

// rewrite returns what is sent in place of a message, or nil.
func (l *liar) rewrite(to *link, message mesh.Message) []byte {
	encoded := message.Bytes
	l.overhear(message)
	if l.forger != nil {
		l.latest[message.Channel] = encoded
	}
	if l.withholds != nil && l.withholds(to.to, decode(message.Channel, encoded)) {
		return nil
	}
	if !l.turned || l.victims>>(to.to.index%64)&1 == 0 {
		return encoded
	}
	l.replay(to)
	switch message.Channel {
	case mesh.Order:
		if l.does(withholdsVotes) {
			return nil
		}
	case mesh.Clock:
		encoded = edit(encoded, func(pulse *nodepb.Pulse) { l.forgeReading(pulse.Reading) })
	case mesh.Shares:
		encoded = edit(encoded, l.rewriteNotice)
	case mesh.Relay:
		if l.does(carriesNothing) {
			return nil
		}
		encoded = edit(encoded, l.rewriteRelayed)
	default:
	}
	if l.forges() {
		forged := decode(message.Channel, encoded)
		l.forge(forged)
		encoded = testbed.Encode(forged)
	}
	if l.does(garbles) && l.chance(30) {
		return l.flip(encoded)
	}
	return encoded
}

func edit[M any, P interface {
	*M
	proto.Message
}](encoded []byte, change func(P)) []byte {
	message := P(new(M))
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(err)
	}
	change(message)
	return testbed.Encode(message)
}

// flip returns a copy with one wrong bit.
func (l *liar) flip(data []byte) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[l.IntN(len(data))] ^= 1 << l.IntN(8)
	}
	return data
}

// withForgeries adds a copy of each call with a wrong bit near its end, where the signature is.
func (l *liar) withForgeries(calls [][]byte) [][]byte {
	for _, call := range calls {
		const signatureBytes = 32
		cut := len(call) - signatureBytes
		calls = append(calls, slices.Concat(call[:cut], l.flip(call[cut:])))
	}
	return calls
}

func (l *liar) forgeReading(reading *wire.Reading) {
	switch {
	case reading == nil:
	case l.does(forgesReadings):
		reading.TimeMs += time.Hour.Milliseconds()
	case l.does(misdatesReadings): // The time is high, so that the leader chooses it.
		reading.Height, reading.TimeMs = l.misdate(reading.Height), reading.TimeMs+200
		l.signReading(reading)
	}
}

// forgeCertificate spoils a certificate, or gives it a later header that nobody has signed.
func (l *liar) forgeCertificate(certificate *wire.Certificate) {
	switch l.IntN(3) {
	case 0:
		certificate.Signature = l.flip(certificate.Signature)
	case 1:
		certificate.Signers ^= 1 << l.IntN(l.present().Seats())
	default:
		certificate.Header = edit(certificate.Header, func(header *wire.Header) { header.TimeMs++ })
	}
}

func (l *liar) rewriteNotice(notice *nodepb.Notice) {
	l.forgeReading(notice.Reading)
	notice.Resigns = notice.Resigns || l.does(complains)
	for _, share := range notice.Shares {
		switch {
		case l.does(deniesHistory):
			*share = nodepb.Share{Height: share.Height, Gone: true}
		case share.Certificate != nil && l.does(hidesCertificates), share.Signature != nil && l.does(withholdsShares):
			*share = nodepb.Share{}
		case share.Certificate != nil && l.does(forgesCertificate) && l.chance(25):
			share.Certificate = l.chain[share.Height-1].certificate
		case share.Certificate != nil && l.does(forgesCertificate):
			l.forgeCertificate(share.Certificate)
		case share.Signature != nil && l.does(signsOtherHeaders):
			share.Digest = make([]byte, len(share.Digest)) // Two liars agree on it.
		case share.Signature != nil && l.does(forgesShares):
			share.Signature = must(l.keys.Sign(l.Keys.Scheme(), nil))
		}
	}
	if l.does(announcesEarly) {
		for ahead := range uint64(12) {
			notice.Shares = append(notice.Shares, &nodepb.Share{Height: l.tip().View.Height + 1 + ahead, Certificate: &wire.Certificate{}})
		}
	}
}

func (l *liar) rewriteRelayed(message *relaypb.Message) {
	if d := message.GetDelivery(); d != nil && l.does(forgesDeliveries) {
		switch {
		case d.Certificate != nil && l.chance(25): // It hands its ledger over to itself.
			d.Handovers = []*wire.Certificate{{Header: edit(d.Certificate.Header, func(header *wire.Header) {
				header.Next = l.sets[0].Successors(l.Keys.Scheme())
			})}}
		case len(d.Handovers) > 0:
			l.forgeCertificate(d.Handovers[0])
		case len(d.Batches) > 0 && l.chance(30):
			d.Batches[0] = l.flip(d.Batches[0])
		case d.Certificate != nil:
			l.forgeCertificate(d.Certificate)
		}
	}
	if share := message.GetShare(); share != nil && l.does(forgesDeliveries) {
		share.Signature = l.flip(share.Signature)
	}
	position := message.GetPosition()
	if position != nil && l.does(misstatesPosition) {
		const far = 1 << 40
		position.Received = &relaypb.Progress{Sequence: far, Epoch: far}
		position.Leader = uint32(l.sets[0].Seat(l.key[:]))
		position.WantsAfter = pick(l.Fleet, nil, new(uint64(0)), new(uint64(far)))
		position.Offer = pick(l.Fleet, position.Offer, position.Offer, position.Offer, position.Received)
	}
	if latest := position.GetLatest(); latest != nil && l.does(showsRollback) {
		latest.Header = edit(latest.Header, func(header *wire.Header) { header.Height, header.TimeMs = header.Height+1000, 1 })
	}
}

// forward offers the validators the calls of a block that they have just ordered, as they are or forged.
func (l *liar) forward(block *ledger.Block) {
	offer := &nodepb.Offer{Height: l.tip().View.Height}
	for _, call := range block.Calls {
		offer.Calls = append(offer.Calls, call.Raw)
	}
	count := len(offer.Calls)
	switch {
	case count == 0:
		return
	case l.does(forgesRequests):
		offer.Calls = l.withForgeries(offer.Calls)[count:]
	case !l.does(forwardsOld) || l.chance(50): // So that it ends.
		return
	}
	for _, peer := range l.seated() {
		l.send(mesh.Message{To: peer.key, Channel: mesh.Pool, Bytes: testbed.Encode(offer)})
	}
}

// tamper returns what is proposed in place of a payload.
func (l *liar) tamper(encoded []byte, view *ledger.View) []byte {
	return edit(encoded, func(payload *wire.Payload) {
		if l.hoard == nil || l.chance(2) {
			l.hoard = proto.CloneOf(payload)
		}
		if l.does(hoardsReadings) {
			payload.Readings = l.hoard.Readings
		}
		if l.does(replaysBlocks) {
			payload.Calls = append(payload.Calls, l.hoard.Calls...)
			payload.Deliveries = slices.Concat(l.hoard.Deliveries, payload.Deliveries)
		}
		if l.does(stuffsBlocks) {
			l.stuff(payload)
		}
		if l.does(proposesForgeries) {
			payload.Calls = l.withForgeries(payload.Calls)
		}
		if l.does(censorsRequests) {
			payload.Calls, payload.Queries, payload.Decrees = nil, nil, nil
		}
		if l.does(censorsStreams) {
			payload.Deliveries = nil
		}
		if l.does(censorsRotations) {
			payload.Handover = nil
			payload.Readings = slices.DeleteFunc(payload.Readings, func(r *wire.Reading) bool {
				return view.Validators.Seat(r.GetSignature().GetPublicKey()) < 0
			})
		}
		if l.plot != nil {
			l.plot(payload)
		}
		if l.forger != nil {
			l.mutator.Remember(payload)
			l.forge(payload)
		}
	})
}

// offends reports whether a block shows beyond doubt that its leader should go. Waste is certain only during a trial.
func (l *liar) offends(block *ledger.Block) bool {
	return l != nil && !slices.Contains(l.lies, hasTwin) &&
		(block.Forged || l.Trial && l.Now() < TrialLasts && l.victims == all && len(block.Calls) > 0)
}

// mayPropose lets a dawdler make a block only now and then.
func (l *liar) mayPropose(r *replica) bool {
	const every = 150 * time.Millisecond
	if l.Now() < l.proposedAt+every {
		r.threads.AfterFunc(l.proposedAt+every-l.Now(), r.engine.Wake)
		return false
	}
	l.proposedAt = l.Now()
	return true
}
