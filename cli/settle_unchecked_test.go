package cli_test

import (
	"path/filepath"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// handWritten returns a file that proposes any settlement of a tree of shop's on tax.
func handWritten(u user, tree heldTree, settlement *wire.Settlement) string {
	file := filepath.Join(u.TempDir(), "p")
	u.run("propose limits tax --trees 50000 --out %s", file)
	var decree wire.Decree
	var proposal wire.Proposal
	must(u.T, proto.Unmarshal([]byte(read(u.T, file)), &decree))
	must(u.T, proto.Unmarshal(decree.Proposal, &proposal))
	serial, err := strconv.ParseUint(tree.Serial, 16, 64)
	must(u.T, err)
	settlement.Root, settlement.Serial = "shop", serial
	proposal.Change = &wire.Proposal_Settlement{Settlement: settlement}
	decree.Proposal, err = proto.Marshal(&proposal)
	must(u.T, err)
	encoded, err := proto.Marshal(&decree)
	must(u.T, err)
	return write(u.T, file, string(encoded))
}

func TestApproversCheckWhatALedgerOfFormatFourCannot(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob", "--format", "4")
	u, files := user{t, "-n " + dir}, t.TempDir()
	deployShop(u, files)
	shared, lone := strandTwo(u, files)
	u.run("devnet kill shop all")
	u.run("devnet delay 0")
	u.decree("expel bank,tax shop")
	u.try("devnet approve %s --guess", handWritten(u, shared, &wire.Settlement{Guess: true})).exits(1).says("applied on bank")

	// The edited receipt has a genuine certificate and a sound proof of the commit, as a validator of tax could make it.
	sound, commit := filepath.Join(files, lone.ID), filepath.Join(files, "commit")
	evidence, err := receipt.Unmarshal([]byte(read(t, sound)))
	must(t, err)
	evidence.Proof.Salt[0]++
	text, err := receipt.Marshal(evidence)
	must(t, err)
	edited := write(t, filepath.Join(files, "edited"), string(text))
	const settle = "propose settle tax shop %s commit --receipt %s --out %s"
	u.try(settle, lone.Serial, edited, commit).exits(1).says("not in the certified block")
	u.run(settle, lone.Serial, sound, commit)
	u.try("devnet approve %s", commit).exits(1).says("give that with --receipt")
	u.try("devnet approve %s --receipt %s", commit, edited).exits(1).says("not in the certified block")
	u.run("approve %s --receipt %s --validator %s", commit, sound, filepath.Join(dir, "validators", "tax-v0"))
	u.run("devnet approve %s --receipt %s", commit, sound)
	u.run("enact %s", commit)

	// The other tree began before the switch, and bank is still in format 4. So it has only its word to give.
	u.run("devnet switch tax")
	guess := filepath.Join(files, "guess")
	u.try("propose settle tax shop %s commit --out %s", shared.Serial, guess).exits(1).says("applied on  bank", "--guess")
	u.run("propose settle tax shop %s commit --guess --out %s", shared.Serial, guess)
	u.try("devnet approve %s", guess).exits(1).says("--guess")
	u.run("devnet approve %s --guess", guess)
	u.run("enact %s", guess)
	u.run("read tax/leg/paid/%s", lone.ID).says("{}")
	u.run("read tax/leg/paid/%s", shared.ID).says("{}")
}
