package client_test

import (
	"context"
	"crypto"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/race"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

func member(name string) client.Signer { return client.Signer{Name: name, Key: certifytest.Key(name)} }

var alice, bob, auditor = member("alice"), member("bob"), member("auditor")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// script is a ledger whose decisions a test dictates, behind seven real API servers with real certificates.
type script struct {
	t       testing.TB
	listen  func(*wire.Validator) net.Listener
	genesis *genesis.File
	archive *archive.Archive
	// replacing is held to replace the archive while requests are being served.
	replacing sync.RWMutex
	inbox     chan []pool.Request
	view      atomic.Pointer[ledger.View]
	// listed is the ledger's observer, if it has one.
	listed atomic.Pointer[wire.Validator]

	mu        sync.Mutex
	committee *certifytest.Committee
	doors     [seven.Seats]*door
	height    uint64
	outcomes  map[string]*wire.Outcome
	attempts  int
	queries   int
	peaks     anchor.Peaks
	// seed salts each block by those before it, as a ledger's does.
	seed []byte
	// decide gives an attempt's fault, or nil to commit it.
	decide func(*request.Call) *wire.Fault
	// observers is what its clients are configured with.
	observers map[string]string
	observing []*door
	// slowApply leaves commits unapplied until apply is called.
	slowApply bool
	// overloadedQueries is how many queries are refused before one is answered.
	overloadedQueries int
	inboxFull         bool
	// statesFormat is the format that its headers state, if any.
	statesFormat byte
	// portFormats has what each query about a port has stated.
	portFormats []uint32
	// timeMs is the time of its blocks.
	timeMs int64
}

// door is one validator. What it does with requests can be changed before it is used, and what it says at any time.
type door struct {
	*script
	server *api.Server
	stop   func()
	take   func([]pool.Request) (taken bool)
	// room is asked of each request, as a validator's queues are. Those that have none are not taken.
	room func(pool.Request) bool
	// The honest server answers whatever the role has no say in.
	wireconnect.ValidatorServiceHandler
	role atomic.Pointer[wireconnect.ValidatorServiceHandler]
}

func (d *door) become(role wireconnect.ValidatorServiceHandler) { d.role.Store(&role) }

func (d *door) Session(ctx context.Context, stream *connect.BidiStream[wire.SubmitRequest, wire.Update]) error {
	return (*d.role.Load()).Session(ctx, stream)
}

func (d *door) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	return (*d.role.Load()).History(ctx, req)
}

func (d *door) Follow(
	ctx context.Context, req *connect.Request[wire.HistoryRequest], stream *connect.ServerStream[wire.HistoryResponse],
) error {
	return (*d.role.Load()).Follow(ctx, req, stream)
}

func (d *door) Handovers(
	ctx context.Context, req *connect.Request[wire.HandoversRequest],
) (*connect.Response[wire.HandoversResponse], error) {
	return (*d.role.Load()).Handovers(ctx, req)
}

func (d *door) Anchor(
	ctx context.Context, req *connect.Request[wire.AnchorRequest],
) (*connect.Response[wire.AnchorResponse], error) {
	return (*d.role.Load()).Anchor(ctx, req)
}

func (d *door) Fate(ctx context.Context, req *connect.Request[wire.FateRequest]) (*connect.Response[wire.FateResponse], error) {
	return (*d.role.Load()).Fate(ctx, req)
}

func (d *door) Postings(
	ctx context.Context, req *connect.Request[wire.PostingsRequest],
) (*connect.Response[wire.PostingsResponse], error) {
	return (*d.role.Load()).Postings(ctx, req)
}

func (d *door) Changes(
	ctx context.Context, req *connect.Request[wire.ChangesRequest],
) (*connect.Response[wire.ChangesResponse], error) {
	return (*d.role.Load()).Changes(ctx, req)
}

func (d *door) Locate(
	ctx context.Context, req *connect.Request[wire.LocateRequest],
) (*connect.Response[wire.LocateResponse], error) {
	return (*d.role.Load()).Locate(ctx, req)
}

func newScript(t testing.TB) *script { return newScriptOn(t, listenFor(t)) }

