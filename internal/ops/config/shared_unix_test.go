//go:build !windows

package config_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/wire"
)

func TestWhatACommandKeepsInANetworkFolderIsOpenToItsOtherUsers(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	committee := certifytest.New("a", wire.Scheme_SCHEME_ED25519)
	key, err := identity.PublicKey(certifytest.Key("ann"))
	check(err)
	founding, err := genesis.Assemble("test", []*wire.Member{{Name: "ann", PublicKey: key}},
		[]*wire.LedgerGenesis{{Validators: committee.Set, Engine: "simplex"}})
	check(err)
	network := &config.Network{Dir: t.TempDir(), Genesis: founding}
	trust, err := network.Trust()
	check(errors.Join(err, os.Chmod(network.Dir, 0o770)))
	chain := certifytest.NewChain(founding.ID, committee)
	chain.Append(&wire.Header{})
	_, cut := chain.Cut(1, &wire.Cut{Number: 1}, committee.Rotate())
	trust.Offer("a", cut)

	defer syscall.Umask(syscall.Umask(0o077))
	check(errors.Join(network.Remember(trust), network.RememberOffers(trust)))
	check(durable.WhileLocked(t.Context(), filepath.Join(network.Dir, config.CheckpointFile), func() error {
		for name, want := range map[string]fs.FileMode{
			"checkpoint.json": 0o644, ".checkpoint.json.lock": 0o644, "offered": 0o770, "offered/a.cut": 0o644,
		} {
			info, err := os.Stat(filepath.Join(network.Dir, name))
			if check(err); info.Mode().Perm() != want {
				t.Errorf("%s has the mode %v, want %v", name, info.Mode().Perm(), want)
			}
		}
		return nil
	}))
	if left, _ := os.ReadDir(network.Dir); len(left) != 2 {
		t.Errorf("the folder has %v", left)
	}
}
