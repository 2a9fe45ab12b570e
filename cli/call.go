package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

const callHelp = `METHOD is ledger/contract.method. ARGS is JSON, or @FILE, or - for standard input; the default is {}.`

const exitHelp = `The exit code is 0 for a commit, 3 for a rejection, which is final, 4 for a refusal, after which the
same call may work, 5 if the outcome is not known yet, 6 if the id has been used for another call,
and 8 if the call is split: it has committed on only some of its ledgers.`

func (app App) callCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "call METHOD [ARGS]",
		Short: "Sign a call, and follow it until every ledger has applied it",
		Long:  "Sign a call, and follow it until every ledger has applied it.\n\n" + callHelp + "\n\n" + exitHelp,
		Example: app.examples(
			`call cash/bank.transfer --as inst01 '{"payer":"inst01:0","payee":"inst02:1","amount":500,"currency":"USD"}'`,
			"call title/registry.sell @sale.json --as inst02,inst01 --id sale-17 --receipt sale-17.json",
			"call title/registry.sell @sale.json --as inst02,inst01 --dry-run"),
		Args: cobra.RangeArgs(1, 2),
	}
	call, delivery := termsFlags(command), deliveryFlags(command)
	target := app.signerFlags(command, "the `members` who sign, the submitter first").waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) (err error) {
		if err := s.completeTerms(call, args, command.InOrStdin()); err != nil {
			return err
		}
		if call.Signers, err = s.signers(); err != nil {
			return err
		}
		return delivery.submit(ctx, s, *call)
	})
	return command
}

// termsFlags are the parts of a call that its signers agree on.
func termsFlags(command *cobra.Command) *client.Call {
	call, flags := new(client.Call), command.Flags()
	flags.StringVar(&call.ID, "id", "", "the submitter's name for the call, which its root commits at most once (default a UUID)")
	flags.Uint32Var(&call.ContractVersion, "contract-version", 0, "the only `version` of the root's contract that may run the call")
	flags.DurationVar(&call.Deadline, "deadline", milliseconds(limits.DefaultDeadlineMs), "how long one attempt may take")
	flags.BoolVar(&call.DryRun, "dry-run", false, "show the tree, its result and its holds, and change nothing")
	return call
}

// completeTerms adds METHOD [ARGS] to the terms that were given as flags.
func (s *session) completeTerms(call *client.Call, args []string, stdin io.Reader) (err error) {
	if call.Deadline <= 0 {
		return usageError("--deadline must be positive")
	}
	call.Method, call.Args, err = s.readCall(args, stdin)
	return err
}

// readCall reads METHOD [ARGS].
func (s *session) readCall(args []string, stdin io.Reader) (method string, arguments []byte, err error) {
	if _, _, _, ok := request.SplitMethod(args[0]); !ok {
		return "", nil, usageError("%.200q is not a method: write ledger/contract.method", args[0])
	}
	if _, err := s.ledgerOf(args[0]); err != nil || len(args) == 1 {
		return args[0], nil, err
	}
	arguments, err = readArguments(args[1], stdin)
	return args[0], arguments, err
}

