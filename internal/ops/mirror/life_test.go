package mirror

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/numbered"
)

// storage is a mirror's tables, or something that stands in for them.
type storage interface {
	beginListing(ledger string)
	takePage(ledger string, page *client.Page)
	// store commits, and returns all the records and balances.
	store(*sifted, *sieve) map[string]int64
	reload() *sieve
}

// inMemory does what the statements do.
type inMemory struct {
	*testing.T
	tables   map[string]int64
	listings map[string]map[string]*int64
	progress []byte
	bundles  map[int64][]byte
	// written counts the bytes of progress and bundles.
	written int
}

func newInMemory(t *testing.T) *inMemory {
	return &inMemory{T: t, tables: map[string]int64{}, listings: map[string]map[string]*int64{}, bundles: map[int64][]byte{}}
}

// valuesOf has nil for what is gone.
func valuesOf(s state) map[string]*int64 {
	values := map[string]*int64{}
	for key, r := range s.records {
		if n, err := strconv.ParseInt(string(r.json), 10, 64); err == nil {
			values[key] = &n
		} else {
			values[key] = nil
		}
	}
	for key, b := range s.balances {
		values[key] = map[bool]*int64{false: &b.Balance}[b.Gone]
	}
	return values
}

func (m *inMemory) beginListing(ledger string) { m.listings[ledger] = map[string]*int64{} }

func (m *inMemory) takePage(ledger string, page *client.Page) {
	values := valuesOf(stateOf(page))
	maps.Copy(values, m.listings[ledger])
	m.listings[ledger] = values
}

func (m *inMemory) apply(values map[string]*int64) {
	for key, value := range values {
		if delete(m.tables, key); value != nil {
			m.tables[key] = *value
		}
	}
}

func (m *inMemory) store(out *sifted, s *sieve) map[string]int64 {
	m.show(out)
	m.save(s)
	return m.tables
}

func (m *inMemory) show(out *sifted) {
	m.apply(valuesOf(out.state))
	for ledger, changes := range out.staged {
		maps.Copy(m.listings[ledger], valuesOf(changes))
	}
	for _, ledger := range out.listed {
		maps.DeleteFunc(m.tables, func(key string, _ int64) bool { return key[:1] == ledger })
		m.apply(m.listings[ledger])
	}
}

func (m *inMemory) save(s *sieve) {
	progress, added, dropped, err := s.pack()
	require.NoError(m, err)
	m.progress, m.written = progress, m.written+len(progress)
	for _, number := range dropped {
		delete(m.bundles, number)
	}
	for _, b := range added {
		m.bundles[b.Number], m.written = b.Content, m.written+len(b.Content)
	}
}

func (m *inMemory) reload() *sieve {
	var rows []packed
	for number, content := range m.bundles {
		rows = append(rows, packed{number, content})
	}
	s, err := unpack(m.progress, rows)
	require.NoError(m, err)
	return s
}

// life is a mirror's steps around its sieve, and what it has shown.
type life struct {
	*testing.T
	*model
	storage
	sieve *sieve
	// rules are each ledger's, and judged are those by which it was last read.
	rules, judged map[string]rules
	// after is the key at which each listing goes on.
	after  map[string]string
	tables map[string]int64
	shown  map[string]bool
	// partlyHidden is set once some funds may have been hidden, and hidden once anything may have been.
	partlyHidden, hidden bool
}

func newLife(t *testing.T, m *model, tables storage) *life {
	c := &life{
		T: t, model: m, storage: tables, sieve: &sieve{Lanes: map[string]*lane{}},
		rules: map[string]rules{}, judged: map[string]rules{}, after: map[string]string{}, shown: map[string]bool{},
	}
	for _, name := range names { // Each ledger is begun at a moment of its own, with commits on their way.
		for range 10 {
			m.block(names[m.IntN(len(names))], 2)
		}
		c.sieve.Lanes[name], m.unread[name] = newLane(), nil
	}
	return c
}

func (c *life) change(name string, to rules) {
	c.rules[name], c.hidden, c.partlyHidden = to, c.hidden || to > 0, c.partlyHidden || to%2 == 1
	c.block(name, 2)
}

