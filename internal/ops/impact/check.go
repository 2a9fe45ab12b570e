package impact

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Consortium is what a check asks of the ledgers. Its methods are safe for concurrent use.
type Consortium interface {
	// Charter and Source are as more validators report them than may lie.
	Charter(ctx context.Context, ledger string) (*wire.Inspection, error)
	Source(ctx context.Context, ledger, contract string) (*wire.SourceResponse, error)
	// Founding returns the contracts with which a ledger began, if the network folder says.
	Founding(ledger string) []*wire.ContractVersion
	Evidence(ctx context.Context, ledger, contract string) []Evidence
}

// Checker compares proposed versions with those that run.
type Checker struct {
	Consortium
	// BuiltIn are the Go contracts of this program.
	BuiltIn []contract.Definition
}

// version is one of a contract.
type version struct {
	contract.Program
	// address is ledger/contract.
	address string
	number  uint32
	// source is empty for Go, whose sites are not known.
	source string
	sites  []site
	// proposed is set for another contract's version that does not run yet.
	proposed bool
	// port is set for a port that passes calls on, which has no version and calls nothing.
	port *wire.Port
}

// check is one comparison.
type check struct {
	Checker
	*Report
	ctx       context.Context
	charter   *wire.Inspection
	old, next *version
	// beside are the proposal's activations that take effect no later than this one.
	beside []*wire.Activation
}

var errNoContract = errors.New("there is no such contract")

// Check reports on one of a proposal's activations. It returns nil for a new contract, and for the version that runs already,
// unless a cut has stopped that.
func (c Checker) Check(ctx context.Context, ledger string, proposed *wire.Activation, all []*wire.Activation) *Report {
	k := &check{Checker: c, ctx: ctx, Report: &Report{Contract: proposed.Contract.GetName(), To: proposed.Contract.GetVersion()}}
	k.beside = slices.DeleteFunc(slices.Clone(all), func(a *wire.Activation) bool { return a.Height > proposed.Height })
	running, err := c.Source(ctx, ledger, k.Contract)
	if err == nil {
		k.From = running.Version
		k.charter, err = c.Charter(ctx, ledger)
	}
	if err == nil {
		err = checkNotSkipped(k.charter, proposed)
	}
	stopped := isStopped(k.charter, k.Contract)
	if err == nil && (k.From == 0 || k.From == k.To && running.Source == proposed.Source && !stopped) {
		return nil
	}
	if err == nil {
		err = k.prepare(ledger, running.Source, proposed.Source)
	}
	if err != nil {
		k.add(Unchecked, Everything, "%v", err)
		return k.Report
	}
	if stopped {
		k.noteStopped()
	}
	k.compareMethods()
	k.checkCalls()
	for _, evidence := range c.Evidence(ctx, ledger, k.Contract) {
		k.weigh(evidence)
	}
	if proposed.Height > 0 {
		k.add(Unchecked, Stored, "any version, timer, draft or record that comes between now and block %d", proposed.Height)
	}
	k.sort()
	return k.Report
}

func (k *check) prepare(ledger, running, proposed string) (err error) {
	if k.old, err = k.load(ledger, k.Contract, k.From, running); err != nil {
		return err
	}
	if proposed != "" {
		compile := script.CompileFormat6
		if rule.ScriptReckoning.In(k.charter.Format) {
			compile = script.Compile
		}
		if _, err := compile(k.Contract, proposed); err != nil {
			return fmt.Errorf("%s would refuse the source: %w", ledger, err)
		}
	}
	k.next, err = k.load(ledger, k.Contract, k.To, proposed)
	return err
}

func (c Checker) load(ledger, name string, number uint32, source string) (_ *version, err error) {
	v := &version{address: ledger + "/" + name, number: number, source: source}
	if source == "" {
		i := slices.IndexFunc(c.BuiltIn, func(d contract.Definition) bool { return d.Name == name && d.Version == number })
		if i < 0 {
			return nil, fmt.Errorf("version %d of %s has no source, and is not built into this program", number, v.address)
		}
		v.Program = c.BuiltIn[i].Program
		return v, nil
	}
	if v.Program, err = script.Compile(name, source); err != nil { // It may have been deployed by earlier rules.
		v.Program, err = script.CompileFormat2(name, source)
	}
	if err == nil {
		v.sites, err = sitesIn(v.address, source)
	}
	return v, err
}

// other returns the version of ledger/contract that would run beside the proposed one.
func (k *check) other(address string) (*version, error) {
	if address == k.next.address {
		return k.next, nil
	}
	ledger, name, _ := strings.Cut(address, "/")
	for _, a := range slices.Backward(k.beside) {
		if ledger == k.charter.Ledger && a.Contract.GetName() == name {
			v, err := k.load(ledger, name, a.Contract.GetVersion(), a.Source)
			if err == nil {
				v.proposed = true
			}
			return v, err
		}
	}
	running, err := k.Source(k.ctx, ledger, name)
	if err != nil {
		return nil, err
	}
	charter, err := k.Charter(k.ctx, ledger)
	switch {
	case err != nil:
		return nil, err
	case running.Version == 0:
		return portIn(charter, name)
	case isStopped(charter, name):
		return nil, errStopped
	}
	return k.load(ledger, name, running.Version, running.Source)
}
