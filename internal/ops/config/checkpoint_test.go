package config_test

import (
	"io"
	"path/filepath"
	"sync"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/wire"
)

func TestCommandsDoNotUndoEachOthersCheckpoints(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Error(err)
		}
	}
	var committees []*certifytest.Committee
	var ledgers []*wire.LedgerGenesis
	for _, name := range []string{"a", "b", "c", "d"} {
		committee := certifytest.New(name, wire.Scheme_SCHEME_ED25519)
		committees = append(committees, committee)
		ledgers = append(ledgers, &wire.LedgerGenesis{Validators: committee.Set, Engine: "simplex"})
	}
	key, err := identity.PublicKey(certifytest.Key("ann"))
	check(err)
	founding, err := genesis.Assemble("test", []*wire.Member{{Name: "ann", PublicKey: key}}, ledgers)
	check(err)
	network := &config.Network{Dir: t.TempDir(), Genesis: founding}

	// Each command begins from the genesis, and sees one ledger's handover.
	var commands []func()
	for _, committee := range committees {
		trust, err := network.Trust()
		check(err)
		handover := certifytest.NewChain(founding.ID, committee).HandOver(&wire.Header{}, committee.Rotate(0))
		check(trust.Follow(committee.Set.Ledger, []*wire.Certificate{handover}))
		commands = append(commands, func() { check(network.Remember(trust)) })
	}
	var running sync.WaitGroup
	for _, command := range commands {
		running.Go(command)
	}
	running.Wait()
	saved, err := network.Trust()
	check(err)
	for _, committee := range committees {
		if got := saved.Validators(committee.Set.Ledger); got.Epoch != committee.Set.Epoch+1 {
			t.Errorf("%s is at epoch %d", got.Ledger, got.Epoch)
		}
	}

	// A validator whose genesis is in that folder can read them all. Its other files are missing.
	node, _ := (&config.Validator{Genesis: filepath.Join(network.Dir, config.GenesisFile)}).Node(nil, io.Discard)
	lineages, err := node.Lineages()
	if check(err); len(lineages) != len(committees) || len(lineages[0].Handovers) != 1 {
		t.Errorf("a validator reads %v", lineages)
	}
}
