package cli_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/seven"
)

// rewordedProgram is a copy of this program in which the sentence of every cause is in capitals.
func rewordedProgram(t *testing.T) string {
	program, path := []byte(read(t, os.Args[0])), filepath.Join(t.TempDir(), "reworded")
	for _, sentence := range reason.Sentences() {
		// A short sentence could be a part of some other text.
		if len(sentence) >= len("%s is too low") {
			program = bytes.ReplaceAll(program, []byte(sentence), []byte(strings.ReplaceAll(strings.ToUpper(sentence), "%S", "%s")))
		}
	}
	must(t, os.WriteFile(path, program, 0o700))
	return path
}

// Four validators run one binary and three the other, so no block is certified unless both compute the same header.
func TestReleasesThatWordFaultsDifferentlyCertifyTheSameBlocks(t *testing.T) {
	c, reworded := found(t, genesis.DefaultEngine), rewordedProgram(t)
	for seat, name := range seats("east") {
		if seat < seven.Quorum-1 {
			c.start(name)
		} else {
			c.running[name] = startProgram(t, reworded, nil, "validator", c.path(name))
		}
	}
	c.auditor.awaitHealth()
	const overdraft = `east/wallet.pay {"ledger":"east","amount":2000000}`
	for call, words := range map[string]string{
		overdraft:                                       "is too low",
		`east/wallet.pay {"amount":1.5}`:                "amount",
		`east/wallet.receive {}`:                        "unauthorized",
		`east/wallet.steal {}`:                          "not_found",
		`east/purse.pay {}`:                             "not_found",
		`east/wallet.pay {"ledger":"north","amount":1}`: "has not registered",
	} {
		c.alice.try("call %s --timeout %v", call, patience).exits(3).says(words)
	}
	c.alice.try("read east/wallet/of/bob").exits(3)
	c.alice.run(`call east/wallet.pay {"ledger":"east","amount":1} --id once --timeout %v`, patience)
	c.alice.try("call %s --id once", overdraft).exits(6)

	other := exec.CommandContext(t.Context(), reworded, strings.Fields("call "+overdraft+" "+c.alice.flags)...)
	if _, err := other.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	if output, _ := other.CombinedOutput(); !bytes.Contains(output, []byte("IS TOO LOW")) {
		t.Errorf("the other binary says: %s", output)
	}
	for name, validator := range c.running {
		if validator.hasEnded() {
			t.Errorf("%s has stopped", name)
		}
	}
}
