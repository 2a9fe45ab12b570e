package api_test

import (
	"context"
	"crypto"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

func permitFor(method, signer string, key crypto.Signer) *wire.SignedPermit {
	return must(request.SignPermit(&wire.Permit{
		Version: 1, Consortium: consortium, Ledger: "cash", Signer: signer, Method: method,
		ExpiresMs: time.Now().Add(limits.PermitLife / 2).UnixMilli(),
	}, key))
}

// pipes is a listener without sockets, so that a test's time can be false.
type pipes struct {
	net.Listener
	conns chan net.Conn
	ctx   context.Context
}

func (p pipes) Close() error { return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.ctx.Done():
		return nil, http.ErrServerClosed
	}
}

// servePipes returns what makes a client with a connection of its own.
func servePipes(t *testing.T, server *api.Server) func() wireconnect.ValidatorServiceClient {
	t.Helper()
	listener := pipes{conns: make(chan net.Conn), ctx: t.Context()}
	go func() { _ = api.Serve(t.Context(), listener, committee.Keys[0].Node, server) }()
	return func() wireconnect.ValidatorServiceClient {
		return wireconnect.NewValidatorServiceClient(&http.Client{Transport: &http.Transport{
			TLSClientConfig: pin.Client(committee.Set.Validators[0].NodeKey), ForceAttemptHTTP2: true,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				listener.conns <- far
				context.AfterFunc(t.Context(), func() { _ = near.Close() })
				return near, nil
			},
		}}, "https://validator.invalid")
	}
}

func TestAMemberThatFillsTheAPILocksNobodyOut(t *testing.T) {
	server, b := newServer()
	url := fmt.Sprint("https://", serve(t, server))
	open := func(c wireconnect.ValidatorServiceClient, signed *wire.Item) error {
		session := c.Session(t.Context())
		_ = session.Send(&wire.SubmitRequest{Items: []*wire.Item{signed}}) // Receive reports any failure.
		_, err := session.Receive()
		if err == nil {
			<-b.offered
		}
		return err
	}
	const share = limits.APIStreams / 2
	hers := item(request.SignCall(call("d", "alice"), 1, alice))
	for range mostRequests / share {
		c := wireconnect.NewValidatorServiceClient(pinned(t, 0), url)
		for range share {
			if err := open(c, hers); err != nil {
				t.Fatal(err)
			}
		}
	}
	his := item(request.SignCall(call("d", "bob"), 1, bob))
	if err := open(wireconnect.NewValidatorServiceClient(pinned(t, 0), url), his); err != nil {
		t.Errorf("another member got %v", err)
	}
}

func TestAMembersSessionsTogetherLeaveOnlySoMuchUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessions, calls, leafBytes = 8, 24, 1 << 20
		server, b := newServer()
		c := servePipes(t, server)()
		batch, result := new(wire.SubmitRequest), &ledger.Result{Header: &wire.Header{Height: 1}, View: b.view}
		large := make([]byte, leafBytes)
		for n := range calls {
			mine := call(fmt.Sprint(n), "alice")
			batch.Items = append(batch.Items, item(request.SignCall(mine, 1, alice)))
			result.Leaves = append(result.Leaves, ledger.Leaf{Leaf: outcome(mine, 1, wire.Status_STATUS_REJECTED), Bytes: large})
		}
		result.Tree = merkle.New(make([][32]byte, calls))
		var last *connect.BidiStreamForClient[wire.SubmitRequest, wire.Update]
		for range sessions {
			last = c.Session(t.Context())
			_ = last.Send(batch) // Receive reports any failure.
			<-b.offered
		}
		server.Publish(result, &wire.Certificate{})
		for shown := 0; shown < calls; {
			update, err := last.Receive()
			if err != nil {
				return
			}
			shown += len(update.Excerpts)
		}
		t.Errorf("%d MiB were kept for one member", sessions*calls)
	})
}

func TestAnInspectionWaitsForOneOfEachMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, b := newServer()
		b.inspected = make(chan struct{})
		inspect := func(signer string, key crypto.Signer) {
			must(server.Inspect(t.Context(), connect.NewRequest(&wire.InspectRequest{Permit: permitFor("Inspect", signer, key)})))
		}
		const flood = 20
		var hers, his sync.WaitGroup
		for range flood {
			hers.Go(func() { inspect("alice", alice) })
		}
		synctest.Wait()
		his.Go(func() { inspect("bob", bob) })
		synctest.Wait()
		<-b.inspected
		<-b.inspected
		his.Wait()
		for range flood - 1 {
			<-b.inspected
		}
		hers.Wait()
	})
}

func TestAnExportThatNobodyReadsEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, b := newServer()
		permit := permitFor("Export", "seat", committee.Keys[1].Node)
		must(servePipes(t, server)().Export(t.Context(), connect.NewRequest(&wire.ExportRequest{Permit: permit})))
		select {
		case <-b.exported:
		case <-time.After(time.Hour):
			t.Error("the export still holds the store")
		}
	})
}

func TestAnOversizedRequestIsNotReadToItsEnd(t *testing.T) {
	server, _ := newServer()
	url := fmt.Sprintf("https://%s%s", serve(t, server), wireconnect.ValidatorServiceSubmitProcedure)
	body := &io.LimitedReader{R: rand.Reader, N: 64 * limits.APIRequestBytes}
	reply, err := pinned(t, 0).Post(url, "application/proto", body)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if text := string(must(io.ReadAll(reply.Body))); !strings.Contains(text, "request body too large") {
		t.Errorf("got %s", text)
	}
}