func newScriptOn(t testing.TB, listen func(*wire.Validator) net.Listener) *script {
	t.Helper()
	s := &script{
		t:         t,
		listen:    listen,
		committee: certifytest.New("cash", wire.Scheme_SCHEME_ED25519),
		archive:   must(archive.Open(t.TempDir(), 0, 1<<30)),
		inbox:     make(chan []pool.Request, 1<<16),
		outcomes:  map[string]*wire.Outcome{},
		decide:    func(*request.Call) *wire.Fault { return nil },
	}
	view := &ledger.View{Format: limits.Format, Validators: s.committee.Set, Members: map[string]*wire.Member{}}
	var members []*wire.Member
	for _, signer := range []client.Signer{alice, bob, auditor} {
		m := &wire.Member{Name: signer.Name, PublicKey: must(identity.PublicKey(signer.Key)), Auditor: signer.Name == auditor.Name}
		members, view.Members[m.Name] = append(members, m), m
	}
	s.view.Store(view)
	var listeners [seven.Seats]net.Listener
	for seat := range listeners {
		listeners[seat] = listen(s.committee.Set.Validators[seat])
	}
	s.genesis = must(genesis.Assemble("test", members, []*wire.LedgerGenesis{{Validators: s.committee.Set, Engine: "simplex"}}))
	for seat, listener := range listeners {
		s.open(seat, listener)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.run(t.Context())
	}()
	t.Cleanup(func() {
		<-done
		_ = s.archive.Close()
	})
	return s
}

// addresses has those that running tests have listened on. All scripts have the same keys, so a door that took the address of
// another test's stopped one would pass for it.
var addresses sync.Map

func listenFor(t testing.TB) func(*wire.Validator) net.Listener {
	return func(validator *wire.Validator) net.Listener {
		for {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			address := listener.Addr().String()
			if _, used := addresses.LoadOrStore(address, true); !used {
				t.Cleanup(func() { addresses.Delete(address) })
				validator.ApiAddress, validator.PeerAddress = address, validator.Name+".invalid:1"
				return listener
			}
			_ = listener.Close()
		}
	}
}

func (s *script) open(seat int, listener net.Listener) {
	s.doors[seat] = s.serve(s.committee.Keys[seat].Node, listener)
}

func (s *script) serve(key crypto.Signer, listener net.Listener) *door {
	d := &door{script: s, take: s.order, room: func(pool.Request) bool { return true }}
	d.server = api.New(api.Config{Consortium: s.genesis.ID, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: backend{d}})
	d.ValidatorServiceHandler = d.server
	d.become(d.server)
	ctx, cancel := context.WithCancel(s.t.Context())
	done := make(chan struct{})
	d.stop = func() { cancel(); <-done }
	go func() {
		defer close(done)
		if err := api.Serve(ctx, listener, key, d); err != nil {
			s.t.Error(err)
		}
	}()
	s.t.Cleanup(d.stop)
	return d
}

func (s *script) client() *client.Client {
	c := client.New(client.Config{Trust: must(receipt.FromGenesis(s.genesis.Bytes)), Observers: s.observers})
	s.t.Cleanup(c.Close)
	return c
}

func (s *script) order(requests []pool.Request) bool {
	s.inbox <- requests
	return true
}

func (s *script) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case requests := <-s.inbox:
			s.with(func() {
				var leaves []*wire.Leaf
				for _, r := range requests {
					leaves = append(leaves, s.execute(r)...)
				}
				s.seal(nil, leaves...)
			})
		}
	}
}

func (s *script) with(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// enterNewestFormat has the validators take the requests of that format.
func (s *script) enterNewestFormat() {
	view := *s.view.Load()
	view.Format = limits.Format
	s.view.Store(&view)
}

func (s *script) count() (attempts, queries int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.attempts, s.queries
}

func outcomeLeaf(outcome *wire.Outcome) *wire.Leaf {
	return &wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: proto.CloneOf(outcome)}}
}

