package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// participants is a root whose every commit goes to title and port, and not to idle, in their batches number 10.
type participants struct {
	*script
	client            *client.Client
	title, port, idle *certifytest.Committee
	atLeader          atomic.Bool
	// titleEpoch is the one that the root knows.
	titleEpoch uint64
	// titleCut is the digest of the cut that the root has accepted.
	titleCut []byte
}

func newParticipants(t *testing.T) *participants {
	t.Helper()
	p := &participants{script: newScript(t)}
	p.slowApply, p.client = true, p.script.client()
	for name, committee := range map[string]**certifytest.Committee{"title": &p.title, "port": &p.port, "idle": &p.idle} {
		*committee = certifytest.New(name, wire.Scheme_SCHEME_BLS)
		for seat, validator := range (*committee).Set.Validators {
			validator.ApiAddress = p.committee.Set.Validators[seat].ApiAddress
		}
		if err := p.client.Trust().AddLedger((*committee).Set); err != nil {
			t.Fatal(err)
		}
	}
	for seat, d := range p.doors {
		d.take = func(requests []pool.Request) bool {
			if requests[0].Kind != pool.Call {
				p.atLeader.Store(seat == 0)
				return p.order(requests)
			}
			go p.with(func() {
				leaves := p.execute(requests[0])
				awaited := &wire.Awaited{Participants: make([]byte, len(leaves)), Streams: []*wire.AwaitedStream{
					{Ledger: "idle", Sequence: 10}, {Ledger: "port", Sequence: 10},
					{Ledger: "title", Sequence: 10, Epoch: p.titleEpoch, Cut: p.titleCut},
				}}
				request.SetParticipants(awaited, 0, leaves[0].GetOutcome(), func(ledger string) bool { return ledger != "idle" })
				p.seal(nil, append(leaves, &wire.Leaf{Statement: &wire.Leaf_Awaited{Awaited: awaited}})...)
			})
			return true
		}
	}
	return p
}

// commit returns once the client's call is saved.
func (p *participants) commit() (applied *atomic.Bool) {
	for !p.atLeader.Load() { // From then on one session carries everything, in order.
		p.read()
	}
	saved, applied := make(chan error, 1), new(atomic.Bool)
	p.client.Go(client.Call{ID: "deal", Method: "cash/bank.pay", Signers: []client.Signer{alice}}, client.Callbacks{
		Saved:   func(_ *client.Outcome, err error) { saved <- err },
		Applied: func(_ *client.Outcome, err error) { applied.Store(err == nil) },
	})
	if err := <-saved; err != nil {
		p.t.Fatal(err)
	}
	return applied
}

func (p *participants) read() { must(p.client.Read(patient(p.t), alice, "cash/bank/key")) }

func (p *participants) head(signers *certifytest.Committee, destination string, applied uint64) *wire.Delivery {
	return p.headIn(&wire.Header{Height: 5}, signers, destination, applied)
}

func (p *participants) headIn(block *wire.Header, signers *certifytest.Committee, to string, applied uint64) *wire.Delivery {
	head := &wire.StreamHead{Destination: to, Applied: applied}
	proof := &wire.Proof{Leaf: must(proto.Marshal(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: head}})), Salt: []byte{1}}
	root := merkle.New([][32]byte{merkle.LeafHash(proof.Salt, proof.Leaf)}).Root()
	block.LeafRoot = root[:]
	return &wire.Delivery{Certificate: signers.Seal(p.genesis.ID, block), Head: proof}
}

// hear has the root's validators receive a delivery.
func (p *participants) hear(source string, delivery *wire.Delivery) {
	for _, d := range p.doors {
		d.server.Overhear(source, delivery)
	}
}

// counts commits a call that port applies, and reports whether the client takes a delivery for title's word that it has too.
func (p *participants) counts(d *wire.Delivery) bool {
	applied := p.commit()
	settled := func() bool {
		p.read() // Whatever the root's leader has sent by now has arrived.
		p.read()
		return applied.Load()
	}
	p.hear("port", p.head(p.port, "cash", 10))
	p.hear("title", d)
	early := settled()
	p.apply("alice", "deal")
	if !settled() {
		p.t.Error("the root's own word does not count")
	}
	return early
}

// rotateTitle shows the client a handover, and returns the next committee.
func (p *participants) rotateTitle() *certifytest.Committee {
	next := p.title.Rotate(0)
	handover := p.title.Seal(p.genesis.ID, &wire.Header{Height: 3, Next: next.Set, Earlier: &wire.EpochHeaders{}})
	if err := p.client.Trust().Follow("title", []*wire.Certificate{handover}); err != nil {
		p.t.Fatal(err)
	}
	return next
}

