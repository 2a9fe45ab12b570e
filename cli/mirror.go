package cli

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/mirror"
)

var schemaName = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)

func (app App) mirrorCommand() *cobra.Command {
	var config mirror.Config
	command := &cobra.Command{
		Use:   "mirror --postgres URL",
		Short: "Keep a member's deals, events, postings, records and balances in PostgreSQL",
		Long: `Keep a member's deals, events, postings, records and balances in PostgreSQL, until Ctrl-C.

It makes its own tables, and begins with the changes that the validators keep and the state that exists. It may be killed at any
time, and goes on where it was. A query never sees half of a deal, even of one on several ledgers.
The password may be in PGPASSWORD or ~/.pgpass, and the other PG variables apply too.`,
		Example: app.examples(
			"mirror --as inst02 --postgres postgres://books@db.internal/books",
			"mirror --as inst02 --postgres postgres:///books --once"),
		Args: cobra.NoArgs,
	}
	flags, target := command.Flags(), app.signerFlags(command, askerUsage)
	url := flags.String("postgres", "", "the database's `URL`")
	flags.StringVar(&config.Schema, "schema", "calltree", "the `name` of the schema that has the tables")
	ledgers := flags.StringSlice("ledger", nil, "mirror only the ledgers of these `names` (default all)")
	flags.BoolVar(&config.Once, "once", false, "stop when it is up to date")
	flags.BoolVar(&config.FromNow, "from-now", false, "begin a new mirror with the present state, and no past deals")
	flags.BoolVar(&config.SkipPruned, "skip-pruned", false, "go on although the validators have pruned changes that it has not had")
	flags.StringToStringVar(&target.observers, "observer", nil, "read a ledger from its observer, given as `LEDGER=NAME`")
	alone := flags.Bool("observer-alone", false, observerAloneUsage)
	_ = command.MarkFlagRequired("postgres") // It exists.
	command.RunE = target.run(func(ctx context.Context, s *session, _ []string) (err error) {
		config.Postgres, err = pgx.ParseConfig(*url)
		switch {
		case err != nil:
			return usageError("--postgres: %w", err)
		case !schemaName.MatchString(config.Schema):
			return usageError("--schema: %.80q is not a name of small letters, digits and underscores", config.Schema)
		case *alone && len(target.observers) == 0:
			return usageError("--observer-alone needs --observer")
		case *alone:
			config.Alone = slices.Collect(maps.Keys(target.observers))
		}
		for i, name := range *ledgers {
			(*ledgers)[i], err = s.ledgerOf(name)
			if err != nil {
				return err
			}
		}
		config.Ledgers = s.Trust().Ledgers
		if len(*ledgers) > 0 {
			config.Ledgers, config.Partial = func() []string { return *ledgers }, true
		}
		return s.mirror(ctx, config)
	})
	return command
}

func (s *session) mirror(ctx context.Context, config mirror.Config) (err error) {
	config.Member, err = s.asker()
	if err != nil {
		return err
	}
	var noting sync.Mutex
	config.Source, config.Consortium = s.Client, s.Trust().Consortium()
	config.Note = func(format string, args ...any) {
		noting.Lock()
		defer noting.Unlock()
		fmt.Fprintln(s.notes, plainLines(fmt.Sprintf(format, args...)))
	}
	defer s.keepUp(ctx)()
	err = mirror.Run(ctx, config)
	if ctx.Err() != nil && !config.Once {
		return nil
	}
	return err
}
