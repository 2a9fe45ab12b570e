package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestLedgersOfTwoSizesGrowAndShrinkUnderLoad(t *testing.T) {
	// East has one engine, and west the other.
	_, dir := startDevnet(t, "--seats", "4,5", "--scheme", "ed25519", "--engine", strings.Join(genesis.Engines, ","))
	u := user{t, "-n " + dir}
	u.await("4/4", "health").says("5/5")
	load := startLoad(t, dir, "west")
	load.await(1)
	receipts := []string{certifiesWith(u, 3*64)}

	u.run("devnet grow east")
	load.await(1)
	receipts = append(receipts, certifiesWith(u, 4*64))
	u.run("devnet shrink east leader")
	u.run("devnet shrink west leader")
	u.run("devnet grow west")
	u.try("devnet shrink east 0").exits(1).says("4 to 31")
	u.try("devnet kill east 4").exits(1).says("seats 0 to 3")
	u.run("devnet kill east 1")
	u.run("devnet kill west 1")
	load.await(1)
	receipts = append(receipts, certifiesWith(u, 3*64))
	load.audit(user{t, "-n " + dir + " --as auditor"}, "west")
	for _, file := range receipts {
		user{T: t}.run("verify %s --any-outcome --trust %s", file, filepath.Join(dir, "genesis.pb"))
		u.run("verify %s --any-outcome", file)
	}
}

func TestASeatIsRemovedOnlyIfTheRestMakeAQuorum(t *testing.T) {
	_, dir := startDevnet(t)
	u, file := user{t, "-n " + dir}, filepath.Join(t.TempDir(), "remove")
	u.run("devnet kill east 1")
	u.run("devnet kill east 2")
	u.try("propose remove-seat east nobody --out %s", file).exits(2).says("is not a validator of east")
	u.try("propose keep-seats east --out %s", file).exits(1).says("no change of size is waiting")
	u.run("propose remove-seat east east-v3 --out %s", file).says("remove east-v3, with seat 3",
		"east-v6 from seat 6 to seat 3", "6 seats, of which 5 certify and 1 may fail or lie", "STOP VERIFYING")
	u.run("devnet approve %s", file)
	u.try("enact %s", file).says("needs 5 validators, and would have only 4", "east-v1, east-v2")

	u.run("devnet recover east")
	u.awaitHealth()
	u.run("enact %s", file)
	u.await("6/6", "health east")
}

func TestALedgerKeepsSevenSeatsUntilItAndItsPeersHaveSwitched(t *testing.T) {
	user{T: t}.try("devnet --format 4 --seats 7,4").exits(1).says(`"west" has 4 validators, and needs 7`)
	user{T: t}.try("devnet --seats 7,3").exits(2).says("4 to 31 validators")
	_, dir := startDevnet(t, "--format", "4")
	u, file := user{t, "-n " + dir}, filepath.Join(t.TempDir(), "remove")
	u.try("propose remove-seat east east-v6 --out %s", file).exits(1).says("ledger east is in format 4", "enact `propose format`")
	u.run("devnet switch east")
	u.await("'propose format' for west", "propose remove-seat east east-v6 --out "+file)
}
