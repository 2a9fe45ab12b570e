package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (app App) proposeContract() *cobra.Command {
	var a activation
	command := app.proposal("contract LEDGER NAME", "Deploy a Starlark contract, or activate a version of a Go one",
		"contract hotel rooms --source rooms.star --out rooms.proposal\n  "+
			app.Name+" propose contract cash bank --version 2 --height 910000 --out bank.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			a.name = args[0]
			return a.fill(app, proposal, now)
		})
	flags := command.Flags()
	flags.StringVar(&a.sourceFile, "source", "", "the Starlark `file`; without one, the version must be built into the validators")
	flags.TextVar(&a.version, "version", config.Count{}, "the version's `number` (default the next)")
	flags.Uint64Var(&a.height, "height", 0, "the first block that uses it (default at once)")
	a.rawIDs.addFlags(command)
	return command
}

type activation struct {
	rawIDs           rawIDs
	name, sourceFile string
	version          config.Count
	height           uint64
}

func versionAmong(versions []*wire.ContractVersion, name string) uint32 {
	if i := slices.IndexFunc(versions, func(v *wire.ContractVersion) bool { return v.Name == name }); i >= 0 {
		return versions[i].Version
	}
	return 0
}

func (a activation) fill(app App, proposal *wire.Proposal, now standing) error {
	present := versionAmong(now.Contracts, a.name)
	last := present
	if a.sourceFile != "" { // A source needs a number that has never been enacted. A built-in version may be enacted again.
		last = max(present, versionAmong(now.HighestVersions, a.name))
	}
	next := last + 1
	if skipped := wire.LastSkipped(now.SkippedVersions, a.name); a.sourceFile != "" && skipped > last {
		next = skipped + 1
		now.note("a cut may have lost versions of %s, so its numbers go on from %d", a.name, next)
	}
	if last > present && a.height > 0 && a.version.Value == 0 { // A new number would not put off a version that is due earlier.
		return usageError("version %d of %s may still be due: give --version %[1]d with its source to move it, "+
			"or --version %[3]d for a new one, which cancels none that is due earlier", last, a.name, next)
	}
	contract := &wire.ContractVersion{Name: a.name, Version: cmp.Or(a.version.Value, next)}
	var source []byte
	err := request.CheckName("contract name", a.name)
	switch {
	case err != nil:
	case a.sourceFile == "":
		err = app.checkContracts([]*wire.ContractVersion{contract})
	default:
		if source, err = config.ReadText(a.sourceFile); err == nil {
			err = checkSource(a.name, string(source), now)
		}
	}
	if err == nil && present == 0 {
		now.note("%s is a new contract, and shares no state with any other", a.name)
	}
	activation := &wire.Activation{Contract: contract, Height: a.height, Source: string(source)}
	proposal.Change = &wire.Proposal_Activation{Activation: activation}
	if err == nil {
		activation.RawIds, err = a.rawIDs.stated(a.name, now.Inspection)
	}
	return err
}

// checkSource compiles a contract as its ledger will.
func checkSource(name, source string, now standing) error {
	if _, err := script.Compile(name, source); err != nil || rule.ScriptReckoning.In(now.Format) {
		return err
	}
	if _, err := script.CompileFormat6(name, source); err != nil {
		return fmt.Errorf("%w, until %s has switched to format %d: see `propose format`", err, now.Ledger, limits.Format)
	}
	return nil
}
