package cli

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ops/batch"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// accept reads whatever a member has kept of its calls, and takes from that the ids which were rejected or withdrawn. Nothing is
// verified: the blocks may be lost, and a false entry only stops its own member. But whatever cannot be read is refused, since it
// may hide a rejection.

// rejections has no Root or no Submitter in an id whose file does not say them.
type rejections map[receipt.CallID]bool

// rootedOn returns the ids that may be of calls to a ledger.
func (r rejections) rootedOn(ledger string) (ids []receipt.CallID) {
	for id := range r {
		id.Root = cmp.Or(id.Root, ledger)
		if id.Root == ledger {
			ids = append(ids, id)
		}
	}
	return ids
}

var (
	errNoOutcome = errors.New("it is not a receipt, an outcome in JSON, or a line of a batch's output")
	endings      = []string{view.Committed, view.Rehearsed, view.Rejected, view.Refused, view.Unknown, view.Invalid, view.Split}
	// printedOutcome is a line that batch prints with neither --json nor --csv.
	printedOutcome = regexp.MustCompile(`^\d+  (\S+)  ([a-z]+)( \(dry run\))?`)
)

// readRejections also reads the reports that batch has set aside for those that are named.
func readRejections(paths []string) (rejections, error) {
	all := rejections{}
	for _, named := range paths {
		earlier, unlisted := earlierReports(named)
		for _, path := range append(earlier, named) {
			found, err := readFileOfOutcomes(path)
			if err := cmp.Or(err, unlisted); err != nil {
				return nil, err
			}
			maps.Copy(all, found)
		}
	}
	return all, nil
}

func readFileOfOutcomes(path string) (rejections, error) {
	found := rejections{}
	text, err := os.ReadFile(path)
	if err != nil {
		return found, err
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	switch trimmed := bytes.TrimSpace(text); {
	case len(trimmed) == 0:
		err = errors.New("it is empty")
	case trimmed[0] == '{':
		err = found.readJSON(text)
	case printedOutcome.Match(text):
		err = found.readPrinted(text)
	default:
		err = found.readCSV(text)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return found, err
}

func (r rejections) add(root string, outcome view.Outcome) error {
	if !slices.Contains(endings, outcome.Outcome) {
		return errNoOutcome
	}
	// A batch's marks are calls that are meant to be rejected, and it must be able to make them again.
	if outcome.Outcome != view.Rejected || outcome.DryRun || batch.IsMark(outcome.Call) {
		return nil
	}
	id := receipt.CallID{ID: outcome.ID}
	id.Root, _, _ = strings.Cut(cmp.Or(root, outcome.Call), "/")
	if len(outcome.Signers) > 0 {
		id.Submitter = outcome.Signers[0]
	}
	r[id] = true
	return request.CheckID(id.ID)
}

// readJSON takes one value after another, so each may have one line or many.
func (r rejections) readJSON(text []byte) error {
	for values := json.NewDecoder(bytes.NewReader(text)); ; {
		var value json.RawMessage
		began := values.InputOffset()
		err := values.Decode(&value)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = r.addJSON("", value)
		}
		if err != nil {
			before := text[:len(text)-len(bytes.TrimLeft(text[began:], " \t\r\n"))]
			return fmt.Errorf("line %d: %w", bytes.Count(before, []byte("\n"))+1, err)
		}
	}
}

// addJSON takes an outcome, a receipt, a draft of an inbox, an entry of a history, or the gateway's list of drafts or entries.
func (r rejections) addJSON(root string, value json.RawMessage) error {
	var shape struct {
		Outcome, Certificate, Call, Event, State json.RawMessage
		Ledger, Cursor                           string
		Entries, Drafts                          []json.RawMessage
	}
	switch err := json.Unmarshal(value, &shape); {
	case err != nil:
	case shape.State != nil && shape.Outcome != nil:
		return r.addJSON("", shape.Outcome)
	case shape.State != nil, shape.Event != nil:
		return nil
	case shape.Outcome != nil:
		var outcome view.Outcome
		if json.Unmarshal(value, &outcome) == nil {
			return r.add(root, outcome)
		}
	case shape.Certificate != nil:
		return r.addReceipt(value)
	case shape.Call != nil: // An entry's ledger is the root of its call. An outcome's is the one that caused its failure.
		return r.addJSON(shape.Ledger, shape.Call)
	case shape.Entries != nil, shape.Drafts != nil:
		for _, each := range slices.Concat(shape.Entries, shape.Drafts) {
			err = cmp.Or(err, r.addJSON("", each))
		}
		return err
	case shape.Ledger != "" && shape.Cursor != "": // It is a line of the gateway's stream that says only how far that has come.
		return nil
	}
	return errNoOutcome
}

func (r rejections) addReceipt(text []byte) error {
	evidence, err := receipt.Unmarshal(text)
	leaf := new(wire.Leaf)
	if err := cmp.Or(err, untrusted.Unmarshal(evidence.GetProof().GetLeaf(), leaf)); err != nil {
		return err
	}
	for _, o := range append(leaf.GetAnswer().GetOutcomes(), leaf.GetOutcome()) {
		if o.GetStatus() == wire.Status_STATUS_REJECTED {
			rejection := view.Outcome{ID: o.Id, Call: o.Method, Signers: o.Signers, Outcome: view.Rejected, DryRun: o.DryRun}
			err = cmp.Or(err, r.add(evidence.Ledger, rejection))
		}
	}
	return err
}

func (r rejections) readPrinted(text []byte) error {
	number := 0
	for line := range bytes.Lines(bytes.TrimSpace(text)) {
		number++
		err := errNoOutcome
		if parts := printedOutcome.FindSubmatch(line); parts != nil {
			err = r.add("", view.Outcome{ID: string(parts[1]), Outcome: string(parts[2]), DryRun: parts[3] != nil})
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return nil
}

func (r rejections) readCSV(text []byte) error {
	rows := csv.NewReader(bytes.NewReader(text))
	names, _ := rows.Read()
	id, outcome, dryRun := slices.Index(names, "id"), slices.Index(names, "outcome"), slices.Index(names, "dry_run")
	if id < 0 || outcome < 0 {
		return errors.New("it has no receipts, no outcomes in JSON, and no comma-separated columns named id and outcome")
	}
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		// An id that a spreadsheet could take for a formula is written after an apostrophe.
		read := view.Outcome{ID: strings.TrimPrefix(row[id], "'"), Outcome: row[outcome]}
		read.DryRun = dryRun >= 0 && strings.EqualFold(row[dryRun], "true")
		if err := r.add("", read); err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}
