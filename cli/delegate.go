package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/staff"
)

const (
	changeHelp = "It prints what each ledger has done, and the exit code is 0 only if none lacks the change. Repeating it is safe."
	clearHelp  = "It changes nothing until every ledger has said that it has not revoked the key, but for those that are\n" +
		"expelled or are named with --without.\n\n"
	expiresUsage = "when the key ends: a `time` such as 2028-06-30 or 2028-06-30T17:00:00Z, or a duration such as 12h"
)

func (app App) delegateCommand() *cobra.Command {
	return group("delegate", "Give keys to a member's staff and programs, and take them away", app.delegateInitCommand(),
		app.delegateAddCommand(), app.delegateListCommand(), app.delegateRenewCommand(), app.delegateRevokeCommand())
}

func (app App) delegateInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init MEMBER/NAME NETWORK",
		Short:   "Make a delegate's key in its own network folder, and print the public key to pass on",
		Example: app.examples("delegate init inst01/alice ~/harbourline"),
		Args:    cobra.ExactArgs(2),
	}
	makeKey := app.keyMaker(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		key, err := makeKey()
		if err != nil {
			return err
		}
		public, _, err := config.NewDelegate(args[1], args[0], key)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%x\n", public)
		}
		return err
	}
	return command
}

// staffAction is the body of a command about one member's delegates.
type staffAction func(ctx context.Context, s *session, of staff.Staff, args []string) error

func (app App) onStaff(command *cobra.Command, action staffAction) *cobra.Command {
	ledgers := command.Flags().StringSlice("ledger", nil, "only on these `ledgers` (default all)")
	var without []string
	if command.Name() != "list" {
		command.Flags().StringSliceVar(&without, "without", nil, "pass over these `ledgers`, which are then neither asked nor changed")
	}
	target := app.signerFlags(command, "the `member` whose delegate it is").waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		member, err := s.member()
		if err != nil {
			return err
		}
		of := staff.Staff{Client: s.Client, Member: member, Ledgers: slices.Compact(slices.Sorted(slices.Values(*ledgers)))}
		of.Without = without
		for n, name := range of.Ledgers {
			if of.Ledgers[n], err = s.ledgerOf(name); err != nil {
				return err
			}
		}
		if len(args) > 0 {
			args = []string{strings.TrimPrefix(args[0], member.Name+"/")}
			if err := config.CheckSigner(member.Name + "/" + args[0]); err != nil {
				return usageError("%w", err)
			}
		}
		return action(ctx, s, of, args)
	})
	return command
}

func (s *session) printChanges(asJSON bool, changes []staff.Change, failure error) error {
	if len(changes) == 0 {
		return failure
	}
	return errors.Join(failure, printRows(s.out, asJSON, changes, []any{"LEDGER", "STATE", "DETAIL"}, func(c staff.Change) []any {
		if c.Height > 0 {
			c.Reason = strings.TrimSuffix(fmt.Sprintf("certified in block %d: %s", c.Height, c.Reason), ": ")
		}
		return []any{c.Ledger, c.State, c.Reason}
	}))
}

// expiry is a flag. A date means the start of that day, in UTC.
type expiry struct{ at time.Time }

func (*expiry) String() string { return "" }
func (*expiry) Type() string   { return "time" }

func (e *expiry) Set(text string) error {
	if ahead, err := time.ParseDuration(text); err == nil {
		e.at = time.Now().Add(ahead)
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if at, err := time.Parse(layout, text); err == nil {
			e.at = at
		}
	}
	if !e.at.After(time.Now()) {
		return errors.New("it must be still to come, and be written like 2028-06-30, 2028-06-30T17:00:00Z or 12h")
	}
	return nil
}

