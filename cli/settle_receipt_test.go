package cli_test

import (
	"encoding/json"
	"path/filepath"
	"regexp"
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
	damaged := filepath.Join(files, "damaged")
	write(t, damaged, withDamagedSignature(t, read(t, filepath.Join(files, lone.ID))))
	u.try("propose "+settle+" --out %s", lone.Serial, damaged, filepath.Join(files, "p")).exits(1).says("not signed by")

	both := filepath.Join(files, "both")
	write(t, both, read(t, filepath.Join(files, lone.ID))+read(t, status))
	proposal := func(receipts, out string) string {
		var shown struct {
			Proposal struct{ Settlement json.RawMessage }
		}
		u.run("propose "+settle+" --out %s", lone.Serial, receipts, filepath.Join(files, out))
		u.run("review %s --json", filepath.Join(files, out)).says("settlement").decode(&shown)
		return string(shown.Proposal.Settlement) // The files differ in when they expire.
	}
	if proposal(both, "by-both") != proposal(filepath.Join(files, lone.ID), "by-own") {
		t.Error("the settlement does not carry the certificate of the earliest receipt")
	}
	u.decree(settle, lone.Serial, filepath.Join(files, lone.ID))
	u.run("read tax/leg/paid/%s", lone.ID).says("{}")
}

func withDamagedSignature(t *testing.T, receipt string) string {
	at := regexp.MustCompile(`"signature": ?"`).FindStringIndex(receipt)
	if at == nil {
		t.Fatalf("there is no signature in %s", receipt)
	}
	damaged, i := []byte(receipt), at[1]+20
	damaged[i] = map[bool]byte{true: 'B', false: 'A'}[damaged[i] == 'A']
	return string(damaged)
}
