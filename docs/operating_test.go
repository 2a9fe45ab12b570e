package docs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOperating(t *testing.T) {
	runbook, nightly := newRunbook(t), ""
	for _, block := range shellBlocks(t, "operating.md") {
		if runbook.add(block); strings.Contains(block, "nightly.tar.gz") {
			nightly = block
		}
	}

	// A leaver erases its keys only once it has seen the handover on three seats' disks, which no command waits for.
	runbook.script += `for _ in $(seq 600); do [[ -e $TMPDIR/inst07/cash/node.key ]] || break; sleep 0.1; done`
	// A stopped validator may be half rebuilt, so the nightly job must keep its last backup.
	runbook.script += fmt.Sprintf(`
export %s XDG_CONFIG_HOME=; cd; cp nightly.tar.gz kept.tar.gz; systemctl stop calltree@cash
(%s) || true
cmp nightly.tar.gz kept.tar.gz`, runbook.variables["inst03"], nightly)

	output := runbook.run()
	for _, want := range []string{"inst07-cash has seat 6", "has enacted proposal 1", "Backed up", "cash/bank.transfer: committed"} {
		if !strings.Contains(output, want) {
			t.Errorf("nothing printed %q:\n%s", want, output)
		}
	}
	if _, err := os.Stat(filepath.Join(runbook.root, "inst07", "cash", "node.key")); err == nil {
		t.Error("the validator that was replaced still has its key")
	}
}
