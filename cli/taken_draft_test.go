package cli_test

import (
	"path/filepath"
	"testing"
)

func TestADraftWhoseIDIsTakenSaysWhatBecameOfTheOtherCall(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	// It returns the commands with which bob could act on the draft.
	displace := func(id, signers string) []string {
		var sent inboxLine
		path := filepath.Join(t.TempDir(), id)
		u.run(`prepare east/wallet.pay {"ledger":"east","amount":1} --signers alice,bob --id %s --out %s`, id, path)
		u.run("send %s --as alice --json", path).decode(&sent)
		u.run(`call east/wallet.pay {"ledger":"east","amount":2} --as %s --id %s`, signers, id)
		return []string{"send " + path, "inbox rehearse " + id, "inbox sign " + sent.Fingerprint}
	}
	for _, command := range displace("seen", "alice,bob") {
		u.try("%s --as bob", command).exits(6).says("that call committed")
		u.try("%s --as bob --json", command).exits(6).says(`"code":"id_reused"`, `"standing":{"outcome":"committed","height":`)
	}
	for _, command := range displace("hidden", "alice") {
		u.try("%s --as bob --json", command).exits(6).says(`"code":"id_reused"`, "may have committed").omits("standing")
	}
}
