package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// west loses a deal in a cut, and gets it back from one that supersedes that.
func TestEventsShowNoSplitOfAMendedDeal(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare, operator, alice := t.TempDir(), user{t, ""}, user{t, "--network " + dir}, user{t, "--as alice --network " + dir}
	folders, err := filepath.Glob(filepath.Join(dir, "validators", "west-v?"))
	must(t, err)
	pay := func(id string) {
		operator.awaitHealth()
		alice.run(`call east/wallet.pay {"ledger":"west","amount":10} --id %s`, id)
		operator.run("devnet stop west all")
	}
	copyAs := func(id string) {
		for seat, folder := range folders {
			must(t, exec.CommandContext(t.Context(), "cp", "-a", folder, filepath.Join(files, fmt.Sprint(id, seat))).Run())
		}
	}
	putBack := func(id string) {
		for seat, folder := range folders {
			must(t, os.RemoveAll(folder))
			must(t, os.Rename(filepath.Join(files, fmt.Sprint(id, seat)), folder))
		}
	}
	cut := func(name, options string) (file string) {
		file = filepath.Join(files, name+".cut")
		bare.run("recover %s --admit-loss --cut %s %s", strings.Join(folders, " "), file, options)
		return file
	}
	open := func(file string) {
		operator.run("devnet recover west")
		operator.run("accept %s", file)
		operator.run("propose cut east %s --out %[1]s.proposal", file)
		operator.run("devnet approve %s.proposal", file)
		operator.run("enact %s.proposal", file)
	}
	pay("kept")
	copyAs("kept")
	operator.run("devnet recover west")
	pay("sale")
	cut("fuller", "")
	copyAs("fuller")
	putBack("kept")
	rival := cut("rival", "")
	open(rival)
	alice.await("lost in a cut", "status east sale").exits(8)
	operator.run("devnet stop west all")
	putBack("fuller")
	open(cut("superseding", "--supersede "+rival))
	events := alice.await("mended", "events east")
	alice.run("status east sale")
	var verdict error
	if events.code != 0 {
		verdict = fmt.Errorf("events exits with %d", events.code)
	}
	knownbug.Expect(t, verdict, "events exits with 8")
}
