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

func TestABatchStopsAtALedgerThatHasAnotherKeyForItsSigner(t *testing.T) {
	_, dir := startDevnet(t)
	u, file := user{t, "-n " + dir}, write(t, filepath.Join(t.TempDir(), "f.csv"), "ledger,amount\nwest,1\n")
	const batch = "batch %s --method %s/wallet.pay --as alice --rows 1 --sum amount=1 --id-prefix march"
	u.run(batch, file, "east")
	_, public := newcomer(t, dir, "alice")
	u.decree("key east %s", public)
	u.decree("retirement east alice")
	u.try(batch, file, "west").exits(2).says("east does not take the key of alice", "Nothing was sent")
}

func TestABatchIsNotPaidAgainByAnyOfItsSigners(t *testing.T) {
	_, dir := startDevnet(t)
	u, file := user{t, "-n " + dir}, write(t, filepath.Join(t.TempDir(), "f.csv"), "ledger,amount\nwest,1\n")
	const batch = "batch %s --method %s/wallet.pay --as %s --rows 1 --sum amount=1 --id-prefix march"
	u.run(batch+" --dry-run", file, "east", "alice,bob")
	u.run(batch, file, "east", "alice,bob")
	for _, root := range []string{"east", "west"} {
		for _, signers := range []string{"bob,alice", "bob", "alice"} {
			u.try(batch, file, root, signers).exits(2).says("a file with other lines", "Nothing was sent")
		}
	}
}

func TestAnExpelledLedgerStopsNoBatch(t *testing.T) {
	_, dir := startDevnet(t)
	u, file := user{t, "-n " + dir}, write(t, filepath.Join(t.TempDir(), "f.csv"), "ledger,amount\nwest,1\n")
	const batch = "batch %s --method %s/wallet.pay --as %s --rows 1 --sum amount=1 --id-prefix march"
	_, public := newcomer(t, dir, "alice")
	u.run(batch, file, "east", "bob")
	u.decree("key east %s", public)
	u.decree("retirement east alice")

	u.decree("expel east west") // Only the word of the file's own roots counts.
	u.try(batch, file, "west", "alice").exits(2).says("east does not take the key of alice")
	u.try(batch, file, "west", "bob").exits(2).says("which was sent to east")

	u.decree("expel west east")
	both := write(t, filepath.Join(t.TempDir(), "both.jsonl"),
		`{"method": "west/wallet.pay", "signers": ["bob"], "args": {"ledger": "west", "amount": 1}}
		{"method": "east/wallet.pay", "signers": ["auditor"], "args": {"ledger": "east", "amount": 1}}`)
	u.try("batch %s --rows 2 --id-prefix march", both).exits(2).says("which was sent to east") // It believes its own roots.
	t.Run("by a refused key", func(t *testing.T) {
		user{t, "-n " + dir}.run(batch, file, "west", "alice").says("east has not said whether the prefix was used there")
	})
	t.Run("by a mark", func(t *testing.T) {
		user{t, "-n " + dir}.run(batch, file, "west", "bob").says("east says that the prefix was used there, but it has been expelled")
	})
}
