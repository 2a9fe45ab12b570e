package mirror

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/wire"
)

var names = []string{"a", "b", "c", "d"}

// model is ledgers whose deals move thin balances, lock records and append to logs, and whose commits arrive late.
type model struct {
	*rand.Rand
	state map[string]int64
	// reserved is what undecided debits have taken from each balance, or 1 for a record that is locked.
	reserved map[string]int64
	heights  map[string]uint64
	// flying has the batches of each stream that have not been consumed, and received counts those that have.
	flying   map[[2]string][][]client.Deal
	received map[[2]string]uint64
	// parts counts those of each deal that the member sees.
	parts  map[string]int
	unread map[string][]*client.ChangedBlock
	nowMs  int64
	// inTurn has roots take turns at each log, and appending has the root of each append that a ledger has yet to apply.
	inTurn    bool
	appending map[string][]string
}

func newModel(seed uint64) *model {
	m := &model{
		Rand: rand.New(rand.NewPCG(seed, 0)), state: map[string]int64{}, reserved: map[string]int64{}, heights: map[string]uint64{},
		flying: map[[2]string][][]client.Deal{}, received: map[[2]string]uint64{}, parts: map[string]int{},
		unread: map[string][]*client.ChangedBlock{}, appending: map[string][]string{},
	}
	for _, name := range names {
		m.state[name+"/funds"] = 3
	}
	return m
}

// decide returns a deal's parts, or nil if it is refused. The member sees the root's only if that is one of the two that trade.
func (m *model) decide(root string) map[string]client.Deal {
	order := m.Perm(len(names))
	payer, payee := names[order[0]], names[order[1]]
	if m.state[payer+"/funds"] == m.reserved[payer+"/funds"] {
		return nil
	}
	m.reserved[payer+"/funds"]++
	reference, parts := fmt.Sprintf("%012x%020d", m.nowMs, len(m.parts)), map[string]client.Deal{}
	m.parts[reference] = 2
	for n, name := range []string{payer, payee} {
		deal := client.Deal{Root: root, Reference: reference}
		deal.Postings = []client.BalanceChange{{Key: name + "/funds", Amount: int64(2*n - 1)}}
		if key := fmt.Sprint(name, "/record", m.IntN(3)); m.reserved[key] == 0 && m.IntN(2) == 0 {
			deal.Records, m.reserved[key] = append(deal.Records, client.RecordChange{Key: key}), 1
		}
		if m.takeTurn(root, name) {
			deal.Records = append(deal.Records, client.RecordChange{Key: numbered.Head(name + "/log"), LogHead: true})
		}
		if name == root && m.IntN(2) == 0 {
			deal.Ledgers = []string{names[order[1-n]]}
		}
		parts[name] = deal
	}
	return parts
}

func (m *model) apply(deal client.Deal, block *client.ChangedBlock) {
	posting := &deal.Postings[0]
	m.state[posting.Key] += posting.Amount
	m.reserved[posting.Key] += min(posting.Amount, 0)
	posting.Balance = m.state[posting.Key]
	for i, r := range deal.Records {
		m.state[r.Key]++
		m.reserved[r.Key], deal.Records[i].JSON = 0, fmt.Append(nil, m.state[r.Key])
		if ledger := r.Key[:1]; r.LogHead {
			m.appending[ledger] = m.appending[ledger][1:]
		}
		if entry := numbered.Entry(r.Key, m.state[r.Key]); r.LogHead && m.inTurn {
			m.state[entry], deal.Records = 1, append(deal.Records, client.RecordChange{Key: entry, JSON: []byte("1")})
		}
	}
	block.Deals = append(block.Deals, deal)
}

func (m *model) block(name string, deals int) {
	m.heights[name]++
	m.nowMs++
	height := m.heights[name]
	at := client.Moment{Height: height, Time: time.UnixMilli(m.nowMs), Cursor: client.Cursor{Height: height}}
	block := &client.ChangedBlock{At: at, CaughtUp: true, LogsInTurn: m.inTurn}
	for _, root := range names {
		in := [2]string{root, name}
		for len(m.flying[in]) > 0 && (deals == 0 || m.IntN(4) > 0) {
			m.received[in]++
			for _, deal := range m.flying[in][0] {
				deal.Batch = m.received[in]
				m.apply(deal, block)
			}
			m.flying[in] = m.flying[in][1:]
		}
	}
	batches := map[string][]client.Deal{}
	for range m.IntN(deals + 1) {
		for to, deal := range m.decide(name) {
			batches[to] = append(batches[to], deal)
		}
	}
	for _, deal := range batches[name] {
		m.apply(deal, block)
	}
	for _, peer := range names {
		if out := [2]string{name, peer}; peer != name {
			if deals > 0 {
				m.flying[out] = append(m.flying[out], batches[peer])
			}
			sent := m.received[out] + uint64(len(m.flying[out]))
			block.Streams = append(block.Streams, &wire.StreamCount{
				Ledger: peer, Sent: sent, Received: m.received[[2]string{peer, name}], Commits: sent * uint64(min(len(batches[peer]), 1)),
			})
		}
	}
	m.unread[name] = append(m.unread[name], block)
}

// rules say what the member sees. Under the first it sees everything, and under every even one all the funds.
type rules int

func (r rules) allow(question ...any) bool {
	return r == 0 || crc32.ChecksumIEEE(fmt.Appendln(nil, r, question))%3 > 0
}

func (r rules) read(key string, value int64) bool {
	return r%2 == 0 && isFunds(key) || r.allow(key, value/4)
}

func (r rules) showStatement(key string) bool { return r%2 == 0 || r.allow(key) }

func isFunds(key string) bool { return strings.HasSuffix(key, "/funds") }

// judge returns a block as a validator shows it.
func (r rules) judge(whole *client.ChangedBlock) *client.ChangedBlock {
	block := *whole
	block.Deals = nil
	for _, deal := range whole.Deals {
		posting, records := deal.Postings[0], deal.Records
		posting.Gone = !r.read(posting.Key, posting.Balance)
		deal.Postings, deal.Records = nil, nil
		if r.showStatement(posting.Key) {
			deal.Postings = []client.BalanceChange{posting}
		} else {
			block.Balances = []client.BalanceChange{{Key: posting.Key, Balance: posting.Balance, Gone: posting.Gone}}
		}
		for _, change := range records {
			if value, _ := strconv.ParseInt(string(change.JSON), 10, 64); r.read(change.Key, value) {
				deal.Records = append(deal.Records, change)
			} else if r.read(change.Key, value-1) {
				deal.Records = append(deal.Records, client.RecordChange{Key: change.Key, LogHead: change.LogHead})
			}
		}
		if len(deal.Postings)+len(deal.Records) > 0 {
			block.Deals = append(block.Deals, deal)
		}
	}
	return &block
}

// readable returns the state as a listing has it.
func (m *model) readable(r rules) map[string]int64 {
	all := map[string]int64{}
	for key, value := range m.state {
		if r.read(key, value) {
			all[key] = value
		}
	}
	return all
}

// takeTurn reports whether a root may append to a ledger's log, and then reserves that.
func (m *model) takeTurn(root, ledger string) bool {
	if m.inTurn && slices.ContainsFunc(m.appending[ledger], func(other string) bool { return other != root }) {
		return false
	}
	m.appending[ledger] = append(m.appending[ledger], root)
	return true
}
