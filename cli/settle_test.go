package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// Neither contract emits an event.
const (
	shopSource = `
def sell(ctx, ledgers):
    for leg in [ctx.start(ledger + "/leg.pay") for ledger in ledgers]:
        leg.wait()
method(sell, takes = {"ledgers": list}, any_member = True)
`
	legSource = `
def pay(ctx):
    ctx.insert("paid/" + ctx.id, {})
    ctx.open("takings")
    ctx.credit("takings", 5)
def may_read(member, key):
    return True
method(pay, takes = {}, called_by = ["shop/shop"])
`
)

func deployShop(u user, files string) {
	u.run("devnet deploy shop %s", write(u.T, filepath.Join(files, "shop.star"), shopSource))
	leg := write(u.T, filepath.Join(files, "leg.star"), legSource)
	u.run("devnet deploy bank %s", leg)
	u.run("devnet deploy tax %s", leg)
	u.run(`call shop/shop.sell {"ledgers":["bank","tax"]} --as bob`)
}

// strandTwo commits two trees of shop's, and cuts tax off before it hears of either. Bank has applied the shared one, and has no
// part in the other. It returns their ids and their serials.
func strandTwo(u user, receipts string) (shared, lone heldTree) {
	u.run("devnet delay 700 ledgers")
	for round, deadline := 0, time.Now().Add(patience); time.Now().Before(deadline); round++ {
		shared.ID, lone.ID = fmt.Sprint("shared", round), fmt.Sprint("lone", round)
		var selling sync.WaitGroup
		var codes [2]int
		for i, sale := range [][2]string{{shared.ID, `"bank","tax"`}, {lone.ID, `"tax"`}} {
			selling.Go(func() {
				const call = `call shop/shop.sell {"ledgers":[%s]} --as bob --id %s --saved --receipt %s/%[2]s`
				codes[i] = u.try(call, sale[1], sale[0], receipts).code
			})
		}
		selling.Wait()
		u.run("devnet cut shop tax")
		u.await("None.", "holds bank")
		serials := map[string]string{}
		for line := range strings.Lines(u.run("holds tax --json").stdout) {
			var tree heldTree
			must(u.T, json.Unmarshal([]byte(line), &tree))
			serials[tree.ID] = tree.Serial
		}
		if shared.Serial, lone.Serial = serials[shared.ID], serials[lone.ID]; len(serials) == 2 && codes == [2]int{} {
			return shared, lone
		}
		u.run("devnet heal")
		u.await("None.", "holds tax")
		u.awaitHealth()
	}
	u.Fatal("no trees were left in doubt")
	return shared, lone
}

