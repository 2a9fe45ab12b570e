// Package view has the JSON forms of what the client returns. The command line and the gateway both give these.
package view

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/trace"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// The ways in which a call ends.
const (
	Committed = "committed"
	Rehearsed = "rehearsed"
	Rejected  = "rejected"
	Refused   = "refused"
	Unknown   = "unknown"
	Invalid   = "invalid"
	Split     = "split"
)

var kinds = map[error]string{
	client.ErrRejected: Rejected, client.ErrRefused: Refused, client.ErrUnknown: Unknown, client.ErrInvalid: Invalid,
	client.ErrSplit: Split,
}

// KindOf names a failure's kind.
func KindOf(failure *client.Error) string { return kinds[failure.Kind] }

// Outcome is the JSON form of what became of a call.
type Outcome struct {
	ID      string   `json:"id"`
	Call    string   `json:"call,omitempty"`
	Signers []string `json:"signers,omitempty"`
	// Actors are the delegates that signed for them.
	Actors []Actor `json:"actors,omitempty"`
	// Outcome is committed, rehearsed, rejected, refused, unknown, invalid or split.
	Outcome  string          `json:"outcome"`
	Applied  bool            `json:"applied,omitempty"`
	Attempts int             `json:"attempts,omitempty"`
	Result   json.RawMessage `json:"result,omitempty"`
	// DryRun is set if the call was only rehearsed. That uses up no id, whatever the outcome.
	DryRun bool `json:"dry_run,omitempty"`
	// Unjudged is set if a dry run has taken changes to hidden balances, or the answers of outside systems, for granted.
	Unjudged *client.Unjudged `json:"unjudged,omitempty"`
	// Brief is set if the ledger gave only the status and the height.
	Brief           bool   `json:"brief,omitempty"`
	ContractVersion uint32 `json:"contract_version,omitempty"`
	// Unapplied is why the wait for a commit to be applied ended first. For a split, it is set while DroppedBy may still grow.
	Unapplied string `json:"unapplied,omitempty"`
	// Orders are the commit's holds in outside systems. Booked is set if those are known to have been carried out, and Unbooked
	// is why not, if that was asked.
	Orders   []client.Order `json:"orders,omitempty"`
	Booked   bool           `json:"booked,omitempty"`
	Unbooked string         `json:"unbooked,omitempty"`
	// DroppedBy names the ledgers that will never apply this commit, because they have settled it as an abort, or lost it.
	DroppedBy []string `json:"dropped_by,omitempty"`
	// Timer is set if a timer started the call.
	Timer *Firing `json:"timer,omitempty"`
	// Standing is the other call that has the id, with the code id_reused.
	Standing *Standing `json:"standing,omitempty"`

	Code         string `json:"code,omitempty"`
	Ledger       string `json:"ledger,omitempty"`
	Port         string `json:"port,omitempty"`
	Method       string `json:"method,omitempty"`
	Reason       string `json:"reason,omitempty"`
	RetryAfterMs int64  `json:"retry_after_ms,omitempty"`

	Height    uint64    `json:"height,omitempty"`
	StartedMs int64     `json:"started_ms,omitempty"`
	DecidedMs int64     `json:"decided_ms,omitempty"`
	SignedBy  []string  `json:"signed_by,omitempty"`
	Tree      []Segment `json:"tree,omitempty"`

	// Named has the parties of a draft that was not submitted, in place of Signers. Nothing shows that they signed it.
	Named []string `json:"-"`
	// Certified is what this describes, if the ledger has certified anything.
	Certified *client.Outcome `json:"-"`
}

// Actor is a delegate that has signed a call.
type Actor struct {
	Member    string `json:"member"`
	Name      string `json:"name"`
	PublicKey string `json:"public_key"`
}

// Standing is what became of another call.
type Standing struct {
	Outcome   string   `json:"outcome"`
	Height    uint64   `json:"height,omitempty"`
	DroppedBy []string `json:"dropped_by,omitempty"`
	// Unapplied is set while DroppedBy may still grow.
	Unapplied string `json:"unapplied,omitempty"`
}