func (s *script) execute(r pool.Request) []*wire.Leaf {
	if r.Kind == pool.Query {
		return []*wire.Leaf{{Statement: &wire.Leaf_Answer{Answer: s.answer(must(request.ParseQuery(s.genesis.ID, r.Raw)))}}}
	}
	call := must(request.ParseCall(s.genesis.ID, r.Raw))
	key := call.Signers[0] + "/" + call.Id
	if known := s.outcomes[key]; known != nil && (known.Status != wire.Status_STATUS_REFUSED || call.Attempt <= known.Attempt) {
		known.Repeated, known.ExpiresMs = true, max(known.ExpiresMs, call.ExpiresMs)
		known.Nonce = call.Nonce
		return []*wire.Leaf{outcomeLeaf(known)}
	}
	s.attempts++
	outcome := &wire.Outcome{Signers: call.Signers, Id: call.Id, Intent: call.Intent[:], Attempt: call.Attempt}
	outcome.Fault, outcome.ExpiresMs = s.decide(call), call.ExpiresMs
	if call.DryRun {
		outcome.Nonce = call.Nonce
	} else {
		s.outcomes[key] = outcome
	}
	switch code := outcome.Fault.GetCode(); code {
	case "":
		if call.DryRun {
			outcome.Status = wire.Status_STATUS_REHEARSED
			break
		}
		outcome.Status, outcome.Result, outcome.Applied = wire.Status_STATUS_COMMITTED, call.Args, !s.slowApply
		event := &wire.Event{Signers: call.Signers, Id: call.Id, Name: "paid"}
		return []*wire.Leaf{outcomeLeaf(outcome), {Statement: &wire.Leaf_Event{Event: event}}}
	case "conflict", "unavailable", "overloaded":
		outcome.Status = wire.Status_STATUS_REFUSED
	default:
		outcome.Status = wire.Status_STATUS_REJECTED
	}
	if outcome.Fault.GetCause() == string(reason.PortMayHavePaid) {
		outcome = proto.CloneOf(outcome)
		outcome.Standing = &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN, Fault: outcome.Fault}
		outcome.Status, outcome.Fault, outcome.Repeated = wire.Status_STATUS_TOO_OLD, nil, true
	}
	return []*wire.Leaf{outcomeLeaf(outcome)}
}

func (s *script) answer(query *request.Query) *wire.Answer {
	s.queries++
	answer := &wire.Answer{Digest: query.Claim.Digest[:]}
	if s.queries <= s.overloadedQueries {
		answer.Fault = &wire.Fault{Code: "overloaded", RetryAfterMs: 1}
		return answer
	}
	if query.Inbox.GetSend() != nil && s.inboxFull {
		answer.Fault = &wire.Fault{Code: request.OverQuota}
	}
	for _, key := range query.Keys {
		if strings.HasSuffix(key, "/skipped") {
			continue
		}
		value := &wire.Value{Json: fmt.Appendf(nil, "%q", key)}
		if strings.HasSuffix(key, "/secret") {
			value = &wire.Value{Fault: &wire.Fault{Code: "unauthorized"}}
		} else if strings.HasSuffix(key, "/absent") {
			value = &wire.Value{}
		}
		answer.Values = append(answer.Values, value)
	}
	if query.Port != nil {
		answer.Port, s.portFormats = bookingsOf(query.Port), append(s.portFormats, query.Format)
	}
	for _, call := range query.Calls {
		outcome := s.outcomes[call.Submitter+"/"+call.Id]
		if outcome == nil {
			outcome = &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN}
		}
		answer.Outcomes = append(answer.Outcomes, proto.CloneOf(outcome))
	}
	return answer
}

func (s *script) apply(submitter, id string) {
	s.with(func() {
		s.outcomes[submitter+"/"+id].Applied = true
		s.seal(nil, &wire.Leaf{Statement: &wire.Leaf_Applied{Applied: &wire.Applied{Submitter: submitter, Id: id}}})
	})
}

