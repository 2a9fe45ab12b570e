package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/trace"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const (
	committed = "committed"
	rehearsed = "rehearsed"
)

var failureNames = map[error]string{
	client.ErrRejected: "rejected", client.ErrRefused: "refused", client.ErrUnknown: "unknown", client.ErrInvalid: "invalid",
}

// outcomeView is the JSON form of what became of a call.
type outcomeView struct {
	ID      string   `json:"id"`
	Call    string   `json:"call,omitempty"`
	Signers []string `json:"signers,omitempty"`
	// Outcome is committed, rehearsed, rejected, refused, unknown or invalid.
	Outcome  string          `json:"outcome"`
	Applied  bool            `json:"applied,omitempty"`
	Attempts int             `json:"attempts,omitempty"`
	Result   json.RawMessage `json:"result,omitempty"`
	// Brief is set if the ledger gave only the status and the height.
	Brief           bool   `json:"brief,omitempty"`
	ContractVersion uint32 `json:"contract_version,omitempty"`
	// DroppedBy names the ledgers that will never apply this commit, because they have settled it as an abort.
	DroppedBy []string `json:"dropped_by,omitempty"`
	// Standing is the other call that has the id, with the code id_reused.
	Standing *standingView `json:"standing,omitempty"`

	Code         string `json:"code,omitempty"`
	Ledger       string `json:"ledger,omitempty"`
	Method       string `json:"method,omitempty"`
	Reason       string `json:"reason,omitempty"`
	RetryAfterMs int64  `json:"retry_after_ms,omitempty"`

	Height    uint64        `json:"height,omitempty"`
	StartedMs int64         `json:"started_ms,omitempty"`
	DecidedMs int64         `json:"decided_ms,omitempty"`
	SignedBy  []string      `json:"signed_by,omitempty"`
	Tree      []segmentView `json:"tree,omitempty"`
}

type standingView struct {
	Outcome string `json:"outcome"`
	Height  uint64 `json:"height,omitempty"`
}

// segmentView is one segment of a call's tree.
type segmentView struct {
	Method string `json:"method"`
	// Path says which of its parent's calls this is, at each level below the root.
	Path   []int `json:"path"`
	Failed bool  `json:"failed,omitempty"`
	// Holds and HiddenHolds are only in a dry run.
	Holds       []holdView `json:"holds,omitempty"`
	HiddenHolds uint32     `json:"hidden_holds,omitempty"`

	label, timing string
}

type holdView struct {
	Key    string `json:"key"`
	Mode   string `json:"mode"`
	Amount int64  `json:"amount,omitempty"`
}

// viewOutcome describes what the client returned for a call. The outcome is nil if none was certified.
func viewOutcome(id string, outcome *client.Outcome, err error) outcomeView {
	view := outcomeView{ID: id, Outcome: committed}
	if failure, ok := errors.AsType[*client.Error](err); ok {
		view.Outcome = failureNames[failure.Kind]
		view.Code, view.Ledger, view.Method, view.Reason = failure.Code, failure.Ledger, failure.Method, failure.Reason
		view.RetryAfterMs, view.Attempts = failure.RetryAfter.Milliseconds(), failure.Attempts
	}
	if outcome == nil {
		return view
	}
	view.Call, view.Signers, view.Attempts = outcome.Method, outcome.Signers, int(outcome.Attempt)
	view.Result, view.Applied, view.DroppedBy = outcome.Result, outcome.Applied, outcome.DroppedBy
	view.Height, view.StartedMs, view.DecidedMs = outcome.Height, outcome.StartedMs, outcome.DecidedMs
	view.Brief, view.ContractVersion = outcome.Brief, outcome.ContractVersion
	if standing := outcome.Standing; standing != nil {
		view.Standing = &standingView{strings.ToLower(strings.TrimPrefix(standing.Status.String(), "STATUS_")), standing.Height}
	}
	view.SignedBy = outcome.Statement.SignedBy()
	if outcome.Status == wire.Status_STATUS_REHEARSED {
		view.Outcome, view.Applied = rehearsed, false
	}
	if spans, _ := outcome.Spans(); len(spans) > 0 {
		trace.Tree(outcome.Outcome, spans).Draw(func(label string, segment *trace.Segment) {
			view.Tree = append(view.Tree, viewSegment(label, segment))
		})
	}
	return view
}