func (app App) delegateAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Let a key call some methods and read some prefixes for a member",
		Long: `Let a key call some methods and read some prefixes for a member. It then signs with --as MEMBER/NAME.
Without --public-key, the key is members/MEMBER/NAME.key, which is made if it is missing.

` + clearHelp + changeHelp,
		Example: app.examples(
			"delegate add alice --as inst01 --method cash/bank.transfer --read cash/bank/balance/inst01: --expires 720h",
			"delegate add bob --as inst01 --method 'title/registry.*' --paired --expires 8h"),
		Args: cobra.ExactArgs(1),
	}
	var d client.Delegate
	var expires expiry
	flags, asJSON := command.Flags(), jsonFlag(command)
	flags.BytesHexVar(&d.PublicKey, "public-key", nil, "the delegate's key in `hex`, as 'delegate init' prints it")
	flags.StringSliceVar(&d.Methods, "method", nil, "a `method` that it may call, as ledger/contract.method or ledger/contract.*")
	flags.StringArrayVar(&d.Reads, "read", nil, "a `prefix` of ledger/contract/rest that it may read; give it once for each")
	flags.BoolVar(&d.Paired, "paired", false, "demand a second key of the member's on each of its calls")
	flags.Var(&expires, "expires", expiresUsage)
	require(command, "expires")
	command.MarkFlagsOneRequired("method", "read")
	return app.onStaff(command, func(ctx context.Context, s *session, of staff.Staff, args []string) (err error) {
		d.Name, d.Expires = args[0], expires.at
		if !flags.Changed("public-key") {
			if d.PublicKey, err = s.delegateKey(of.Member.Name + "/" + d.Name); err != nil {
				return err
			}
		}
		changes, err := of.Add(ctx, d)
		if !flags.Changed("public-key") && errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), "has revoked that key") {
			file := filepath.Join(s.network.Dir, config.MembersFolder, of.Member.Name, d.Name+".key")
			err = fmt.Errorf("%w\nThat key is in %s. Delete the file, and this command makes a new one", err, file)
		}
		return s.printChanges(*asJSON, changes, err)
	})
}

// delegateKey returns the public half of a delegate's key in the folder, which it makes if there is none.
func (s *session) delegateKey(signer string) ([]byte, error) {
	if slices.Contains(s.network.AllSigners(), signer) {
		key, err := s.network.Key(signer)
		if err != nil {
			return nil, err
		}
		return identity.PublicKey(key)
	}
	public, file, err := config.NewDelegate(s.network.Dir, signer, config.Key{Signer: identity.GenerateKey()})
	if err == nil {
		fmt.Fprintf(s.notes, "Made the key of %s in %s.\n", signer, file)
	}
	return public, err
}

func (app App) delegateListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "Show a member's delegates, and which ledgers have each",
		Example: app.examples("delegate list --as inst01", "delegate list --as inst01 --json"),
		Args:    cobra.NoArgs,
	}
	asJSON := jsonFlag(command)
	return app.onStaff(command, func(ctx context.Context, s *session, of staff.Staff, _ []string) error {
		rows, err := of.List(ctx)
		headings := []any{"NAME", "STATE", "EXPIRES", "PAIRED", "METHODS", "READS", "LEDGERS", "KEY"}
		return errors.Join(notAsked(err), printRows(s.out, *asJSON, rows, headings, func(d *staff.Listed) []any {
			return []any{
				d.Name, d.State, timestamp(d.ExpiresMs), d.Paired, strings.Join(d.Methods, ","), strings.Join(d.Reads, " "),
				strings.Join(d.Ledgers, ","), d.PublicKey,
			}
		}))
	})
}

func (app App) delegateRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew NAME",
		Short: "Add a delegate again with the scope that it has",
		Long: `Add a delegate again with the scope that it has. That gives it a later expiry, ends its suspension after a cut, or
carries it over to the member's new key before the old one is retired.

` + clearHelp + changeHelp,
		Example: app.examples("delegate renew alice --as inst01 --expires 1440h"),
		Args:    cobra.ExactArgs(1),
	}
	var expires expiry
	command.Flags().Var(&expires, "expires", expiresUsage)
	asJSON := jsonFlag(command)
	return app.onStaff(command, func(ctx context.Context, s *session, of staff.Staff, args []string) error {
		changes, err := of.Renew(ctx, args[0], expires.at)
		return s.printChanges(*asJSON, changes, err)
	})
}

func (app App) delegateRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "End a delegate's calls, reads, streams and signatures on drafts, for good",
		Long:    "End a delegate's calls, reads, streams and signatures on drafts, for good.\n\n" + changeHelp,
		Example: app.examples("delegate revoke alice --as inst01"),
		Args:    cobra.ExactArgs(1),
	}
	key := command.Flags().BytesHex("public-key", nil,
		"also revoke this key, in `hex`, even if no ledger has it; once it is revoked, a new key of that name is left alone")
	asJSON := jsonFlag(command)
	return app.onStaff(command, func(ctx context.Context, s *session, of staff.Staff, args []string) error {
		if signer := of.Member.Name + "/" + args[0]; len(*key) == 0 && slices.Contains(s.network.AllSigners(), signer) {
			*key, _ = s.delegateKey(signer) // A file that cannot be read must not stop a revocation by name.
			of.KeyIsGuessed = true
		}
		changes, err := of.Revoke(ctx, args[0], *key)
		return s.printChanges(*asJSON, changes, err)
	})
}
