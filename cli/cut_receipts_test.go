package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/receipt"
)

func TestACutBarsTheCallsThatReceiptsShowRejected(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"the cut that loses them": false, "a later cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			barByReceipts(t, late)
		})
	}
}

func barByReceipts(t *testing.T, late bool) {
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare := t.TempDir(), user{t, ""}
	operator, alice := user{t, "--network " + dir}, user{t, "--as alice --network " + dir}
	operator.awaitHealth()
	var folders []string
	for seat := range 4 {
		folders = append(folders, filepath.Join(dir, "validators", fmt.Sprint("east-v", seat)))
	}
	operator.run("devnet stop east 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	operator.run("devnet recover east")
	for _, id := range []string{"genuine", "forged"} {
		operator.run(`prepare east/wallet.pay {"ledger":"east","amount":10} --signers alice --id %s --out %s/%[1]s.call`, id, files)
		alice.run("withdraw %[2]s/%[1]s.call --receipt %[2]s/%[1]s.json", id, files)
	}
	const declined = `call east/wallet.pay {"ledger":"east","amount":10,"memo":"reject:no"} --id declined`
	alice.try(declined+" --receipt %s/declined.json", files).exits(3)
	write(t, files+"/genuine.json", read(t, files+"/genuine.json")+read(t, files+"/declined.json"))
	forged, err := receipt.Unmarshal([]byte(read(t, files+"/forged.json")))
	must(t, err)
	forged.Proof.Salt = bytes.Repeat([]byte{1}, len(forged.Proof.Salt))
	text, err := receipt.Marshal(forged)
	must(t, err)
	write(t, files+"/forged.json", string(text))
	operator.run("devnet kill east all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	from := fmt.Sprintf("--from %s/backup.tar.gz", files)
	all := fmt.Sprintf("%s --receipts %s/genuine.json --receipts %[2]s/forged.json", from, files)
	bare.try("recover %s %s --cut %s/partial.cut", folders[0], from, files).says("more signatures")
	bare.try("recover %s %s --cut %s/partial.cut", folders[1], all, files).says("does not bar 2 of the calls")
	if late {
		bare.run("recover %s %s --cut %s/partial.cut", strings.Join(folders[:3], " "), from, files)
		bare.try("recover %s %s --cut %s/partial.cut", folders[3], all, files).says("enter it without them")
		bare.run("recover %s %s --cut %s/partial.cut", folders[3], from, files)
		all += " --admit-loss"
	}
	bare.run("recover %s %s --cut %s/east.cut", strings.Join(folders, " "), all, files).says("by the drafter's receipts: 2.")
	operator.run("devnet recover east")
	operator.run("accept %s/east.cut", files)
	operator.run("propose cut west %s/east.cut --out %[1]s/accept.proposal", files)
	operator.run("devnet approve %s/accept.proposal", files)
	operator.run("enact %s/accept.proposal", files)
	operator.awaitHealth()
	alice.try("submit %s/genuine.call", files).exits(3).says("has since lost")
	alice.run("submit %s/forged.call", files)
	alice.try("status east declined").exits(3).says("has since lost")
	alice.try(declined).exits(3).says("has since lost")
	alice.try(declined + " --dry-run").exits(3)
	const other = `call east/wallet.pay {"ledger":"east","amount":11} --id %s`
	alice.try(other+" --dry-run", "declined").exits(6)
	alice.try(other, "declined").exits(6)
	alice.run(other, "genuine")
}
