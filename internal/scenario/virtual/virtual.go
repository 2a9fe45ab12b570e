// Package virtual runs a workload on whole validators in virtual time. It counts message delays and waits exactly, and needs no
// cores to spare. A machine's work takes a fixed time, however much is in a block.
package virtual

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/scenario/figures"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/inmemory"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/agenda"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/fleet"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Options say where and how a workload is run.
type Options struct {
	Layout *geography.Layout
	// Silent, if it is set, is a site that falls silent before the workload begins.
	Silent string
	// StepDown has the ledgers whose leaders are told to step down, half way through the workload.
	StepDown []string
	// Narrow, if it is set, is a time in which the machines' uplinks are slow. Clients then give up calls that are kept waiting.
	Narrow *Narrow
	// Idle is how long the ledgers run before the workload begins.
	Idle time.Duration
	// Unit is how long a machine takes to notice something. Executing a block takes six units, and a sync ten.
	Unit time.Duration
	// Format is the ledgers', if not the newest.
	Format uint32
	Story  io.Writer
}

// Narrow says when in a workload each machine, which has one seat of every ledger, can send only so many Mbit/s.
type Narrow struct {
	From, Lasts time.Duration
	Mbit        int
}

// Report has a run's figures, with a deal's latency counted up to three moments.
type Report struct {
	// Saved is the decision, Applied the last participant's word, and Stated the root's own word that all have applied.
	Saved, Applied, Stated *figures.Figures
	// Leaders says who led each ledger in the end.
	Leaders []string
	// Tally counts the changes of leader, the complaints and much else.
	Tally map[string]int
	// BlocksPerS is the mean over the ledgers.
	BlocksPerS float64
}

// call is what a client beside the root's leader knows of one line.
type call struct {
	*workload.Line
	attempt                      uint32
	outcome                      string
	savedMs, appliedMs, statedMs float64
	awaited                      int
}

type wait struct {
	*call
	sequence uint64
}

type stream struct{ root, participant string }

type run struct {
	Options
	agenda.Agenda
	fleet  *fleet.Fleet
	calls  []*call
	open   map[string]*call
	waits  map[stream][]wait
	blocks int
	err    error
}

// Run sends a workload's calls, and applies the faults that the fleet has a model of. It leaves out reads.
func Run(w *workload.Workload, options Options) (*Report, error) {
	const drainTime = time.Minute
	r := &run{Options: options, open: map[string]*call{}, waits: map[stream][]wait{}}
	if err := r.start(w); err != nil {
		return nil, err
	}
	defer r.fleet.Close()
	end := r.Idle + workload.Milliseconds(w.EndMs)
	if r.Silent != "" {
		r.After(min(r.Idle, time.Second), func() { r.fleet.Outage(r.Silent, end+drainTime) })
	}
	if n := r.Narrow; n != nil {
		r.After(r.Idle+n.From, func() { r.fleet.Narrow(n.Mbit, n.Lasts) })
		r.fleet.GivesUp = func(id string) {
			if c := r.open[id]; c != nil {
				r.end(c, history.Refused)
			}
		}
	}
	for _, name := range r.StepDown {
		r.After((r.Idle+end)/2, func() { r.fleet.StepDown(name) })
	}
	for line, err := range w.Lines {
		if err != nil {
			return nil, err
		}
		r.schedule(w, line)
	}
	for r.err == nil && (r.Now() <= end || len(r.open) > 0) {
		if r.Now() > end+drainTime {
			return nil, fmt.Errorf("%d calls have not ended: %v", len(r.open), r.fleet)
		}
		r.Next()()
	}
	return r.report(w), r.err
}

func (r *run) start(w *workload.Workload) error {
	consortium := inmemory.ConfigOf(w.Genesis)
	for i := range consortium.Ledgers {
		consortium.Ledgers[i].Format = r.Format
	}
	ledgers, err := testbed.New(consortium)
	if err != nil {
		return err
	}
	copies := map[string]*ledger.Ledger{}
	config := fleet.Config{
		Rand: rand.New(rand.NewPCG(*cmp.Or(w.Seed, new(uint64)), 0)), Agenda: &r.Agenda, Keys: fleet.Cheap(),
		Detours: true, Layout: r.Layout, Unit: r.Unit, Client: r, Tally: map[string]int{}, Story: r.Story,
		Execute: func(name string, _ []byte, block *ledger.Block) *ledger.Result {
			if r.Now() > r.Idle {
				r.blocks++
			}
			result, err := copies[name].Execute(block)
			r.err = cmp.Or(r.err, err)
			return result
		},
		Violate: func(rule fleet.Rule, format string, args ...any) {
			r.err = cmp.Or(r.err, fmt.Errorf("at %v, %q is broken: %s", r.Now(), rule, fmt.Sprintf(format, args...)))
		},
	}
	for _, l := range ledgers {
		own := l.Config
		own.Store = maps.Clone(l.Store)
		copies[l.Name], config.Ledgers = l.Ledger, append(config.Ledgers, own)
	}
	r.fleet = fleet.New(config)
	return nil
}

func (r *run) schedule(w *workload.Workload, line *workload.Line) {
	at := r.Idle + workload.Milliseconds(line.AtMs)
	switch {
	case line.Call != "":
		c := &call{Line: line, outcome: history.Unknown}
		r.calls = append(r.calls, c)
		r.After(at, func() { r.send(c) })
	case line.Kind == "", line.Kind == "heal", line.Kind == "recover", line.Kind == "sites" && line.AtMs == 0:
	default:
		r.After(at, func() {
			if !r.fleet.Apply(line.Fault, lasts(w, line)) && w.Trouble != nil {
				r.err = cmp.Or(r.err, fmt.Errorf("virtual time has no model of the fault %s", line.Kind))
			}
		})
	}
}

