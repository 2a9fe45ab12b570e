package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/batch"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/request"
)

const batchHelp = `Submit a file of calls, and print one outcome for each line, in the file's order. FILE is - for standard input.

In JSON Lines, each line has id, method and args, and may have signers. In CSV, the first row names the columns: id, method,
signers and args are the same, and any other is one argument. Whole numbers, true and false are taken as such, and the rest
as text. A column named NAME:text, NAME:int, NAME:bool or NAME:json says which it is.

The whole file is checked first, and nothing is sent if a line is bad. Each id commits at most once, so after any failure
run the same file again. Lines that were decided before are marked as repeats.

The exit code is 0 if every line has committed. Otherwise it is the first that applies of 5 (not known), 4 (refused),
6 (an id was used for another call) and 3 (rejected). After 5 or 4, run it again.`

type batchFlags struct {
	batch.Defaults
	sender           batch.Sender
	check, asJSON    bool
	csvFile, subject string
}

func (app App) batchCommand() *cobra.Command {
	var b batchFlags
	command := &cobra.Command{
		Use: "batch FILE", Short: "Submit a file of calls, in JSON Lines or CSV, each at most once", Long: batchHelp,
		Example: app.examples(
			"batch payments.csv --method cash/bank.transfer --as inst02 --csv outcomes.csv",
			"batch payroll.csv --method cash/bank.transfer --as inst02 --id-prefix payroll-2027-03",
			"batch deals.jsonl --as inst02 --json > outcomes.jsonl"),
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&b.Method, "method", "", "the `ledger/contract.method` of lines that name none")
	flags.StringVar(&b.IDPrefix, "id-prefix", "", "make ids for lines that have none, from this `name` and what they say")
	flags.BoolVar(&b.check, "check", false, "print each line as it is read, with no connection, and send nothing")
	flags.BoolVar(&b.sender.Terms.DryRun, "dry-run", false, "rehearse each line by itself, and change nothing")
	flags.Uint32Var(&b.sender.Terms.ContractVersion, "contract-version", 0, "the only `version` of the root's contract that may run")
	flags.IntVar(&b.sender.Parallel, "parallel", 4096, "how many calls may be under way; 1 runs them in the file's order")
	flags.DurationVar(&b.sender.Terms.Patience, "patience", 30*time.Second, "retry each refusal for this long; 0 is one attempt")
	flags.DurationVar(&b.sender.Silence, "timeout", time.Minute, "give up if no call gets through for this long; 0 is never")
	flags.BoolVar(&b.asJSON, "json", false, "print lines of JSON")
	flags.StringVar(&b.csvFile, "csv", "", "write the outcomes to a `file` for a spreadsheet, or - for standard output")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	command.MarkFlagsMutuallyExclusive("check", "csv")
	command.MarkFlagsMutuallyExclusive("check", "dry-run")
	target := app.signerFlags(command, "the `members` who sign lines that name none, the submitter first")
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		lines, err := b.read(s, args[0], command.InOrStdin())
		switch {
		case err != nil:
			return usageError("%w\nNothing was sent", err)
		case b.check:
			return printRows(s.out, true, lines, nil, nil)
		}
		b.sender.Client, b.sender.Terms.Patience = s.Client, cmp.Or(b.sender.Terms.Patience, client.OneAttempt)
		if b.csvFile == "" || b.csvFile == "-" {
			return b.send(ctx, s, lines, s.out)
		}
		var verdict error
		err = writeWhole(b.csvFile, func(out io.Writer) error {
			if verdict = b.send(ctx, s, lines, out); errors.As(verdict, new(unfinishedError)) {
				return nil
			}
			return verdict
		})
		return cmp.Or(err, verdict)
	})
	return command
}

