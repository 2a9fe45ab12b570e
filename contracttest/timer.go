package contracttest

import (
	"encoding/json"
	"slices"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Now is the time of every ledger. Only [Network.Advance] moves it.
func (n *Network) Now() time.Time { return time.UnixMilli(n.nowMs).UTC() }

// Timer is one that has been set, and has not ended.
type Timer struct {
	// Contract is ledger/contract.
	Contract, Name   string
	At               time.Time
	Method, OnReject string
	Args             json.RawMessage
	Parties          []string
	// Refusal says why it was last refused, if it has been.
	Refusal string
}

// Timers returns those of every ledger, in the order of their contracts and names.
func (n *Network) Timers() (timers []Timer) {
	n.t.Helper()
	for _, l := range n.ledgers {
		for asked, more := (&wire.ListQuery{Prefix: request.TimerPrefix}), true; more; {
			answer := n.answer(&wire.Query{Ledger: l.Name, Signer: Auditor, List: asked})
			for _, t := range answer.Timers.Timers {
				timers = append(timers, Timer{
					Contract: l.Name + "/" + t.Contract, Name: t.Name, At: time.UnixMilli(t.DueMs).UTC(),
					Method: t.Method, OnReject: t.OnReject, Args: t.Args, Parties: t.Parties, Refusal: reason.Text(t.Refusal),
				})
			}
			asked.Cursor, more = answer.Page.Cursor, len(answer.Page.Cursor) > 0
		}
	}
	return timers
}

// Firings returns every attempt so far of the timers that have a name, oldest first.
func (n *Network) Firings(name string) []*Submission { return slices.Clone(n.firings[name]) }

// Fired returns the last of those, and fails the test if there is none.
func (n *Network) Fired(name string) *Submission {
	n.t.Helper()
	all := n.firings[name]
	if len(all) == 0 {
		n.t.Fatalf("contracttest: no timer %s has fired", name)
	}
	return all[len(all)-1]
}

func (n *Network) recordFiring(outcome *wire.Outcome) {
	s := &Submission{ID: outcome.Id, network: n, method: outcome.Method}
	s.decide(outcome)
	n.firings[outcome.Firing.Name] = append(n.firings[outcome.Firing.Name], s)
}

func (w watchedHandler) Check(host contract.Host, args []byte) {
	if checker, ok := w.Handler.(contract.Checker); ok {
		checker.Check(host, args)
	}
}

func (t *tape) scheduler() contract.Scheduler { return t.Host.(contract.Scheduler) }

func (t *tape) Schedule(name string, atMs int64, method string, args []byte, onReject string, parties []string) {
	t.do(func() { t.scheduler().Schedule(name, atMs, method, args, onReject, parties) },
		"schedule %q at %d: %s or else %q with %s, for %q", name, atMs, method, onReject, args, parties)
}

func (t *tape) Unschedule(name string) {
	t.do(func() { t.scheduler().Unschedule(name) }, "unschedule %q", name)
}

func (t *tape) Scheduled(name string) (atMs int64, found bool) {
	type due struct {
		atMs  int64
		found bool
	}
	d := ask(t, func() (d due) { d.atMs, d.found = t.scheduler().Scheduled(name); return d }, "look for timer %q", name)
	return d.atMs, d.found
}

func (t *tape) Firing() (contract.Firing, bool) { return t.scheduler().Firing() }
