package cli_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestNoCallThatACutHasRevivedRuns(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare := t.TempDir(), user{t, ""}
	operator, alice := user{t, "--network " + dir}, user{t, "--as alice --network " + dir}
	operator.awaitHealth()
	gateway := startGateway(operator, "alice")
	var folders []string
	for seat := range 4 {
		folders = append(folders, filepath.Join(dir, "validators", fmt.Sprint("east-v", seat)))
	}
	const (
		args     = `{"ledger":"east","amount":10}`
		pay      = "call east/wallet.pay " + args + " --id %s"
		declined = `call east/wallet.pay {"ledger":"east","amount":10,"memo":"reject:no"} --id %s`
		prepare  = "prepare east/wallet.pay " + args + " --signers alice --id %s --out %s/%s.call"
	)
	alice.run(pay, "paid")
	kept := alice.try(declined+" --json", "kept").exits(3).stdout
	operator.run("devnet stop east 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	operator.run("devnet recover east")
	for _, id := range []string{"withdrawn", "waiting"} {
		operator.run(prepare, id, files, id)
		alice.run("sign %s/%s.call", files, id)
	}
	alice.run("withdraw %s/withdrawn.call --receipt %[1]s/receipts.json", files)
	alice.try(declined+" --receipt %s/receipts.json", "receipted", files).exits(3)
	write(t, files+"/outcomes.json", kept+alice.try(declined+" --json", "lost").exits(3).stdout)
	write(t, files+"/outcomes.csv", "line,id,outcome\r\n1,paid,rejected\r\n2,line,rejected\r\n3,free,refused\r\n")
	operator.run("devnet kill east all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	bare.run("recover %s --from %s/backup.tar.gz --cut %[2]s/east.cut", strings.Join(folders, " "), files)
	operator.run("devnet recover east")

	for _, flags := range []string{"", "--none --outcomes " + files + "/outcomes.csv"} {
		operator.try("accept %s/east.cut %s", files, flags).exits(2).says("--outcomes", "--none")
	}
	operator.try("accept %s/east.cut --outcomes %[1]s/outcomes.csv %[1]s/waiting.call", files).
		exits(2).says("Nothing has been accepted")
	alice.try(pay, "lost").exits(4).says("unaccepted_cut")
	operator.run("accept %s/east.cut --outcomes %[1]s/outcomes.csv %[1]s/outcomes.json", files).says("signs no more on east: 4.")
	operator.run("accept east --outcomes %s/receipts.json", files).says("signs no more on east: 2.")
	operator.run("propose cut west %s/east.cut --out %[1]s/accept.proposal", files)
	operator.run("devnet approve %s/accept.proposal", files)
	operator.run("enact %s/accept.proposal", files)
	operator.run("propose reopen east --validator %s --out %s/reopen.proposal", folders[0], files)
	operator.run("devnet approve %s/reopen.proposal", files)
	operator.run("enact %s/reopen.proposal", files)
	operator.awaitHealth()

	// A stranger has the signed files, and no key.
	elsewhere := t.TempDir()
	write(t, elsewhere+"/genesis.pb", read(t, dir+"/genesis.pb"))
	stranger := user{t, "--network " + elsewhere}
	stranger.run("accept east --none")
	for _, id := range []string{"withdrawn", "waiting"} {
		stranger.try("submit %s/%s.call", files, id).exits(4).says("other_cut")
	}
	alice.try("submit %s/waiting.call", files).exits(4).says("other_cut", "under the same id")
	alice.try("sign %s/waiting.call", files).exits(1).says("prepare it again")
	alice.try("send %s/waiting.call", files).says("other_cut")
	for _, id := range []string{"withdrawn", "receipted", "lost", "line"} {
		alice.try(pay, id).exits(3).says("rejected_before_cut")
	}
	alice.try(declined, "kept").exits(3).omits("rejected_before_cut")
	alice.run(pay, "paid") // A wrong entry hides no commit.
	operator.run(prepare, "withdrawn", files, "again")
	alice.try("sign %s/again.call", files).says("not signed again")
	alice.try("send %s/again.call", files).says("not signed again")
	alice.try("submit %s/again.call", files).exits(3).says("rejected_before_cut")

	for until := time.Now().Add(patience); gateway.status("/v1/values?key=east/wallet/of/alice") != http.StatusOK; {
		if time.Sleep(200 * time.Millisecond); time.Now().After(until) {
			t.Fatal("the gateway has not followed the cut")
		}
	}
	call := fmt.Sprintf(`{"id":"lost","method":"east/wallet.pay","args":%s}`, args)
	if got := gateway.send("POST", "/v1/calls", call, http.StatusUnprocessableEntity); got["code"] != "rejected_before_cut" {
		t.Error("the gateway says", got)
	}
	draft := fmt.Sprintf(`{"draft":%q}`, base64.StdEncoding.EncodeToString([]byte(read(t, files+"/again.call"))))
	gateway.send("POST", "/v1/drafts/sign", draft, http.StatusBadRequest)
	alice.run("read east/wallet/of/alice").says(fmt.Sprint(firstBalance - 11))

	alice.run(pay, "free")
	operator.run(prepare, "waiting", files, "afresh").says("After cut")
	alice.run("sign %s/afresh.call", files)
	stranger.run("submit %s/afresh.call", files)
	stranger.run("submit %s/waiting.call", files)
	alice.run("read east/wallet/of/alice").says(fmt.Sprint(firstBalance - 3*11))
}
