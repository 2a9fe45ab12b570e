package cli

import (
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/internal/testing/fault"
)

func (app App) faultCommands() (commands []*cobra.Command) {
	for _, name := range slices.Sorted(maps.Keys(fault.Kinds)) {
		commands = append(commands, app.faultCommand(name, fault.Kinds[name]))
	}
	return commands
}

func (app App) faultCommand(name string, kind fault.Kind) *cobra.Command {
	samples := map[string]string{
		"ledger": "cash", "peer": "fx", "validator": "3", "how": "forge", "ms": "400", "direction": "in", "between": "ledgers",
		"layout": "four-sites", "site": "london", "percent": "10", "links": "cash/0:cash/3,cash/0:fx/2",
	}
	fields := slices.Concat(kind.Needs, kind.Allows)
	use, example, long := name, "devnet "+name, kind.Effect+".\n"
	for i, field := range fields {
		placeholder := strings.ToUpper(field)
		if choices := kind.Choices(field, nil); choices != nil {
			long += "\n" + placeholder + " is one of " + strings.Join(choices, ", ") + "."
		}
		if i >= len(kind.Needs) {
			placeholder = "[" + placeholder + "]"
		}
		use, example = use+" "+placeholder, example+" "+samples[field]
	}
	if name == "skew" {
		long += "\nPut -- before a negative MS."
	}
	if name == "sites" {
		long += `
LAYOUT is four-sites, or JSON such as '{"seats": ["a", "a", "b"], "round_trip_ms": {"a b": 17}}'.
The seats take the sites in turn. In place of "seats", "ledgers" may give each ledger a site, or a list of them.`
	}
	command := &cobra.Command{
		Use: use, Short: kind.Effect, Long: long, Example: app.examples(example),
	}
	target := app.targetFlags(command)
	command.ValidArgsFunction = func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
		if len(args) >= len(fields) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return kind.Choices(fields[len(args)], target.ledgerNames()), cobra.ShellCompDirectiveNoFileComp
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		network, err := target.open()
		if err != nil {
			return err
		}
		f, err := fault.Parse(name, args, network.Ledgers())
		if err != nil {
			return usageError("%w", err)
		}
		return devnet.Send(command.Context(), network.Dir, f)
	}
	return command
}
