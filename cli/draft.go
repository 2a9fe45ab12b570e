package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func (app App) prepareCommand() *cobra.Command {
	var (
		signers  []string
		file     string
		lifetime time.Duration
	)
	command := &cobra.Command{
		Use:   "prepare METHOD [ARGS]",
		Short: "Write a call to a file, for its parties to sign on their own machines",
		Long: "Write a call to a file, for its parties to sign on their own machines. It needs no connection.\n\n" +
			"The call binds the version of the root's contract that is active now, and is rejected if that has been replaced.\n" +
			"With no connection, give --contract-version unless the contract has never been upgraded.\n\n" +
			callHelp,
		Example: app.examples(
			"prepare title/registry.sell @sale.json --signers inst02,inst01 --out sale.call",
			"sign sale.call --as inst01      # at the seller's",
			"submit sale.call --as inst02    # at the buyer's"),
		Args: cobra.RangeArgs(1, 2),
	}
	call := termsFlags(command)
	command.Flags().StringSliceVar(&signers, "signers", nil, "the `members` who are to sign, the submitter first")
	command.Flags().StringVarP(&file, "out", "o", "", "the `file` to write")
	command.Flags().DurationVar(&lifetime, "valid-for", client.DraftLifetime, "how long the call can be submitted")
	require(command, "signers", "out")
	asJSON := jsonFlag(command)
	command.RunE = app.targetFlags(command).run(func(ctx context.Context, s *session, args []string) error {
		if lifetime <= 0 || lifetime > milliseconds(limits.LifetimeMs) {
			return usageError("--valid-for must be positive, and at most %v", milliseconds(limits.LifetimeMs))
		}
		if err := s.completeTerms(call, args, command.InOrStdin()); err != nil {
			return err
		}
		if call.ContractVersion == 0 {
			call.ContractVersion = s.activeVersion(ctx, call.Method, signers)
		}
		if call.ContractVersion == 0 {
			fmt.Fprintln(s.notes, "The ledger has not said which version of the contract is active. If it has ever been upgraded, "+
				"this draft will be refused: prepare it again with --contract-version.")
		}
		call.Expires = time.Now().Add(lifetime)
		for _, name := range signers {
			call.Signers = append(call.Signers, client.Signer{Name: name})
		}
		draft, err := s.Prepare(*call)
		if err != nil {
			return err
		}
		if err := create(file, draft); err != nil {
			return err
		}
		return s.printDraft(draft, *asJSON)
	})
	return command
}

// activeVersion lets a draft name the version that it binds. It returns 0 if the ledger does not say in time, and the
// draft then binds the contract's first version. Only a member of the ledger may ask, and any key in the folder may have
// been revoked. So it tries the keys of the parties in turn, or else the folder's first.
func (s *session) activeVersion(ctx context.Context, method string, parties []string) uint32 {
	all := s.network.AllSigners()
	names := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !slices.Contains(parties, config.MemberOf(name)) })
	if len(names) == 0 {
		names = all[:min(1, len(all))]
	}
	var askers []client.Signer
	for _, name := range names {
		if key, err := s.network.Key(name); err == nil {
			askers = append(askers, client.Signer{Name: config.MemberOf(name), Key: key})
		}
	}
	return view.ActiveVersion(ctx, s.Client, method, askers...)
}

func (app App) showCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show FILE", Short: "Show a prepared call in plain words",
		Example: app.examples("show sale.call"), Args: cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(command)
	command.RunE = app.targetFlags(command).run(func(_ context.Context, s *session, args []string) error {
		draft, err := load(s, args[0], client.ParseDraft)
		if err != nil {
			return err
		}
		return s.printDraft(draft, *asJSON)
	})
	return command
}

func (app App) signCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sign FILE", Short: "Add a signature to a prepared call, with no connection",
		Example: app.examples("sign sale.call --as inst01"), Args: cobra.ExactArgs(1),
	}
	asJSON, target := jsonFlag(command), app.signerFlags(command, "the `members` who sign")
	second := command.Flags().Bool("second", false, "sign beside another key of the same member, as a paired delegate needs")
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		var draft *client.Draft
		err := durable.WhileLocked(ctx, args[0], func() (err error) {
			if draft, err = load(s, args[0], client.ParseDraft); err != nil {
				return err
			}
			signers, err := s.signers()
			if err != nil {
				return err
			}
			sign := s.Sign
			if *second {
				sign = s.Countersign
			}
			for _, signer := range signers {
				if err := sign(signer, draft); err != nil {
					return err
				}
			}
			return replace(args[0], draft)
		})
		if err != nil {
			return err
		}
		// Only the ledger knows which delegates are paired.
		delegate := slices.IndexFunc(target.as, func(name string) bool { return config.MemberOf(name) != name })
		if delegate >= 0 && !*second && !*asJSON {
			return s.describeDraft(draft, "a second key, with --second, if "+target.as[delegate]+" is paired, and otherwise nobody")
		}
		return s.printDraft(draft, *asJSON)
	})
	return command
}

