package config

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/genesis"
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
	Name       string            `toml:"name"`
	Engine     string            `toml:"engine"`
	Scheme     string            `toml:"scheme"`
	Contracts  map[string]uint32 `toml:"contracts"`
	State      string            `toml:"state"`
	StateHash  string            `toml:"state_sha256"`
	Validators []string          `toml:"validators"`
	Limits     Limits            `toml:"limits"`
}

// Limits is how a person writes a ledger's limits. Zero means the default.
type Limits struct {
	IDRetention       Duration `toml:"id_retention"`
	Trees             uint32   `toml:"trees"`
	LocksPerRoot      uint32   `toml:"locks_per_root"`
	HoldsPerRoot      uint32   `toml:"holds_per_root"`
	StreamWindowBytes uint32   `toml:"stream_window_bytes"`
}

// Wire returns the limits as a ledger keeps them.
func (l Limits) Wire() *wire.Limits {
	return &wire.Limits{
		IdRetentionMs: l.IDRetention.Milliseconds(), Trees: l.Trees, LocksPerRoot: l.LocksPerRoot,
		HoldsPerRoot: l.HoldsPerRoot, StreamWindowBytes: l.StreamWindowBytes,
	}
}

// Duration is a length of time that is written like "90s" or "12h".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); d.Duration < 0 {
		return errors.New("a duration cannot be negative")
	}
	return err
}

// AssembleGenesis makes and verifies the genesis that a plan describes.
func AssembleGenesis(planFile string) (*genesis.File, error) {
	var p plan
	if err := ReadTOML(planFile, &p); err != nil {
		return nil, err
	}
	var members []*wire.Member
	for i, path := range slices.Concat(p.Members, p.Auditors) {
		Resolve(planFile, &path)
		member, err := ReadPublicMember(path, i >= len(p.Members))
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	var ledgers []*wire.LedgerGenesis
	for _, ledgerPlan := range p.Ledgers {
		ledger, err := ledgerPlan.assemble(planFile)
		if err != nil {
			return nil, err
		}
		ledgers = append(ledgers, ledger)
	}
	file, err := genesis.Assemble(p.Name, members, ledgers)
	return file, blame(planFile, err)
}

// AssembleLedger makes and verifies the genesis of a ledger that joins later, from a plan that holds only that ledger.
func AssembleLedger(planFile string) (*wire.LedgerGenesis, error) {
	var p plan
	if err := ReadTOML(planFile, &p); err != nil {
		return nil, err
	}
	if len(p.Ledgers) != 1 || p.Name != "" || len(p.Members)+len(p.Auditors) > 0 {
		return nil, fmt.Errorf("%s: the plan for a joining ledger holds one [[ledger]] and nothing else", planFile)
	}
	return p.Ledgers[0].assemble(planFile)
}

func (p ledgerPlan) assemble(planFile string) (*wire.LedgerGenesis, error) {
	where := fmt.Sprintf("%s: ledger %q", planFile, p.Name)
	scheme, err := genesis.ParseScheme(p.Scheme)
	if err != nil {
		return nil, blame(where, err)
	}
	ledger := &wire.LedgerGenesis{
		Validators: &wire.ValidatorSet{Ledger: p.Name, Scheme: scheme},
		Engine:     cmp.Or(p.Engine, genesis.DefaultEngine),
		Limits:     p.Limits.Wire(),
	}
	for _, name := range slices.Sorted(maps.Keys(p.Contracts)) {
		ledger.Contracts = append(ledger.Contracts, &wire.ContractVersion{Name: name, Version: p.Contracts[name]})
	}
	for _, path := range p.Validators {
		Resolve(planFile, &path)
		validator, err := ReadPublicValidator(path)
		if err != nil {
			return nil, blame(where, err)
		}
		ledger.Validators.Validators = append(ledger.Validators.Validators, validator)
	}
	if ledger.StateHash, err = p.stateHash(planFile); err != nil {
		return nil, blame(where, err)
	}
	if err := genesis.CheckLedger(ledger); err != nil {
		return nil, blame(planFile, err)
	}
	return ledger, blame(planFile, genesis.Verify(ledger))
}

func (p ledgerPlan) stateHash(planFile string) ([]byte, error) {
	switch {
	case p.State == "":
		hash, err := hex.DecodeString(p.StateHash)
		return hash, blame("state_sha256", err)
	case p.StateHash != "":
		return nil, errors.New("give either state or state_sha256")
	}
	Resolve(planFile, &p.State)
	return genesis.HashState(p.State)
}
