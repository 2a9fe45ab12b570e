package cli_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// east loses its disks after a backup, with one deal of its own and one with west. Alice has a folder of her own, and a gateway.
func TestAMemberLearnsWhatACutHasLost(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare, operator := t.TempDir(), user{t, ""}, user{t, "--network " + dir}
	home := filepath.Join(files, "alice")
	must(t, os.CopyFS(filepath.Join(home, "members"), os.DirFS(filepath.Join(dir, "members"))))
	must(t, os.Chmod(filepath.Join(home, "members", "alice.key"), 0o600))
	must(t, os.Chmod(filepath.Join(home, "members", "auditor.key"), 0o600))
	genesis := write(t, filepath.Join(home, "genesis.pb"), read(t, filepath.Join(dir, "genesis.pb")))
	u, alice := user{t, "--network " + home}, user{t, "--as alice --network " + home}
	gateway := startGateway(u, "alice")
	pay := func(id, ledger string) result {
		return alice.try(`call east/wallet.pay {"ledger":%q,"amount":10} --id %s --receipt %s/%[2]s.json`, ledger, id, files)
	}
	cursor := func() string {
		return gateway.send("GET", "/v1/events?ledger=east", "", http.StatusOK)["cursor"].(string)
	}
	operator.awaitHealth()
	alice.try("accept east --none").exits(4).says("none of its validators has shown a cut")
	alice.try("accept %s --none", genesis).exits(2).says("not the file of a cut")

	pay("kept", "west").exits(0)
	keptCursor := cursor()
	var folders []string
	for seat := range 4 {
		folders = append(folders, filepath.Join(dir, "validators", fmt.Sprint("east-v", seat)))
	}
	operator.run("devnet stop east 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	operator.run("devnet recover east")
	pay("undone", "east").exits(0)
	pay("split", "west").exits(0)
	lostCursor := cursor()
	all := write(t, filepath.Join(files, "all.jsonl"), alice.run("events east --receipts").stdout)
	operator.run("devnet kill east all")
	for range 2 { // A look for cuts that has failed counts for nothing.
		gateway.send("POST", "/v1/verify?timeout_ms=200", read(t, files+"/undone.json"), http.StatusServiceUnavailable)
	}
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	bare.run("recover %s --from %s/backup.tar.gz --cut %[2]s/east.cut", strings.Join(folders, " "), files)
	operator.run("devnet recover east")

	// The ledger is closed, and nobody has accepted the cut.
	u.await("waits for west", "health").exits(1).says("calltree accept east", "blocks may be missing", "west: has not accepted cut")
	pay("early", "east").exits(4).says("unaccepted_cut", "calltree accept east")
	u.try("verify %s/undone.json", files).exits(1).says("call undone", "beyond the cut")
	operator.run("devnet stop east all")
	u.try("verify %s/undone.json", files).exits(1).says("call undone", "beyond the cut")
	operator.run("devnet recover east")
	u.await("waits for west", "health")
	bare.run("verify %s/undone.json --trust %s", files, genesis).says("genesis.pb alone")
	operator.run("accept %s/east.cut --none", files).says("stays closed until it has been accepted by west")
	operator.run("propose cut west %s/east.cut --out %[1]s/accept.proposal", files)
	operator.run("devnet approve %s/accept.proposal", files)
	operator.run("enact %s/accept.proposal", files)
	operator.reopen(dir, "east")
	operator.run("health --wait 1m").says("deals named as split: 1")

	// It is open, and still runs nothing of hers.
	pay("early", "east").exits(4).says("unaccepted_cut")
	for _, command := range []string{"checkpoint", "export east", "describe east"} {
		u.try("%s", command).exits(4).says("unaccepted_cut")
	}
	alice.try("events east --follow").exits(4).says("unaccepted_cut")
	if answer := gateway.send("GET", "/v1/events?ledger=east&from="+lostCursor, "", 503); answer["code"] != "unaccepted_cut" {
		t.Errorf("the gateway says %v", answer)
	}
	alice.run("accept east --none").says("BLOCKS MAY BE MISSING", "accepted by west", "Repeat any change of key", "REJECTION")
	alice.run("accept east --none").says("accepted it already").omits("Repeat")
	alice.try("status east early").exits(5).says("no_record")

	u.try("verify %s --any-outcome", all).exits(1).says("call kept of alice", "of call undone", "of call split", "beyond the cut")
	u.try("renew %s %[1]s.new", all).exits(3).says("beyond_cut")
	u.run("verify %s/kept.json", files)
	alice.try("status east split").exits(8).says("lost in a cut on east")
	pay("split", "west").exits(8).says("will not run again")
	pay("undone", "east").exits(0)
	alice.run("read east/wallet/of/alice").says(fmt.Sprint(firstBalance - 2*11))

	alice.try("events east --from %s", lostCursor).exits(3).says("beyond the cut", "resume from")
	u.try("statement east/wallet/of/alice --from %s", lostCursor).exits(3).says("beyond the cut")
	u.try("statement east/wallet/of/alice --from %s", strings.Split(lostCursor, ".")[0]).exits(3).says("add @1")
	alice.try("events east --from %s", keptCursor).exits(8).says("call split of alice: SPLIT", "call undone", "@1").
		omits("call kept")

	// The gateway finds her acceptance in the folder.
	for until := time.Now().Add(patience); gateway.status("/v1/values?key=east/wallet/of/alice") != http.StatusOK; {
		time.Sleep(200 * time.Millisecond)
		if time.Now().After(until) {
			t.Fatal("the gateway has not followed the cut")
		}
	}
	resume := gateway.send("GET", "/v1/events?ledger=east&from="+lostCursor, "", http.StatusBadRequest)["resume"].(string)
	entries := fmt.Sprint(gateway.send("GET", "/v1/events?ledger=east&from="+resume, "", http.StatusOK)["entries"])
	if !strings.Contains(entries, "id:undone") || strings.Contains(entries, "id:kept") {
		t.Errorf("from %s, the gateway gives %s", resume, entries)
	}
	gateway.send("POST", "/v1/verify", strings.Split(read(t, all), "\n")[strings.Count(read(t, all), "\n")-1], http.StatusGone)
}

func (c caller) status(path string) int {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, c.url+path, nil)
	must(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.client.Do(request)
	must(c.T, err)
	must(c.T, response.Body.Close())
	return response.StatusCode
}