func TestSettlingTheTreesOfARootThatIsGone(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob,carol")
	u, files := user{t, "-n " + dir}, t.TempDir()
	deployShop(u, files)
	shared, lone := strandTwo(u, files)
	u.run("devnet kill shop all")
	u.run("devnet delay 0")
	u.run("in-doubt shop --older-than 0").says("tax/leg/takings")
	u.decree("expel bank,tax shop")

	propose := func(tree heldTree, decision string) result {
		return u.try("propose settle tax shop %s %s --out %s", tree.Serial, decision, filepath.Join(t.TempDir(), "p"))
	}
	propose(heldTree{Serial: "0123456789abcdef"}, "abort").exits(1).says("no tree of shop")
	propose(shared, "abort").exits(1).says(shared.ID, "reservation of +5 on tax/leg/takings", "it has been applied on bank")
	propose(lone, "commit").exits(1).says("no ledger has the root's proof")
	propose(lone, "commit --receipt "+filepath.Join(files, shared.ID)).exits(1).says("has no receipt that")
	propose(lone, "abort --guess --receipt "+filepath.Join(files, lone.ID)).exits(1).says("its root has committed it")
	propose(lone, "commit --receipt "+filepath.Join(files, lone.ID)).exits(0).omits("GUESS")
	u.decree("settle bank,tax shop %s commit", shared.Serial).says("of ledger tax").omits("of ledger bank")
	u.run("read tax/leg/paid/%s", shared.ID).says("{}")

	// Nobody brings the receipt of the other tree. It is not aborted while a ledger that may have applied it is away.
	propose(lone, "abort").exits(1).says("safe only to wait", "--guess")
	abort := filepath.Join(files, "abort")
	u.run("devnet kill bank all")
	propose(lone, "abort --guess").exits(4).says("may have ended the tree")
	u.run("devnet recover bank")
	u.await("A GUESS", fmt.Sprintf("propose settle tax shop %s abort --guess --out %s", lone.Serial, abort)).
		says(`"bank" says that it holds no vote for the tree, and never will; 5 signatures`)
	u.try("devnet approve %s", abort).exits(1).says("give --guess")
	u.try("approve %s --validator %s", abort, filepath.Join(dir, "validators", "tax-v0")).exits(1).says("give --guess")
	u.run("devnet approve %s --guess", abort)
	u.await("has enacted", "enact "+abort)
	u.run("enact %s", abort)

	u.run("devnet heal")
	u.run("devnet recover shop")
	u.await("SPLIT: it was lost in a cut or settled as an abort on tax", "status shop "+lone.ID+" --as bob").exits(8).
		omits("applied on every ledger")
	u.try(`call shop/shop.sell {"ledgers":["tax"]} --as bob --id %s --saved --receipt %s/split`, lone.ID, files).
		exits(8).says("SPLIT")
	u.try("verify %s/split", files).exits(8).says("SPLIT")
	var receipts string
	for _, name := range []string{shared.ID, lone.ID, "split"} {
		receipts += read(t, filepath.Join(files, name))
	}
	all := write(t, filepath.Join(files, "all"), receipts)
	u.try(`verify %s shop/shop.sell {"ledgers":["bank","tax"]} --id %s --signers bob`, all, shared.ID).exits(0)
	u.try(`verify %s shop/shop.sell {"ledgers":["tax"]} --id %s --signers bob`, all, lone.ID).exits(8)
	testASplitIsNoVerdictOnAnotherCallWithItsID(u, all, lone.ID)
	line := fmt.Sprintf(`{"id":%q,"method":"shop/shop.sell","args":{"ledgers":["tax"]}}`, lone.ID)
	file := write(t, filepath.Join(files, "deal.jsonl"), line)
	u.try("batch %s --rows 1 --name shop/bob/deal --patience 0", file).exits(8).says("1 split")
	u.try(`call shop/shop.sell {"ledgers":[]} --as bob --id %s --json`, lone.ID).exits(6).
		says(`"standing":{"outcome":"split"`, "that call is SPLIT")
	gateway := startGateway(u, "bob")
	gateway.post("/v1/calls", line, http.StatusFailedDependency)
	gateway.get("/v1/status?ledger=shop&id="+lone.ID, http.StatusFailedDependency)
	gateway.post("/v1/verify", read(t, filepath.Join(files, "split")), http.StatusFailedDependency)
	u.try("events shop --as bob").exits(8).says("call " + lone.ID + ` of bob: SPLIT {"dropped_by":"tax"}`)
	testTheExplorerListsASplitAsAFailure(u, lone.ID)
	u.await("applied on every ledger", "status shop "+shared.ID+" --as bob")
	u.await("shop has decided its tree "+lone.Serial+" otherwise", "health tax").exits(1)
}

// The file has the receipts of bob's split call on shop. The ids of another member, and of another root, are their own.
func testASplitIsNoVerdictOnAnotherCallWithItsID(u user, file, id string) {
	receipts := read(u.T, file) + u.try("events shop --as bob --receipts").stdout
	const sale = `shop/shop.sell {"ledgers":[]}`
	for _, call := range []struct {
		terms, signer string
		code          int
	}{{sale, "carol", 0}, {"bank/none.sell", "bob", 3}} {
		own := filepath.Join(u.TempDir(), "own")
		u.try("call %s --as %s --id %s --receipt %s", call.terms, call.signer, id, own).exits(call.code)
		write(u.T, own, read(u.T, own)+receipts)
		u.try("verify %s %s --id %s --signers %s", own, call.terms, id, call.signer).exits(call.code)
	}
	u.try("verify %s %s --id %s --signers bob", file, sale, id).exits(1).says("other arguments")
}