// seal certifies, archives and publishes a block.
func (s *script) seal(next *wire.ValidatorSet, leaves ...*wire.Leaf) *wire.Certificate {
	s.height++
	result := &ledger.Result{View: s.view.Load()}
	archived := &nodepb.Archived{Height: s.height}
	var hashes [][32]byte
	for i, leaf := range leaves {
		encoded, salt := must(proto.Marshal(leaf)), append([]byte{byte(i)}, s.seed...)
		result.Leaves = append(result.Leaves, ledger.Leaf{Leaf: leaf, Bytes: encoded, Salt: salt})
		hashes = append(hashes, merkle.LeafHash(salt, encoded))
		archived.Leaves, archived.Salts = append(archived.Leaves, encoded), append(archived.Salts, salt)
	}
	result.Tree = merkle.New(hashes)
	root := result.Tree.Root()
	s.seed = root[:4]
	result.Header = &wire.Header{Height: s.height, LeafRoot: root[:], Next: next, Cuts: result.View.Cuts, TimeMs: s.timeMs}
	if s.statesFormat != 0 {
		result.Header.StateDigest = slices.Concat(root[:], result.View.CutDigest, []byte{s.statesFormat})
	}
	if result.Header.Joins = s.peaks.Joins(); next != nil {
		result.Header.Earlier = s.peaks.Commitment(0)
	}
	archived.Certificate = s.committee.Seal(s.genesis.ID, result.Header)
	if s.peaks = s.peaks.Add(archived.Certificate.Header); next != nil {
		s.peaks = nil
	}
	if err := s.archive.Append(archived); err != nil {
		s.t.Error(err)
	}
	for _, d := range append(s.doors[:], s.observing...) {
		d.server.Publish(result, archived.Certificate)
	}
	return archived.Certificate
}

// rotate replaces a validator by one at a new address.
func (s *script) rotate(seat int) {
	leaver := s.doors[seat]
	s.seat(seat, s.listen)
	leaver.stop()
}

// seat hands a seat over, and leaves the leaver's address as it is.
func (s *script) seat(seat int, listen func(*wire.Validator) net.Listener) {
	s.with(func() {
		next := s.committee.Rotate(seat)
		listener := listen(next.Set.Validators[seat])
		view := *s.view.Load()
		view.Validators, view.Handovers = next.Set, append(view.Handovers, s.seal(next.Set))
		s.view.Store(&view)
		s.committee = next
		s.open(seat, listener)
	})
}

// backend names seat 0 as the leader, so that a client is drawn to it.
type backend struct{ *door }

func (b backend) Health() *wire.HealthResponse {
	health := &wire.HealthResponse{Ready: true, Epoch: b.View().Validators.Epoch}
	if observer := b.listed.Load(); observer != nil {
		health.Observers = []*wire.Validator{observer}
	}
	return health
}

func (backend) HistoryRead(time.Duration) bool { return false }
func (b backend) View() *ledger.View           { return b.view.Load() }

func (s *script) replaceArchive(next *archive.Archive, height uint64) {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	s.archive, s.height = next, height
}

func (b backend) Archive() *archive.Archive {
	b.replacing.RLock()
	defer b.replacing.RUnlock()
	return b.archive
}

func (b backend) Submit(requests []pool.Request) []bool {
	var fitting []pool.Request
	taken := make([]bool, len(requests))
	for i, r := range requests {
		if taken[i] = b.room(r); taken[i] {
			fitting = append(fitting, r)
		}
	}
	if len(fitting) > 0 && !b.take(fitting) {
		clear(taken)
	}
	return taken
}

func (backend) Inspect(context.Context) (*wire.Inspection, error) {
	contracts := []*wire.ContractVersion{{Name: "bank", Version: 2}}
	ports := []*wire.PortStatus{{Port: &wire.Port{Name: "core"}}}
	return &wire.Inspection{Ledger: "cash", Height: math.MaxUint64, Contracts: contracts, Ports: ports}, nil
}

func (backend) Holds(_ context.Context, asked *wire.HoldsRequest) ([]*wire.HoldDetail, error) {
	return slices.Repeat([]*wire.HoldDetail{{Key: asked.Key}}, listedHolds), nil
}

const (
	exportedKeys = 30_000
	listedHolds  = 9000 // more than one reply carries
)

func (backend) Export(_ context.Context, yield func(string, []byte) bool) error {
	for n := 0; n < exportedKeys && yield(fmt.Sprintf("bank/balance/%08d", n), []byte("1")); {
		n++
	}
	return nil
}

// patient is a context that ends only if a test has hung.
func patient(t testing.TB) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute*race.Slowdown)
	t.Cleanup(cancel)
	return ctx
}
