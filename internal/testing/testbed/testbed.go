// Package testbed runs real ledgers in memory, one copy of each, with stand-ins for disks, signatures and ordering.
// It has no clock or network: its user chooses every block. The contract harness and the simulator are built on it.
package testbed

import (
	"cmp"
	"crypto"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Auditor is a member of every consortium here.
const Auditor = "auditor"

// StartMs is a plausible time for a first block.
const StartMs = 1_800_000_000_000

// Consortium is the id of every consortium here.
var Consortium = func() []byte { id := identity.Hash("testbed/consortium"); return id[:] }()

// Config describes a consortium.
type Config struct {
	Members []string
	Ledgers []LedgerConfig
	// Verifier is the package's own unless it is set.
	Verifier ledger.Verifier
	Compile  func(name, source string) (contract.Program, error)
	// QueueBytes and UnpacedTimers are as in ledger.Config.
	QueueBytes    int
	UnpacedTimers bool
}

// LedgerConfig describes one ledger.
type LedgerConfig struct {
	Name string
	// The first version that is listed of each contract is active at genesis.
	Contracts []contract.Definition
	// State maps contract/rest to JSON.
	State  map[string][]byte
	Limits *wire.Limits
	// Format is as in Ledger.
	Format uint32
	// Seats is how many validators it begins with, if not the default.
	Seats int
	// A Latecomer is not in the genesis, so no ledger has registered it.
	Latecomer bool
}

// New returns a consortium's ledgers, in the order of the config, before their first block.
func New(config Config) ([]*Ledger, error) {
	genesis := &wire.Genesis{Version: limits.Version, Name: "testbed"}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append([]string{Auditor}, config.Members...)))) {
		genesis.Members = append(genesis.Members, &wire.Member{Name: name, PublicKey: KeyOf(name), Auditor: name == Auditor})
	}
	own := make([]*wire.LedgerGenesis, len(config.Ledgers))
	for i, each := range config.Ledgers {
		own[i] = each.genesis()
		if !each.Latecomer {
			genesis.Ledgers = append(genesis.Ledgers, own[i])
		}
	}
	if config.Verifier == nil {
		config.Verifier = Verifier{}
	}
	ledgers := make([]*Ledger, len(config.Ledgers))
	for i, each := range config.Ledgers {
		l := &Ledger{Name: each.Name, Store: Store{}, Format: each.Format, consortium: ledgers, sent: map[string]*sent{}}
		for _, key := range slices.Sorted(maps.Keys(each.State)) {
			if err := ledger.Import(l.Store, key, each.State[key]); err != nil {
				return nil, fmt.Errorf("ledger %s: %w", each.Name, err)
			}
		}
		l.Config = ledger.Config{
			Consortium: Consortium, Genesis: genesis, Ledger: own[i], Store: l.Store,
			Verifier: config.Verifier, Contracts: each.Contracts, Compile: config.Compile, QueueBytes: config.QueueBytes,
			UnpacedTimers: config.UnpacedTimers,
		}
		var err error
		if l.Ledger, err = ledger.New(l.Config); err != nil {
			return nil, fmt.Errorf("ledger %s: %w", each.Name, err)
		}
		ledgers[i] = l
	}
	return ledgers, nil
}

func (c LedgerConfig) genesis() *wire.LedgerGenesis {
	set := &wire.ValidatorSet{Ledger: c.Name, Scheme: wire.Scheme_SCHEME_ED25519}
	for seat := range cmp.Or(c.Seats, limits.DefaultSeats) {
		set.Validators = append(set.Validators, Validator(fmt.Sprintf("%s-%d", c.Name, seat)))
	}
	genesis := &wire.LedgerGenesis{Validators: set, Limits: c.Limits, Format: founding(c.Format)}
	for _, definition := range c.Contracts {
		if !slices.ContainsFunc(genesis.Contracts, func(v *wire.ContractVersion) bool { return v.Name == definition.Name }) {
			genesis.Contracts = append(genesis.Contracts, &wire.ContractVersion{Name: definition.Name, Version: definition.Version})
		}
	}
	return genesis
}

// Validator returns the validator that a name always gives.
func Validator(name string) *wire.Validator {
	return &wire.Validator{Name: name, NodeKey: KeyOf(name), PeerAddress: name + ".test:1", ApiAddress: name + ".test:2"}
}

// SignCall fills in a call's version and consortium, and returns one attempt of it, signed by all its signers.
func SignCall(call *wire.Call, attempt uint32) []byte {
	call.Version, call.Consortium = limits.Version, Consortium
	keys := make([]crypto.Signer, len(call.Signers))
	for i, signer := range call.Signers {
		keys[i] = KeyOf(signer)
	}
	return must(request.SignCall(call, attempt, keys...))
}

// SignCall signs a call as one who has accepted the ledger's latest cut, and fills that in too.
func (l *Ledger) SignCall(call *wire.Call, attempt uint32) []byte {
	call.Cut = l.View().SignedCut
	return SignCall(call, attempt)
}

// SignQuery fills in a query's version and consortium, and signs it.
func SignQuery(query *wire.Query) []byte {
	query.Version, query.Consortium = limits.Version, Consortium
	return must(request.SignQuery(query, KeyOf(query.Signer)))
}

// Encode encodes a message that cannot be malformed.
func Encode(message proto.Message) []byte { return must(proto.Marshal(message)) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
