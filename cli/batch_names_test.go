package cli_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestUnderOneNameNoLineIsPaidTwice(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	testNoFlagMovesAFile(u)
	testNoCellMovesALine(u)
	testAnEarlierCommandGetsAdvice(u)
	testARunOfAnEarlierReleaseIsTakenOver(u)
	testNoKeyOfAMemberPaysALineAgain(u)
	testOnlyTheNamesLedgerMatters(u)
}

// oneLine sends a file whose only line pays 1.
func oneLine(u user, text string) func(flags string, args ...any) result {
	file := write(u.T, filepath.Join(u.TempDir(), "f"), text)
	return func(flags string, args ...any) result {
		return u.try("batch %s --rows 1 --sum amount=1 %s", file, fmt.Sprintf(flags, args...))
	}
}

// paysBob returns a check of what bob has got since.
func paysBob(u user, want int) func() {
	before := u.balance("west", "bob")
	return func() {
		if got := int(u.balance("west", "bob") - before); got != want {
			u.Errorf("bob got %d, and not %d", got, want)
		}
	}
}

func testNoFlagMovesAFile(u user) {
	defer paysBob(u, 2)()
	for label, text := range map[string]string{"own": "id,ledger,amount\nINV-1,west,1\n", "made": "ledger,amount\nwest,1\n"} {
		batch := oneLine(u, text)
		const flags = "--name east/%s/%s --method %s/wallet.pay --as %s"
		batch(flags+" --dry-run", "alice", label, "east", "alice,bob").exits(0)
		batch(flags, "alice", label, "east", "alice,bob").exits(0)
		batch(flags, "alice", label, "west", "alice,bob").exits(2).says("--method must be of the ledger east", "Nothing was sent")
		for _, signers := range []string{"bob,alice", "bob"} {
			batch(flags, "alice", label, "east", signers).exits(2).says("--as must begin with the member alice")
		}
		batch(flags, "alice", label, "east", "alice").exits(2).says("a file with other lines, roots or signers")
		batch(flags, "bob", label, "east", "bob,alice").exits(2).says("alice has given " + label)
	}
	oneLine(u, "id,ledger,amount\nINV-1,west,1\n")("--name east/bob/other --method east/wallet.pay --as bob,alice").
		exits(2).says("alice has submitted the id INV-1")
}

func testNoCellMovesALine(u user) {
	defer paysBob(u, 1)()
	send := func(root, signers, flags string) result {
		const line = `{"id":"INV-2","method":"%s/wallet.pay","signers":[%s],"args":{"ledger":"west","amount":1}}`
		return oneLine(u, fmt.Sprintf(line, root, signers))("%s", flags)
	}
	const unsealed = "--name west/bob/cells"
	name := func(root, signers string) string {
		return "--name " + strings.TrimSpace(send(root, signers, unsealed+" --seal").stdout)
	}
	first := name("east", `"alice"`)
	send("east", `"alice"`, unsealed).exits(2).says("needs a seal", first, "Nothing was sent")
	send("east", `"alice"`, first).exits(0)
	send("east", `"alice"`, first).exits(0).says("committed (repeat)")
	for _, moved := range [][2]string{{"west", `"alice"`}, {"east", `"bob"`}, {"west", `"bob"`}} {
		send(moved[0], moved[1], first).exits(2).says("the seal of", "a file with other lines")
		send(moved[0], moved[1], name(moved[0], moved[1])).exits(2).says("bob has given cells to a file with other lines")
	}
}

func testAnEarlierCommandGetsAdvice(u user) {
	defer paysBob(u, 0)()
	batch := oneLine(u, "id,ledger,amount\nINV-3,west,1\n")
	batch(asAlice).exits(2).says("--name east/alice/NAME", "those of its first run", "Nothing was sent")
	batch(asAlice + " --id-prefix march").exits(2).says("--name east/alice/march")
	batch(asAlice + " --name east/alice/march --reuse-prefix").exits(2).says("--outcomes")
	batch(asAlice + " --name march").exits(2).says("LEDGER/MEMBER/NAME")
	batch("--name north/alice/march").exits(2).says("no ledger")
	batch("--name east/zed/march").exits(2).says("no key")
	batch(asAlice + " --name east/alice/march --outcomes").exits(5).says("not_sent")
}