// list takes one page of a few keys. Asking for it makes a block.
func (c *life) list(name string) {
	l := c.sieve.Lanes[name]
	if c.sieve.needsListing(l) {
		l.beginListing()
		c.beginListing(name)
		c.after[name] = name
	}
	if l.listing == nil || l.listing.paged {
		return
	}
	c.block(name, 0)
	readable, page := c.readable(c.rules[name]), &client.Page{At: client.Moment{Height: c.heights[name]}}
	maps.DeleteFunc(readable, func(key string, _ int64) bool { return key[:1] != name || key <= c.after[name] })
	keys := slices.Sorted(maps.Keys(readable))
	for _, key := range keys[:min(len(keys), 2+len(keys)/2)] {
		value := client.Value{Key: key, JSON: strconv.AppendInt(nil, readable[key], 10), IsBalance: isFunds(key)}
		page.Values = append(page.Values, value)
		c.after[name] = key
	}
	l.listing.notePage(page.At)
	l.listing.paged = len(page.Values) == len(keys)
	c.takePage(name, page)
}

func (c *life) step(name string, blocks int) {
	blocks = min(blocks, len(c.unread[name]))
	for _, whole := range c.unread[name][:blocks] {
		block := c.rules[name].judge(whole)
		if c.judged[name] != c.rules[name] {
			block.ListAgain, c.judged[name] = client.RulesChanged, c.rules[name]
		}
		c.sieve.add(name, block)
	}
	c.unread[name] = c.unread[name][blocks:]
	c.list(name)
	out := c.sieve.sift()
	c.checkParts(out)
	c.tables = c.store(out, c.sieve)
	c.checkTables()
	if c.IntN(40) == 0 {
		c.sieve = c.reload()
	}
}

func (c *life) checkParts(out *sifted) {
	now, sums := map[string]bool{}, map[string]int64{}
	for _, p := range out.parts {
		require.False(c, c.shown[p.Reference], "deal %s comes in two transactions", p.Reference)
		require.False(c, now[p.Ledger+p.Reference], "deal %s comes twice", p.Reference)
		now[p.Ledger+p.Reference] = true
		for _, posting := range p.Postings {
			sums[p.Reference] += posting.Amount
		}
	}
	for _, p := range out.parts {
		c.shown[p.Reference] = true
		require.True(c, sums[p.Reference] == 0 || c.partlyHidden, "half of deal %s is stored", p.Reference)
	}
}

func (c *life) checkTables() {
	if !c.sieve.Begun {
		require.Empty(c, c.tables)
		return
	}
	var sum, least int64
	for _, name := range names {
		sum, least = sum+c.tables[name+"/funds"], min(least, c.tables[name+"/funds"])
	}
	require.True(c, sum == int64(3*len(names)) && least == 0 || c.partlyHidden, "a deal is half shown, or a balance overdrawn")
	if !c.inTurn || c.hidden {
		return
	}
	entries := map[string]int64{}
	for key := range c.tables {
		if head, found := numbered.HeadOf(key); found && head != key {
			entries[head]++
		}
	}
	for head, count := range entries {
		require.Equal(c, c.tables[head], count, "%s has a gap", head)
	}
}

// settle ends the deals, and then the tables must be what a new mirror would list.
func (c *life) settle() {
	for round := 0; round < 2 || !c.sieve.isLevel(); round++ {
		require.Less(c, round, 200, "the mirror never catches up")
		for _, name := range names {
			c.block(name, 0)
			c.step(name, len(c.unread[name]))
		}
	}
	want := map[string]int64{}
	for _, name := range names {
		require.Empty(c, c.sieve.Lanes[name].Held)
		for key, value := range c.readable(c.rules[name]) {
			if key[:1] == name {
				want[key] = value
			}
		}
	}
	require.Equal(c, want, c.tables)
}

// liveThrough has ledgers go down and come back, and change what the member may see. A third of the seeds hide nothing, and
// another third hide no funds.
func liveThrough(t *testing.T, seed uint64, steps int, tables storage) {
	m := newModel(seed)
	m.inTurn = seed%2 == 0
	c, down := newLife(t, m, tables), ""
	for n := range steps {
		if m.IntN(40) == 0 {
			down = append([]string{"", ""}, names...)[m.IntN(len(names)+2)]
		}
		if name := names[m.IntN(len(names))]; name != down {
			m.block(name, 2)
			if m.IntN(50) == 0 {
				c.change(name, rules(n)*rules(seed%3))
			}
		}
		if name := names[m.IntN(len(names))]; name != down {
			c.step(name, m.IntN(6))
		}
	}
	c.settle()
}

func TestAMirrorEqualsANewOneAfterOutagesUpgradesAndChangesOfRole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			liveThrough(t, seed, 400, newInMemory(t))
		})
	}
}
