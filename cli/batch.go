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
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/batch"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/request"
)

const batchHelp = `Submit a file of calls, and print one outcome for each line, in the file's order. FILE is - for standard input.

In JSON Lines, each line has id, method and args, and may have signers. In CSV, the first row names the columns: id, method,
signers and args are the same, and any other is one argument. Whole numbers, true and false are taken as such, and the rest
as text. A column named NAME:text, NAME:int, NAME:bool or NAME:json says which it is.

A CSV file is sent only if it has the count and the sum that you state with --rows and --sum, or confirm at a terminal.
JSON Lines need the count if their arguments hold any number. Take the figures from your own books. They catch a row of
totals, a row that is there twice, and a file that was cut short. CSV must end in a line break, unless its last cell is summed.

The whole file is checked first, and nothing is sent if a line is bad. Each id commits at most once, so after any failure
run the same file again. Lines that were decided before are marked as repeats.

An --id-prefix belongs to one file, whose lines may be in any order, and is used up once a run of that file has ended.

The exit code is 0 if every line has committed. Otherwise it is the first that applies of 8 (split), 5 (not known),
4 (refused), 6 (an id was used for another call) and 3 (rejected). After 5 or 4, run it again. It is 1 after any other
failure, and the message then says what was sent and what to do.`

type batchFlags struct {
	batch.Defaults
	sender           batch.Sender
	check, asJSON    bool
	reusePrefix      bool
	csvFile, subject string
	rows             int
	sums             []string
}

func (app App) batchCommand() *cobra.Command {
	var b batchFlags
	command := &cobra.Command{
		Use: "batch FILE", Short: "Submit a file of calls, in JSON Lines or CSV, each at most once", Long: batchHelp,
		Example: app.examples(
			"batch payments.csv --method cash/bank.transfer --as inst02 --rows 2 --sum amount=134950 --csv outcomes.csv",
			"batch payroll.csv --method cash/bank.transfer --as inst02 --id-prefix payroll-2027-03",
			"batch deals.jsonl --as inst02 --rows 500 --json > outcomes.jsonl"),
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&b.Method, "method", "", "the `ledger/contract.method` of lines that name none")
	flags.IntVar(&b.rows, "rows", 0, "the `number` of calls that the file must have")
	flags.StringArrayVar(&b.sums, "sum", nil, "what an argument must add up to, as `name=number`; may be repeated")
	flags.StringVar(&b.IDPrefix, "id-prefix", "", "make ids for lines that have none, from this `name` and what they say")
	flags.BoolVar(&b.reusePrefix, "reuse-prefix", false, "count lines that were sent under the prefix before as those payments")
	flags.BoolVar(&b.check, "check", false, "print each line as it is read, with no connection, and send nothing")
	flags.BoolVar(&b.sender.Terms.DryRun, "dry-run", false, "rehearse each line that would run, by itself, and change nothing")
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
	run := target.run(func(ctx context.Context, s *session, args []string) error {
		file, err := b.read(s, args[0], command.InOrStdin())
		if err == nil {
			err = b.agree(ctx, command, file, args[0] != "-")
		}
		switch {
		case err != nil:
			return usageError("%w\nNothing was sent", err)
		case b.check:
			return printRows(s.out, true, file.Lines, nil, nil)
		}
		b.sender.Client, b.sender.Terms.Patience = s.Client, cmp.Or(b.sender.Terms.Patience, client.OneAttempt)
		b.sender.Silence = orNever(b.sender.Silence)
		return b.run(ctx, s, file.Lines)
	})
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := removeReport(b.csvFile, b.sender.Terms.DryRun); err != nil {
			return usageError("%w\nNothing was sent", err)
		}
		return run(command, args)
	}
	return command
}

