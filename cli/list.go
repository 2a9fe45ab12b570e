package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

func (app App) listCommand() *cobra.Command {
	var listing client.Listing
	command := &cobra.Command{
		Use:   "list PREFIX",
		Short: "List the keys that a member may read, with their values",
		Long: `List the keys that a member may read, with their committed values, in order. PREFIX is a ledger's name, a slash,
and the beginning of contract/rest. A longer prefix is quicker, since hidden keys take time too.

The keys come in certified pages, and each page is of its own height. A balance and its statement from that height, or
from that cursor, miss nothing and count nothing twice.`,
		Example: app.examples(
			"list cash/bank/balance/inst02: --as inst02",
			"list title/registry/cargo/ --limit 100 --json"),
		Args: cobra.ExactArgs(1),
	}
	listingFlags(command, &listing, "keys")
	asJSON, target := jsonFlag(command), app.signerFlags(command, askerUsage)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		_, err := s.ledgerOf(args[0])
		asker, askerErr := s.asker()
		if err := cmp.Or(err, askerErr); err != nil {
			return err
		}
		listing.Prefix = args[0]
		next, listed, pages := "", 0, 0
		defer func() { s.noteCursor(next) }()
		for page, err := range s.List(ctx, asker, listing) {
			if err == nil {
				err = s.printPage(page, *asJSON)
			}
			if err != nil {
				return err
			}
			next, listed = page.Next, listed+len(page.Values)
			if listed == 0 && next == "" && !*asJSON {
				fmt.Fprintf(s.notes, "No keys at height %d.\n", page.At.Height)
			}
			if len(page.Values) > 0 {
				pages++
			}
		}
		if pages > 1 && !*asJSON {
			fmt.Fprintf(s.notes, "%d keys in all, in %d pages.\n", listed, pages)
		}
		return nil
	})
	return command
}

func listingFlags(command *cobra.Command, listing *client.Listing, things string) {
	command.Flags().IntVar(&listing.Limit, "limit", 0, "stop after this many "+things+", and say how to go on (default no limit)")
	command.Flags().StringVar(&listing.Cursor, "cursor", "", "go on from the `cursor` at which a listing stopped")
}

func (s *session) noteCursor(next string) {
	if next != "" {
		fmt.Fprintf(s.notes, "Go on with --cursor=%s\n", next)
	}
}

func (s *session) printPage(page *client.Page, asJSON bool) error {
	if asJSON {
		return printJSON(s.out, view.OfPage(page))
	}
	if len(page.Values) == 0 {
		return nil
	}
	table := newTable(s.out)
	for _, value := range page.Values {
		table.row(value.Key, string(value.JSON))
	}
	err := table.Flush()
	fmt.Fprintf(s.notes, "%d keys at height %d, cursor %v.\n", len(page.Values), page.At.Height, page.At.Cursor)
	return err
}

// noteHeights says where in its ledger's history each run of values was read.
func (s *session) noteHeights(values []client.Value) {
	for i, value := range values {
		if i == 0 || value.At.Cursor != values[i-1].At.Cursor {
			ledger, _, _ := strings.Cut(value.Key, "/")
			fmt.Fprintf(s.notes, "Read %s at height %d, cursor %v.\n", ledger, value.At.Height, value.At.Cursor)
		}
	}
}
