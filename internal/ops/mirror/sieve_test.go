package mirror

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"harbourline.example/calltree/client"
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
}

func newModel(seed uint64) *model {
	m := &model{
		Rand: rand.New(rand.NewPCG(seed, 0)), state: map[string]int64{}, reserved: map[string]int64{}, heights: map[string]uint64{},
		flying: map[[2]string][][]client.Deal{}, received: map[[2]string]uint64{}, parts: map[string]int{},
		unread: map[string][]*client.ChangedBlock{},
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
	reference, parts := strconv.Itoa(len(m.parts)), map[string]client.Deal{}
	m.parts[reference] = 2
	for n, name := range []string{payer, payee} {
		deal := client.Deal{Root: root, Reference: reference}
		deal.Postings = []client.BalanceChange{{Key: name + "/funds", Amount: int64(2*n - 1)}}
		if key := fmt.Sprint(name, "/record", m.IntN(3)); m.reserved[key] == 0 && m.IntN(2) == 0 {
			deal.Records, m.reserved[key] = append(deal.Records, client.RecordChange{Key: key}), 1
		}
		deal.Records = append(deal.Records, client.RecordChange{Key: name + "/log", LogHead: true})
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
	}
	block.Deals = append(block.Deals, deal)
}

func (m *model) block(name string, deals int) {
	m.heights[name]++
	height := m.heights[name]
	at := client.Moment{Height: height, Time: time.UnixMilli(0), Cursor: client.Cursor{Height: height}}
	block := &client.ChangedBlock{At: at, CaughtUp: true}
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

// copyOf is the tables, and the mirror's steps around its sieve.
type copyOf struct {
	*testing.T
	*model
	sieve   *sieve
	tables  map[string]int64
	shown   map[string]bool
	commits int
}

func (c *copyOf) step(name string, blocks int) {
	blocks = min(blocks, len(c.unread[name]))
	for _, block := range c.unread[name][:blocks] {
		c.sieve.add(name, block)
	}
	c.unread[name] = c.unread[name][blocks:]
	for _, name := range names {
		if !c.sieve.Lanes[name].caughtUp && !c.sieve.Begun {
			return
		}
	}
	c.sieve.Begun = true
	if l := c.sieve.Lanes[name]; !l.Listed {
		for key, value := range c.state {
			if key[:1] == name {
				c.tables[key] = value
			}
		}
		l.Listed = true
		l.aim(c.heights[name])
	}
	out := c.sieve.sift()
	for key, r := range out.records {
		c.tables[key], _ = strconv.ParseInt(string(r.json), 10, 64)
	}
	for key, b := range out.balances {
		c.tables[key] = b.Balance
	}
	sums := map[string]int64{}
	for _, p := range out.parts {
		if c.shown[p.Ledger+p.Reference] {
			c.Fatalf("deal %s comes twice", p.Reference)
		}
		c.shown[p.Ledger+p.Reference] = true
		sums[p.Reference] += p.Postings[0].Amount
	}
	for reference, sum := range sums {
		if sum != 0 {
			c.Fatalf("half of deal %s is stored", reference)
		}
	}
	if c.sieve.whole() {
		c.commit()
	}
}

func (c *copyOf) commit() {
	c.commits++
	var sum, least int64
	for _, name := range names {
		sum, least = sum+c.tables[name+"/funds"], min(least, c.tables[name+"/funds"])
	}
	if sum != int64(3*len(names)) || least < 0 {
		c.Fatalf("a deal is half shown, or a balance overdrawn: %v", c.tables)
	}
	if c.IntN(10) == 0 {
		var saved bytes.Buffer
		restarted := new(sieve)
		if gob.NewEncoder(&saved).Encode(c.sieve) != nil || gob.NewDecoder(&saved).Decode(restarted) != nil {
			c.Fatal("the sieve cannot be saved")
		}
		c.sieve = restarted
	}
}

func TestNoTransactionShowsHalfADeal(t *testing.T) {
	t.Parallel()
	const steps = 1000
	for seed := range uint64(100) {
		m := newModel(seed)
		c := &copyOf{T: t, model: m, sieve: &sieve{Lanes: map[string]*lane{}}, tables: map[string]int64{}, shown: map[string]bool{}}
		for _, name := range names { // Each ledger is begun at a moment of its own, with commits on their way.
			for range 10 {
				m.block(names[m.IntN(len(names))], 2)
			}
			c.sieve.Lanes[name], m.unread[name] = newLane(), nil
		}
		for range steps {
			name := names[m.IntN(len(names))]
			m.block(name, 2)
			if m.IntN(300) == 0 {
				m.unread[name][len(m.unread[name])-1].ListAgain = client.RulesChanged
			}
			c.step(names[m.IntN(len(names))], m.IntN(6))
		}
		if c.commits < steps/10 || len(c.shown) < len(m.parts) {
			t.Fatalf("seed %d: under load, %d transactions showed %d parts of %d deals", seed, c.commits, len(c.shown), len(m.parts))
		}
		for _, name := range append(names, names...) {
			m.block(name, 0)
			c.step(name, steps)
		}
		if !c.sieve.whole() || !maps.Equal(c.tables, m.state) {
			t.Fatalf("seed %d: the tables have %v\nand the ledgers %v", seed, c.tables, m.state)
		}
	}
}

func TestALedgerThatIsDownHoldsBackOnlyWhatWaitsForIt(t *testing.T) {
	t.Parallel()
	s := &sieve{Lanes: map[string]*lane{"a": {Listed: true}, "down": {Listed: true}}}
	add := func(name string, count *wire.StreamCount, deals ...client.Deal) int {
		height := s.Lanes[name].Cursor.Height + 1
		at := client.Moment{Height: height, Cursor: client.Cursor{Height: height}}
		s.add(name, &client.ChangedBlock{At: at, Deals: deals, Streams: []*wire.StreamCount{count}})
		return len(s.sift().parts)
	}
	writes := func(reference, key string, local bool) client.Deal {
		return client.Deal{Root: "a", Reference: reference, Local: local, Records: []client.RecordChange{{Key: key}}}
	}
	first := &wire.StreamCount{Ledger: "down", Sent: 1, Commits: 1}
	if n := add("a", first, writes("x", "hot", false), writes("y", "cold", true)); n != 1 {
		t.Fatalf("%d deals came through", n)
	}
	var dependents []client.Deal
	for n := range mostHeld {
		dependents = append(dependents, writes(strconv.Itoa(n), "hot", true))
	}
	if n := add("a", &wire.StreamCount{Ledger: "down", Sent: 2}, dependents...); n != 0 || s.wants("a") || !s.wants("down") {
		t.Fatalf("%d deals came through; it wants more of the root: %t", n, s.wants("a"))
	}
	if n := add("down", &wire.StreamCount{Ledger: "a", Received: 1}); n != mostHeld+1 || !s.wants("a") {
		t.Fatalf("%d deals came through", n)
	}
}
