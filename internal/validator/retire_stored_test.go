package validator

import (
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/wire"
)

func TestAKeeperOffersNoStoredBlockThatACutHasLost(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	backup, err := storage.Open(storage.Config{Location: t.TempDir()})
	check(err)
	config := Config{
		Name: "leaver", Dir: t.TempDir(), EpochFile: filepath.Join(t.TempDir(), "leaver.epoch"), Backup: backup,
		Genesis: &genesis.File{Genesis: new(wire.Genesis), ID: make([]byte, 32)},
		Ledger:  &wire.LedgerGenesis{Validators: &wire.ValidatorSet{Ledger: "main"}},
	}
	stored := config.storedHistory(config.keepersView)
	check(backup.Put(t.Context(), stored.Own(1, 100)[0].Name, []byte("blocks")))
	cut, err := proto.Marshal(&wire.Header{Height: 50, Cut: &wire.Cut{Number: 1}})
	check(err)
	check(config.writeEpoch([]*wire.Certificate{{Header: cut}}))
	offered, err := stored.List(t.Context())
	if check(err); len(offered) != 1 || offered[0].End != 50 {
		t.Errorf("it offers %v", offered)
	}
}
