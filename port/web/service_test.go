package web_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
)

// bank is a service that keeps the rules, but for one flaw.
type bank struct {
	flaw, place string
	mu          sync.Mutex
	// These are by account.
	balance, outgoing, incoming map[string]int
	records                     map[string]*record
	results                     int
	// overlap pairs two requests that have both let go of the lock.
	overlap chan struct{}
}

type payment struct {
	From, To, Attempt string
	Amount            int
}

type record struct {
	ID     string `json:"id"`
	State  string `json:"state"`
	Result int    `json:"result,omitzero"`
	terms  payment
	since  time.Time
}

func newBank(flaw string) *bank {
	return &bank{
		flaw: flaw, place: "01",
		balance: map[string]int{"a": 100, "b": 0}, outgoing: map[string]int{}, incoming: map[string]int{},
		records: map[string]*record{}, overlap: make(chan struct{}),
	}
}

func (b *bank) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var order struct {
		ID, Place string
		Terms     payment
	}
	_ = json.NewDecoder(request.Body).Decode(&order) // Bad terms leave the amount at zero.
	b.mu.Lock()
	defer b.mu.Unlock()
	var reply any
	if order.ID != "" && order.Place != b.place && b.flaw != "the place is not checked" {
		w.WriteHeader(http.StatusConflict)
		return
	}
	switch request.URL.Path {
	case "/port/place":
		reply = map[string]string{"place": b.place}
	case "/port/try":
		reply = b.try(order.ID, order.Terms)
	case "/port/confirm":
		reply = b.end(order.ID, order.Terms, "confirmed")
	case "/port/cancel":
		reply = b.end(order.ID, order.Terms, "cancelled")
	case "/port/holds":
		reply = map[string]any{"holds": b.list(request.FormValue("after"))}
	}
	_ = json.NewEncoder(w).Encode(reply)
}

func (b *bank) try(id string, p payment) *record {
	b.age()
	r := b.records[id]
	switch {
	case r == nil, b.flaw == "a busy try is judged again" && r.State == "busy":
	case b.flaw == "a repeated try holds again" && r.State == "held":
		b.outgoing[p.From] += p.Amount
		return r
	case b.flaw == "a repeated try gets a new result":
		r.Result++
		return r
	default:
		return r
	}
	r = &record{ID: id, State: b.judge(p), terms: p, since: time.Now()}
	if r.State == "held" {
		b.letGo("tries take no lock")
		b.results++
		r.Result = b.results
		b.outgoing[p.From] += p.Amount
		b.incoming[p.To] += p.Amount
	}
	b.records[id] = r
	return r
}

func (b *bank) judge(p payment) string {
	most, least := b.balance[p.From]+b.incoming[p.From], b.balance[p.From]-b.outgoing[p.From]
	for _, r := range b.records {
		own := r.State == "held" && r.terms.Attempt == p.Attempt
		if own && r.terms.From == p.From && b.flaw != "its own debits make a try busy" {
			most -= r.terms.Amount
		}
		if own && r.terms.To == p.From && b.flaw != "its own credits make a try busy" {
			most -= r.terms.Amount
		}
	}
	switch b.flaw {
	case "a try takes nothing":
		least = b.balance[p.From]
	case "the payee can spend early":
		least += b.incoming[p.From]
	case "debits in doubt reject":
		most -= b.outgoing[p.From]
	case "credits in doubt reject":
		most = b.balance[p.From]
	case "nothing is rejected":
		most = p.Amount
	}
	switch {
	case p.Amount < 1 && b.flaw != "terms are not checked", most < p.Amount:
		return "rejected"
	case least < p.Amount:
		return "busy"
	}
	return "held"
}

func (b *bank) end(id string, p payment, state string) *record {
	r := b.records[id]
	switch {
	case r == nil && state == "confirmed" && b.flaw != "a confirm needs no hold":
		return &record{State: "unknown"}
	case r == nil:
		r = &record{ID: id, State: state, since: time.Now()}
		if b.flaw != "an early cancel is forgotten" {
			b.records[id] = r
		}
	case r.State == "held":
		b.letGo("endings take no lock")
		b.release(r, state)
	case r.State == state && b.flaw == "an ending is done again when "+state:
		b.release(&record{terms: p}, state)
	case b.flaw == "the last ending wins":
		r.State = state
	}
	return r
}

func (b *bank) release(r *record, state string) {
	p := r.terms
	r.State = state
	if b.flaw == "a cancel frees nothing" {
		return
	}
	b.outgoing[p.From] -= p.Amount
	b.incoming[p.To] -= p.Amount
	if state == "confirmed" && b.flaw != "a confirm takes nothing" {
		b.balance[p.From] -= p.Amount
	}
	if state == "confirmed" && b.flaw != "a confirm brings nothing" {
		b.balance[p.To] += p.Amount
	}
}

// letGo lets another request in between a check and its change.
func (b *bank) letGo(flaw string) {
	if b.flaw != flaw {
		return
	}
	b.mu.Unlock()
	defer b.mu.Lock()
	select {
	case b.overlap <- struct{}{}:
	case <-b.overlap:
	case <-time.After(50 * time.Millisecond):
	}
}

const lifetime = 10 * time.Second

func (b *bank) age() {
	for id, r := range b.records {
		switch {
		case time.Since(r.since) < lifetime:
		case b.flaw == "holds time out" && r.State == "held":
			b.release(r, "cancelled")
		case b.flaw == "old ids are forgotten" && r.State != "held":
			delete(b.records, id)
		}
	}
}

func (b *bank) list(after string) []*record {
	page := []*record{}
	for _, id := range slices.Sorted(maps.Keys(b.records)) {
		if r := b.records[id]; id > after && len(page) < 50 && (b.flaw != "only holds are listed" || r.State == "held") {
			page = append(page, r)
		}
	}
	return page
}
