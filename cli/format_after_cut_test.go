package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANewcomerWhoseFolderHasNotAcceptedItsCutIsToldTo(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--format", "6", "--scheme", "ed25519")
	files, bare, operator := t.TempDir(), user{t, ""}, user{t, "--network " + dir}
	var folders []string
	for seat := range 6 {
		folders = append(folders, filepath.Join(dir, "validators", fmt.Sprint("east-v", seat)))
	}
	newcomer := filepath.Join(files, "newcomer")
	bare.run("validator init %s --name newcomer --ledger east --peer-address 127.0.0.1:1 --api-address 127.0.0.1:2", newcomer)
	write(t, filepath.Join(newcomer, "genesis.pb"), read(t, filepath.Join(dir, "genesis.pb")))
	operator.awaitHealth()
	operator.run("propose format east --out %s/format", files)
	operator.run("devnet stop east 0")
	bare.run("validator backup %s %s/east.tar.gz", folders[0], files)
	operator.run("devnet kill east all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	const cut = "recover %s --from %s/east.tar.gz --cut %[2]s/east.cut --seat 6=%s/public.json"
	bare.run(cut, strings.Join(folders, " "), files, newcomer)
	operator.run("devnet recover east")
	operator.run("accept %s/east.cut --none", files)
	operator.await("waits for west", "health")
	bare.try("approve %s/format --validator %s", files, newcomer).exits(4).says("calltree accept east").omits("has no seat")
}
