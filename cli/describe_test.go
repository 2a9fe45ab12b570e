package cli_test

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestDescribeAndReviewShowWhatALedgerRuns(t *testing.T) {
	const source = "def greet(ctx):\n\treturn 'hello'\n\nmethod(greet, any_member = True)\n"
	_, dir := startDevnet(t)
	u, folder := user{t, "-n " + dir}, t.TempDir()
	file, proposal := write(t, filepath.Join(folder, "greeter.star"), source), filepath.Join(folder, "proposal")
	u.run("devnet deploy east %s", file)
	u.run("describe east --as bob").
		says("in epoch 0", "1 enacted", "ids kept", "east-v6", "Auditor", "west", "wallet version 1, built into", "return 'hello'")
	if got := u.run("describe east --contract greeter").stdout; got != source {
		t.Errorf("the source is %q", got)
	}
	var described struct {
		Members   []struct{ Name, Key string }
		Contracts []struct{ Name, Source string }
	}
	u.run("describe east --json").decode(&described)
	if len(described.Members) != 3 || len(described.Members[0].Key) != 64 || described.Contracts[1].Source != source {
		t.Errorf("got %+v", described)
	}
	u.try("describe east --contract wallet").exits(1).says("built into")
	u.try("describe west --contract greeter").exits(2).says("no contract", "wallet version 1")
	u.try("describe north").exits(2).says("there is no ledger")

	write(t, file, strings.ReplaceAll(source, "greet", "hail"))
	u.run("prepare east/greeter.greet --signers alice,bob --id hush --out %s.call", proposal)
	u.run("send %s.call --as alice", proposal)
	u.run("propose contract east greeter --source %s --out %s.renamed", file, proposal).says("greeter version 2").omits("hush")
	review := "review " + proposal + ".renamed"
	u.await("greet is gone", review).says("what this key of auditor may not see").omits("hush")
	u.await("alice/hush", review+" --as bob --json").says(`"verdict":"breaks"`)
	u.await("alice/hush", review+" --validator "+filepath.Join(dir, "validators", "east-v1"))

	write(t, file, strings.Replace(source, "hello", "goodbye", 1))
	u.run("propose contract east greeter --source %s --out %s", file, proposal)
	u.run("review %s", proposal).says("differs from version 1", "-    return 'hello'", "+    return 'goodbye'")
	u.decree("contract east greeter --source %s", file)
	u.await("goodbye", "describe east --contract greeter")
	u.run("review %s", proposal).says("the same as version 2")
	u.decree("contract east greeter --source %s --height 1000000", file).says("greeter version 3")
	u.try("propose contract east greeter --source %s --height 2000000 --out %s.later", file, proposal).
		exits(2).says("version 3 of greeter may still be due", "--version 3", "--version 4")
	u.decree("contract east greeter --source %s --version 2", file) // That calls version 3 off, and its number stays used.
	u.decree("contract east greeter --source %s", file).says("greeter version 4")
	u.run("devnet kill east all")
	u.run("review %s", proposal).says("return 'goodbye'", "has not been compared", "NOT BEEN CHECKED")
}