func startExplorer(u user, member string) caller {
	output, input := io.Pipe()
	p := startProcess(u.T, input, strings.Fields("explorer --as "+member+" "+u.flags)...)
	go func() {
		<-p.ended
		input.Close()
	}()
	explorer := caller{T: u.T, client: http.DefaultClient}
	_, err := fmt.Fscanf(output, "Explorer %s\n", &explorer.url)
	must(u.T, err)
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return explorer
}

func testTheExplorerListsASplitAsAFailure(u user, id string) {
	explorer := startExplorer(u, "bob")
	isIt := func(deal any) bool { return at(deal, "id") == id && at(deal, "status") == "split" }
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		failures, _ := explorer.send(http.MethodGet, "state", "", http.StatusOK)["failures"].([]any)
		if slices.ContainsFunc(failures, isIt) {
			return
		}
		if time.Now().After(deadline) {
			u.Fatalf("the explorer's failures are %v", failures)
		}
	}
}

// The root returns between the two ledgers' settlements, with a commit that neither has heard of.
func TestTwoLedgersThatGuessEndOnOneSide(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob")
	u, files := user{t, "-n " + dir}, t.TempDir()
	deployShop(u, files)
	u.run("devnet delay 700 ledgers")
	var tree heldTree
	for round, deadline := 0, time.Now().Add(patience); tree.Serial == ""; round++ {
		if time.Now().After(deadline) {
			t.Fatal("no tree was left in doubt")
		}
		u.run("devnet heal")
		u.await("None.", "holds tax")
		u.await("None.", "holds bank")
		sale := u.try(`call shop/shop.sell {"ledgers":["bank","tax"]} --as bob --id sale%d --saved`, round)
		u.run("devnet isolate shop")
		atBank, _, _ := strings.Cut(u.run("holds bank --json").stdout, "\n")
		if id := fmt.Sprint("sale", round); sale.code == 0 && atBank != "" && strings.Contains(u.run("holds tax").stdout, id) {
			must(t, json.Unmarshal([]byte(atBank), &tree))
		}
	}
	u.run("devnet kill shop all")
	u.run("devnet delay 0")
	u.decree("expel bank,tax shop")
	guess := func(want string) {
		step := filepath.Join(t.TempDir(), "step")
		u.await(want, fmt.Sprintf("propose settle bank,tax shop %s abort --guess --out %s", tree.Serial, step))
		u.run("devnet approve %s --guess", step)
		u.run("enact %s", step)
	}
	guess("the tree must first be fenced on tax")
	guess("bank must settle the tree first")

	u.run("devnet heal")
	u.run("devnet recover shop")
	u.await("committed", "status shop "+tree.ID+" --as bob")
	u.await("trees of shop are fenced", "health tax").exits(1)
	u.run("holds tax").says(tree.Serial, "a settlement, since it is fenced")
	u.try("propose settle tax shop %s commit --out %s/p", tree.Serial, files).exits(1).says("settled as an abort on bank")
	u.await("SPLIT", "status shop "+tree.ID+" --as bob")
	u.try(`call shop/shop.sell {"ledgers":[]} --as bob --id %s --json`, tree.ID).exits(6).
		says(`"dropped_by":["bank"],"unapplied":"the root has not heard from tax`, "abort on bank, and perhaps on tax")
	guess("ABORT")
	for _, ledger := range []string{"bank", "tax"} {
		u.await(fmt.Sprintf(`SPLIT {"dropped_by":%q}`, ledger), "events shop --as bob").exits(8)
	}
	u.run("read bank/leg/paid/%s tax/leg/paid/%[1]s", tree.ID).omits("{}")
}