// Segment is one segment of a call's tree.
type Segment struct {
	Method string `json:"method"`
	// Path says which of its parent's calls this is, at each level below the root.
	Path   []int `json:"path"`
	Failed bool  `json:"failed,omitempty"`
	// StartedMs and EndedMs count from the start of the tree. WaitedMs is the time spent behind other trees' holds.
	StartedMs int32  `json:"started_ms"`
	EndedMs   *int32 `json:"ended_ms,omitempty"`
	WaitedMs  uint32 `json:"waited_ms,omitempty"`
	// Holds and HiddenHolds are only in a dry run.
	Holds       []Hold `json:"holds,omitempty"`
	HiddenHolds uint32 `json:"hidden_holds,omitempty"`

	// Label and Timing draw the segment for people.
	Label  string `json:"-"`
	Timing string `json:"-"`
}

// Hold is a lock or a reservation.
type Hold struct {
	Key    string `json:"key"`
	Mode   string `json:"mode"`
	Amount int64  `json:"amount,omitempty"`
}

// IsTooOld reports whether the ledger can never tell if the call ran. A contract may reject with the same code.
func (o Outcome) IsTooOld() bool {
	return o.Outcome == Unknown && o.Code == client.CodeTooOld && !o.Waits()
}

// Waits reports whether the ledger is still finding out if lost blocks have paid the call. It is to be sent again under its id.
func (o Outcome) Waits() bool { return o.Certified != nil && request.AwaitsPorts(o.Certified.Outcome) }

// DescribeUnjudged says what a dry run has taken for granted.
func DescribeUnjudged(unjudged *client.Unjudged) string {
	var parts []string
	if len(unjudged.Debits) > 0 {
		parts = append(parts, "debits on "+strings.Join(unjudged.Debits, ", "))
	}
	if len(unjudged.Credits) > 0 {
		parts = append(parts, "credits on "+strings.Join(unjudged.Credits, ", "))
	}
	if len(parts) > 0 {
		parts[len(parts)-1] += " (no signer may read those balances)"
	}
	if len(unjudged.Ports) > 0 {
		parts = append(parts, "orders through "+strings.Join(unjudged.Ports, ", ")+" (a dry run asks no outside system)")
	}
	return strings.Join(parts, "; ")
}

// OfOutcome describes what the client returned for a call. The outcome is nil if none was certified.
func OfOutcome(id string, outcome *client.Outcome, err error) Outcome {
	view := Outcome{ID: id, Outcome: Committed}
	if failure, ok := errors.AsType[*client.Error](err); ok {
		view.Outcome = KindOf(failure)
		view.Code, view.Ledger, view.Method, view.Reason = failure.Code, failure.Ledger, failure.Method, failure.Reason
		view.RetryAfterMs, view.Attempts, view.Port = failure.RetryAfter.Milliseconds(), failure.Attempts, failure.Port
	}
	if outcome == nil {
		return view
	}
	view.Call, view.Signers, view.Attempts = outcome.Method, outcome.Signers, int(outcome.Attempt)
	if outcome.Attempt == 0 && len(outcome.Intent) > 0 { // It answers a question about a draft, which anyone can make up.
		view.Signers, view.Named = nil, outcome.Signers
	}
	for _, actor := range outcome.Actors() {
		view.Actors = append(view.Actors, Actor{actor.Member, actor.Name, hex.EncodeToString(actor.PublicKey)})
	}
	view.Result, view.Applied, view.DroppedBy = outcome.Result, outcome.Applied, outcome.DroppedBy
	view.Unapplied, view.Timer = unheardOf(outcome), ofFiring(outcome.Firing)
	view.Height, view.StartedMs, view.DecidedMs = outcome.Height, outcome.StartedMs, outcome.DecidedMs
	view.Brief, view.ContractVersion, view.DryRun = outcome.Brief, outcome.ContractVersion, outcome.DryRun
	if standing := outcome.Standing; standing != nil && len(outcome.DroppedBy) == 0 {
		view.Standing = &Standing{Outcome: statusName(standing.Status), Height: standing.Height, DroppedBy: standing.DroppedBy}
		if len(standing.DroppedBy) > 0 {
			view.Standing.Outcome, view.Standing.Unapplied = Split, unheardOf(&client.Outcome{Outcome: standing})
		}
	}
	if view.Outcome == Split && view.Standing != nil { // The root has lost the commit, and knows only its id.
		view.DroppedBy, view.Standing = view.Standing.DroppedBy, nil
	}
	view.SignedBy, view.Certified = outcome.Statement.SignedBy(), outcome
	view.Unjudged, view.Orders = outcome.Unjudged(), outcome.Orders()
	view.showFate(outcome)
	if outcome.Status == wire.Status_STATUS_REHEARSED {
		view.Outcome, view.Applied = Rehearsed, false
	}
	if spans, _ := outcome.Spans(); len(spans) > 0 {
		trace.Tree(outcome.Outcome, spans).Draw(func(label string, segment *trace.Segment) {
			view.Tree = append(view.Tree, ofSegment(label, segment))
		})
	}
	return view
}

