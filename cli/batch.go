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
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/view"
)

const batchHelp = `Submit a file of calls, and print one outcome for each line, in the file's order. FILE is - for standard input.

In JSON Lines, each line has id, method and args, and may have signers. In CSV, the first row names the columns: id, method,
signers and args are the same, and any other is one argument. Whole numbers, true and false are taken as such, and the rest
as text. A column named NAME:text, NAME:int, NAME:bool or NAME:json says which it is.

Every file needs --rows and --name. Take the count from your own books, and for CSV also a sum, which you state with --sum or
confirm at a terminal. They catch a row of totals, a row that is there twice, and a file that was cut short. CSV must end in a
line break, unless its last cell is summed.

The name is LEDGER/MEMBER/NAME, and belongs to one file, whose lines may be in any order. --method must be of that ledger, and
--as must begin with that member or one of its delegates. Nothing is sent if a line is bad, or unless that ledger confirms that
the name is this file's. If some lines have other roots or submitters, the name ends in a seal of those, which --seal prints.

Under one name each line is paid at most once, so after any failure run the same command again. Lines that were decided before
are marked as repeats. A new name means new payments. Once a file with no ids has been sent in full, only --outcomes reads it.

The exit code is 0 if every line has been applied on all its ledgers. Otherwise it is the first that applies of 8 (split),
5 (not known), 4 (refused), 6 (an id was used for another call) and 3 (rejected). After 5 or 4, run it again. It is 1 after any
other failure, and the message then says what was sent and what to do.`

type batchFlags struct {
	batch.Defaults
	sender                 batch.Sender
	check, seal, asJSON    bool
	name, csvFile, subject string
	rows                   int
	sums                   []string
	// keyOf has the key that signs for a member, which may be a delegate's.
	keyOf map[string]string
	// These two are of earlier releases, and only get advice.
	idPrefix    string
	reusePrefix bool
}

func (app App) batchCommand() *cobra.Command {
	var b batchFlags
	command := &cobra.Command{
		Use: "batch FILE", Short: "Submit a file of calls, in JSON Lines or CSV, each at most once", Long: batchHelp,
		Example: app.examples(
			"batch pay.csv --name cash/inst02/pay-2027-03 --method cash/bank.transfer --rows 2 --sum amount=134950 --csv outcomes.csv",
			"batch pay.csv --name cash/inst02/pay-2027-03 --method cash/bank.transfer --outcomes",
			"batch deals.jsonl --name cash/inst02/deals-0412 --rows 500 --json > outcomes.jsonl"),
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&b.Method, "method", "", "the `ledger/contract.method` of lines that name none")
	flags.IntVar(&b.rows, "rows", 0, "the `number` of calls that the file must have")
	flags.StringArrayVar(&b.sums, "sum", nil, "what an argument must add up to, as `name=number`; may be repeated")
	flags.StringVar(&b.name, "name", "", "the `ledger/member/name` under which each line is paid at most once")
	flags.BoolVar(&b.sender.OnlyOutcomes, "outcomes", false, "print what has become of each line, and send nothing")
	flags.BoolVar(&b.seal, "seal", false, "print the name with the seal that this file needs, if any, and send nothing")
	flags.StringVar(&b.idPrefix, "id-prefix", "", "")
	flags.BoolVar(&b.reusePrefix, "reuse-prefix", false, "")
	cobra.CheckErr(errors.Join(flags.MarkHidden("id-prefix"), flags.MarkHidden("reuse-prefix")))
	flags.BoolVar(&b.check, "check", false, "print each line as it is read, with no connection, and send nothing")
	flags.BoolVar(&b.sender.Terms.DryRun, "dry-run", false, "rehearse each line that would run, by itself, and change nothing")
	flags.Uint32Var(&b.sender.Terms.ContractVersion, "contract-version", 0, "the only `version` of the root's contract that may run")
	flags.IntVar(&b.sender.Parallel, "parallel", 4096, "how many calls may be under way; 1 runs them in the file's order")
	flags.DurationVar(&b.sender.Terms.Patience, "patience", 30*time.Second, "retry each refusal for this long; 0 is one attempt")
	flags.DurationVar(&b.sender.Silence, "timeout", time.Minute, "give up if no call gets through for this long; 0 is never")
	flags.BoolVar(&b.sender.Booked, "booked", false, "wait also until outside systems have booked each line, or else exit with 5")
	flags.BoolVar(&b.asJSON, "json", false, "print lines of JSON")
	flags.StringVar(&b.csvFile, "csv", "", "write the outcomes to a `file` for a spreadsheet, or - for standard output")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	command.MarkFlagsMutuallyExclusive("check", "seal", "csv")
	command.MarkFlagsMutuallyExclusive("check", "seal", "dry-run", "outcomes")
	command.MarkFlagsMutuallyExclusive("booked", "dry-run")
	target := app.signerFlags(command, "the `members` who sign lines that name none, the submitter first")
	run := target.run(func(ctx context.Context, s *session, args []string) error {
		file, err := b.read(s, args[0], command.InOrStdin())
		if err == nil {
			err = b.agree(ctx, command, file, args[0] != "-")
		}
		switch {
		case err != nil:
			return usageError("%w\nNothing was sent", err)
		case b.seal:
			_, err := fmt.Fprintln(s.out, file.SealedName())
			return err
		case b.check:
			return printRows(s.out, true, file.Lines, nil, nil)
		}
		b.sender.Client, b.sender.Terms.Patience = s.Client, cmp.Or(b.sender.Terms.Patience, client.OneAttempt)
		b.sender.Silence = orNever(b.sender.Silence)
		return b.run(ctx, s, file)
	})
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := b.readName(target.as); err != nil {
			return usageError("%w\nNothing was sent", err)
		}
		if err := removeReport(b.csvFile, b.sender.Terms.DryRun); err != nil {
			return usageError("%w\nNothing was sent", err)
		}
		return run(command, args)
	}
	return command
}

