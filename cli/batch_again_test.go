package cli_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// With --reuse-prefix, the release of format 6 sends its mark, goes on if that is rejected or gets id_reused, and sends each
// line under an id of its own making.
func TestAReleaseOfFormatSixCannotPayAFileAgain(t *testing.T) {
	_, dir := startDevnet(t, "--format", "7", "--scheme", "ed25519")
	u := user{t, "-n " + dir}
	defer paysBob(u, 3)()
	const args = `{"amount":1,"ledger":"west"}`
	const mark = `call east/batch-prefix.mark {"file":"old"} --as alice --json --id %s-batch-begun`
	intent := request.Intent(&wire.Call{Method: "east/wallet.pay", Args: []byte(args), Signers: []string{"alice"}})
	payAsBefore := func(label string) result {
		return u.try("call east/wallet.pay %s --as alice --id %s-%x-1", args, label, intent[:10])
	}
	batch := oneLine(u, "ledger,amount\nwest,1\n")
	batch(asAlice + " --name east/alice/march").exits(0)
	u.try(mark, "march").exits(6).says(`"code":"id_reused"`)
	payAsBefore("march").exits(6)

	// Here that release pays the line between this one's mark and its first payment.
	line := batch(asAlice + " --name east/alice/april --check").exits(0).outcomes()[0]
	digest := sha256.Sum256(fmt.Append(nil, "east/alice/april", []string{fmt.Sprintf("%s %x", line.ID, intent)}))
	u.try(`call east/batch-prefix.mark {"file":"%x"} --as alice --id april-batch-begun`, digest).exits(3)
	payAsBefore("april").exits(0)
	batch(asAlice+" --name east/alice/april").exits(2).says("with --reuse-prefix", "Nothing was sent")

	u.run("devnet switch east")
	batch(asAlice + " --name east/alice/may").exits(0)
	u.try(mark, "may").exits(2).says(`"code":"invalid"`)
	u.try("status east may-%x-1 --as alice", intent[:10]).exits(5)
}

const advising = `
def pay(ctx, %s):
    return {"advice": "x" * 17000}
def charge(ctx, n):
    pass
method(pay, takes = {"%[1]s": int}, any_member = True)
method(charge, takes = {"n": int}, any_member = True)
`

func TestEveryRunOfAFileEnds(t *testing.T) {
	_, dir := startDevnet(t, "--scheme", "ed25519")
	u, folder := user{t, "-n " + dir}, t.TempDir()
	deploy := func(argument string) {
		u.run("devnet deploy east %s", write(t, filepath.Join(folder, "acct.star"), fmt.Sprintf(advising, argument)))
	}
	batch := func(text, flags string) result {
		return u.try("batch %s --rows %d %s", write(t, filepath.Join(folder, "f.jsonl"), text), strings.Count(text, "\n"), flags)
	}
	deploy("n")

	large, flags := strings.Repeat(`{"args":{"n":1}}`+"\n", 256), "--method east/acct.pay --name east/alice/large"
	batch(large, flags).exits(0)
	batch(large, flags).exits(2).says("which has ended")
	batch(large, flags+" --outcomes").exits(0).says("256 committed")

	u.run("delegate add clerk --as alice --method east/acct.charge --paired --expires 1h")
	batch(`{"args":{"n":1}}`+"\n", "--method east/acct.charge --name east/alice/paired --as alice/clerk").
		exits(2).says("needs a second key", "keep the file and its name").omits("Run the same file again")

	two, flags := `{"args":{"n":1}}`+"\n"+`{"args":{"n":2}}`+"\n", "--method east/acct.charge --name east/alice/withdrawn"
	draft := filepath.Join(folder, "draft")
	u.run(`prepare east/acct.charge {"n":1} --signers alice --id %s --out %s`, batch(two, flags+" --check").outcomes()[0].ID, draft)
	u.run("withdraw %s --as alice", draft)
	batch(two, flags).exits(3)
	batch(two, flags).exits(2).says("which has ended")

	u.run(`call east/acct.pay {"n":1} --as alice --id PAY-1`)
	deploy("amount")
	const line = `{"id":"%s","method":"east/acct.%s","args":{"n":1}}` + "\n"
	half := fmt.Sprintf(line+line, "PAY-1", "pay", "FEE-1", "charge")
	batch(half+fmt.Sprintf(line, "PAY-2", "pay"), "--name east/alice/half").
		exits(2).says("line 3: east/acct.pay cannot take", "1 of the 3 lines").omits("line 1:")
	batch(half, "--name east/alice/half").exits(0).says("2 committed, and 1 of those are repeats")
}
