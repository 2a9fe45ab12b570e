package validator

import (
	"os"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/wire"
)

func TestAStateIsNotOpenedUnderAnotherGenesisOfItsLedger(t *testing.T) {
	with := func(member string) []byte {
		ledger := &wire.LedgerGenesis{Validators: &wire.ValidatorSet{Ledger: "later"}, Members: []*wire.Member{{Name: member}}}
		return Config{Genesis: &genesis.File{Genesis: &wire.Genesis{}}, Ledger: ledger}.founding()
	}
	f, err := openFolder(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	for _, member := range []string{"ann", "bob"} {
		if err := f.noteFounding(with(member)); err != nil {
			t.Fatal("with no state yet:", err)
		}
	}
	if err := os.WriteFile(f.path(stateDir, "table"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := f.noteFounding(with("ann")); err == nil || !strings.Contains(err.Error(), "another ledger_genesis") {
		t.Error("the other genesis got", err)
	}
	if err := f.noteFounding(with("bob")); err != nil {
		t.Error("its own genesis got", err)
	}
}

func TestALedgerThatIsFoundedAnewShipsApartFromItsForerunner(t *testing.T) {
	shelf := func(format uint32, member string) string {
		ledger := &wire.LedgerGenesis{Format: format, Members: []*wire.Member{{Name: member}}}
		ledger.Validators = &wire.ValidatorSet{Ledger: "later"}
		return Config{Genesis: &genesis.File{ID: make([]byte, 32), Genesis: &wire.Genesis{}}, Ledger: ledger}.shelf().Dir
	}
	if shelf(6, "ann") == shelf(6, "bob") || shelf(6, "ann") == shelf(5, "bob") {
		t.Error("two foundings share", shelf(6, "ann"))
	}
	if got := shelf(5, "ann"); got != "later/0000000000000000" {
		t.Error("an earlier release's backup is looked for at", got)
	}
}