func (b *batchFlags) run(ctx context.Context, s *session, lines []*batch.Line) (err error) {
	prefix, count := batch.PrefixOf(b.IDPrefix, lines), newBatchCount(len(lines))
	send := func(out io.Writer) error { return b.send(ctx, s, lines, prefix, count, out) }
	if b.csvFile == "" || b.csvFile == "-" {
		err = send(s.out)
	} else {
		err = writeWhole(b.csvFile, send)
	}
	if err != nil {
		return err
	}
	if count.isFinal() && !b.sender.Terms.DryRun {
		if err := b.end(ctx, prefix); err != nil && count.byOutcome[view.Split] == 0 {
			return err
		}
	}
	return count.verdict()
}

// end uses up the prefix, even after an interrupt. Until it has, next month's equal lines would pass for paid.
func (b *batchFlags) end(ctx context.Context, prefix batch.Prefix) error {
	err := b.sender.End(ctx, prefix)
	if err != nil && ctx.Err() != nil {
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultPatience)
		defer cancel()
		err = b.sender.End(grace, prefix)
	}
	if err == nil || errors.Is(err, batch.ErrPrefixUsed) {
		return nil
	}
	// The mark may yet arrive, so the exit code must not be one that says to run the same command again.
	return fmt.Errorf("every line has its final outcome, but the end of the run may not have been recorded: %s\n"+
		"Do not send these lines under a new prefix, nor use this one for other payments. "+
		"To record the end, run the same file with --reuse-prefix, which pays nothing twice", err.Error())
}

var (
	reportColumns = []string{"line", "id", "outcome", "repeat", "applied", "height", "code", "reason", "result"}
	dryRunColumns = append(slices.Clone(reportColumns), "dry_run")
)

// removeReport removes the outcomes of an earlier run, which would pass for those of this one if it failed or was killed. Any
// other file is kept, since it may be the file of calls, whichever way that is being read. A dry run keeps real outcomes too.
func removeReport(path string, dryRun bool) error {
	info, err := os.Lstat(path)
	if path == "-" || err != nil || !info.Mode().IsRegular() {
		return nil //nolint:nilerr // If the path is unusable, that is reported when it is written.
	}
	begins, err := beginning(path)
	if len(begins) == 0 {
		return err
	}
	switch header := firstRow(begins); {
	case slices.Equal(header, dryRunColumns):
	case !slices.Equal(header, reportColumns):
		return fmt.Errorf("--csv would replace %s, which is not a file of outcomes: name another file", path)
	case dryRun:
		return fmt.Errorf("--csv would replace the real outcomes in %s with those of a dry run: name another file", path)
	}
	return errors.Join(os.Remove(path), durable.SyncDir(filepath.Dir(path)))
}

func (b *batchFlags) read(s *session, path string, stdin io.Reader) (*batch.File, error) {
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
	return batch.Read(path, file, b.Defaults)
}

// clear returns an error unless the lines may be sent.
func (b *batchFlags) clear(ctx context.Context, s *session, lines []*batch.Line, prefix batch.Prefix) error {
	if err := b.sender.Check(ctx, b.subject, lines); err != nil {
		return err
	}
	if !b.reusePrefix {
		passedOver, err := b.sender.CheckPrefix(ctx, prefix)
		if err != nil {
			return err
		}
		for _, why := range passedOver {
			fmt.Fprintf(s.notes, "%s. No line begins on it, so the run goes on.\n", why)
		}
	}
	if err := b.sender.Begin(ctx, prefix); !b.reusePrefix || !errors.Is(err, batch.ErrPrefixUsed) {
		return err
	}
	return nil
}

// send reports every line, unless it returns an error.
func (b *batchFlags) send(
	ctx context.Context, s *session, lines []*batch.Line, prefix batch.Prefix, count *batchCount, out io.Writer,
) error {
	unclear := b.clear(ctx, s, lines, prefix)
	if _, unanswered := errors.AsType[*client.Error](unclear); unclear != nil && !unanswered {
		return usageError("%w\nNothing was sent", unclear)
	}
	buffered := bufio.NewWriter(out)
	printer := b.printer(buffered)
	b.sender.Progress = func() error {
		fmt.Fprintf(s.notes, "%v.\n", count)
		return buffered.Flush()
	}
	report := func(r batch.Result) error {
		line := lineOutcome{r.Number, r.Repeat, view.OfCall(r.ID, r.Outcome, r.Err, r.Unapplied)}
		line.Call = r.Method
		count.add(line, r)
		return printer(line)
	}
	var err error
	if unclear != nil {
		err = batch.GiveUp(lines, fmt.Errorf("the file could not be checked, so nothing was sent: %w", unclear), report)
	} else {
		err = b.sender.Send(ctx, lines, report)
	}
	if err := cmp.Or(err, buffered.Flush()); err != nil {
		return err
	}
	fmt.Fprintf(s.notes, "%v.\n", count)
	return nil
}

