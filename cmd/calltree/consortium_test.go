package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestConsortiumScriptSpreadsValidatorsAndLeaders(t *testing.T) {
	const hosts, ledgers = 6, 12
	s := newShell(t)
	s.write("w", s.run("workload --regions 2 --rate 5 --duration 1s --accounts 50", 0))
	calltree := s.command("")
	s.must(os.Symlink(calltree.Path, filepath.Join(s.dir, "calltree")))
	script, err := filepath.Abs("../../tools/consortium.sh")
	s.must(err)
	found := exec.CommandContext(t.Context(), script, "found", "net", "w")
	for host := range hosts {
		found.Args = append(found.Args, fmt.Sprint("127.0.1.", host+1))
	}
	found.Dir, found.Env = s.dir, slices.Concat(calltree.Env, []string{"PATH=" + s.dir + ":" + os.Getenv("PATH")})
	if output, err := found.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}

	for host := range hosts {
		folders, err := filepath.Glob(filepath.Join(s.dir, "net", fmt.Sprint(host), "*-v?"))
		s.must(err)
		byLedger, leaders := map[string]int{}, 0
		for _, folder := range folders {
			ledger, seat, _ := strings.Cut(filepath.Base(folder), "-v")
			if byLedger[ledger]++; seat == "0" {
				leaders++
			}
		}
		if len(folders) != 7*ledgers/hosts || leaders != ledgers/hosts || slices.Max(slices.Collect(maps.Values(byLedger))) > 2 {
			t.Errorf("host %d has %d leaders among %v", host, leaders, byLedger)
		}
	}
	s.run("genesis check --network net/driver", 0, "Ledger pool-2", "fund version 2")
}
