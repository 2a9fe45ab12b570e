package api_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

var (
	consortium = bytes.Repeat([]byte{7}, 32)
	alice, bob = certifytest.Key("alice"), certifytest.Key("bob")
	committee  = certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// backend takes whatever it is offered, unless it is full, and orders nothing.
type backend struct {
	api.Backend
	view         *ledger.View
	behind, full bool
	offered      chan []pool.Request
	// An inspection waits to be taken from inspected, if that is set. Exported is closed when an export ends.
	inspected, exported chan struct{}
}

func (b *backend) Health() *wire.HealthResponse { return &wire.HealthResponse{Ready: !b.behind} }
func (b *backend) View() *ledger.View           { return b.view }

func (b *backend) Submit(requests []pool.Request) []bool {
	b.offered <- requests
	return slices.Repeat([]bool{!b.full}, len(requests))
}

func (b *backend) Inspect(context.Context) (*wire.Inspection, error) {
	if b.inspected != nil {
		b.inspected <- struct{}{}
	}
	return &wire.Inspection{}, nil
}

func (b *backend) Export(_ context.Context, yield func(string, []byte) bool) error {
	defer close(b.exported)
	for more := true; more; {
		more = yield("bank/large", make([]byte, limits.ValueBytes))
	}
	return nil
}

func newServer() (*api.Server, *backend) {
	members := map[string]*wire.Member{
		"alice": {PublicKey: must(identity.PublicKey(alice))}, "bob": {PublicKey: must(identity.PublicKey(bob))},
	}
	b := &backend{
		offered: make(chan []pool.Request, 16), exported: make(chan struct{}),
		view: &ledger.View{Format: limits.Format, Validators: committee.Set, Members: members},
	}
	return api.New(api.Config{Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: b}), b
}

func call(id string, signers ...string) *wire.Call {
	return &wire.Call{
		Version: limits.Version, Consortium: consortium, Method: "cash/bank.pay", Signers: signers, Id: id, ExpiresMs: 1,
	}
}

func item(signed []byte, err error) *wire.Item {
	return &wire.Item{Signed: &wire.Item_Call{Call: must(signed, err)}}
}

func submit(ctx context.Context, server *api.Server, req *wire.SubmitRequest) (*wire.Update, error) {
	reply, err := server.Submit(ctx, connect.NewRequest(req))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

func outcome(c *wire.Call, attempt uint32, status wire.Status) *wire.Leaf {
	intent := request.Intent(c)
	return &wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: &wire.Outcome{
		Signers: c.Signers, Id: c.Id, Intent: intent[:], Attempt: attempt, Status: status, ExpiresMs: c.ExpiresMs,
	}}}
}

func publish(server *api.Server, view *ledger.View, height uint64, leaves ...*wire.Leaf) {
	result := &ledger.Result{Header: &wire.Header{Height: height}, View: view, Tree: merkle.New(make([][32]byte, len(leaves)))}
	for _, leaf := range leaves {
		result.Leaves = append(result.Leaves, ledger.Leaf{Leaf: leaf})
	}
	server.Publish(result, &wire.Certificate{})
}

func TestASenderIsShownOnlyWhatAnswersIt(t *testing.T) {
	server, b := newServer()
	mine, rehearsal := call("d", "alice"), call("d", "alice")
	rehearsal.DryRun, rehearsal.ExpiresMs, mine.ExpiresMs = true, 2, 2
	applied := func(submitter string) *wire.Leaf {
		return &wire.Leaf{Statement: &wire.Leaf_Applied{Applied: &wire.Applied{Submitter: submitter, Id: "d"}}}
	}
	go func() {
		<-b.offered
		publish(server, b.view, 1,
			applied("alice"),
			outcome(call("d", "bob", "alice"), 2, wire.Status_STATUS_COMMITTED),
			outcome(call("e", "alice"), 2, wire.Status_STATUS_COMMITTED),
			outcome(rehearsal, 2, wire.Status_STATUS_REHEARSED),
			outcome(call("d", "alice"), 2, wire.Status_STATUS_REJECTED),
			outcome(mine, 1, wire.Status_STATUS_REFUSED),
			outcome(mine, 2, wire.Status_STATUS_COMMITTED),
			applied("bob"),
			applied("alice"))
	}()
	items := []*wire.Item{item(request.SignCall(mine, 2, alice))}
	var shown []uint32
	for _, excerpt := range must(submit(t.Context(), server, &wire.SubmitRequest{Items: items, UntilApplied: true})).Excerpts {
		for _, proof := range excerpt.Proofs {
			shown = append(shown, proof.Index)
		}
	}
	if !slices.Equal(shown, []uint32{6, 8}) {
		t.Errorf("was shown leaves %v", shown)
	}
}