func unheardOf(outcome *client.Outcome) string {
	if unheard := outcome.Unheard(); len(unheard) > 0 {
		return "the root has not heard from " + strings.Join(unheard, ", ") + ", which may have dropped it too"
	}
	return ""
}

func statusName(status wire.Status) string {
	return strings.ToLower(strings.TrimPrefix(status.String(), "STATUS_"))
}

// OfCall is OfOutcome for a call that was then awaited until it was applied, or until that wait failed.
func OfCall(id string, outcome *client.Outcome, err, unapplied error) Outcome {
	if errors.Is(unapplied, client.ErrSplit) || client.Lost(unapplied) {
		err = unapplied
	}
	if client.Lost(err) {
		outcome = nil
	}
	view := OfOutcome(id, outcome, err)
	if view.Outcome == Committed {
		view.Applied = unapplied == nil
		if !view.Applied {
			view.Unapplied = unapplied.Error()
		}
	}
	return view
}

// Forgotten reports whether the wait for a commit to be applied has ended because its root has forgotten it. It may be split.
func Forgotten(unapplied error) bool {
	failure, ok := errors.AsType[*client.Error](unapplied)
	return ok && failure.Code == client.CodeTooOld
}

// Follow submits a call and waits until it is saved, and perhaps until it is applied. After a commit, only a split, or its
// loss in a cut, is an error. It also returns the certified outcome, for its receipt. A dry run under a used id gets
// the outcome that the real call would.
func Follow(ctx context.Context, c *client.Client, call client.Call, untilApplied bool) (Outcome, *client.Outcome, error) {
	if earlier, err := foreseeDryRun(ctx, c, call); err != nil {
		return OfOutcome(call.ID, nil, err), nil, err
	} else if earlier != nil {
		return OfOutcome(earlier.Id, earlier, earlier.Err()), earlier, earlier.Err()
	}
	pending := c.Submit(call)
	outcome, err := pending.Saved(ctx)
	if err == nil && outcome.Repeated && len(call.Signers) > 0 { // A port may have split it since it first committed.
		if judged := c.Fate(ctx, call.Signers[0], outcome); errors.Is(judged.Err(), client.ErrSplit) {
			outcome, err = judged, judged.Err()
		}
	}
	if err != nil || !untilApplied {
		return OfOutcome(pending.ID(), outcome, err), outcome, err
	}
	outcome, unapplied := pending.Applied(ctx)
	shown, err := OfCall(pending.ID(), outcome, nil, unapplied), outcome.Err()
	if client.Lost(unapplied) {
		return shown, nil, unapplied
	}
	if Forgotten(unapplied) {
		return shown, outcome, unapplied
	}
	if shown.Outcome == Split && len(outcome.Statement.GetOutcome().GetDroppedBy()) == 0 {
		// The deciding block's receipt says only that the call committed. That of a repeat shows the split.
		if call.Draft == nil {
			call.ID = pending.ID()
		}
		if repeat, err := c.Submit(call).Saved(ctx); errors.Is(err, client.ErrSplit) {
			outcome = repeat
		}
	}
	return shown, outcome, err
}

func ofSegment(label string, segment *trace.Segment) Segment {
	view := Segment{
		Method: segment.Method, Path: []int{}, Failed: segment.Failed, HiddenHolds: segment.HiddenHolds,
		StartedMs: segment.StartedMs, EndedMs: segment.EndedMs, WaitedMs: segment.WaitedMs, Label: label, Timing: segment.Timing(),
	}
	for _, step := range segment.Path {
		view.Path = append(view.Path, int(step))
	}
	for _, hold := range segment.Holds {
		view.Holds = append(view.Holds, Hold{hold.Key, hold.Mode, hold.Amount})
	}
	return view
}
