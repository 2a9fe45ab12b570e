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
install() { rm ~/bin/calltree; hash -r; } # The shared binary is the new one.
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

// runbook is a script of sh blocks, each run for each of its parties, who share nothing but one folder and the network.
type runbook struct {
	t            *testing.T
	root, script string
	pool         ports.Pool
	// variables are those of each party's shell.
	variables map[string]string
}

func newRunbook(t *testing.T) *runbook {
	r := &runbook{t: t, root: t.TempDir(), variables: map[string]string{}}
	r.script = `go build -o "$SHARED/bin/" ../cmd/calltree; PATH=$SHARED/bin:$PATH` + machines
	t.Cleanup(r.pool.Release)
	return r
}

func shellBlocks(t *testing.T, page string) (blocks []string) {
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range codeBlock.FindAllStringSubmatch(string(text), -1) {
		if block[1] == "sh" {
			blocks = append(blocks, block[2])
		}
	}
	return blocks
}

func (r *runbook) add(block string) {
	for _, party := range parties(block) {
		if r.variables[party] == "" {
			r.variables[party] = fmt.Sprintf("ME=%s HOME=%s", party, filepath.Join(r.root, party))
			for _, name := range []string{"PEER", "API", "ADMIN"} {
				address, err := r.pool.Take("127.0.0.1")
				if err != nil {
					r.t.Fatal(err)
				}
				r.variables[party] += " " + name + "=" + address
			}
		}
		r.script += fmt.Sprintf("(\nexport %s XDG_CONFIG_HOME=; PATH=~/bin:$PATH; mkdir -p ~; cd\n%s)\n", r.variables[party], block)
	}
}

func (r *runbook) run() string {
	shell := exec.CommandContext(r.t.Context(), "bash", "-e", "-c", r.script)
	shell.Env = append(os.Environ(), "TMPDIR="+r.root, "SHARED="+r.t.TempDir())
	output, err := shell.CombinedOutput()
	if err != nil {
		r.t.Fatalf("%v after:\n%s", err, output)
	}
	return string(output)
}