// lineOutcome is what became of one line of a batch.
type lineOutcome struct {
	Line   int  `json:"line"`
	Repeat bool `json:"repeat"`
	view.Outcome
}

// caveat says what is still open about a line that has not failed.
func (line lineOutcome) caveat() string {
	if line.Unjudged != nil {
		return "not judged: " + view.DescribeUnjudged(line.Unjudged)
	}
	return line.Unapplied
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
			} else if line.DryRun && line.Outcome.Outcome != view.Rehearsed {
				line.Outcome.Outcome += " (dry run)"
			}
			text := fmt.Sprintf("%d  %s  %s  %s  %s", line.Line, line.ID, line.Outcome.Outcome, what, line.caveat())
			_, err := fmt.Fprintln(out, plain(strings.TrimSpace(text)))
			return err
		}
	}
	writer := csv.NewWriter(noFlush{out})
	writer.UseCRLF = true
	rows := [][]string{reportColumns}
	if b.sender.Terms.DryRun {
		rows[0] = dryRunColumns
	}
	width := len(rows[0])
	return func(line lineOutcome) error {
		var height string
		if line.Height != 0 {
			height = strconv.FormatUint(line.Height, 10)
		}
		defer func() { rows = rows[:0] }()
		return writer.WriteAll(append(rows, []string{
			strconv.Itoa(line.Line), inert(line.ID), line.Outcome.Outcome, strconv.FormatBool(line.Repeat),
			strconv.FormatBool(line.Applied), height, inert(line.Code), inert(cmp.Or(line.Reason, line.caveat())),
			inert(string(line.Result)), strconv.FormatBool(line.DryRun),
		}[:width]))
	}
}

// noFlush hides that a writer is buffered, so that a CSV writer does not take its buffer over and flush it for each row.
type noFlush struct{ io.Writer }

// batchCount sums up the lines that have been reported.
type batchCount struct {
	// tooOld counts the lines whose outcomes are unknown for good.
	tooOld               int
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
var worstFirst = []string{view.Split, view.Unknown, view.Refused, view.Invalid, view.Rejected, view.Rehearsed, view.Committed}

func (c *batchCount) add(line lineOutcome, r batch.Result) {
	c.done++
	if line.Repeat {
		c.repeats++
	}
	if line.IsTooOld() {
		c.tooOld++
	}
	kind, err := line.Outcome.Outcome, r.Err
	if c.byOutcome[kind]++; view.Forgotten(r.Unapplied) {
		kind, err = view.Unknown, r.Unapplied
	}
	if err != nil && c.firsts[kind] == nil {
		c.firsts[kind] = fmt.Errorf("line %d: %w", line.Line, err)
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

// isFinal reports whether running the file again could change no outcome.
func (c *batchCount) isFinal() bool {
	return c.byOutcome[view.Unknown]+c.byOutcome[view.Refused] == c.tooOld
}

func (c *batchCount) verdict() error {
	for _, outcome := range worstFirst {
		switch first := c.firsts[outcome]; {
		case first == nil:
		case outcome == view.Unknown && c.isFinal():
			return fmt.Errorf("%w\nLook in your own records for each line that is too_old. If `health` says that its ledger awaits "+
				"`propose reconciled`, a run after that can pay the line. Otherwise no run does", first)
		case outcome == view.Unknown || outcome == view.Refused:
			return fmt.Errorf("%w\nRun the same file again to finish it. No line can commit twice", first)
		default:
			return first
		}
	}
	return nil
}
