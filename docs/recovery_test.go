package docs

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
)

// twoLedgers founds cash, of which one validator ships its backup, and title. inst41 is their member.
var twoLedgers = []string{`# At inst01 to inst07
mkdir -p "$BACKUP"; [[ $ME == inst07 ]] && ships=$BACKUP
calltree validator init cash --name "$ME" --ledger cash --peer-address "$PEER" --api-address "$API" --backup "$ships"
cp cash/public.json "$SHARED/$ME.json"
`, `# At inst11 to inst14
calltree validator init title --name "$ME" --ledger title --peer-address "$PEER" --api-address "$API"
cp title/public.json "$SHARED/$ME.json"
`, `# At inst41
calltree member init "$ME" network && cp "network/members/$ME.json" "$SHARED" && cd "$SHARED"
ledger() { printf '[[ledger]]\nname = "%s"\ncontracts = {bank = 2}\nvalidators = [%s]\n' $1 "$(printf '"%s",' inst$2?.json)"; }
{ printf 'name = "n"\nmembers = ["inst41.json"]\n'; ledger cash 0; ledger title 1; } >plan.toml
calltree genesis assemble plan.toml genesis.pb && cp genesis.pb ~/network/
`, `# At inst01 to inst07
cp "$SHARED/genesis.pb" cash/ && systemctl start calltree@cash
`, `# At inst11 to inst14
cp "$SHARED/genesis.pb" title/ && systemctl start calltree@title
`}

// openAccount also waits until the backup has the call.
func openAccount(name string) []string {
	return []string{fmt.Sprintf(`# At inst41
calltree health --network network --wait 2m
calltree call cash/bank.open_account '{"account": "inst41:%s"}' --id %[1]s --network network --json >"$SHARED/outcome"
`, name), `# At inst07
field() { grep -o "\"$1\":[0-9]*" | head -n 1 | cut -d: -f2; }
for _ in $(seq 600); do
  (($(calltree recover cash --dry-run --json 2>&1 | field last_block) + 0 >= $(field height <"$SHARED/outcome"))) && break
  sleep 0.1
done
`}
}

func TestRecovery(t *testing.T) {
	const firstOfTheCut = 4
	runbook, steps := newRunbook(t), shellBlocks(t, "recovery.md")
	// The others could otherwise pass a checkpoint after inst01 has stopped.
	stopSix := []string{"# At inst02 to inst07\nsystemctl stop calltree@cash\n"}
	loseSix := []string{"# At inst02 to inst07\nrm -r cash/data\n"}
	runbook.script += "export BACKUP=$SHARED/backups\n"
	for _, block := range slices.Concat(
		twoLedgers, openAccount("first"),
		stopSix, steps[:1], loseSix, steps[1:firstOfTheCut], openAccount("second"),
		[]string{"# At inst01 to inst07\nkill -KILL $(cat cash.pid)\n"}, steps[:1], loseSix,
		steps[1:2], []string{"# At inst02\n! (\n" + steps[2] + ") || exit 1\n"}, steps[firstOfTheCut:], openAccount("third"),
		[]string{"# At inst41\nfor id in first second third; do calltree status cash $id --network network; done\n"},
	) {
		runbook.add(block)
	}
	output := runbook.run()
	for words, times := range map[string]int{
		"inst01 has all its data": 1,
		"inst0[2-7] will get this state, and go on from its last votes": 6, "did not stop cleanly": 1,
		"will sign the cut": 4, "will begin the cut's epoch": 7, "committed, and applied": 3,
	} {
		if found := len(regexp.MustCompile(words).FindAllString(output, -1)); found != times {
			t.Errorf("%q was printed %d times, and not %d:\n%s", words, found, times, output)
		}
	}
}