// lasts returns the time until the line that ends a fault, or else until the workload ends.
func lasts(w *workload.Workload, f *workload.Line) time.Duration {
	for _, later := range w.Faults {
		ends := later.Kind == "recover" && later.Ledger == f.Ledger && (later.Validator == "" || later.Validator == f.Validator)
		if fault.Kinds[f.Kind].Network {
			ends = later.Kind == "heal"
		}
		if ends && later.AtMs > f.AtMs {
			return workload.Milliseconds(later.AtMs - f.AtMs)
		}
	}
	return workload.Milliseconds(w.EndMs - f.AtMs)
}

func (r *run) nowMs() float64 { return float64((r.Now() - r.Idle).Microseconds()) / 1000 }

func (r *run) send(c *call) {
	const lifeMs = 240_000
	c.attempt++
	r.open[c.ID] = c
	signed := testbed.SignCall(&wire.Call{
		Method: c.Call, Args: c.Args, Signers: c.Signers, Id: c.ID, ExpiresMs: testbed.StartMs + r.Now().Milliseconds() + lifeMs,
	}, c.attempt)
	r.fleet.Submit(workload.LedgerOf(c.Call), &wire.Payload{Calls: [][]byte{signed}})
}

// Published implements fleet.Client.
func (r *run) Published(root string, result *ledger.Result) {
	var awaited *wire.Awaited
	for _, leaf := range result.Leaves {
		awaited = cmp.Or(leaf.GetAwaited(), awaited)
	}
	for i, leaf := range result.Leaves {
		if c := r.open[leaf.GetApplied().GetId()]; c != nil {
			r.end(c, history.Committed)
		}
		outcome := leaf.GetOutcome()
		c := r.open[outcome.GetId()]
		if c == nil || outcome.Attempt != c.attempt || c.savedMs > 0 {
			continue
		}
		r.decided(c, outcome)
		if awaited == nil {
			continue
		}
		for _, participant := range request.AppendParticipants(nil, awaited, i, outcome) {
			s := stream{root, participant.Ledger}
			r.waits[s] = append(r.waits[s], wait{c, participant.Sequence})
			c.awaited++
		}
	}
}

func (r *run) decided(c *call, outcome *wire.Outcome) {
	const backOff = 50 * time.Millisecond
	switch {
	case outcome.Status == wire.Status_STATUS_COMMITTED && !outcome.Applied:
		c.savedMs = r.nowMs()
	case outcome.Status == wire.Status_STATUS_COMMITTED:
		r.end(c, history.Committed)
	case !contract.Retryable(outcome.GetFault().GetCode()):
		r.end(c, history.Rejected)
	case workload.Milliseconds(r.nowMs()-c.AtMs) < c.Patience():
		r.open[c.ID] = nil // It is still open, but nothing answers it.
		r.After(backOff, func() { r.send(c) })
	default:
		r.end(c, history.Refused)
	}
}

// Overheard implements fleet.Client.
func (r *run) Overheard(root, source string, delivery *wire.Delivery) {
	s, leaf := stream{root, source}, new(wire.Leaf)
	if leaf.UnmarshalVT(delivery.GetHead().GetLeaf()) != nil {
		return
	}
	for ; len(r.waits[s]) > 0 && r.waits[s][0].sequence <= leaf.GetStreamHead().GetApplied(); r.waits[s] = r.waits[s][1:] {
		c := r.waits[s][0].call
		c.awaited--
		if c.awaited == 0 {
			c.appliedMs = cmp.Or(c.appliedMs, r.nowMs())
		}
	}
}

func (r *run) end(c *call, outcome string) {
	c.outcome, c.statedMs = outcome, r.nowMs()
	c.savedMs, c.appliedMs = cmp.Or(c.savedMs, c.statedMs), cmp.Or(c.appliedMs, c.statedMs)
	delete(r.open, c.ID)
}

func (r *run) report(w *workload.Workload) *Report {
	until := func(moment func(*call) float64) *figures.Figures {
		tally := figures.NewTally(w)
		for _, f := range w.Faults {
			tally.Add(history.Pair{Answer: &history.Line{AtMs: f.AtMs, DoneMs: f.AtMs, Fault: f.Fault}})
		}
		for _, c := range r.calls {
			tally.Add(history.Pair{Asked: c.Line, Answer: &history.Line{Outcome: c.outcome, SavedMs: moment(c)}})
		}
		return tally.Figures()
	}
	report := &Report{
		Saved:      until(func(c *call) float64 { return c.savedMs }),
		Applied:    until(func(c *call) float64 { return c.appliedMs }),
		Stated:     until(func(c *call) float64 { return c.statedMs }),
		Tally:      r.fleet.Tally,
		BlocksPerS: float64(r.blocks) / (r.Now() - r.Idle).Seconds() / float64(len(w.Genesis.Ledgers())),
	}
	for _, name := range w.Genesis.Ledgers() {
		seat, site := r.fleet.Leader(name)
		report.Leaders = append(report.Leaders, fmt.Sprintf("%s %d (%s)", name, seat, site))
	}
	return report
}
