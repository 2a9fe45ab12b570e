package api_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/keyindex"
	"harbourline.example/calltree/wire"
)

// tender returns, emits and rejects nothing that is hidden. It lacks only a read rule.
const tender = `
def bid(ctx, lot, price, padding):
    ctx.put("bid/%s/%s" % (ctx.submitter, lot), {"owner": ctx.submitter, "price": price, "padding": "x" * padding})
    ctx.open("funds/" + ctx.submitter)
    ctx.credit("funds/" + ctx.submitter, price)
    ctx.emit("bid", {"price": price})

def give(ctx, lot, to):
    ctx.put("bid/alice/" + lot, {"owner": to})

def charge(ctx, amount):
    if ctx.peek("funds/alice") < amount:
        ctx.call("cash/tender.quote", {})
    ctx.debit("funds/alice", amount)

def quote(ctx):
    pass

method(bid, takes = {"lot": str, "price": int, "padding": int}, any_member = True)
method(give, takes = {"lot": str, "to": str}, any_member = True)
method(charge, takes = {"amount": int}, any_member = True)
method(quote, called_by = ["cash/tender"])
`

const (
	byKey    = "def may_read(member, key):\n    return key.split('/')[1] == member\n"
	byRecord = "def may_read(member, key, record):\n    return type(record) == 'dict' and record['owner'] == member\n"
)

// market is a real ledger behind a server.
type market struct {
	api.Backend
	t      *testing.T
	ledger *testbed.Ledger
	past   *archive.Archive
	index  *keyindex.Index
	server *api.Server
}

func (m *market) Health() *wire.HealthResponse { return &wire.HealthResponse{Ready: true} }
func (m *market) View() *ledger.View           { return m.ledger.View() }
func (m *market) Archive() *archive.Archive    { return m.past }

func newMarket(t *testing.T, rule string) *market {
	contracts := []contract.Definition{{Name: "tender", Version: 1, Program: must(script.Compile("tender", tender+rule))}}
	config := testbed.Config{Members: []string{"alice", "bob"}}
	config.Ledgers = []testbed.LedgerConfig{{Name: "cash", Contracts: contracts}}
	m := &market{t: t, ledger: must(testbed.New(config))[0], past: must(archive.Open(t.TempDir(), 0, 0))}
	t.Cleanup(func() { _ = m.past.Close() })
	m.index = &keyindex.Index{Dir: t.TempDir()}
	m.server = api.New(api.Config{
		Consortium: testbed.Consortium, Ledger: "cash", Verifier: testbed.Verifier{}, Backend: m, Keys: m.index,
		Stored: func(key string) (hold.Value, error) { return m.ledger.Store.Get(key), nil },
	})
	return m
}

func (m *market) block(payload *wire.Payload) []ledger.Leaf {
	payload.Readings = m.ledger.Readings(testbed.StartMs + int64(m.View().Height))
	result := must(m.ledger.Execute(payload))
	require.NoError(m.t, m.past.Append(archive.Block(result, &wire.Certificate{Header: testbed.Encode(result.Header)})))
	return result.Leaves
}

func (m *market) call(signer, method, args string, dryRun bool) *wire.Outcome {
	call := &wire.Call{
		Method: "cash/tender." + method, Args: []byte(args), Signers: []string{signer}, DryRun: dryRun,
		Id: fmt.Sprint("call-", m.View().Height), ExpiresMs: testbed.StartMs + 60_000,
	}
	for _, leaf := range m.block(&wire.Payload{Calls: [][]byte{m.ledger.SignCall(call, 1)}}) {
		if outcome := leaf.GetOutcome(); outcome != nil {
			require.True(m.t, dryRun || outcome.Status == wire.Status_STATUS_COMMITTED, outcome)
			return outcome
		}
	}
	panic("the call has no outcome")
}

func (m *market) bid(signer, lot string, price, padding int) {
	m.call(signer, "bid", fmt.Sprintf(`{"lot":%q,"price":%d,"padding":%d}`, lot, price, padding), false)
}

// age adds empty blocks until the index covers all the others.
func (m *market) age() {
	for range keyindex.Stretch + 2 {
		m.block(new(wire.Payload))
	}
	require.NoError(m.t, m.index.Extend(m.t.Context(), m.View().CutDigest, m.past))
}

func bobsPermit(method string) *wire.SignedPermit {
	return must(request.SignPermit(&wire.Permit{
		Version: 1, Consortium: testbed.Consortium, Ledger: "cash", Signer: "bob", Method: method,
		ExpiresMs: time.Now().Add(limits.PermitLife / 2).UnixMilli(),
	}, testbed.KeyOf("bob")))
}

