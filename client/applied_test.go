package client_test

import (
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// participants is a root whose every commit goes to title and port, and not to idle, in their batches number 10.
type participants struct {
	*script
	client            *client.Client
	title, port, idle *certifytest.Committee
	applied           atomic.Bool
}

// commitOnParticipants returns once the commit is saved. The root knows title in the given epoch.
func commitOnParticipants(t *testing.T, titleEpoch uint64) *participants {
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
	var atLeader atomic.Bool
	for seat, d := range p.doors {
		d.take = func(requests []pool.Request) bool {
			if requests[0].Kind != pool.Call {
				atLeader.Store(seat == 0)
				return p.order(requests)
			}
			go p.with(func() {
				leaves := p.execute(requests[0])
				awaited := &wire.Awaited{Participants: make([]byte, len(leaves)), Streams: []*wire.AwaitedStream{
					{Ledger: "idle", Sequence: 10}, {Ledger: "port", Sequence: 10}, {Ledger: "title", Sequence: 10, Epoch: titleEpoch},
				}}
				request.SetParticipants(awaited, 0, leaves[0].GetOutcome(), func(ledger string) bool { return ledger != "idle" })
				p.seal(nil, append(leaves, &wire.Leaf{Statement: &wire.Leaf_Awaited{Awaited: awaited}})...)
			})
			return true
		}
	}
	for !atLeader.Load() { // From then on one session carries everything, in order.
		p.read()
	}
	saved := make(chan error, 1)
	p.client.Go(client.Call{ID: "deal", Method: "cash/bank.pay", Signers: []client.Signer{alice}}, client.Callbacks{
		Saved:   func(_ *client.Outcome, err error) { saved <- err },
		Applied: func(_ *client.Outcome, err error) { p.applied.Store(err == nil) },
	})
	if err := <-saved; err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *participants) read() { must(p.client.Read(patient(p.t), alice, "cash/bank/key")) }

func (p *participants) head(signers *certifytest.Committee, destination string, applied uint64) *wire.Delivery {
	head := &wire.StreamHead{Destination: destination, Applied: applied}
	proof := &wire.Proof{Leaf: must(proto.Marshal(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: head}})), Salt: []byte{1}}
	root := merkle.New([][32]byte{merkle.LeafHash(proof.Salt, proof.Leaf)}).Root()
	return &wire.Delivery{Certificate: signers.Seal(p.genesis.ID, &wire.Header{Height: 5, LeafRoot: root[:]}), Head: proof}
}

// hears has the root's validators receive a delivery, and reports whether the client then calls the commit applied.
func (p *participants) hears(source string, delivery *wire.Delivery) bool {
	for _, d := range p.doors {
		d.server.Overhear(source, delivery)
	}
	for range 2 { // The first answer may share an update with the acknowledgement.
		p.read()
	}
	return p.applied.Load()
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

func TestACommitIsAppliedOnceEachOfItsParticipantsSaysSo(t *testing.T) {
	p := commitOnParticipants(t, 0)
	if p.hears("port", p.head(p.port, "cash", 10)) || p.hears("title", p.head(p.title, "cash", 9)) {
		t.Fatal("applied before title has said so")
	}
	if !p.hears("title", p.head(p.title, "cash", 11)) {
		t.Error("both participants have applied it, and the client still waits")
	}
}

func TestAParticipantsNewValidatorsCanSayApplied(t *testing.T) {
	for rootKnows := range uint64(2) {
		p := commitOnParticipants(t, rootKnows)
		p.hears("port", p.head(p.port, "cash", 10))
		if !p.hears("title", p.head(p.rotateTitle(), "cash", 10)) {
			t.Errorf("the root knows epoch %d, and the client still waits", rootKnows)
		}
	}
}

// The root's validators pass on what they are given, so each of these lies may as well be their own.
func TestNoForgedAcknowledgementSaysApplied(t *testing.T) {
	lies := []struct {
		name       string
		titleEpoch uint64
		forge      func(*participants) *wire.Delivery
	}{
		{"too few signers", 0, func(p *participants) *wire.Delivery {
			d := p.head(p.title, "cash", 10)
			d.Certificate = p.title.Certify(d.Certificate.Header, 0, 1, 2, 3)
			return d
		}},
		{"another ledger's signatures", 0, func(p *participants) *wire.Delivery {
			d := p.head(p.title, "cash", 10)
			d.Certificate = p.port.Certify(d.Certificate.Header)
			return d
		}},
		{"another ledger's head", 0, func(p *participants) *wire.Delivery { return p.head(p.idle, "cash", 10) }},
		{"the head for another root", 0, func(p *participants) *wire.Delivery { return p.head(p.title, "port", 10) }},
		{"a head that is not in the block", 0, func(p *participants) *wire.Delivery {
			return &wire.Delivery{Certificate: p.head(p.title, "cash", 9).Certificate, Head: p.head(p.title, "cash", 10).Head}
		}},
		{"no certificate", 0, func(p *participants) *wire.Delivery { return &wire.Delivery{Head: p.head(p.title, "cash", 10).Head} }},
		{"keys that only the root knows to be retired", 1, func(p *participants) *wire.Delivery { return p.head(p.title, "cash", 10) }},
		{"keys that only the client knows to be retired", 0, func(p *participants) *wire.Delivery {
			p.rotateTitle()
			return p.head(p.title, "cash", 10)
		}},
		{"keys that nobody has appointed", 0, func(p *participants) *wire.Delivery { return p.head(p.title.Rotate(0), "cash", 10) }},
	}
	for _, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			p := commitOnParticipants(t, lie.titleEpoch)
			if p.hears("port", p.head(p.port, "cash", 10)) || p.hears("title", lie.forge(p)) {
				t.Fatal("the client says applied")
			}
			if p.apply("alice", "deal"); !p.hears("title", &wire.Delivery{}) {
				t.Error("the root's own word does not count after a forgery")
			}
		})
	}
}

func TestAWaitForAParticipantIsAnsweredOnlyOnce(t *testing.T) {
	p := commitOnParticipants(t, 0)
	p.hears("port", p.head(p.port, "cash", 10))
	p.hears("title", p.head(p.title, "port", 10))
	if p.hears("title", p.head(p.title, "cash", 10)) {
		t.Error("a second delivery was passed on, so a participant's liar could send any number")
	}
}

func TestAcknowledgementsThatLackPartsArePassedOver(t *testing.T) {
	p := commitOnParticipants(t, 0)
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
	p := commitOnParticipants(t, 0)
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
