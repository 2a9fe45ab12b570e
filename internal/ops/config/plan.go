package config

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbourline.example/calltree/internal/protocol/firststate"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

// plan says what a genesis is assembled from. It holds nothing secret.
type plan struct {
	Name     string       `toml:"name"`
	Members  []string     `toml:"members"`
	Auditors []string     `toml:"auditors"`
	Ledgers  []ledgerPlan `toml:"ledger"`
}

type ledgerPlan struct {
	Name       string           `toml:"name"`
	Engine     string           `toml:"engine"`
	Scheme     string           `toml:"scheme"`
	Contracts  map[string]Count `toml:"contracts"`
	State      string           `toml:"state"`
	StateHash  string           `toml:"state_sha256"`
	Validators []string         `toml:"validators"`
	Limits     Limits           `toml:"limits"`
	Format     Count            `toml:"format"`
	// Later names the contracts that will be deployed once the ledger runs, and whose keys the first state may hold.
	Later []string `toml:"later_contracts"`
}

// Limits is how a person writes a ledger's limits. One that is not given is zero, which the ledger takes for the default.
type Limits struct {
	IDRetention       Period `toml:"id_retention"`
	Trees             Count  `toml:"trees"`
	LocksPerRoot      Count  `toml:"locks_per_root"`
	HoldsPerRoot      Count  `toml:"holds_per_root"`
	StreamWindowBytes Count  `toml:"stream_window_bytes"`
	BlockSteps        Count  `toml:"block_steps"`
	BytesPerRoot      Count  `toml:"bytes_per_root"`
}

// Wire returns the limits as a ledger keeps them.
func (l Limits) Wire() *wire.Limits {
	return &wire.Limits{
		IdRetentionMs: l.IDRetention.Milliseconds(), Trees: l.Trees.Value, LocksPerRoot: l.LocksPerRoot.Value,
		HoldsPerRoot: l.HoldsPerRoot.Value, StreamWindowBytes: l.StreamWindowBytes.Value,
		BlockSteps: l.BlockSteps.Value, BytesPerRoot: l.BytesPerRoot.Value,
	}
}

// AssembleGenesis makes and verifies the genesis that a plan describes.
func AssembleGenesis(planFile string) (*genesis.File, error) {
	planned, err := readPlan(planFile)
	if err != nil {
		return nil, err
	}
	file, err := genesis.Assemble(planned.Name, planned.Members, planned.Ledgers)
	if err == nil {
		err = genesis.Verify(file.Ledgers...)
	}
	return file, blame(planFile, err)
}

// AssembleLedger makes and verifies the genesis of a ledger that joins later, from a plan of it and its members.
func AssembleLedger(planFile string) (*wire.LedgerGenesis, error) {
	planned, err := readPlan(planFile)
	if err != nil {
		return nil, err
	}
	if len(planned.Ledgers) != 1 || planned.Name != "" {
		return nil, fmt.Errorf("%s: the plan for a joining ledger has members and one [[ledger]], and no name", planFile)
	}
	ledger := planned.Ledgers[0]
	ledger.Members = planned.Members
	if err = genesis.CheckJoining(ledger); err == nil {
		err = genesis.Verify(ledger)
	}
	return ledger, blame(planFile, err)
}

// readPlan gathers what a plan names, and does not check it as a whole.
func readPlan(planFile string) (*wire.Genesis, error) {
	var p plan
	if err := ReadTOML(planFile, &p); err != nil {
		return nil, err
	}
	planned := &wire.Genesis{Name: p.Name}
	for i, path := range slices.Concat(p.Members, p.Auditors) {
		Resolve(planFile, &path)
		member, err := ReadPublicMember(path, i >= len(p.Members))
		if err != nil {
			return nil, err
		}
		planned.Members = append(planned.Members, member)
	}
	for _, ledgerPlan := range p.Ledgers {
		ledger, err := ledgerPlan.read(planFile, planned.Members)
		if err != nil {
			return nil, fmt.Errorf("%s: ledger %q: %w", planFile, ledgerPlan.Name, err)
		}
		planned.Ledgers = append(planned.Ledgers, ledger)
	}
	return planned, nil
}

func (p ledgerPlan) read(planFile string, members []*wire.Member) (*wire.LedgerGenesis, error) {
	scheme, err := genesis.ParseScheme(p.Scheme)
	if err != nil {
		return nil, err
	}
	ledger := &wire.LedgerGenesis{
		Validators: &wire.ValidatorSet{Ledger: p.Name, Scheme: scheme},
		Engine:     cmp.Or(p.Engine, genesis.DefaultEngine),
		Limits:     p.Limits.Wire(),
		Format:     genesis.Founding(p.Format.Value),
	}
	if !rule.FitToRun.In(ledger.Format) {
		return nil, fmt.Errorf("a ledger takes no calls in format %d: leave out `format`, or give %d for members whose programs "+
			"are of b4049aa6, and upgrade any that are older", p.Format.Value, rule.FitToRun)
	}
	for _, name := range slices.Sorted(maps.Keys(p.Contracts)) {
		ledger.Contracts = append(ledger.Contracts, &wire.ContractVersion{Name: name, Version: p.Contracts[name].Value})
	}
	for _, path := range p.Validators {
		Resolve(planFile, &path)
		validator, site, err := ReadPlacedValidator(path)
		if err != nil {
			return nil, err
		}
		ledger.Validators.Validators = append(ledger.Validators.Validators, validator)
		ledger.Sites = sites.With(ledger.Sites, &wire.Placement{Validator: validator.Name, Site: site})
	}
	ledger.StateHash, err = p.stateHash(planFile, ledger, members)
	return ledger, err
}

func (p ledgerPlan) stateHash(planFile string, ledger *wire.LedgerGenesis, members []*wire.Member) ([]byte, error) {
	switch {
	case p.State == "":
		hash, err := hex.DecodeString(p.StateHash)
		return hash, blame("state_sha256", err)
	case p.StateHash != "":
		return nil, errors.New("give either state or state_sha256")
	}
	Resolve(planFile, &p.State)
	return firststate.Review(p.State, ledger, members, func(name string) bool {
		_, listed := p.Contracts[name]
		return listed || slices.Contains(p.Later, name)
	})
}
