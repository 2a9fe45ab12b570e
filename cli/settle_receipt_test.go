package cli_test

import (
	"path/filepath"
	"testing"
)

func TestAReceiptSettlesATreeWhoseRootRotatedBeforeItDied(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob")
	u, files := user{t, "-n " + dir}, t.TempDir()
	deployShop(u, files)
	shared, lone := strandTwo(u, files)
	u.run("devnet delay 0")
	status := filepath.Join(files, "status")
	u.run("status shop %s --as bob --receipt %s", lone.ID, status)
	u.run("devnet rotate shop 6") // The receipts now lack an anchor, which only the root could give.
	u.run("checkpoint")
	u.run("devnet kill shop all")
	u.decree("expel bank,tax shop")

	const settle = "settle tax shop %s commit --receipt %s"
	u.try("propose "+settle+" --out %s", lone.Serial, filepath.Join(files, shared.ID), filepath.Join(files, "p")).exits(1)
	u.run("propose "+settle+" --out %s", lone.Serial, status, filepath.Join(files, "by-status"))
	u.decree(settle, lone.Serial, filepath.Join(files, lone.ID))
	u.run("read tax/leg/paid/%s", lone.ID).says("{}")
}