// The leader may fail before it has put the acknowledgements in a block.
func TestStatusNeverTakesBackApplied(t *testing.T) {
	p := newParticipants(t)
	applied := p.commit()
	check := func() bool {
		p.read() // Whatever the root's leader has sent by now has arrived.
		p.read()
		reported := applied.Load()
		if reported && !must(p.client.Status(patient(t), alice, "cash", "alice", "deal")).Applied {
			t.Fatal("the call was reported as applied, and its status then says that it is not")
		}
		return reported
	}
	p.hear("port", p.head(p.port, "cash", 10))
	p.hear("title", p.head(p.title, "cash", 10))
	check()
	if p.apply("alice", "deal"); !check() {
		t.Error("the root's own word does not count")
	}
}

// A participant's cut has lost the commit, and the root has accepted that cut. Its word that the commit was applied never came.
func TestWhatWasHeardDoesNotOverrideARootThatHasTakenAppliedBack(t *testing.T) {
	long.Test(t)
	p := newParticipants(t)
	applied := p.commit()
	p.hear("port", p.head(p.port, "cash", 10))
	p.hear("title", p.head(p.title, "cash", 10))
	p.read()
	p.read()
	if !applied.Load() {
		t.Fatal("both participants have applied it, and the client still waits")
	}
	p.with(func() { p.timeMs += (10 * time.Second).Milliseconds() })
	if must(p.client.Status(patient(t), alice, "cash", "alice", "deal")).Applied {
		t.Error("its status is applied")
	}
	repeat := client.Call{ID: "deal", Method: "cash/bank.pay", Signers: []client.Signer{alice}}
	if must(p.client.Submit(repeat).Saved(patient(t))).Applied {
		t.Error("its repeat is applied")
	}
}

// The client has accepted a cut of title. Its rival has the same number, epoch and validators.
func TestAHeadCountsOnlyAfterTheCutThatTheRootHasAccepted(t *testing.T) {
	for _, rootKnows := range []string{"the same cut", "its rival", "a cut that it does not name"} {
		t.Run(rootKnows, func(t *testing.T) {
			p := newParticipants(t)
			chain, next := certifytest.NewChain(p.genesis.ID, p.title), p.title.Rotate()
			chain.NamesCuts = true
			chain.Append(&wire.Header{})
			chain.Append(&wire.Header{})
			after, file := chain.Cut(1, &wire.Cut{}, next)
			_, rival := chain.Cut(2, &wire.Cut{}, next)
			must(0, p.client.Trust().Accept(file))
			own, other := certify.CutDigest(file.Handovers[0].Header), certify.CutDigest(rival.Handovers[0].Header)
			p.titleCut = map[string][]byte{"the same cut": own[:], "its rival": other[:]}[rootKnows]
			block := new(wire.Header)
			after.Append(block)
			if counts := p.counts(p.headIn(block, next, "cash", 10)); counts != (rootKnows == "the same cut") {
				t.Errorf("that it counts is %v", counts)
			}
		})
	}
}

func TestARepeatIsAppliedIfTheCallWas(t *testing.T) {
	p := newParticipants(t)
	applied := p.commit()
	p.hear("port", p.head(p.port, "cash", 10))
	p.hear("title", p.head(p.title, "cash", 11))
	p.read()
	p.read()
	if !applied.Load() {
		t.Fatal("both participants have applied it, and the client still waits")
	}
	repeat := client.Call{ID: "deal", Method: "cash/bank.pay", Signers: []client.Signer{alice}}
	if _, err := p.client.Do(patient(t), repeat); err != nil {
		t.Error(err)
	}
}

func TestAnotherClientsStatusWaitsForTheRootsWord(t *testing.T) {
	p := newParticipants(t)
	p.commit()
	var queries atomic.Int32
	for _, d := range p.doors {
		d.take = func(requests []pool.Request) bool {
			if queries.Add(1) == 2 {
				p.with(func() { p.outcomes["alice/deal"].Applied = true })
			}
			return p.order(requests)
		}
	}
	if !must(p.script.client().Status(patient(t), alice, "cash", "alice", "deal")).Applied {
		t.Error("its status is not applied")
	}
}

func TestASessionThatAsksIsPassedOneAcknowledgementOfEachParticipant(t *testing.T) {
	p := newParticipants(t)
	draft := must(client.Prepare(p.genesis.ID, pay("deal", alice)))
	must(0, draft.Sign(alice))
	conn := dial.Validator(p.committee.Set.Validators[0])
	defer conn.Close()
	session := conn.Session(patient(t))
	items := []*wire.Item{{Signed: &wire.Item_Call{Call: must(draft.Marshal())}}}
	must(0, session.Send(&wire.SubmitRequest{Items: items, Acknowledgements: true}))
	var heard []string
	readUntil := func(ends func(receipt.Statement) bool) {
		for ended := false; !ended; {
			update := must(session.Receive())
			for _, head := range p.client.Trust().OpenAcknowledgements("cash", update.Acknowledgements) {
				heard = append(heard, fmt.Sprint(head.Header().Ledger, head.GetStreamHead().Applied))
			}
			ended = slices.ContainsFunc(must(p.client.Trust().OpenAll("cash", update.Excerpts)), ends)
		}
	}
	readUntil(func(s receipt.Statement) bool { return s.GetAwaited() != nil })
	p.hear("idle", p.head(p.idle, "cash", 10))
	p.hear("port", p.head(p.port, "cash", 10))
	// The first is too early. If the last were passed on, a participant's liar could send any number.
	for _, applied := range []uint64{9, 11, 12} {
		p.hear("title", p.head(p.title, "cash", applied))
	}
	p.apply("alice", "deal")
	readUntil(func(s receipt.Statement) bool { return s.GetApplied() != nil })
	if want := []string{"port10", "title11"}; !slices.Equal(heard, want) {
		t.Errorf("the session heard %v, want %v", heard, want)
	}
}

