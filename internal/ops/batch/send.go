package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// CodeNotSent is the code of a line that a run did not reach. An earlier run may have.
const CodeNotSent = "not_sent"

// Client is what a run needs of a client.Client.
type Client interface {
	view.Recaller
	Go(client.Call, client.Callbacks)
	Statuses(ctx context.Context, signer client.Signer, ledger, submitter string, ids ...string) ([]*client.Outcome, error)
	Booked(context.Context, client.Signer, *client.Outcome) error
	Trust() *receipt.Trust
}

// Sender sends the lines of one file.
type Sender struct {
	Client Client
	// Keys has every signer of every line.
	Keys map[string]client.Signer
	// Terms has what all the calls share, such as their patience.
	Terms client.Call
	// OnlyOutcomes asks what has become of each line, and sends none.
	OnlyOutcomes bool
	// Parallel is how many calls may be under way at once.
	Parallel int
	// Silence is how long to go on while no call commits or is rejected. Zero is for ever.
	Silence time.Duration
	// Booked has each commit wait until its outside systems have booked it too.
	Booked bool
	// Progress, if it is set, is called each second while Send runs. An error stops the run.
	Progress func() error

	// foresees is set in a run that pays nothing, and must still give the outcomes of lines whose ids have been used.
	foresees bool
	// began has a recent header of each root, if those have been asked for already.
	began map[string]*wire.Header
}

// Result is what became of a line.
type Result struct {
	*Line
	// Err is nil only for a commit that stands on every ledger, or a dry run that would commit.
	Outcome *client.Outcome
	Err     error
	// Unapplied is why a commit is not known to have been applied everywhere.
	Unapplied error
	// Unbooked is why it is not known to be booked, if the sender waits for that.
	Unbooked error
	// Repeat is set if the call had been decided before this run began.
	Repeat bool
}

// applyWait is how long a line that has committed keeps its place among those under way. A ledger that has gone never applies
// it, and must not hold up the lines that do not need that ledger. Its holds keep the others in order.
const applyWait = 2 * time.Second

var errSilence = errors.New("no call has got through in the time allowed")

// Send sends the lines, and reports each one's result in their order. If it is cut short, it reports the rest as not known.
// It fails if it has seen a cut lose a line that it had already reported.
func (s Sender) Send(ctx context.Context, lines []*Line, report func(Result) error) error {
	began, err := s.heads(ctx, lines)
	if err != nil {
		return giveUp(lines, err, report)
	}
	s.foresees = s.Terms.DryRun || s.OnlyOutcomes
	newest := map[string]*client.Outcome{} // by root, of those that have been reported
	err = s.send(ctx, lines, func(r Result) error {
		o, root := r.Outcome, r.Ledger()
		if o == nil {
			return report(r)
		}
		if lost := s.lost(o); lost != nil {
			return report(Result{Line: r.Line, Err: lost})
		}
		if last := newest[root]; last == nil || last.Statement.Header().Height < o.Statement.Header().Height {
			newest[root] = o
		}
		r.Repeat = o.Height != 0 && o.Height <= began[root].Height
		return report(r)
	})
	for _, o := range newest {
		if lost := s.lost(o); lost != nil && err == nil {
			err = fmt.Errorf("%w\nThat has undone lines which this run has reported. Accept the cut, and run the same file again", lost)
		}
	}
	return err
}

// lost returns an error if a cut that has been seen since has lost the block which stated an outcome.
func (s Sender) lost(outcome *client.Outcome) error {
	if err := s.Client.Trust().Stands(outcome.Statement); err != nil {
		root := outcome.Statement.Header().Ledger
		return &client.Error{Kind: client.ErrUnknown, Code: client.CodeBeyondCut, Ledger: root, Reason: err.Error()}
	}
	return nil
}

// giveUp reports every line as not sent.
func giveUp(lines []*Line, cause error, report func(Result) error) error {
	for _, line := range lines {
		if err := report(Result{Line: line, Err: unknown(CodeNotSent, cause)}); err != nil {
			return err
		}
	}
	return nil
}

