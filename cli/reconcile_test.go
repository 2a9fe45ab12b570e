package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// east loses its disks, and its backup is older than the records that west has kept.
func TestAMemberReconcilesWhatNoPeerCanList(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare, operator, alice := t.TempDir(), user{t, ""}, user{t, "--network " + dir}, user{t, "--as alice --network " + dir}
	pay := func(id, root, other string) result {
		return alice.try(`call %s/wallet.pay {"ledger":%q,"amount":1} --id %s`, root, other, id)
	}
	enact := func(name, proposal string) {
		operator.run("propose %s --out %s/%s", proposal, files, name)
		operator.run("devnet approve %s/%s", files, name)
		operator.run("enact %s/%s", files, name)
	}
	operator.awaitHealth()
	alice.try("reconcile east --none-committed").exits(2).says("no cut that needs")
	enact("limits", "limits west --id-retention 1s")
	folders, err := filepath.Glob(filepath.Join(dir, "validators", "east-v?"))
	must(t, err)
	operator.run("devnet stop east 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	operator.run("devnet recover east")
	pay("INV-7", "east", "west").exits(0)
	pay("back", "west", "east").exits(0)
	// Records go only as later ones are made, a few seconds after their retention.
	for n := range 16 {
		time.Sleep(400 * time.Millisecond)
		pay(fmt.Sprint("later", n), "east", "west").exits(0)
		pay(fmt.Sprint("later", n), "west", "east").exits(0)
	}
	operator.run("devnet kill east all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	bare.run("recover %s --from %s/backup.tar.gz --cut %[2]s/east.cut", strings.Join(folders, " "), files)
	operator.run("devnet recover east")
	operator.run("accept %s/east.cut", files)
	operator.run("devnet kill west all")
	var restart sync.WaitGroup
	defer restart.Wait()
	restart.Go(func() { // The proposal waits for a peer that is starting.
		time.Sleep(time.Second)
		operator.try("devnet recover west")
	})
	operator.run("propose cut @all %s/east.cut --timeout 0 --out %[1]s/accept", files)
	restart.Wait()
	operator.run("devnet approve %s/accept", files)
	operator.run("enact %s/accept --timeout 0", files)
	operator.run("health --wait 1m").says("`reconcile`")

	pay("INV-7", "east", "west").exits(5).says("unreconciled", "calltree reconcile").omits("send the same call again")
	pay("INV-8", "east", "west").exits(5).says("unreconciled")
	alice.try("status east INV-7").exits(5).says("unreconciled")
	alice.try("status west back").exits(5).says("maybe_split").omits("applied")
	pay("back", "west", "east").exits(5).says("maybe_split", "ledger east")
	alice.try(`call east/wallet.pay {"ledger":"west","amount":1}`).exits(5).says("unreconciled")

	alice.try("reconcile east").exits(2).says("--none-committed")
	found := filepath.Join(files, "found")
	for _, ambiguous := range []string{"INV-7,\n", "INV-6,INV-7\n"} {
		alice.try("reconcile east --committed %s", write(t, found, ambiguous)).exits(2).says("line 1", "comma")
	}
	alice.run("reconcile east --committed %s", write(t, found, "\ufeffINV-7\r\n\"INV-1,2\"\r\n")).says(`"INV-1,2" will not run`)
	pay("INV-7", "east", "west").exits(8).says("will not run again")
	pay("INV-8", "east", "west").exits(0)
	alice.run(`call east/wallet.pay {"ledger":"west","amount":1}`)
}
