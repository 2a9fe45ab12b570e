package docs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOperating(t *testing.T) {
	runbook := newRunbook(t)
	for _, page := range []string{"operating.md", "governance.md", "backups.md"} {
		for _, block := range shellBlocks(t, page) {
			runbook.add(block)
		}
	}

	// A leaver erases its keys only once it has seen the handover on three seats' disks, which no command waits for.
	runbook.script += `for _ in $(seq 600); do [[ -e $TMPDIR/inst07/cash/node.key ]] || break; sleep 0.1; done`

	output := runbook.run()
	for _, want := range []string{
		"inst07-cash has seat 6", "cash has enacted proposal", "Rebuilt the ledger", "Backed up", "cash/bank.transfer: committed",
	} {
		if !strings.Contains(output, want) {
			t.Errorf("nothing printed %q:\n%s", want, output)
		}
	}
	if _, err := os.Stat(filepath.Join(runbook.root, "inst07", "cash", "node.key")); err == nil {
		t.Error("the validator that was replaced still has its key")
	}
}