// heads returns how far each root ledger has come. An outcome's own mark of a repeat will not do, since a call that the
// client sends to a second validator is repeated too.
func (s Sender) heads(ctx context.Context, lines []*Line) (map[string]*wire.Header, error) {
	if s.began != nil {
		return s.began, nil
	}
	heads := map[string]*wire.Header{}
	for _, line := range lines {
		if ledger := line.Ledger(); heads[ledger] == nil {
			known, err := s.statuses(ctx, line.owner(), line.ID)
			if err != nil {
				return nil, err
			}
			heads[ledger] = known[0].Statement.Header()
		}
	}
	return heads, nil
}

// news is what a callback says of the line at a place.
type news struct {
	place   int
	outcome *client.Outcome
	err     error
	// applied tells the second callback from the first.
	applied bool
}

// run is the state of one sending. The lines before reported are done with, and those from started on have not been sent.
type run struct {
	lines             []*Line
	started, reported int
	// open counts the lines that have begun and not ended, and underWay those of them that still have a place.
	open, underWay int
	// doubted is how many more lines are looked up before they are sent.
	doubted        int
	results        map[int]*progress
	awaitsBookings bool
}

type progress struct {
	Result
	savedAt time.Time
	// aside is set once it has given up its place.
	aside, ended bool
	// booking is set from its end until it is booked.
	booking bool
}

func (s Sender) send(ctx context.Context, lines []*Line, report func(Result) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{lines: lines, doubted: s.Parallel, results: map[int]*progress{}, awaitsBookings: s.Booked}
	if len(lines) > 0 && IsMark(lines[0].Method) {
		r.doubted = 0 // A mark never commits, so looking it up would save nothing.
	}
	// A call says at most two things, so no callback ever waits.
	arrivals := make(chan news, 2*len(lines))
	bookings := make(chan news, len(lines))
	var cut error
	// Only waiting for the ledger counts as quiet, and not the time for which a blocked output or a pause holds this loop up.
	var quiet time.Duration
	ticks := time.Tick(time.Second)
	for r.reported < len(lines) {
		s.fill(ctx, r, arrivals)
		if r.open > 0 || r.started < len(lines) {
			began := time.Now()
			select {
			case arrival := <-arrivals:
				quiet += min(time.Since(began), time.Second)
				r.take(arrival)
				if !errors.Is(arrival.err, client.ErrRefused) {
					quiet = 0
				}
				if arrival.err == nil && arrival.outcome.Repeated {
					r.doubted = s.Parallel
				}
				s.awaitBooking(ctx, r.results[arrival.place], arrival.place, bookings)
			case booking := <-bookings:
				p := r.results[booking.place]
				p.booking, p.Unbooked, quiet = false, booking.err, 0
				r.close(p)
			case <-ctx.Done():
				cut = context.Cause(ctx)
			case now := <-ticks:
				r.makeWay(now)
				quiet += min(time.Since(began), time.Second)
				if s.Silence > 0 && len(arrivals) == 0 && quiet > s.Silence {
					cut = errSilence
				}
				if s.Progress != nil {
					if err := s.Progress(); err != nil {
						return err
					}
				}
			}
		}
		if err := r.report(report, cut); err != nil {
			return err
		}
	}
	return nil
}

// fill begins as many lines as may be under way.
func (s Sender) fill(ctx context.Context, r *run, arrivals chan<- news) {
	for r.started < len(r.lines) && ctx.Err() == nil {
		together, asking := 1, s.foresees || r.doubted > 0 && !s.Terms.DryRun
		if asking {
			together = min(askedTogether, (s.Parallel+1)/2)
		}
		if r.underWay+together > s.Parallel {
			return
		}
		var places []int
		for ; r.started < len(r.lines) && len(places) < together; r.started++ {
			r.results[r.started], places = &progress{Result: Result{Line: r.lines[r.started]}}, append(places, r.started)
		}
		r.open, r.underWay, r.doubted = r.open+len(places), r.underWay+len(places), r.doubted-len(places)
		if asking {
			s.lookUp(ctx, r.lines, places, arrivals)
		} else {
			s.start(r.lines[places[0]], places[0], arrivals)
		}
	}
}

