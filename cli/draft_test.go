package cli_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestDraftsAndIDs(t *testing.T) {
	_, dir := startDevnet(t)
	u, folder := user{T: t, flags: "-n " + dir}, t.TempDir()
	u.awaitHealth()
	numbered, dated, later := filepath.Join(folder, "numbered"), filepath.Join(folder, "dated"), filepath.Join(folder, "later")
	genesis := write(t, filepath.Join(t.TempDir(), "genesis.pb"), read(t, filepath.Join(dir, "genesis.pb")))
	keyless := user{T: t, flags: "-n " + filepath.Dir(genesis)}
	u.run("prepare %s --signers alice --contract-version 1 --out %s", payWest, numbered).says("version 1")
	keyless.run("prepare %s --signers alice --out %s", payWest, dated).says("its first version")
	if info, err := os.Stat(dated); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the draft has mode %v, %v", info.Mode(), err)
	}

	u.run("call %s --as alice --id INV/2027/0001.1 --json", payWest).says(`"contract_version":1`)
	u.run("status east INV/2027/0001.1 --as alice").says("committed", "version 1")
	u.try(`call east/wallet.pay {"amount":100,"ledger":"west"} --as alice --id INV/2027/0001.1 --json`).exits(6).
		says(`"code":"id_reused"`, `"standing":{"outcome":"committed"`).omits("new id")
	u.try("call %s --as alice --id ../x", payWest).exits(2)
	u.try("call %s --as alice --deadline 0", payWest).exits(2)

	rehearsal := filepath.Join(folder, "rehearsal")
	u.run("prepare %s --signers bob --dry-run --out %s", payWest, rehearsal)
	bob := user{T: t, flags: "-n " + ownMachine(t, dir, "bob")}
	bob.run("submit %s", rehearsal).says("reservation of +100 on west/wallet/of/bob")

	upgrade := filepath.Join(folder, "upgrade")
	u.run("propose contract east wallet --version 2 --out %s", upgrade)
	u.run("devnet approve %s", upgrade)
	u.run("enact %s", upgrade)
	u.try("submit %s --as alice --patience 0", numbered).exits(4).says("signed for version 1")
	u.try("submit %s --as alice --patience 0", dated).exits(4).says("after the call was prepared")
	keyless.run("prepare %s --signers alice --out %s", payWest, later)
	u.try("submit %s --as alice --patience 0", later).exits(4).says("must name its version")
	keyless.run("prepare %s --signers alice --contract-version 2 --out %s", payWest, later+"2")
	u.run("submit %s --as alice", later+"2").says(`{"fee":2}`, "version 2")
}
