package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileIsRunAgainAfterACutThatBarsItsRejections(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare := t.TempDir(), user{t, ""}
	operator, alice := user{t, "--network " + dir}, user{t, "--as alice --network " + dir}
	batch := func(flags string, lines ...string) string {
		write(t, files+"/calls.jsonl", strings.Join(lines, "\n")+"\n")
		line := fmt.Sprintf("batch %s/calls.jsonl --rows %d ", files, len(lines))
		sealed := alice.run("%s", line+strings.TrimSuffix(flags, " --dry-run")+" --seal").stdout
		return line + flags + " --name " + strings.TrimSpace(sealed)
	}
	line := func(id, root, args string) string {
		if id != "" {
			id = fmt.Sprintf(`"id":%q,`, id)
		}
		return fmt.Sprintf(`{%s"method":"%s/wallet.pay","args":{"ledger":%[2]q,"amount":1%s}}`, id, root, args)
	}
	east, west, other := line("", "east", ""), line("", "west", ""), line("", "east", `,"memo":"other"`)
	declined := []string{
		line("no-1", "east", `,"memo":"reject:no"`), line("no-2", "east", `,"memo":"reject:no"`), line("yes", "east", `,"memo":""`),
	}
	operator.awaitHealth()
	var folders []string
	for seat := range 4 {
		folders = append(folders, filepath.Join(dir, "validators", fmt.Sprint("east-v", seat)))
	}
	operator.run("devnet stop east 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	operator.run("devnet recover east")
	alice.run("%s", batch("--name east/alice/one", east))
	alice.run("%s", batch("--name east/alice/two", east, west))
	alice.try("%s", batch("--name east/alice/declined", declined...)).exits(3)
	alice.try(`call east/wallet.pay {"amount":1,"ledger":"east","meno":"x"} --id typo-1`).exits(3)
	write(t, files+"/receipts.json", alice.run("events east --receipts").stdout)
	operator.run("devnet kill east all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	all := strings.Join(folders, " ")
	bare.run("recover %s --from %s/backup.tar.gz --receipts %[2]s/receipts.json --cut %[2]s/east.cut", all, files)
	operator.run("devnet recover east")
	operator.run("accept %s/east.cut --outcomes %[1]s/receipts.json", files)
	operator.run("propose cut west %s/east.cut --out %[1]s/accept.proposal", files)
	operator.run("devnet approve %s/accept.proposal", files)
	operator.run("enact %s/accept.proposal", files)
	operator.reopen(dir, "east")
	operator.awaitHealth()

	alice.run("%s", batch("--name east/alice/one --dry-run", east))
	for prefix, lines := range map[string][]string{"one": {east}, "two": {east, west}} {
		again := batch("--json --name east/alice/"+prefix, lines...)
		if out := alice.run("%s", again).stdout; strings.Count(out, `"repeat":true`) != len(lines)-1 {
			t.Errorf("only the line on east is to be paid anew: %s", out)
		}
		alice.try("%s", again).exits(2).says("sent these same lines")
	}
	// The cut had lost the name's mark, and the run has left it again.
	alice.try("%s", batch("--name east/alice/one", other)).exits(2).says("a file with other lines")

	alice.try("%s", batch("--name east/alice/part", declined[:2]...)).exits(3).says("2 rejected")
	alice.try("%s", batch("--name east/alice/declined --dry-run", declined...)).exits(3).says("1 rehearsed, 2 rejected")
	alice.try("%s", batch("--name east/alice/declined", declined...)).exits(3).says("1 committed, 2 rejected")
	alice.run("status east yes")
	misnamed := batch("--name east/alice/typos", line("typo-1", "east", `,"meno":"x"`), line("typo-2", "east", `,"meno":"x"`))
	alice.try("%s", misnamed).exits(2).says("meno", "Nothing was sent")
}