func (b *batchFlags) read(s *session, path string, stdin io.Reader) ([]*batch.Line, error) {
	if b.sender.Parallel < 1 {
		return nil, errors.New("--parallel must be at least 1")
	}
	if b.IDPrefix != "" && (len(b.IDPrefix) > batch.PrefixBytes || !request.ValidID(b.IDPrefix)) {
		return nil, fmt.Errorf("--id-prefix must be an id of at most %d characters", batch.PrefixBytes)
	}
	if b.Signers = s.target.as; len(b.Signers) == 0 {
		b.Signers = strings.Fields(s.defaultSigner())
	}
	b.sender.Keys = map[string]client.Signer{}
	roots := map[string]bool{}
	b.Check = func(line *batch.Line) (err error) {
		for _, name := range line.Signers {
			if signer := b.sender.Keys[name]; signer.Key == nil {
				if signer.Key, err = s.network.Key(name); err != nil {
					return err
				}
				b.sender.Keys[name] = client.Signer{Name: name, Key: signer.Key}
			}
		}
		if !roots[line.Method] {
			_, err = s.ledgerOf(line.Method)
			roots[line.Method] = err == nil
		}
		return err
	}
	if b.subject = path; path == "-" {
		b.subject = "standard input"
		return batch.Read(b.subject, stdin, b.Defaults)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	given, _ := file.Stat()
	if written, err := os.Stat(b.csvFile); err == nil && os.SameFile(given, written) {
		return nil, errors.New("--csv names the file of calls, which it would replace")
	}
	return batch.Read(path, file, b.Defaults)
}

func (b *batchFlags) send(ctx context.Context, s *session, lines []*batch.Line, out io.Writer) error {
	err := b.sender.Check(ctx, b.subject, lines)
	if failure, ok := errors.AsType[*client.Error](err); ok {
		unasked := &client.Error{Kind: client.ErrRefused, Code: failure.Code, Ledger: failure.Ledger, Reason: failure.Reason}
		return fmt.Errorf("the file could not be checked, so nothing was sent: %w", unasked)
	}
	if err != nil {
		return usageError("%w\nNothing was sent", err)
	}
	buffered := bufio.NewWriter(out)
	printer, count := b.printer(buffered), newBatchCount(len(lines))
	b.sender.Progress = func() error {
		fmt.Fprintf(s.notes, "%v.\n", count)
		return buffered.Flush()
	}
	err = b.sender.Send(ctx, lines, func(r batch.Result) error {
		line := lineOutcome{r.Number, r.Repeat, view.OfCall(r.ID, r.Outcome, r.Err, r.Unapplied)}
		line.Call = r.Method
		count.add(line, r.Err)
		return printer(line)
	})
	if err := cmp.Or(notAsked(err), buffered.Flush()); err != nil {
		return err
	}
	fmt.Fprintf(s.notes, "%v.\n", count)
	return count.verdict()
}

// lineOutcome is what became of one line of a batch.
type lineOutcome struct {
	Line   int  `json:"line"`
	Repeat bool `json:"repeat"`
	view.Outcome
}

func (b *batchFlags) printer(out io.Writer) func(lineOutcome) error {
	if b.asJSON {
		return func(line lineOutcome) error { return printJSON(out, line) }
	}
	if b.csvFile == "" {
		return func(line lineOutcome) error {
			what := string(line.Result)
			if line.Code != "" {
				what = line.Code + ": " + line.Reason
			}
			if line.Repeat {
				line.Outcome.Outcome += " (repeat)"
			}
			text := fmt.Sprintf("%d  %s  %s  %s  %s", line.Line, line.ID, line.Outcome.Outcome, what, line.Unapplied)
			_, err := fmt.Fprintln(out, plain(strings.TrimSpace(text)))
			return err
		}
	}
	writer := csv.NewWriter(noFlush{out})
	writer.UseCRLF = true
	rows := [][]string{{"line", "id", "outcome", "repeat", "applied", "height", "code", "reason", "result"}}
	return func(line lineOutcome) error {
		var height string
		if line.Height != 0 {
			height = strconv.FormatUint(line.Height, 10)
		}
		defer func() { rows = rows[:0] }()
		return writer.WriteAll(append(rows, []string{
			strconv.Itoa(line.Line), inert(line.ID), line.Outcome.Outcome, strconv.FormatBool(line.Repeat),
			strconv.FormatBool(line.Applied), height, inert(line.Code), inert(cmp.Or(line.Reason, line.Unapplied)),
			inert(string(line.Result)),
		}))
	}
}

// noFlush hides that a writer is buffered, so that a CSV writer does not take its buffer over and flush it for each row.
type noFlush struct{ io.Writer }

// batchCount sums up the lines that have been reported.
type batchCount struct {
	began                time.Time
	lines, done, repeats int
	byOutcome            map[string]int
	// firsts has an error of each outcome.
	firsts map[string]error
}

func newBatchCount(lines int) *batchCount {
	return &batchCount{began: time.Now(), lines: lines, byOutcome: map[string]int{}, firsts: map[string]error{}}
}

// worstFirst is the order in which outcomes decide the exit code.
var worstFirst = []string{view.Unknown, view.Refused, view.Invalid, view.Rejected, view.Rehearsed, view.Committed}

func (c *batchCount) add(line lineOutcome, err error) {
	c.done++
	if line.Repeat {
		c.repeats++
	}
	if c.byOutcome[line.Outcome.Outcome]++; err != nil && c.firsts[line.Outcome.Outcome] == nil {
		c.firsts[line.Outcome.Outcome] = fmt.Errorf("line %d: %w", line.Line, err)
	}
}

func (c *batchCount) String() string {
	parts := []string{fmt.Sprintf("%d of %d lines in %.1f s", c.done, c.lines, time.Since(c.began).Seconds())}
	for _, outcome := range slices.Backward(worstFirst) {
		if c.byOutcome[outcome] > 0 {
			parts = append(parts, fmt.Sprint(c.byOutcome[outcome], " ", outcome))
		}
	}
	if c.repeats > 0 {
		parts = append(parts, fmt.Sprintf("and %d of those are repeats", c.repeats))
	}
	return strings.Join(parts, ", ")
}

// unfinishedError means that every line has been reported, and that some have not committed.
type unfinishedError struct{ error }

func (e unfinishedError) Unwrap() error { return e.error }

func (c *batchCount) verdict() error {
	for _, outcome := range worstFirst {
		switch first := c.firsts[outcome]; {
		case first == nil:
		case outcome == view.Unknown || outcome == view.Refused:
			return unfinishedError{fmt.Errorf("%w\nRun the same file again to finish it. No line can commit twice", first)}
		default:
			return unfinishedError{first}
		}
	}
	return nil
}
