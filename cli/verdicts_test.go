package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const oneUnit = `east/wallet.pay {"ledger":"west","amount":1} --as alice`

func testReceiptsAreKept(u user) {
	receipts, before := filepath.Join(u.TempDir(), "receipts"), u.balance("west", "bob")
	u.try("call %s --receipt %s/missing/file", oneUnit, u.TempDir()).exits(2).says("nothing was sent")
	if u.balance("west", "bob") != before {
		u.Errorf("a call was sent whose receipt could not be kept")
	}
	u.run("call %s --id kept-1 --receipt %s", oneUnit, receipts)
	write(u.T, receipts, strings.TrimSpace(read(u.T, receipts)))

	reader, closed, err := os.Pipe()
	must(u.T, err)
	defer closed.Close()
	must(u.T, reader.Close())
	line := "call " + oneUnit + " --id kept-2 --receipt " + receipts + " " + u.flags
	call := exec.CommandContext(u.Context(), os.Args[0], strings.Fields(line)...)
	call.Stdout, call.Stderr = closed, closed
	_, err = call.StdinPipe()
	must(u.T, err)
	must(u.T, call.Run())
	u.run("verify %s", receipts).says("kept-1", "kept-2")
	u.try("status east kept-1 --as alice --receipt /dev/full").exits(1)
}

func testADryRunProvesNoDeal(u user) {
	draft, proof := filepath.Join(u.TempDir(), "draft"), filepath.Join(u.TempDir(), "receipt")
	u.run(`prepare east/wallet.pay {"ledger":"west","amount":1} --signers alice --dry-run --out %s`, draft)
	u.run("submit %s --as alice --receipt %s", draft, proof)
	u.try("verify %s --draft %s", proof, draft).exits(1).says("dry run")
	u.try("verify %s", proof).exits(1).says("dry run")
}

func testVerifyExitsByTheOutcome(u user) {
	file := filepath.Join(u.TempDir(), "receipts")
	u.run("call %s --id judged --dry-run --receipt %s", oneUnit, file)
	u.run("call %s --id judged --receipt %s", oneUnit, file)
	u.run("verify %s", file).says("dry run judged", "call judged")
	u.try(`call east/wallet.pay {"ledger":"west","amount":5,"memo":"reject:no"} --as alice --id no --receipt %s`, file).exits(3)
	u.try("verify %s", file).exits(3).says("no commit of call no", "--any-outcome")
	u.run("verify %s --any-outcome", file)

	whole := read(u.T, file)
	write(u.T, file, whole[:50]+"\n"+whole)
	u.try("verify %s --any-outcome", file).exits(1).says("line 1", "call no of alice")
	u.try("renew %s %[1]s.new", file).exits(1).says("line 1", "of 3 receipts")

	reuse := filepath.Join(u.TempDir(), "reuse")
	u.try(`call east/wallet.pay {"ledger":"west","amount":900} --as alice --id judged --receipt %s`, reuse).exits(6)
	for _, both := range []string{whole + read(u.T, reuse), read(u.T, reuse) + whole} {
		u.try("verify %s", write(u.T, file, both)).exits(6).says("no commit of call judged")
	}
}

// testSilenceIsNoVerdict needs the ledger east to be down.
func testSilenceIsNoVerdict(u user) {
	u.try("checkpoint --timeout 2s").exits(4).says("east")
	ended := make(chan result, 1)
	go func() { ended <- u.try("status east kept-1 --as alice --timeout 0") }()
	u.try("status east kept-1 --as alice --timeout 11s").exits(5)
	u.run("devnet recover east")
	(<-ended).exits(0)
}