// readName tells a command of an earlier release what to give now.
func (b *batchFlags) readName(signers []string) (err error) {
	retired := b.idPrefix != "" || b.reusePrefix
	switch {
	case !retired && b.name != "":
		b.Name, err = batch.ParseName(b.name)
		return err
	case !retired && (b.check || b.sender.Terms.DryRun):
		return nil
	}
	label, rest := "NAME", "NAME is yours to choose, and new for each file"
	if retired {
		label = cmp.Or(b.idPrefix, "PREFIX")
		rest = "Leave out --id-prefix and --reuse-prefix. The prefix must be the name's last part, so that no line which was sent " +
			"under it is paid again. To read the outcomes of a run that has ended, add --outcomes"
	}
	advice := fmt.Sprintf("give --rows N and --name LEDGER/MEMBER/%s.\nLEDGER is the root ledger, and MEMBER the first signer. "+
		"If the file may have been sent before, they must be those of its first run", label)
	if ledger, _, _ := strings.Cut(b.Method, "/"); ledger != "" && len(signers) > 0 {
		advice += fmt.Sprintf(". If that had this command's --method and --as, or if there was none, give --name %s/%s/%s",
			ledger, config.MemberOf(signers[0]), label)
	}
	return fmt.Errorf("%w: %s.\n%s", batch.ErrUnnamed, advice, rest)
}

func (b *batchFlags) run(ctx context.Context, s *session, file *batch.File) (err error) {
	var job *batch.Job
	send := func(out io.Writer) error {
		if job, err = b.sender.Begin(ctx, file); err != nil {
			return usageError("%w\nNothing was sent", err)
		}
		return b.send(ctx, job, out, s.notes)
	}
	if b.csvFile == "" || b.csvFile == "-" {
		err = send(s.out)
	} else {
		defer dropRepeatedReports(b.csvFile)
		err = writeWhole(b.csvFile, send)
	}
	if err != nil {
		return err
	}
	return job.Finish(ctx)
}

var (
	reportColumns = []string{"line", "id", "outcome", "repeat", "applied", "height", "code", "reason", "result"}
	dryRunColumns = append(slices.Clone(reportColumns), "dry_run")
)

func (b *batchFlags) read(s *session, path string, stdin io.Reader) (*batch.File, error) {
	if b.sender.Parallel < 1 {
		return nil, errors.New("--parallel must be at least 1")
	}
	// A line names only members, so its id and its file's name are the same whichever of a member's keys signs it.
	b.keyOf = map[string]string{}
	for _, signer := range s.signerNames() {
		member := config.MemberOf(signer)
		b.keyOf[member] = signer
		if signer != "" && (len(s.target.as) > 0 || b.name == "") {
			b.Signers = append(b.Signers, member)
		}
	}
	b.sender.Keys = map[string]client.Signer{}
	roots := map[string]bool{}
	b.Check = func(line *batch.Line) (err error) {
		for _, name := range line.Signers {
			if err := b.loadKey(s, name); err != nil {
				return err
			}
		}
		if !roots[line.Method] {
			_, err = s.ledgerOf(line.Method)
			roots[line.Method] = err == nil
		}
		return err
	}
	if b.name != "" {
		if err := b.Check(&batch.Line{Method: b.name, Signers: []string{b.Name.Member}}); err != nil {
			return nil, fmt.Errorf("--name %s: %w", b.name, err)
		}
	}
	b.subject = path
	if path == "-" {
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

func (b *batchFlags) loadKey(s *session, name string) error {
	if b.sender.Keys[name].Key != nil {
		return nil
	}
	key, err := s.network.Key(cmp.Or(b.keyOf[name], name))
	if err == nil {
		b.sender.Keys[name] = client.Signer{Name: name, Key: key}
	}
	return err
}

// send reports every line, unless it returns an error.
func (b *batchFlags) send(ctx context.Context, job *batch.Job, out, notes io.Writer) error {
	buffered := bufio.NewWriter(out)
	printer := b.printer(buffered)
	report := func(r batch.Result, shown view.Outcome) error { return printer(lineOutcome{r.Number, r.Repeat, shown}) }
	progress := func() error {
		fmt.Fprintf(notes, "%v.\n", job.Tally)
		return buffered.Flush()
	}
	if err := cmp.Or(job.Send(ctx, report, progress), buffered.Flush()); err != nil {
		return err
	}
	return progress()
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
	if line.Unbooked != "" {
		return "not known to be booked: " + line.Unbooked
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