func viewSegment(label string, segment *trace.Segment) segmentView {
	view := segmentView{
		Method: segment.Method, Path: []int{}, Failed: segment.Failed, HiddenHolds: segment.HiddenHolds,
		label: label, timing: segment.Timing(),
	}
	for _, step := range segment.Path {
		view.Path = append(view.Path, int(step))
	}
	for _, hold := range segment.Holds {
		view.Holds = append(view.Holds, holdView{hold.Key, hold.Mode, hold.Amount})
	}
	return view
}

// show puts an outcome in words.
func (v outcomeView) show(out io.Writer) error {
	table := newTable(out)
	switch {
	case v.Outcome == rehearsed:
		table.row("Outcome", "would commit; this was a dry run, and nothing changed")
	case len(v.DroppedBy) > 0:
		table.row("Outcome", "committed, but SPLIT: it was settled as an abort on "+strings.Join(v.DroppedBy, ", "))
	case v.Outcome == committed && v.Applied:
		table.row("Outcome", "committed, and applied on every ledger")
	case v.Outcome == committed:
		table.row("Outcome", "committed; some ledgers may have yet to apply it")
	default:
		table.row("Outcome", fmt.Sprintf("%s: %s at %s", v.Outcome, v.Code, cmp.Or(v.Method, v.Ledger, "the client")))
	}
	if len(v.Result) > 0 {
		table.row("Result", string(v.Result))
	}
	table.row("Id", v.ID)
	if v.Call != "" {
		table.row("Call", v.Call+", signed by "+strings.Join(v.Signers, ", "))
	}
	if v.ContractVersion != 0 {
		table.row("Contract", fmt.Sprintf("version %d", v.ContractVersion))
	}
	if v.Height != 0 {
		decided := fmt.Sprintf("in block %d, on attempt %d", v.Height, v.Attempts)
		if v.Brief {
			table.row("Decided", decided+"; the ledger's history has the whole outcome")
		} else {
			table.row("Decided", timestamp(v.DecidedMs)+", "+decided)
		}
		table.row("Certified by", strings.Join(v.SignedBy, ", "))
	}
	if len(v.Tree) > 0 {
		table.row()
	}
	for _, segment := range v.Tree {
		segment.show(table)
	}
	return table.Flush()
}

func (v segmentView) show(t table) {
	t.row(v.label, v.timing)
	for _, hold := range v.Holds {
		t.row("", hold.describe()+" on "+hold.Key)
	}
	if v.HiddenHolds > 0 {
		t.row("", fmt.Sprintf("holds that you may not see: %d", v.HiddenHolds))
	}
}

func (v holdView) describe() string {
	switch v.Mode {
	case "reservation":
		return fmt.Sprintf("reservation of %+d", v.Amount)
	case "shared", "exclusive":
		return v.Mode + " lock"
	}
	return v.Mode
}

// outcomeReport is what the user wants to be given about an outcome.
type outcomeReport struct {
	asJSON      bool
	receiptFile string
}

func reportFlags(command *cobra.Command) *outcomeReport {
	r := new(outcomeReport)
	command.Flags().BoolVar(&r.asJSON, "json", false, "print the outcome as one line of JSON")
	command.Flags().StringVar(&r.receiptFile, "receipt", "", "add the outcome's receipt to this `file`")
	return r
}

// write never turns a commit into a failure, lest a script that sees the exit code should send the call afresh.
func (r *outcomeReport) write(s *session, view outcomeView, outcome *client.Outcome) {
	var err error
	if r.asJSON {
		err = printJSON(s.out, view)
	} else if outcome != nil && (view.Call != "" || view.Brief) {
		err = view.show(s.out)
	}
	if r.receiptFile != "" && outcome != nil {
		err = errors.Join(err, appendReceipt(r.receiptFile, outcome.Statement))
	}
	if err != nil {
		fmt.Fprintf(s.notes, "Call %s is %s, but reporting it failed: %v\n", view.ID, view.Outcome, err)
	}
}

// appendReceipt keeps what the file has, since an earlier receipt may be the last proof of its deal.
func appendReceipt(path string, statement receipt.Statement) error {
	line, err := receipt.Marshal(statement.Receipt())
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Close())
}