func (m *market) changes(asked *wire.ChangesRequest) *wire.ChangesResponse {
	asked.Permit = bobsPermit("Changes")
	return must(m.server.Changes(m.t.Context(), connect.NewRequest(asked))).Msg
}

func (m *market) page(asked *wire.ChangesRequest) *wire.ChangePage {
	page := new(wire.ChangePage)
	must(0, page.UnmarshalVT(m.changes(asked).Page))
	return page
}

// bobsAnswers asks through every interface. It leaves out blocks' hashes, and the random references that are drawn from those.
func (m *market) bobsAnswers() (answers []string) {
	note := func(message proto.Message) { answers = append(answers, prototext.Format(message)) }
	keys := []string{"tender/bid/alice/7", "tender/bid/alice/8", "tender/bid/bob/1", "tender/funds/alice"}
	for _, query := range []*wire.Query{
		{Keys: keys}, {Head: "tender/funds/alice"}, {List: &wire.ListQuery{Prefix: "tender/"}},
		{List: &wire.ListQuery{Prefix: keys[0]}}, {Calls: []*wire.CallRef{{Submitter: "alice", Id: "call-0"}}},
	} {
		query.Ledger, query.Signer, query.ExpiresMs, query.Nonce = "cash", "bob", testbed.StartMs+60_000, make([]byte, 16)
		note(m.block(&wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}})[0].GetAnswer())
		require.NotEmpty(m.t, answers[len(answers)-1])
	}
	for _, amount := range []int{1, 500, 5000} {
		note(m.call("bob", "charge", fmt.Sprintf(`{"amount":%d}`, amount), true))
	}
	for _, key := range append(keys, "") {
		for _, streams := range []bool{false, true} {
			page := m.page(&wire.ChangesRequest{From: &wire.Position{Height: 1}, Key: key, Streams: streams})
			for _, block := range page.Blocks {
				block.Mark = nil
				for _, deal := range block.Deals {
					deal.Reference = nil
				}
			}
			note(page)
		}
	}
	asked := &wire.HistoryRequest{Permit: bobsPermit("History"), From: &wire.Position{Height: 1}, AsParty: true}
	history := must(m.server.History(m.t.Context(), connect.NewRequest(asked))).Msg
	require.NotEmpty(m.t, history.Excerpts)
	for _, excerpt := range history.Excerpts {
		for _, proof := range excerpt.Proofs {
			note(&wire.Proof{Leaf: proof.Leaf, Index: proof.Index})
		}
	}
	return answers
}

func TestStatesThatDifferOnlyInHiddenDataGiveAMemberTheSameAnswers(t *testing.T) {
	for _, rule := range []string{byKey, byRecord} {
		answersAfter := func(lot string, price int) []string {
			m := newMarket(t, rule)
			m.bid("alice", "9", price, 0)
			m.bid("bob", "1", 5, 0)
			m.bid("alice", lot, price, 0)
			m.age()
			return m.bobsAnswers()
		}
		require.Equal(t, answersAfter("7", 100), answersAfter("8", 900), rule)
	}
}

func TestNeitherTheEndOfAPageNorItsDigestShowsAHiddenRecord(t *testing.T) {
	for _, rule := range []string{byKey, byRecord} {
		m := newMarket(t, rule)
		for price := range 400 {
			m.bid("alice", "7", price, 60_000)
		}
		m.age()
		for _, until := range []*wire.Position{nil, {Height: 2}, {Height: 2, Index: 1}, {Height: 600, Index: request.EndOfBlock}} {
			ask := func(key string) string {
				return prototext.Format(m.changes(&wire.ChangesRequest{From: &wire.Position{Height: 1}, Key: key, DigestUntil: until}))
			}
			require.Equal(t, ask("tender/bid/alice/8"), ask("tender/bid/alice/7"), "%suntil %v", rule, until)
		}
	}
}

func TestTheIndexServesWhoeverMayReadARecordNowAndAFormerReaderStillSeesItsVersions(t *testing.T) {
	m := newMarket(t, byRecord)
	for price := range 400 {
		m.bid("alice", "7", price, 60_000)
	}
	m.call("alice", "give", `{"lot":"8","to":"bob"}`, false)
	m.age()
	follow := func() (pages, versions int) {
		for next := (&wire.Position{Height: 1}); next.Height < m.View().Height; pages++ {
			page := m.page(&wire.ChangesRequest{From: next, Key: "tender/bid/alice/8"})
			next = page.Next
			for _, block := range page.Blocks {
				versions += len(block.Deals)
			}
		}
		return pages, versions
	}
	pages, versions := follow()
	require.Equal(t, []int{1, 1}, []int{pages, versions})
	m.call("alice", "give", `{"lot":"8","to":"alice"}`, false)
	pages, versions = follow()
	require.Equal(t, []int{2, 2}, []int{pages, versions})
}