func TestAParticipantsNewValidatorsCanSayApplied(t *testing.T) {
	p := newParticipants(t)
	if !p.counts(p.head(p.rotateTitle(), "cash", 10)) {
		t.Error("their word does not count")
	}
}

// The root's validators pass on what they are given, so each of these lies may as well be their own.
func TestNoForgedAcknowledgementSaysApplied(t *testing.T) {
	lies := []struct {
		name  string
		forge func(*participants) *wire.Delivery
	}{
		{"too few signers", func(p *participants) *wire.Delivery {
			d := p.head(p.title, "cash", 10)
			d.Certificate = p.title.Certify(d.Certificate.Header, 0, 1, 2, 3)
			return d
		}},
		{"another ledger's signatures", func(p *participants) *wire.Delivery {
			d := p.head(p.title, "cash", 10)
			d.Certificate = p.port.Certify(d.Certificate.Header)
			return d
		}},
		{"another ledger's head", func(p *participants) *wire.Delivery { return p.head(p.idle, "cash", 10) }},
		{"the head for another root", func(p *participants) *wire.Delivery { return p.head(p.title, "port", 10) }},
		{"a head that is not in the block", func(p *participants) *wire.Delivery {
			return &wire.Delivery{Certificate: p.head(p.title, "cash", 9).Certificate, Head: p.head(p.title, "cash", 10).Head}
		}},
		{"no certificate", func(p *participants) *wire.Delivery { return &wire.Delivery{Head: p.head(p.title, "cash", 10).Head} }},
		{"retired keys", func(p *participants) *wire.Delivery {
			p.rotateTitle()
			return p.head(p.title, "cash", 10)
		}},
		{"keys that only the root knows to be retired", func(p *participants) *wire.Delivery {
			p.titleEpoch = 1
			return p.head(p.title, "cash", 10)
		}},
		{"an earlier batch", func(p *participants) *wire.Delivery { return p.head(p.title, "cash", 9) }},
		{"a stream that a cut has restarted", func(p *participants) *wire.Delivery {
			return p.head(p.title, "cash", stream.Start(0, 1)+10)
		}},
		{"keys that nobody has appointed", func(p *participants) *wire.Delivery { return p.head(p.title.Rotate(0), "cash", 10) }},
	}
	for _, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			if p := newParticipants(t); p.counts(lie.forge(p)) {
				t.Error("it counts")
			}
		})
	}
}

func TestAcknowledgementsThatLackPartsArePassedOver(t *testing.T) {
	p := newParticipants(t)
	good := p.head(p.title, "cash", 10)
	heads := p.client.Trust().OpenAcknowledgements("cash", []*wire.Acknowledgement{
		{}, {Ledger: "title"}, {Ledger: "title", Certificate: good.Certificate}, {Ledger: "nowhere", Certificate: good.Certificate},
		{Ledger: "title", Certificate: good.Certificate, Head: good.Head},
	})
	if len(heads) != 1 {
		t.Errorf("%d of them opened, and only the last should", len(heads))
	}
}

func TestAReusedIDIsToldOfACommitThatIsNotAppliedYet(t *testing.T) {
	p := newParticipants(t)
	p.commit()
	for _, d := range p.doors {
		d.take = func(requests []pool.Request) bool {
			call := must(request.ParseCall(p.genesis.ID, requests[0].Raw))
			go p.with(func() {
				p.seal(nil, outcomeLeaf(&wire.Outcome{
					Signers: call.Signers, Id: call.Id, Intent: call.Intent[:], ExpiresMs: call.ExpiresMs, Status: wire.Status_STATUS_REJECTED,
					Fault: &wire.Fault{Code: request.IDReused, Cause: request.IDReused}, Standing: p.outcomes["alice/deal"],
				}))
			})
			return true
		}
	}
	outcome, err := p.client.Do(patient(t), client.Call{ID: "deal", Method: "cash/bank.other", Signers: []client.Signer{alice}})
	wantError(t, err, client.ErrInvalid, client.CodeIDReused)
	if outcome == nil || outcome.Standing.GetStatus() != wire.Status_STATUS_COMMITTED {
		t.Errorf("the outcome is %v", outcome)
	}
}