func TestWhatIsDeclinedNeverReachesTheLedger(t *testing.T) {
	forged := item(request.SignCall(call("d", "alice"), 1, alice))
	forged.GetCall()[len(forged.GetCall())-2] ^= 1
	elsewhere := call("d", "alice")
	elsewhere.Method = "fx/desk.remit"
	fewer := &wire.Proposal_Limits{Limits: &wire.Limits{Trees: 9}}
	change := &wire.Proposal{Version: 1, Consortium: consortium, Ledger: "cash", Change: fewer}
	keys := committee.Keys
	decree := must(request.SignDecree(change, keys[0].Node, keys[1].Node, keys[2].Node, keys[3].Node, alice))
	server, b := newServer()
	for want, bad := range map[string]*wire.Item{
		"unauthorized: a signature does not": forged,
		"is not the key of bob":              item(request.SignCall(call("d", "alice", "bob"), 1, alice, alice)),
		"eve is not a member":                item(request.SignCall(call("d", "eve"), 1, alice)),
		"frank is not a member":              item(request.SignCall(call("d", "alice", "frank"), 1, alice, alice)),
		`is for ledger "fx"`:                 item(request.SignCall(elsewhere, 1, alice)),
		"4 of the present validators":        {Signed: &wire.Item_Decree{Decree: decree}},
		"the signed query is malformed":      {Signed: &wire.Item_Query{Query: []byte{0xff}}},
		"invalid: the item holds no":         {},
	} {
		bad.Tag = 9
		declines := must(submit(t.Context(), server, &wire.SubmitRequest{Items: []*wire.Item{bad}})).Declines
		if len(declines) != 1 || declines[0].Tag != 9 || !strings.Contains(declines[0].Code+": "+declines[0].Reason, want) {
			t.Errorf("got %v, want %q", declines, want)
		}
	}
	if len(b.offered) > 0 {
		t.Errorf("the ledger was offered %v", <-b.offered)
	}
}

func TestADenialOfAKeyNamesTheBlockThatItRestsOn(t *testing.T) {
	server, b := newServer()
	b.view.Height = 7
	items := []*wire.Item{item(request.SignCall(call("d", "alice"), 1, bob))}
	if declines := must(submit(t.Context(), server, &wire.SubmitRequest{Items: items})).Declines; declines[0].Height != 7 {
		t.Errorf("got %v", declines)
	}
}

func TestAValidatorThatCannotServeSaysSo(t *testing.T) {
	server, b := newServer()
	req := &wire.SubmitRequest{Items: []*wire.Item{item(request.SignCall(call("d", "alice"), 1, alice))}}
	publish(server, b.view, 1)
	go func() {
		<-b.offered
		publish(server, b.view, 3)
	}()
	if _, err := submit(t.Context(), server, req); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("after skipping a block: %v", err)
	}
	b.full = true
	if declines := must(submit(t.Context(), server, req)).Declines; declines[0].Code != "busy" || declines[0].RetryAfterMs == 0 {
		t.Errorf("when full: %v", declines)
	}
	b.behind = true
	if _, err := submit(t.Context(), server, req); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("when behind: %v", err)
	}
}

