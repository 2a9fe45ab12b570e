package docs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/devnet/ports"
)

// machines makes a folder stand for each party's machine, with just enough of systemctl.
const machines = `
stop() {
  pid=$(cat "$1") && rm "$1" && kill "$pid" 2>/dev/null || return 0
  while [[ $(ps -o stat= -p "$pid") == [^Z]* ]]; do sleep 0.05; done
}
trap 'for file in "$TMPDIR"/*/*.pid; do stop "$file"; done' EXIT
sudo() { "$@"; }
systemctl() {
  unit=${*: -1}; folder=${unit#calltree@}
  if [[ -f $folder.pid ]]; then stop "$folder.pid"; fi
  if [[ $1 != stop ]]; then
    calltree validator "$folder" >>"$folder.log" 2>&1 &
    echo $! >"$folder.pid"
  fi
}
`

// parties reads a block's first line, which is like "# At inst01 to inst07" or "# At inst01, auditor".
func parties(code string) (names []string) {
	first, _, _ := strings.Cut(strings.TrimPrefix(code, "# At "), "\n")
	var from, to int
	if _, err := fmt.Sscanf(first, "inst%d to inst%d", &from, &to); err != nil {
		return strings.Split(first, ", ")
	}
	for number := from; number <= to; number++ {
		names = append(names, fmt.Sprintf("inst%02d", number))
	}
	return names
}

// TestOperating runs each sh block for each of its parties, who share nothing but one folder and the network.
func TestOperating(t *testing.T) {
	page, err := os.ReadFile("operating.md")
	if err != nil {
		t.Fatal(err)
	}
	var pool ports.Pool
	defer pool.Release()
	root, variables, nightly := t.TempDir(), map[string]string{}, ""
	script := `go build -o "$SHARED/bin/" ../cmd/calltree; PATH=$SHARED/bin:$PATH` + machines
	for _, block := range codeBlock.FindAllStringSubmatch(string(page), -1) {
		if block[1] != "sh" {
			continue
		}
		if strings.Contains(block[2], "nightly.tar.gz") {
			nightly = block[2]
		}
		for _, party := range parties(block[2]) {
			if variables[party] == "" {
				variables[party] = fmt.Sprintf("ME=%s HOME=%s", party, filepath.Join(root, party))
				for _, name := range []string{"PEER", "API", "ADMIN"} {
					address, err := pool.Take("127.0.0.1")
					if err != nil {
						t.Fatal(err)
					}
					variables[party] += " " + name + "=" + address
				}
			}
			script += fmt.Sprintf("(\nexport %s XDG_CONFIG_HOME=; mkdir -p ~; cd\n%s)\n", variables[party], block[2])
		}
	}

	// A leaver erases its keys only once it has seen the handover on three seats' disks, which no command waits for.
	script += `for _ in $(seq 600); do [[ -e $TMPDIR/inst07/cash/node.key ]] || break; sleep 0.1; done`
	// A stopped validator may be half rebuilt, so the nightly job must keep its last backup.
	script += fmt.Sprintf(`
export %s XDG_CONFIG_HOME=; cd; cp nightly.tar.gz kept.tar.gz; systemctl stop calltree@cash
(%s) || true
cmp nightly.tar.gz kept.tar.gz`, variables["inst03"], nightly)

	shell := exec.CommandContext(t.Context(), "bash", "-e", "-c", script)
	shell.Env = append(os.Environ(), "TMPDIR="+root, "SHARED="+t.TempDir())
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v after:\n%s", err, output)
	}
	for _, want := range []string{"inst07-cash has seat 6", "has enacted proposal 1", "Backed up", "cash/bank.transfer: committed"} {
		if !strings.Contains(string(output), want) {
			t.Errorf("nothing printed %q:\n%s", want, output)
		}
	}
	if _, err := os.Stat(filepath.Join(root, "inst07", "cash", "node.key")); err == nil {
		t.Error("the validator that was replaced still has its key")
	}
}