func (app App) submitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a prepared call",
		Long: `Submit a prepared call. Anyone may submit one that all have signed, but only its submitter can retry a refusal.

` + exitHelp,
		Example: app.examples("submit sale.call --as inst02 --receipt sale.receipt"),
		Args:    cobra.ExactArgs(1),
	}
	delivery := deliveryFlags(command)
	target := app.signerFlags(command, "the `members` who sign it now").waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) (err error) {
		var call client.Call
		if call.Draft, err = load(s, args[0], client.ParseDraft); err != nil {
			return err
		}
		if !command.Flags().Changed("as") {
			target.as = s.unaskedSigners(call.Draft)
		}
		if len(target.as) > 0 {
			if call.Signers, err = s.signers(); err != nil {
				return err
			}
		}
		return delivery.submit(ctx, s, call)
	})
	return command
}

// unaskedSigners are the default signer if it is a party, and the submitter of a call that it has signed already.
func (s *session) unaskedSigners(draft *client.Draft) (names []string) {
	for i, name := range draft.Call().Signers {
		retries := i == 0 && !slices.Contains(draft.Missing(), name) && slices.Contains(s.network.Signers(), name)
		switch {
		case i == 0 && s.signedWith(draft, name) != "":
			names = append(names, s.signedWith(draft, name))
		case retries:
			names = append(names, name)
		case name == config.MemberOf(s.defaultSigner()):
			names = append(names, s.defaultSigner())
		}
	}
	return names
}

// signedWith returns a delegate in the folder that has signed a draft for a member, or nothing.
func (s *session) signedWith(draft *client.Draft, member string) string {
	for _, signer := range s.network.AllSigners() {
		if strings.HasPrefix(signer, member+"/") {
			if key, err := s.network.Key(signer); err == nil && draft.SignedBy(client.Signer{Name: member, Key: key}) {
				return signer
			}
		}
	}
	return ""
}

func boundVersion(call *wire.Call) string {
	switch {
	case call.ContractVersion != 0:
		return fmt.Sprintf("version %d", call.ContractVersion)
	case call.PreparedMs != 0:
		return "its first version; the call does not run if the contract has ever been upgraded"
	}
	return "whichever version is active when it runs"
}

func (s *session) printDraft(draft *client.Draft, asJSON bool) error {
	if !asJSON {
		return s.showDraft(draft)
	}
	shown, err := view.OfDraft(draft)
	if err != nil {
		return err
	}
	return printJSON(s.out, shown)
}

func (s *session) showDraft(draft *client.Draft, more ...[2]string) error {
	return s.describeDraft(draft, "nobody", more...)
}

// describeDraft is told what to say if every party has signed.
func (s *session) describeDraft(draft *client.Draft, nobody string, more ...[2]string) error {
	call := draft.Call()
	table := newTable(s.out)
	table.row("Consortium", s.network.Genesis.Name)
	table.row("Call", call.Method)
	for _, argument := range arguments(call.Args) {
		table.row("  "+argument[0], argument[1])
	}
	table.row("Contract", boundVersion(call))
	if len(call.Cut) > 0 {
		table.row("After cut", fmt.Sprintf("%.8x", call.Cut))
	}
	if call.DryRun {
		table.row("Dry run", "it changes nothing")
	}
	table.row("Id", fmt.Sprintf("%s, submitted by %s", call.Id, call.Signers[0]))
	table.row("Valid until", timestamp(call.ExpiresMs))
	table.row("Deadline", fmt.Sprintf("%v for each attempt", milliseconds(cmp.Or(int64(call.DeadlineMs), limits.DefaultDeadlineMs))))
	table.row("Parties", strings.Join(call.Signers, ", "))
	table.row("Yet to sign", cmp.Or(strings.Join(draft.Missing(), ", "), nobody))
	table.row("Fingerprint", fmt.Sprintf("%x", draft.Digest()))
	for _, row := range more {
		table.row(row[0], row[1])
	}
	return table.Flush()
}

// arguments lists an object's fields as they were written, so that one given twice shows twice.
func arguments(args []byte) (fields [][2]string) {
	decoder := json.NewDecoder(bytes.NewReader(args))
	if open, _ := decoder.Token(); open != json.Delim('{') || !json.Valid(args) {
		return [][2]string{{"arguments", string(args)}}
	}
	for decoder.More() {
		var value json.RawMessage
		name, _ := decoder.Token()
		_ = decoder.Decode(&value) // The whole is valid.
		fields = append(fields, [2]string{fmt.Sprint(name), string(value)})
	}
	return fields
}

// document is a file that passes from hand to hand to gather signatures.
type document interface{ Marshal() ([]byte, error) }

func load[T document](s *session, path string, parse func(consortium, file []byte) (T, error)) (loaded T, err error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return loaded, err
	}
	if loaded, err = parse(s.Trust().Consortium(), file); err != nil {
		return loaded, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

func create(path string, d document) error {
	data, err := d.Marshal()
	if err != nil {
		return err
	}
	return durable.WriteNew(path, data, 0o600)
}

func replace(path string, d document) error {
	data, err := d.Marshal()
	if err != nil {
		return err
	}
	return durable.Replace(path, data, 0o600)
}
