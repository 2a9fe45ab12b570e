package explorer

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/trace"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/wire"
)

const (
	committed = "committed"
	// split is the status of a commit that some ledger has settled as an abort.
	split = "split"
)

// deal is one attempt of a call. The result is text, since a page's numbers do not hold 64 bits.
type deal struct {
	ID      string   `json:"id"`
	Root    string   `json:"root"`
	Method  string   `json:"method"`
	Signers []string `json:"signers"`
	Status  string   `json:"status"`
	Attempt uint32   `json:"attempt"`
	AtMs    int64    `json:"atMs"`
	TookMs  int64    `json:"tookMs"`
	Result  string   `json:"result,omitempty"`
	Fault   *fault   `json:"fault,omitempty"`
	// Actors are the delegates that signed, as MEMBER/NAME. Timer names the timer that started the deal, if one did.
	Actors []string `json:"actors,omitempty"`
	Timer  string   `json:"timer,omitempty"`
	// Applied is set if a commit is known to have reached every ledger, so that it can no longer be split.
	Applied bool `json:"applied"`
	// LookedUp is set if the root has been asked since it decided. Only then is a commit known not to have been applied.
	LookedUp bool `json:"lookedUp"`
	// Orders are a commit's holds in outside systems. Booked is set if it has been looked up, and they have all been carried out.
	Orders []client.Order `json:"orders,omitempty"`
	Booked bool           `json:"booked"`
	// Unbooked is set if it has been looked up, and some order is not known to be carried out, or its orders are not known.
	Unbooked bool `json:"unbooked,omitempty"`
	// Unheard is set for a split until the root has been asked which ledgers dropped it, and all of them have answered.
	Unheard bool `json:"unheard"`
	// DroppedBy is set in the notice of a split, which is about one ledger's part.
	DroppedBy string `json:"droppedBy,omitempty"`
	// Brief is set if the ledger gave no times or tree, and perhaps only the first of the signers.
	Brief bool `json:"brief"`
	// DecidedIn is the height of the block that decided it, if one has. Height is of the block that CertifiedBy signed, which
	// is a later one if the deal was looked up.
	DecidedIn   uint64    `json:"decidedIn"`
	Height      uint64    `json:"height"`
	Epoch       uint64    `json:"epoch"`
	CertifiedBy []string  `json:"certifiedBy"`
	Tree        []segment `json:"tree"`

	blockMs int64
	dryRun  bool
}

type fault struct {
	Code   string `json:"code"`
	Ledger string `json:"ledger"`
	Method string `json:"method"`
	Reason string `json:"reason"`
}

type segment struct {
	// Branches is what a terminal draws before the method.
	Branches  string `json:"branches"`
	Method    string `json:"method"`
	Timing    string `json:"timing"`
	StartedMs int32  `json:"startedMs"`
	EndedMs   *int32 `json:"endedMs"`
	Failed    bool   `json:"failed"`
}

func took(outcome *wire.Outcome) int64 { return max(0, outcome.DecidedMs-outcome.StartedMs) }

// crosses reports whether a tree is known to have left its root ledger.
func crosses(outcome *client.Outcome) bool {
	spans, _ := outcome.Spans()
	root := outcome.Statement.Header().Ledger + "/"
	return slices.ContainsFunc(spans, func(s *wire.Span) bool { return !strings.HasPrefix(s.Method, root) })
}

// describeFound also shows what ports have said of the commits.
func describeFound(outcomes []*client.Outcome) []deal {
	deals := make([]deal, len(outcomes))
	for i, outcome := range outcomes {
		d, shown := &deals[i], view.OfOutcome(outcome.Id, outcome, outcome.Err())
		*d = describe(outcome)
		if shown.Outcome == view.Split && len(outcome.DroppedBy) == 0 {
			d.Status, d.Fault = split, &fault{Code: shown.Code, Ledger: shown.Ledger, Reason: shown.Reason}
		}
		d.LookedUp, d.Booked, d.Unbooked = true, shown.Booked, shown.Unbooked != ""
	}
	return deals
}

func describe(outcome *client.Outcome) deal {
	const resultRunes = 2000
	header := outcome.Statement.Header()
	d := deal{
		ID: outcome.Id, Root: header.Ledger, Method: outcome.Method, Signers: outcome.Signers, Status: statusName(outcome.Status),
		Attempt: outcome.Attempt, AtMs: outcome.DecidedMs, TookMs: took(outcome.Outcome), Applied: outcome.Applied,
		Unheard: len(outcome.Unheard()) > 0, Brief: outcome.Brief, Orders: outcome.Orders(), Timer: outcome.Firing.GetName(),
		Result:    fmt.Sprintf("%.*s", resultRunes, outcome.Result),
		DecidedIn: outcome.Height, Height: header.Height, Epoch: header.Epoch, CertifiedBy: outcome.Statement.SignedBy(),
		blockMs: header.TimeMs, dryRun: outcome.DryRun || outcome.Status == wire.Status_STATUS_REHEARSED,
	}
	for _, actor := range outcome.Actors() {
		d.Actors = append(d.Actors, actor.Member+"/"+actor.Name)
	}
	if len(outcome.DroppedBy) > 0 {
		d.Status = split
	}
	if outcome.Unjudged() != nil && outcome.Fault == nil {
		d.Status += ", in part"
	}
	if outcome.DryRun && outcome.Fault != nil {
		d.Status = "rehearsed, " + d.Status
	}
	if d.AtMs == 0 && !d.Brief {
		d.AtMs = header.TimeMs
	}
	if len(d.Result) < len(outcome.Result) {
		d.Result += "…"
	}
	if failure, ok := errors.AsType[*client.Error](outcome.Err()); ok && (d.Status == split || outcome.Brief) {
		d.Fault = &fault{failure.Code, failure.Ledger, failure.Method, failure.Reason}
	} else if f := outcome.Fault; f != nil {
		d.Fault = &fault{f.Code, f.Ledger, f.Method, f.Reason}
	}
	spans, _ := outcome.Spans() // Of a damaged trace, what could be read is drawn.
	trace.Tree(outcome.Outcome, spans).Draw(func(label string, s *trace.Segment) {
		d.Tree = append(d.Tree, segment{strings.TrimSuffix(label, s.Method), s.Method, s.Timing(), s.StartedMs, s.EndedMs, s.Failed})
	})
	return d
}

func statusName(status wire.Status) string {
	return strings.ToLower(strings.TrimPrefix(status.String(), "STATUS_"))
}
