package cli_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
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
		bare.run("recover %s --cut %s %s", strings.Join(folders, " "), file, options)
		return file
	}
	open := func(file string) {
		operator.run("devnet recover west")
		operator.run("accept %s --none", file)
		operator.run("propose cut east %s --out %[1]s.proposal", file)
		operator.run("devnet approve %s.proposal", file)
		operator.run("enact %s.proposal", file)
		operator.reopen(dir, "west")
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
	explorer := startExplorer(operator, "alice")
	awaitSale(explorer, "split")
	operator.run("devnet stop west all")
	putBack("fuller")
	open(cut("superseding", "--supersede "+rival))
	alice.await("mended", "events east").exits(0).says("call sale of alice: mended")
	alice.run("status east sale")
	history := write(t, filepath.Join(files, "history"), alice.run("events east --receipts").stdout)
	operator.run("verify %s --any-outcome", history).says("SPLIT", "mended")
	awaitSale(explorer, "committed")
	awaitSale(startExplorer(operator, "alice"), "committed") // It reads the newest blocks first.
}

// awaitSale returns once the explorer lists the sale, and gives it that status wherever it does.
func awaitSale(explorer caller, status string) {
	explorer.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		state := explorer.send(http.MethodGet, "state", "", http.StatusOK)
		deals, _ := state["deals"].([]any)
		failures, _ := state["failures"].([]any)
		sales := slices.DeleteFunc(append(deals, failures...), func(deal any) bool {
			return at(deal, "id") != "sale" || at(deal, "status") == "refused"
		})
		if len(sales) > 0 && !slices.ContainsFunc(sales, func(deal any) bool { return at(deal, "status") != status }) {
			return
		}
		if time.Now().After(deadline) {
			explorer.Fatalf("the explorer shows %v, want %s", sales, status)
		}
	}
}