func (s Sender) callOf(line *Line) client.Call {
	call := s.Terms
	call.ID, call.Method, call.Args, call.Signers = line.ID, line.Method, line.Args, nil
	for _, name := range line.Signers {
		call.Signers = append(call.Signers, s.Keys[name])
	}
	return call
}

// bars reports whether the member has said that a line was rejected before a cut. The client then does not sign it.
func (s Sender) bars(line *Line) bool {
	return s.Client.Trust().Bars(receipt.CallID{Root: line.Ledger(), Submitter: line.Signers[0], ID: line.ID})
}

func (s Sender) start(line *Line, place int, arrivals chan<- news) {
	if s.foresees && s.bars(line) {
		const why = "the line was rejected before a cut, so it is not signed again"
		arrivals <- news{place: place, err: &client.Error{Kind: client.ErrRejected, Code: client.CodeRejectedBeforeCut, Reason: why}}
		return
	}
	if s.OnlyOutcomes {
		arrivals <- news{place: place, err: &client.Error{Kind: client.ErrUnknown, Code: CodeNotSent, Reason: "it has no outcome"}}
		return
	}
	s.Client.Go(s.callOf(line), client.Callbacks{
		Saved:   func(outcome *client.Outcome, err error) { arrivals <- news{place, outcome, err, false} },
		Applied: func(outcome *client.Outcome, err error) { arrivals <- news{place, outcome, err, true} },
	})
}

func (r *run) take(arrival news) {
	p := r.results[arrival.place]
	if arrival.applied {
		p.Outcome, p.Unapplied = cmp.Or(arrival.outcome, p.Outcome), arrival.err // The later one may show a split.
		if errors.Is(arrival.err, client.ErrSplit) || client.Lost(arrival.err) {
			p.Err = arrival.err
		}
	} else {
		p.Outcome, p.Err, p.savedAt = arrival.outcome, arrival.err, time.Now()
	}
	p.ended = arrival.applied || arrival.err != nil
	p.booking = r.awaitsBookings && arrival.applied && p.Err == nil
	if p.ended && !p.booking {
		r.close(p)
	}
}

func (r *run) close(p *progress) {
	r.open--
	r.setAside(p)
}

func (s Sender) awaitBooking(ctx context.Context, p *progress, place int, bookings chan<- news) {
	if p.booking {
		asker, outcome := s.Keys[p.Signers[0]], p.Outcome
		go func() { bookings <- news{place: place, err: s.Client.Booked(ctx, asker, outcome)} }()
	}
}

// makeWay frees the places of lines that have long been waiting only to be applied.
func (r *run) makeWay(now time.Time) {
	for _, p := range r.results {
		if p.Outcome != nil && now.Sub(p.savedAt) >= applyWait {
			r.setAside(p)
		}
	}
}

func (r *run) setAside(p *progress) {
	if !p.aside {
		p.aside = true
		r.underWay--
	}
}

// report passes on the results that are next in order. If the run has been cut short, that is all of them.
func (r *run) report(report func(Result) error, cut error) error {
	for ; r.reported < len(r.lines); r.reported++ {
		var result Result
		switch line, p := r.lines[r.reported], r.results[r.reported]; {
		case cut == nil && (r.reported == r.started || p != nil && (!p.ended || p.booking)):
			return nil
		case p == nil:
			result = Result{Line: line, Err: unknown(CodeNotSent, cut)}
		case p.ended:
			result = p.Result
		case p.Outcome != nil:
			result = Result{Line: line, Outcome: p.Outcome, Unapplied: unknown(client.CodePending, cut)}
		default:
			result = Result{Line: line, Err: unknown(client.CodePending, cut)}
		}
		if p := r.results[r.reported]; r.awaitsBookings && p != nil && (!p.ended || p.booking) {
			result.Unbooked = unknown(client.CodePending, cut)
		}
		delete(r.results, r.reported)
		if err := report(result); err != nil {
			return err
		}
	}
	return nil
}

func unknown(code string, cause error) error {
	return &client.Error{Kind: client.ErrUnknown, Code: code, Reason: "the run was cut short: " + cause.Error()}
}
