package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALedgerAcceptsAgainACutWhoseAcceptanceItHasLost(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare, operator := t.TempDir(), user{t, ""}, user{t, "--network " + dir}
	folder := func(ledger string, seat int) string {
		return filepath.Join(dir, "validators", fmt.Sprint(ledger, "-v", seat))
	}
	ledgers := []string{"east", "west"}
	for _, ledger := range ledgers {
		operator.awaitHealth()
		operator.run("devnet stop %s 0", ledger)
		bare.run("validator backup %s %s/%s.tar.gz", folder(ledger, 0), files, ledger)
		operator.run("devnet recover %s", ledger)
	}
	for _, ledger := range ledgers {
		operator.run("devnet kill %s all", ledger)
		var folders []string
		for seat := range 4 {
			folders = append(folders, folder(ledger, seat))
			must(t, os.RemoveAll(filepath.Join(folders[seat], "data")))
		}
		stem := filepath.Join(files, ledger)
		bare.run("recover %s --from %s.tar.gz --cut %[2]s.cut", strings.Join(folders, " "), stem)
		operator.run("devnet recover %s", ledger)
		operator.run("accept %s.cut --none", stem)
		operator.run("propose cut @all %s.cut --out %[1]s", stem)
		operator.run("devnet approve %s", stem)
		operator.run("enact %s", stem)
		operator.reopen(dir, ledger)
		operator.awaitHealth()
	}
}