// readArguments reads JSON, or @FILE, or a dash for standard input.
func readArguments(given string, stdin io.Reader) ([]byte, error) {
	source := io.Reader(strings.NewReader(given))
	if path, ok := strings.CutPrefix(given, "@"); ok {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	} else if given == "-" {
		source = stdin
	}
	text, err := io.ReadAll(io.LimitReader(source, limits.ArgsBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > limits.ArgsBytes {
		return nil, usageError("the arguments are longer than the limit of %d bytes", limits.ArgsBytes)
	}
	if text, err = config.Text(text); err != nil {
		return nil, usageError("the arguments: %w", err)
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, text); err != nil {
		return nil, usageError("the arguments are not JSON: %w", err)
	}
	return compact.Bytes(), nil
}

// delivery is how a call is followed and reported.
type delivery struct {
	patience      time.Duration
	saved, booked bool
	report        *outcomeReport
}

func deliveryFlags(command *cobra.Command) *delivery {
	d := &delivery{report: reportFlags(command)}
	command.Flags().DurationVar(&d.patience, "patience", client.DefaultPatience, "retry refusals for this long; 0 is one attempt")
	command.Flags().BoolVar(&d.saved, "saved", false, "return once the decision is saved, before every ledger has applied it")
	command.Flags().BoolVar(&d.booked, "booked", false, "wait also until every outside system has booked it, or else exit with 5")
	command.MarkFlagsMutuallyExclusive("saved", "booked")
	return d
}

func (d *delivery) submit(ctx context.Context, s *session, call client.Call) error {
	call.Patience = d.patience
	if d.patience <= 0 {
		call.Patience = client.OneAttempt
	}
	shown, outcome, err := view.Follow(ctx, s.Client, call, !d.saved)
	dry := call.DryRun || call.Draft != nil && call.Draft.Call().DryRun
	if dry && outcome != nil && outcome.Statement.GetAnswer() != nil {
		fmt.Fprintln(s.notes, "The id has been used, so nothing was rehearsed. The real call would get this outcome.")
	}
	if shown.Unapplied != "" && shown.Outcome == view.Committed {
		fmt.Fprintf(s.notes, "The call has committed, but is not known to be applied: %s\n", plain(shown.Unapplied))
	}
	if d.booked && err == nil {
		err = shown.AwaitBooking(ctx, s.Client, s.askerOf(call))
	}
	if shown.Unbooked != "" {
		err = view.ErrUnbooked
	}
	switch {
	case shown.IsTooOld():
		err = fmt.Errorf("%w\nTo find out, look for %s in the ledger's history, with the events command", err, shown.ID)
	case errors.Is(err, client.ErrUnknown) && shown.Code == contract.Unauthorized:
		err = fmt.Errorf("%w\nWith present keys, it can be sent again under its id, %s. It cannot commit twice", err, shown.ID)
	case errors.Is(err, client.ErrUnknown):
		err = fmt.Errorf("%w\nTo find out, send the same call again under its id, %s. It cannot commit twice", err, shown.ID)
	}
	d.report.writeOrNote(s, shown, outcome)
	return err
}

// askerOf returns who asks after a call. If there is nobody, the question fails and says so.
func (s *session) askerOf(call client.Call) client.Signer {
	if len(call.Signers) > 0 {
		return call.Signers[0]
	}
	asker, _ := s.asker()
	return asker
}

func (app App) statusCommand() *cobra.Command {
	var submitter string
	command := &cobra.Command{
		Use:     "status LEDGER ID",
		Short:   "Ask a call's root ledger what became of it",
		Long:    "Ask a call's root ledger what became of it. Only its signers and auditors are told.\n\n" + exitHelp,
		Example: app.examples("status title sale-17 --as inst02", "status title sale-17 --as inst01 --submitter inst02 --json"),
		Args:    cobra.ExactArgs(2),
	}
	command.Flags().StringVar(&submitter, "submitter", "", "the `member` whose id it is (default the one who asks)")
	report := reportFlags(command)
	target := app.signerFlags(command, askerUsage).waits(command)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		ledger, err := s.ledgerOf(args[0])
		if err != nil {
			return err
		}
		if len(target.as) == 0 && submitter == "" && len(s.network.Signers()) > 1 {
			return usageError("an id belongs to its submitter: name that member with --as or --submitter")
		}
		asker, err := s.asker()
		if err != nil {
			return err
		}
		outcome, err := s.Status(ctx, asker, ledger, cmp.Or(submitter, asker.Name), args[1])
		if err != nil {
			return notAsked(err)
		}
		failure, _ := errors.AsType[*client.Error](outcome.Err())
		if failure != nil && failure.Code == client.CodeNoRecord && s.Trust().LatestCut(ledger) > 0 {
			fmt.Fprintf(s.notes, "Ledger %s has had a cut. %s.\n", ledger, unlistedRisk)
		}
		return errors.Join(outcome.Err(), report.write(s, view.OfOutcome(args[1], outcome, outcome.Err()), outcome))
	})
	return command
}

// notAsked keeps a question that was rejected or refused from passing for a call that was.
func notAsked(err error) error {
	failure, ok := errors.AsType[*client.Error](err)
	if ok && (errors.Is(err, client.ErrRejected) || errors.Is(err, client.ErrRefused)) {
		return &client.Error{Kind: client.ErrUnknown, Code: failure.Code, Ledger: failure.Ledger, Reason: failure.Reason}
	}
	return err
}

func (app App) readCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "read KEY...",
		Short:   "Read committed values, fresh and certified",
		Long:    "Read committed values, fresh and certified. A KEY is ledger/contract/rest. One that does not exist reads as null.",
		Example: app.examples("read title/registry/cargo/c7", "read cash/bank/balance/inst01:0/USD --as inst01 --json"),
		Args:    cobra.MinimumNArgs(1),
	}
	command.Flags().BoolVar(&asJSON, "json", false, `print a line of {"key", "value", "height", "cursor"} for each key`)
	target := app.signerFlags(command, askerUsage).waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, keys []string) error {
		for _, key := range keys {
			if _, err := s.ledgerOf(key); err != nil {
				return err
			}
		}
		asker, err := s.asker()
		if err != nil {
			return err
		}
		values, err := s.ReadValues(ctx, asker, keys...)
		if err != nil {
			return err
		}
		table := newTable(s.out)
		for i, key := range keys {
			switch value := cmp.Or(string(values[i].JSON), "null"); {
			case asJSON:
				err = cmp.Or(err, printJSON(s.out, view.OfValue(values[i])))
			case len(keys) == 1:
				table.row(value)
			default:
				table.row(key, value)
			}
		}
		if err = errors.Join(err, table.Flush()); !asJSON && isTerminal(s.notes) {
			s.noteHeights(values)
		}
		return err
	})
	return command
}