func TestAPermitIsGoodForOneMethodOnOneLedgerForAWhile(t *testing.T) {
	server, _ := newServer()
	for want, spoil := range map[string]func(*wire.Permit){
		"<nil>":               func(*wire.Permit) {},
		`for "History"`:       func(p *wire.Permit) { p.Method = "History" },
		`for ledger "fx"`:     func(p *wire.Permit) { p.Ledger = "fx" },
		"another consortium":  func(p *wire.Permit) { p.Consortium = nil },
		"check the clock":     func(p *wire.Permit) { p.ExpiresMs = 1 },
		"within the next 10m": func(p *wire.Permit) { p.ExpiresMs += time.Hour.Milliseconds() },
		"not the key of bob":  func(p *wire.Permit) { p.Signer = "bob" },
	} {
		permit := &wire.Permit{Version: 1, Consortium: consortium, Ledger: "cash", Signer: "alice", Method: "Inspect"}
		permit.ExpiresMs = time.Now().Add(limits.PermitLife / 2).UnixMilli()
		spoil(permit)
		signed := must(request.SignPermit(permit, alice))
		_, err := server.Inspect(t.Context(), connect.NewRequest(&wire.InspectRequest{Permit: signed}))
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		signed.Signature.Signature[0] ^= 1
		if _, err := server.Inspect(t.Context(), connect.NewRequest(&wire.InspectRequest{Permit: signed})); err == nil {
			t.Error("a forged permit was accepted")
		}
	}
}

// mostRequests is quicker to fill than the real limit.
const mostRequests = 1024

func serve(t *testing.T, server *api.Server) net.Addr {
	t.Helper()
	listener, served := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() { served <- api.ServeUpTo(t.Context(), listener, committee.Keys[0].Node, mostRequests, server) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr()
}

// pinned has a connection of its own, to the holder of a seat's key.
func pinned(t *testing.T, seat int) *http.Client {
	t.Helper()
	transport := &http.Transport{TLSClientConfig: pin.Client(committee.Set.Validators[seat].NodeKey), ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func TestGRPCAndGRPCWeb(t *testing.T) {
	for name, protocol := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		server, b := newServer()
		c := wireconnect.NewValidatorServiceClient(pinned(t, 0), fmt.Sprint("https://", serve(t, server)), protocol)
		mine := call("d", "alice")
		session := c.Session(t.Context())
		if err := session.Send(&wire.SubmitRequest{Items: []*wire.Item{item(request.SignCall(mine, 1, alice))}}); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		<-b.offered
		publish(server, b.view, 1, outcome(mine, 1, wire.Status_STATUS_REJECTED))
		for update := new(wire.Update); len(update.Excerpts) == 0; {
			update = must(session.Receive())
		}
		_, err := c.Inspect(t.Context(), connect.NewRequest(&wire.InspectRequest{}))
		if connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("%s, with no permit: %v", name, err)
		}
	}
}

func TestASignedRequestKeepsItsPlaceAmongStrangers(t *testing.T) {
	server, b := newServer()
	url := fmt.Sprint("https://", serve(t, server))
	type stream = connect.BidiStreamForClient[wire.SubmitRequest, wire.Update]
	open := func(c wireconnect.ValidatorServiceClient, items ...*wire.Item) *stream {
		session := c.Session(t.Context())
		_ = session.Send(&wire.SubmitRequest{Items: items}) // Receive reports any failure.
		must(session.Receive())
		return session
	}
	member, mine := wireconnect.NewValidatorServiceClient(pinned(t, 0), url), call("d", "alice")
	session := open(member, item(request.SignCall(mine, 1, alice)))
	<-b.offered
	const share = limits.APIStreams / 2
	for range share { // It would be the first to go, if it were a stranger's connection.
		open(member)
	}
	for range limits.APIRequests / share {
		stranger := wireconnect.NewValidatorServiceClient(pinned(t, 0), url)
		for range share {
			open(stranger)
		}
	}
	open(wireconnect.NewValidatorServiceClient(pinned(t, 0), url), item(request.SignCall(call("e", "bob"), 1, bob)))
	<-b.offered
	publish(server, b.view, 1, outcome(mine, 1, wire.Status_STATUS_REJECTED))
	for update := new(wire.Update); len(update.Excerpts) == 0; {
		update = must(session.Receive())
	}
}

func TestStrangersOverPlainJSON(t *testing.T) {
	server, _ := newServer()
	address := serve(t, server)
	post := func(seat int, method, kind, body string) string {
		url := fmt.Sprintf("https://%s/calltree.v1.ValidatorService/%s", address, method)
		reply, err := pinned(t, seat).Post(url, "application/"+kind, strings.NewReader(body))
		if err != nil {
			return err.Error()
		}
		defer reply.Body.Close()
		return string(must(io.ReadAll(reply.Body)))
	}
	for want, got := range map[string]string{
		`"ready":`:                   post(0, "Health", "json", "{}"),
		"the server has node key":    post(1, "Health", "json", "{}"),
		"unauthenticated":            post(0, "Inspect", "json", "{}"),
		"signed by a member":         post(0, "History", "json", "{}"),
		"needs a permit":             post(0, "Holds", "connect+json", "\x00\x00\x00\x00\x02{}"),
		"invalid_argument":           post(0, "Submit", "json", "{"),
		"the limit is 4096":          post(0, "Submit", "json", `{"items":[{}`+strings.Repeat(",{}", limits.APIItems)+"]}"),
		"larger than configured max": post(0, "Submit", "json", strings.Repeat(" ", limits.APIRequestBytes+1)),
		"many parts for its size":    post(0, "Submit", "json", `{"items":[{}`+strings.Repeat(",{}", 100_000)+"]}"),
		"has too many parts":         post(0, "Submit", "json; charset=utf-8", `{"items":[{}`+strings.Repeat(",{}", 100_000)+"]}"),
		"too many parts":             post(0, "Submit", "proto", strings.Repeat("\x0a\x00", 100_000)),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %.200s, want %q", got, want)
		}
	}
}

