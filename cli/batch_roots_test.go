package cli_test

import (
	"path/filepath"
	"testing"
)

func TestABatchNamesALedgerThatTurnsDownItsQuestionAboutThePrefix(t *testing.T) {
	_, dir := startDevnet(t)
	u, file := user{t, "-n " + dir}, write(t, filepath.Join(t.TempDir(), "f.csv"), "ledger,amount\nwest,1\n")
	const batch = "batch %s --method %s/wallet.pay --as alice --rows 1 --sum amount=1 --id-prefix march"
	u.run(batch, file, "east")
	u.decree("removal east alice")
	u.try(batch, file, "west").says("east has not said whether the prefix was used there")
}
