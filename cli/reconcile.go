package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/request"
)

// reconciledAtOnce ids fit in one call's arguments, however long they are and however JSON escapes them.
const reconciledAtOnce = 64

func (app App) reconcileCommand() *cobra.Command {
	var path string
	var none bool
	command := &cobra.Command{
		Use:   "reconcile LEDGER",
		Short: "Say which of your calls a ledger has lost, so that it runs your other ids again",
		Long: `A cut may lose calls that no other ledger can list. Their root then answers "unreconciled" to every id that has no
final outcome, even a new one, because it might pay twice.

Look on the other ledgers, with events or statement, for the calls that you submitted to this one since the last block that
its cut kept. Then name those that you found. They count as split, and never run again. ANY OTHER ID OF YOURS THEN RUNS.`,
		Example: app.examples("reconcile title --as inst02 --committed found.txt", "reconcile title --as inst03 --none-committed"),
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&path, "committed", "", "a `file` of the ids that other ledgers have kept, one on each line")
	command.Flags().BoolVar(&none, "none-committed", false, "say that you have looked, and found none")
	target := app.signerFlags(command, "the `member` whose ids they are").waits(command)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		if none == (path != "") {
			return usageError("give either --committed FILE or --none-committed")
		}
		ledger, err := s.ledgerOf(args[0])
		if err != nil {
			return err
		}
		var ids []string
		if !none {
			ids, err = readIDs(path)
		}
		if err != nil {
			return err
		}
		return s.reconcile(ctx, ledger, ids)
	})
	return command
}

// readIDs is strict, since an id that is misread stays free to pay again.
func readIDs(path string) (ids []string, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, usageError("%w", err)
	}
	for n, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		id := strings.TrimSpace(line)
		switch inner := strings.Trim(id, `"`); {
		case id == `"`+inner+`"` && request.ValidID(inner):
			ids = append(ids, inner)
		case strings.Contains(id, ","):
			return nil, usageError("%s, line %d: %.200q has a comma: write one id on each line, and quote one that has a comma",
				path, n+1, id)
		case request.ValidID(id):
			ids = append(ids, id)
		case id != "":
			return nil, usageError("%s, line %d: %.200q is not an id", path, n+1, id)
		}
	}
	if len(ids) == 0 {
		return nil, usageError("%s has no ids; if you found none, say so with --none-committed", path)
	}
	return ids, nil
}

func (s *session) reconcile(ctx context.Context, ledger string, ids []string) error {
	signers, err := s.signers()
	if err != nil {
		return err
	}
	if len(signers) != 1 {
		return usageError("each member reconciles its own ids: name one with --as")
	}
	for _, some := range append(slices.Collect(slices.Chunk(ids, reconciledAtOnce)), nil) {
		args, err := json.Marshal(request.Reconciliation{Cut: s.Trust().LatestCut(ledger), Committed: some, More: some != nil})
		if err != nil {
			return err
		}
		call := client.Call{Method: ledger + "/" + request.ReconcileMethod, Args: json.RawMessage(args), Signers: signers}
		shown, _, err := view.Follow(ctx, s.Client, call, true)
		if shown.Code == contract.NotFound {
			return usageError("ledger %s has had no cut that needs reconciling", ledger)
		}
		if err != nil {
			return err
		}
		for _, id := range some {
			fmt.Fprintf(s.out, "%q will not run again.\n", id)
		}
	}
	_, err = fmt.Fprintf(s.out, "Ledger %s now runs any id of %s that it does not know.\n", ledger, signers[0].Name)
	return err
}