func FuzzSubmit(f *testing.F) {
	genuine := item(request.SignCall(call("d", "alice", "bob"), 1, alice, bob))
	f.Add(must(proto.Marshal(&wire.SubmitRequest{Items: []*wire.Item{genuine, {}}, Epoch: 1 << 63})))
	agreed := must(request.ParseCall(consortium, genuine.GetCall())).Claims[0].Digest
	server, b := newServer()
	b.full = true
	f.Fuzz(func(t *testing.T, encoded []byte) {
		req := new(wire.SubmitRequest)
		if proto.Unmarshal(encoded, req) != nil {
			return
		}
		if reply, err := submit(t.Context(), server, req); err == nil && len(reply.Declines) != len(req.Items) {
			t.Errorf("%d items got %d declines", len(req.Items), len(reply.Declines))
		}
		for len(b.offered) > 0 {
			for _, offered := range <-b.offered {
				if must(request.ParseCall(consortium, offered.Raw)).Claims[0].Digest != agreed {
					t.Error("the ledger was offered a call that nobody signed")
				}
			}
		}
	})
}

func TestASenderIsToldOfARequestThatIsDropped(t *testing.T) {
	server, b := newServer()
	kept := call("kept", "alice")
	items := []*wire.Item{item(request.SignCall(call("dropped", "alice"), 1, alice)), item(request.SignCall(kept, 1, alice))}
	items[0].Tag = 7
	go func() {
		server.Dropped((<-b.offered)[:1])
		publish(server, b.view, 1, outcome(kept, 1, wire.Status_STATUS_COMMITTED))
	}()
	update := must(submit(t.Context(), server, &wire.SubmitRequest{Items: items}))
	if len(update.Declines) != 1 || update.Declines[0].Tag != 7 || len(update.Excerpts) != 1 {
		t.Errorf("got %v", update)
	}
}
