package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/wire"
)

const ed25519Bytes, blsBytes = 5 * 64, 48

// certifiesWith has east refuse a payment, checks the size of that outcome's signature, and returns its receipt's file.
func certifiesWith(u user, signatureBytes int) string {
	u.Helper()
	file := filepath.Join(u.TempDir(), "receipt")
	u.try(`call east/wallet.pay {"ledger":"west","amount":1,"memo":"m"} --as alice --receipt %s`, file).says("no memos")
	var saved wire.Receipt
	must(u.T, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(read(u.T, file)), &saved))
	if got := len(saved.Certificate.GetSignature()); got != signatureBytes {
		u.Errorf("the certificate's signature has %d bytes, want %d", got, signatureBytes)
	}
	return file
}

func TestCertificatesAreBLSByDefault(t *testing.T) {
	_, dir := startDevnet(t)
	certifiesWith(user{t, "-n " + dir}, blsBytes)
	found(t, genesis.DefaultEngine).alice.run("genesis check").says("bls").omits("ed25519")
}

func TestLedgersMoveToBLSUnderLoad(t *testing.T) {
	// East has one engine, and west the other.
	_, dir := startDevnet(t, "--scheme", "ed25519", "--engine", strings.Join(genesis.Engines, ","))
	u := user{t, "-n " + dir}
	load := startLoad(t, dir, "west")
	load.await(1)
	receipts := []string{certifiesWith(u, ed25519Bytes)}

	u.decree("scheme east bls").says("begin epoch 1 of east", "bls")
	load.await(1)
	receipts = append(receipts, certifiesWith(u, blsBytes))
	u.run("devnet kill west 3")
	u.decree("scheme @all bls").says("of ledger west").omits("of ledger east")
	load.await(1)
	u.run("devnet recover west")
	u.run("devnet rotate east 2")
	u.awaitHealth()
	u.try("propose scheme east bls --out %s", filepath.Join(t.TempDir(), "p")).exits(1).says("is bls already")
	u.try("propose scheme east rsa --out %s", filepath.Join(t.TempDir(), "p")).exits(2).says("not one of bls, ed25519")

	u.decree("scheme east ed25519")
	load.await(1)
	load.audit(user{t, "-n " + dir + " --as auditor"}, "west")
	receipts = append(receipts, certifiesWith(u, ed25519Bytes))
	for _, file := range receipts {
		user{T: t}.run("verify %s --any-outcome --trust %s", file, filepath.Join(dir, "genesis.pb"))
		u.run("renew %s %[1]s.new", file)
		u.run("verify %s.new --any-outcome", file)
	}
}

func TestAValidatorThatHasLostItsBLSKeyCannotApproveBLS(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	plan := c.path("shared/plan.toml")
	must(t, os.Remove(c.path("shared/genesis.pb")))
	c.run("genesis assemble %s %s", write(t, plan, read(t, plan)+"scheme = 'ed25519'\n"), c.path("shared/genesis.pb"))
	for _, name := range append(seats("east"), "alice", "auditor") {
		c.pass("shared/genesis.pb", name+"/genesis.pb")
	}
	c.start(seats("east")...)
	c.auditor.awaitHealth()

	file := c.path("proposal")
	c.auditor.run("propose scheme east bls --out %s", file)
	c.pass("east0/bls.key", "east1/bls.key")
	c.try("approve %s --validator %s", file, c.path("east1")).exits(1).says("is not the BLS key of seat 1")
	c.initValidator("stranger", "east", "")
	c.pass("shared/genesis.pb", "stranger/genesis.pb")
	c.try("approve %s --validator %s", file, c.path("stranger")).exits(1).says("has no seat")

	// The five who approve must be able to carry the ledger alone.
	c.kill("east0", "east1")
	c.govern("scheme east bls")
	c.alice.run(`call east/wallet.pay {"ledger":"east","amount":1}`)
	c.auditor.await(`"ledger":"east","epoch":1`, "health --json")

	c.start("east0", "east1")
	c.auditor.await("its BLS key is not that of its seat, so nothing that it signs counts", "health").exits(1)
}
