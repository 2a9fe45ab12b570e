package cli_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAPayeeKeepsItsBooks(t *testing.T) {
	const key = "home/accounts/of/bob"
	_, dir := startDevnet(t, "--ledgers", "home", "--members", "alice,bob,carol")
	u := user{t, "-n " + dir}
	u.run("devnet deploy home ../sdk/typescript/test/contracts/accounts.star")
	pay := func(id string, amount int) {
		u.run(`call home/accounts.pay {"to":"bob","amount":%d} --as alice --id=%s`, amount, id)
	}
	pay("first", 100)
	var balance struct {
		Value, Height int64
		Cursor        string
	}
	u.run("read %s --as bob --json", key).decode(&balance)
	u.run("read %s --as bob", key).says("100").omits("height")
	pay("=1+1", 20)
	u.run("devnet rotate home 2")
	u.run("devnet kill home 5")
	pay("@SUM(1,2)", 3)

	u.run("statement %s --as bob", key).says("opening balance", "+100", "first of alice on home", "123  closing balance")
	u.run("events home --as bob").says(`accounts.paid {"amount":20}, in call =1+1 of alice`).omits("committed")
	u.run("list home/accounts/ --as bob").says("memo/first", "of/bob", "4 keys at height")
	for _, from := range []any{balance.Height, balance.Cursor} {
		statement := u.run("statement %s --as bob --from %v --json", key, from)
		statement.lineWith(`"opening"`).says(`"balance":100,`)
		statement.says(`"id":"=1+1","amount":20,"balance":120`, `"balance":123,"cursor"`).omits("first")
	}
	cursor := strings.Fields(u.run("list home --as bob --limit 3").says("Go on with").stderr)
	u.run("list home --as bob --json %s", cursor[len(cursor)-1]).says(`"value":123`).omits("memo")

	file := filepath.Join(t.TempDir(), "bob.csv")
	u.run("statement %s --as bob --from 2020-01-01 --csv %s", key, file)
	written, err := os.ReadFile(file)
	must(t, err)
	rows, err := csv.NewReader(strings.NewReader(string(written))).ReadAll()
	must(t, err)
	var got []string
	for _, row := range rows {
		got = append(got, fmt.Sprint(row[0], row[6:9]))
	}
	want := []string{
		"kind[id amount balance]", "opening[  0]", "change[first 100 100]",
		"change['=1+1 20 120]", "change['@SUM(1,2) 3 123]", "closing[  123]",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the file has %q", got)
	}

	u.try("statement %s --as bob --to 2999-01-01", key).exits(2).says("has not come").omits("closing")

	// Only an earlier statement is replaced.
	u.run("statement %s --as bob --from 2020-01-01 --to %s --csv %s", key, rows[len(rows)-1][9], file)
	written = []byte(read(t, file))
	for _, other := range otherFiles {
		kept := write(t, filepath.Join(t.TempDir(), "kept"), other)
		if u.try("statement %s --as bob --csv %s", key, kept).exits(2).says("not a statement"); read(t, kept) != other {
			t.Errorf("%q has been replaced", other)
		}
	}

	// A third member learns nothing, not even what exists, and a failure leaves the file as it was.
	for _, hidden := range []string{key, "home/accounts/of/nobody", "home/accounts/memo/first"} {
		u.try("statement %s --as carol --csv %s", hidden, file).exits(3).says("carol may not see the statement")
	}
	if left, _ := os.ReadDir(filepath.Dir(file)); len(left) != 1 || string(written) != read(t, file) {
		t.Errorf("the failures left %v", left)
	}
	u.run("list home --as carol --json").says(`"values":[]`)
	u.run("events home --as carol").omits("paid")
	u.try("list home --as carol %s", cursor[len(cursor)-1]).exits(3).says("the cursor is not from")

	u.try("statement home/accounts/memo/first").exits(3).says("only a balance has a statement")
	u.try("statement home/accounts/of/nobody").exits(3).says("there is no accounts/of/nobody")
	u.run("statement %s --from 2020-01-01 --to 2020-01-01", key).says("period is empty")
	u.try("statement %s --from yesterday", key).exits(2).says("--from", "a date such as")
	u.try("statement %s --from 99999999", key).exits(3).says("ahead of the ledger")
	u.try("statement %s --from 2021-01-01 --to 2020-01-01", key).exits(3).says("ends before it begins")
	u.try("statement %s --csv %s", key, filepath.Dir(file)).exits(2).says("not an ordinary file")
	u.try("list home/nothing/").exits(3).says("nothing")
	u.try("list home --limit -1").exits(3).says("negative")
}
