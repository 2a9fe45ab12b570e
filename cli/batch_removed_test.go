package cli_test

import (
	"errors"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

func TestAMovedBatchIsNotPaidAgainAfterItsFirstRootRemovesTheMember(t *testing.T) {
	_, dir := startDevnet(t)
	u, file := user{t, "-n " + dir}, write(t, filepath.Join(t.TempDir(), "f.csv"), "ledger,amount\nwest,1\n")
	const batch = "batch %s --method %s/wallet.pay --as alice --rows 1 --sum amount=1 --id-prefix march"
	u.run(batch, file, "east")
	u.decree("removal east alice")
	var verdict error
	if u.try(batch, file, "west").code == 0 {
		verdict = errors.New("the file was paid again")
	}
	knownbug.Expect(t, verdict, "paid again")
}
