package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// together runs some commands at once.
func (u user) together(lines ...string) {
	results := make([]result, len(lines))
	var group sync.WaitGroup
	for n, line := range lines {
		group.Go(func() { results[n] = u.try("%s", line) })
	}
	group.Wait()
	for _, r := range results {
		r.exits(0)
	}
}

func TestFilesThatPassBetweenParties(t *testing.T) {
	_, dir := startDevnet(t)
	u, folder := user{T: t, flags: "-n " + dir}, t.TempDir()
	u.awaitHealth()

	t.Run("signatures that are added at once are all kept", func(t *testing.T) {
		u := user{t, u.flags}
		for n := range 20 {
			draft := filepath.Join(folder, fmt.Sprint(n))
			u.run("prepare %s --signers alice,bob,auditor --contract-version 1 --out %s", payWest, draft)
			u.together("sign --as alice "+draft, "sign --as bob "+draft, "sign --as auditor "+draft)
			u.run("show %s --json", draft).says(`"missing":[]`)
		}
	})

	t.Run("a signature reaches the draft through a link", func(t *testing.T) {
		u := user{t, u.flags}
		for n := range 10 {
			draft, link := filepath.Join(t.TempDir(), "draft"), filepath.Join(folder, fmt.Sprint("link", n))
			u.run("prepare %s --signers alice,bob --contract-version 1 --out %s", payWest, draft)
			must(t, os.Symlink(draft, link))
			u.together("sign --as alice "+draft, "sign --as bob "+link)
			u.run("show %s --json", draft).says(`"missing":[]`)
		}
	})

	t.Run("a receipt may be as long as thousands of handovers make it", func(t *testing.T) {
		u, short := user{t, u.flags}, filepath.Join(folder, "receipt")
		u.run("call %s --as alice --id long --receipt %s", payWest, short)
		long := write(t, short+".long", strings.Replace(read(t, short), "{", "{"+strings.Repeat(" ", 8<<20), 1))
		u.run("verify %s", long).says("call long of alice")
		u.run("renew %s %s.new", long, long)
	})

	t.Run("approvals that are added at once are all kept", func(t *testing.T) {
		u, proposal := user{t, u.flags}, filepath.Join(folder, "upgrade")
		u.run("propose contract east wallet --version 2 --out %s", proposal)
		var approvals []string
		for seat := range 5 {
			validator := filepath.Join(dir, "validators", fmt.Sprint("east-v", seat))
			approvals = append(approvals, fmt.Sprintf("approve %s --validator %s", proposal, validator))
		}
		user{T: t}.together(approvals...)
		u.run("enact %s", proposal)
	})
}
