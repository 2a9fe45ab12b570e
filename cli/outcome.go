package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// showOutcome puts an outcome in words.
func showOutcome(out io.Writer, v view.Outcome) error {
	table := newTable(out)
	switch {
	case v.Outcome == view.Rehearsed && v.Unjudged != nil:
		table.row("Outcome", "would commit, as far as it was judged; this was a dry run, and nothing changed")
	case v.Outcome == view.Rehearsed:
		table.row("Outcome", "would commit; this was a dry run, and nothing changed")
	case v.Outcome == view.Split && len(v.DroppedBy) == 0:
		table.row("Outcome", "SPLIT: "+v.Reason)
	case v.Outcome == view.Split:
		rest := cmp.Or(v.Unapplied, "it committed elsewhere")
		table.row("Outcome", "SPLIT: it was lost in a cut or settled as an abort on "+strings.Join(v.DroppedBy, ", ")+", and "+rest)
	case v.Outcome == view.Committed && v.Applied:
		table.row("Outcome", "committed, and applied on every ledger")
	case v.Outcome == view.Committed:
		table.row("Outcome", "committed; some ledgers may have yet to apply it, since the root has not confirmed that they have")
	default:
		table.row("Outcome", fmt.Sprintf("%s: %s at %s", v.Outcome, v.Code, cmp.Or(v.Method, v.Ledger, "the client")))
	}
	if v.Unjudged != nil {
		table.row("Not judged", view.DescribeUnjudged(v.Unjudged))
	}
	showBooking(table, v)
	if v.DryRun && v.Outcome != view.Rehearsed {
		table.row("", "this was a dry run, which uses up no id")
	}
	if len(v.Result) > 0 {
		table.row("Result", string(v.Result))
	}
	table.row("Id", v.ID)
	if v.Named != nil {
		table.row("Call", v.Call+", "+unsignedDraft(v.Named))
	} else if v.Call != "" {
		table.row("Call", v.Call+", signed by "+strings.Join(v.Signers, ", "))
	}
	for _, actor := range v.Actors {
		table.row("Acting", actor.Member+"/"+actor.Name+", with the key "+actor.PublicKey)
	}
	if v.Timer != nil {
		table.row("Timer", v.Timer.Name+", due at "+timestamp(v.Timer.DueMs))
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
		showSegment(table, segment)
	}
	return table.Flush()
}

func showBooking(t table, v view.Outcome) {
	if v.Booked && len(v.Orders) > 0 {
		t.row("Booked", "in every outside system")
	} else if len(v.Orders) > 0 && v.Outcome != view.Split || v.Unbooked != "" {
		t.row("Booked", "not known yet: "+cmp.Or(v.Unbooked, "the status command asks, and --booked waits"))
	}
	for _, order := range v.Orders {
		t.row("  order", order.ID.String()+" of port "+order.Port)
	}
}

func showSegment(t table, v view.Segment) {
	t.row(v.Label, v.Timing)
	for _, hold := range v.Holds {
		t.row("", describeHold(hold)+" on "+hold.Key)
	}
	if v.HiddenHolds > 0 {
		t.row("", fmt.Sprintf("holds that you may not see: %d", v.HiddenHolds))
	}
}

func describeHold(v view.Hold) string {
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
	command.PreRunE = func(*cobra.Command, []string) error {
		// The exit code is the outcome's, even if whoever reads the output has gone.
		signal.Ignore(syscall.SIGPIPE)
		return checkWritable(r.receiptFile)
	}
	return r
}

// checkWritable finds a mistake in the name of a file of receipts, while the call can still be held back.
func checkWritable(path string) error {
	info, err := os.Stat(path)
	switch {
	case path == "":
		return nil
	case errors.Is(err, fs.ErrNotExist):
		err = unix.Access(filepath.Dir(path), unix.W_OK)
	case err == nil && info.IsDir():
		err = syscall.EISDIR
	case err == nil:
		err = unix.Access(path, unix.W_OK)
	}
	if err != nil {
		return usageError("--receipt: %s cannot be written, so nothing was sent: %w", path, err)
	}
	// A file that may only be added to is a log, and the standard output may hold anything.
	if begins, _ := beginning(path); !isStandardOutput(path) && !beginsAsReceipts(begins) {
		return usageError("--receipt would add to %s, which is not a file of receipts, so nothing was sent: name another file", path)
	}
	return nil
}

// beginsAsReceipts allows for a first line that a crash has cut short, or left as zeros.
func beginsAsReceipts(text []byte) bool {
	decoder := jsontext.NewDecoder(bytes.NewReader(bytes.TrimLeft(text, "\x00")))
	first, err := decoder.ReadToken()
	if first.Kind() != '{' {
		return errors.Is(err, io.EOF)
	}
	for fields, named := new(wire.Receipt).ProtoReflect().Descriptor().Fields(), false; ; {
		name, _ := decoder.ReadToken()
		// A cut has only fields that a receipt has too, but no ledger before its handovers.
		named = named || name.String() == "ledger"
		if name.String() == "handovers" {
			return named
		}
		if name.Kind() == '"' && fields.ByJSONName(name.String()) == nil {
			return false
		}
		if name.Kind() != '"' || decoder.SkipValue() != nil {
			return true
		}
	}
}

// writeOrNote never turns a commit into a failure, lest a script that sees the exit code should send the call afresh.
func (r *outcomeReport) writeOrNote(s *session, shown view.Outcome, outcome *client.Outcome) {
	if err := r.write(s, shown, outcome); err != nil {
		fmt.Fprintf(s.notes, "Call %s is %s, but reporting it failed: %v\n", shown.ID, shown.Outcome, err)
	}
}

// write saves the receipt first, so that it is there by the time that the outcome is read.
func (r *outcomeReport) write(s *session, shown view.Outcome, outcome *client.Outcome) (err error) {
	if r.receiptFile != "" && outcome != nil {
		err = appendReceipt(r.receiptFile, outcome.Statement)
	}
	if r.asJSON {
		err = errors.Join(err, printJSON(s.out, shown))
	} else if outcome != nil && (shown.Call != "" || shown.Brief) {
		err = errors.Join(err, showOutcome(s.out, shown))
	}
	return err
}

// appendReceipt keeps what the file has, since an earlier receipt may be the last proof of its deal.
func appendReceipt(path string, statement receipt.Statement) error {
	line, err := receipt.Marshal(statement.Receipt())
	if err != nil {
		return err
	}
	return durable.AppendLine(path, line, 0o600)
}