// sendUnderPrefix makes the calls by which a release of format 6 began a file, of which only the first amount got through.
func sendUnderPrefix(u user, prefix string, marks []string, amounts ...int) {
	const args = `{"amount":%d,"ledger":"west"}`
	var ids []string
	for _, amount := range amounts {
		intent := request.Intent(&wire.Call{
			Method: "east/wallet.pay", Args: fmt.Appendf(nil, args, amount), Signers: []string{"alice"},
		})
		ids = append(ids, fmt.Sprintf("%s-%x-1", prefix, intent[:10]))
	}
	u.run("call east/wallet.pay "+args+" --as alice --id %s", amounts[0], ids[0])
	digest := sha256.Sum256(fmt.Append(nil, slices.Sorted(slices.Values(ids))))
	for _, mark := range marks {
		u.try(`call east/batch-prefix.mark {"file":"%x"} --as alice --id %s-batch-%s`, digest, prefix, mark).exits(3)
	}
}

func testARunOfAnEarlierReleaseIsTakenOver(u user) {
	defer paysBob(u, 10+20+1+10)()
	batch := func(label, flags string, amounts ...string) result {
		file := write(u.T, filepath.Join(u.TempDir(), "f"), `{"args":{"ledger":"west","amount":`+
			strings.Join(amounts, "}}\n"+`{"args":{"ledger":"west","amount":`)+"}}\n")
		return u.try("batch %s %s --rows %d --name east/alice/%s %s", file, asAlice, len(amounts), label, flags)
	}
	sendUnderPrefix(u, "begun", []string{"begun"}, 10, 20)
	batch("begun", "", "10", "21").exits(2).says("a file with other lines")
	batch("begun", "", "20", "10").exits(0).says("2 committed, and 1 of those are repeats")
	batch("begun", "", "20", "10").exits(2).says("which has ended")

	sendUnderPrefix(u, "ended", []string{"begun", "ended"}, 1)
	batch("ended", "", "1").exits(2).says("which has ended")
	batch("ended", "--outcomes", "1").exits(0).says("committed (repeat)")

	sendUnderPrefix(u, "unmarked", nil, 10, 20)
	batch("unmarked", "", "10", "20").exits(2).says("left no record")
	batch("unmarked", "--outcomes", "10", "20").exits(5).says("1 committed, 1 unknown")
}

func testNoKeyOfAMemberPaysALineAgain(u user) {
	defer paysBob(u, 3)()
	for _, name := range []string{"first", "second"} {
		u.run("delegate add %s --as alice --method east/wallet.pay --expires 1h", name)
	}
	const flags = "--name east/alice/%s --method east/wallet.pay --as %s"
	own, made := oneLine(u, "id,ledger,amount\nINV-4,west,1\n"), oneLine(u, "ledger,amount\nwest,1\n")
	own(flags, "staff-own", "alice/first").exits(0).omits("repeat")
	made(flags, "staff-made", "alice/first").exits(0).omits("repeat")
	u.run("delegate revoke first --as alice")
	for _, key := range []string{"alice/second", "alice"} {
		own(flags, "staff-own", key).exits(0).says("committed (repeat)")
		made(flags, "staff-made", key).exits(2).says("which has ended")
		made(flags+" --outcomes", "staff-made", key).exits(0).says("committed (repeat)")
		made(flags, "staff-own", key).exits(2).says("a file with other lines")
	}
	made(flags, "staff-made", "bob/second").exits(2).says("--as must begin with the member alice")
	made("--method east/wallet.pay --as alice/second").exits(2).says("--name east/alice/NAME")

	desk := filepath.Dir(write(u.T, filepath.Join(u.TempDir(), "genesis.pb"), read(u.T, strings.Fields(u.flags)[1]+"/genesis.pb")))
	key := strings.TrimSpace(user{T: u.T}.run("delegate init alice/desk %s", desk).stdout)
	u.run("delegate add desk --as alice --method east/wallet.pay --expires 1h --public-key %s", key)
	oneLine(user{u.T, "-n " + desk}, "ledger,amount\nwest,1\n")("--name east/alice/desk --method east/wallet.pay").exits(0)
}

func testOnlyTheNamesLedgerMatters(u user) {
	defer paysBob(u, 2)()
	moved := oneLine(u, `{"method":"west/wallet.pay","args":{"ledger":"west","amount":1}}`)
	sealed := func(name string) string { return moved("--name %s --seal", name).exits(0).stdout }
	oneLine(u, "ledger,amount\nwest,1\n")("--name east/alice/april --method east/wallet.pay").exits(0)
	u.decree("removal east alice")
	if moved("--timeout 2s --name %s", sealed("east/alice/april")).says("nothing was sent").code == 0 {
		u.Error("a file has passed a ledger that has removed its member")
	}
	u.run("devnet kill east all")
	moved("--timeout 1s --name %s", sealed("east/bob/april")).exits(5).says("nothing was sent")
	moved("--name west/alice/may").exits(0).omits("east")
}
