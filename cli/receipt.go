package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func describeEntry(v view.Entry) string {
	where := fmt.Sprintf("%s %s  %s  ", v.Ledger, cmp.Or(v.Cursor, fmt.Sprint("block ", v.Height)), timestamp(v.TimeMs))
	if e := v.Event; e != nil {
		signers := strings.Join(e.Signers, ", ")
		if v.Split() != nil {
			return where + plain(fmt.Sprintf("call %s of %s: SPLIT %s", e.ID, signers, e.Data))
		}
		if v.IsMend() {
			return where + plain(fmt.Sprintf("call %s of %s: mended %s", e.ID, signers, e.Data))
		}
		name := strings.TrimPrefix(e.Contract+"."+e.Name, ".") // The ledger's own events have no contract.
		return where + plain(fmt.Sprintf("event %s %s, in call %s of %s", name, e.Data, e.ID, signers))
	}
	c, signers := v.Call, strings.Join(v.Call.Signers, ", ")
	for _, actor := range c.Actors {
		signers += " [by " + actor.Member + "/" + actor.Name + "]"
	}
	if c.Timer != nil {
		signers += " [timer " + c.Timer.Name + "]"
	}
	if c.Outcome == view.Split {
		return where + plain(fmt.Sprintf("call %s of %s to %s: SPLIT: %s", c.ID, signers, c.Call, c.Reason))
	}
	if c.Named != nil {
		const format = "%s: %s, with the id %s, to %s. This says nothing of any other call with that id"
		return where + plain(fmt.Sprintf(format, cmp.Or(c.Reason, c.Outcome), unsignedDraft(c.Named), c.ID, c.Call))
	}
	kind, detail := "call", c.Code+string(c.Result)
	if c.DryRun {
		kind = "dry run"
	}
	if c.Unjudged != nil {
		detail += "  not judged: " + view.DescribeUnjudged(c.Unjudged)
	}
	return where + plain(fmt.Sprintf("%s %s of %s to %s: %s %s", kind, c.ID, signers, c.Call, c.Outcome, detail))
}

func unsignedDraft(parties []string) string {
	return "a draft that names " + strings.Join(parties, ", ") + ", and that nobody is known to have signed"
}

func printEntry(out io.Writer, v view.Entry, asJSON bool) error {
	if asJSON {
		return printJSON(out, v)
	}
	_, err := fmt.Fprintln(out, describeEntry(v))
	return err
}

func (app App) verifyCommand() *cobra.Command {
	var trustFile string
	var anyOutcome bool
	command := &cobra.Command{
		Use:   "verify FILE [METHOD [ARGS]]",
		Short: "Check receipts, and show what they prove",
		Long: `Check receipts, and show what they prove. FILE has one receipt on each line.

The exit code is 0 only if every receipt is genuine, and every call in the file has committed. Otherwise it is that of the
first call that has not: 3 for a rejection, 4 for a refusal, and 1 for a dry run. It is 8 if a call is split. An export of
history has every kind of outcome, so check that with --any-outcome.

` + termsHelp + `

A checkpoint knows which validators have retired, and a network folder keeps one. It accepts a receipt that was saved
before they did only with its anchor. That is fetched from the ledger, unless the receipt has been renewed. No other
receipt needs a connection. The genesis accepts any receipt from before a cut, on the word of those who signed it.

A ledger that has been recovered may have lost its last blocks. Each receipt from beyond that cut is named, and the exit code
is 1. With a network folder, the ledger is asked whether it has had a cut, and one that the folder has seen
counts while the ledger is down. A file given with --trust knows only its own cuts, so a receipt from after a cut needs the
checkpoint of a folder that has accepted it.

With a network folder, the ledger is also shown the receipts' certificates. One whose machines have been put back to before
such a block then stops, and the exit code is not 0. It is 1 if the validators have pruned that block, and so cannot tell.`,
		Example: app.examples(
			"verify sale-17.json", "verify history.jsonl --any-outcome --trust genesis.pb",
			"verify sale.receipt --draft sale.call",
			"verify sale-17.json title/registry.sell @sale.json --id sale-17 --signers inst02,inst01"),
		Args: cobra.RangeArgs(1, 3),
	}
	command.Flags().StringVar(&trustFile, "trust", "", "a genesis or checkpoint `file` to trust (default the network folder)")
	asJSON, deal, target := jsonFlag(command), dealFlags(command), app.targetFlags(command)
	command.Flags().BoolVar(&anyOutcome, "any-outcome", false, "accept genuine receipts of calls that have not committed")
	command.MarkFlagsMutuallyExclusive("any-outcome", "draft", "id")
	command.MarkFlagsMutuallyExclusive("trust", "network", "profile")
	command.RunE = func(command *cobra.Command, args []string) error {
		var splits view.Splits
		var calls verdicts
		show := func(entry view.Entry) error {
			deal.consider(entry)
			if deal.draft == nil && !anyOutcome {
				calls.consider(entry)
			}
			if deal.mayConcern(entry) {
				splits.Note(entry)
			}
			return printEntry(command.OutOrStdout(), entry, *asJSON)
		}
		verify := func(ctx context.Context, c *client.Client, folder *config.Network) error {
			if err := deal.read(command, c, args[1:]); err != nil {
				return err
			}
			checker := newChecker(c, folder, trustFile, command.ErrOrStderr())
			err := checker.verifyFile(ctx, args[0], show)
			if err := errors.Join(err, checker.showBlocks(ctx), checker.conclude(app.Name)); err != nil {
				return err
			}
			return errors.Join(cmp.Or(splits.Err(), calls.firstFailure()), deal.verdict(command))
		}
		if trustFile == "" {
			return target.run(func(ctx context.Context, s *session, _ []string) error {
				return verify(ctx, s.Client, s.network)
			})(command, args)
		}
		trust, err := receipt.Load(trustFile)
		if err != nil {
			return err
		}
		c := client.New(client.Config{Trust: trust})
		defer c.Close()
		return verify(command.Context(), c, nil)
	}
	return command
}

var errTorn = errors.New("each line that is not JSON has been passed over, and the others have been read")

func readReceipts(path string, each func(*wire.Receipt) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := jsonl.NewLongReader(path, file, limits.ReceiptBytes)
	// A line that a crash has cut short must not hide those after it.
	var torn error
	for count := 0; ; count++ {
		var line jsontext.Value
		err := lines.Read(&line)
		switch {
		case errors.Is(err, io.EOF) && torn != nil:
			return fmt.Errorf("%w\n%w", torn, errTorn)
		case errors.Is(err, io.EOF) && count > 0:
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%s holds no receipt", path)
		case errors.Is(err, jsonl.ErrSyntax):
			torn = cmp.Or(torn, err)
			continue
		case err != nil:
			return err
		}
		evidence, err := receipt.Unmarshal(line)
		if err == nil {
			err = each(evidence)
		}
		if err != nil {
			return lines.Blame(err)
		}
	}
}
