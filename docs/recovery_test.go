package docs

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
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
cp "$SHARED/genesis.pb" cash/ && { [[ $ME != inst07 ]] || calltree validator backup-init cash; } && systemctl start calltree@cash
`, `# At inst11 to inst14
cp "$SHARED/genesis.pb" title/ && systemctl start calltree@title
`}

// openAccount also waits until the backup has the call.
func openAccount(name string) []string {
	return []string{fmt.Sprintf(`# At inst41
calltree health --network network --wait 2m
calltree call cash/bank.open_account '{"account": "inst41:%s"}' --id %[1]s --network network --json >"$SHARED/outcome"
cat "$SHARED/outcome" >>outcomes.jsonl
`, name), `# At inst07
field() { grep -o "\"$1\":[0-9]*" | head -n 1 | cut -d: -f2; }
for _ in $(seq 600); do
  (($(calltree recover cash --dry-run --json 2>&1 | field last_block) + 0 >= $(field height <"$SHARED/outcome"))) && break
  sleep 0.1
done
`}
}

// disaster is a run of some sections of recovery.md, on two new ledgers.
type disaster struct {
	*runbook
	sections map[string][]string
}

func newDisaster(t *testing.T) *disaster {
	t.Parallel()
	d := &disaster{newRunbook(t), sectionsOf(t, "recovery.md")}
	d.script += "export BACKUP=$SHARED/backups\n"
	d.do(slices.Concat(twoLedgers, openAccount("first"))...)
	return d
}

// sectionsOf returns the shell blocks of a page by their headings.
func sectionsOf(t *testing.T, page string) map[string][]string {
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	sections := map[string][]string{}
	for section := range strings.SplitSeq(string(text), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		for _, block := range codeBlock.FindAllStringSubmatch(section, -1) {
			sections[heading] = append(sections[heading], block[2])
		}
	}
	return sections
}

func (d *disaster) do(blocks ...string) {
	for _, block := range blocks {
		d.add(block)
	}
}

func (d *disaster) steps(heading string) []string {
	if len(d.sections[heading]) == 0 {
		d.t.Fatalf("recovery.md has no steps under %q", heading)
	}
	return d.sections[heading]
}

// choose sets a variable to what a failed run of recover has printed, as an operator would.
func (d *disaster) choose(variable, flags, filter string) {
	d.do(fmt.Sprintf("# At inst01\n! calltree recover cash --from \"$BACKUP\" %s --dry-run >said || exit 1\n"+
		"cat said; sed -nE '%s' said | head -n 1 >\"$SHARED/chosen\"\n", flags, filter))
	d.script += fmt.Sprintf("export %s=$(cat \"$SHARED/chosen\")\n", variable)
}

// reopening returns the steps after a cut, with the wait that the page gives in words.
func (d *disaster) reopening() []string {
	const await = `# At inst41
for _ in $(seq 600); do calltree health --network network 2>&1 | grep -q '^cash *7/7' && break; sleep 0.1; done
`
	return slices.Insert(slices.Clone(d.steps("Open the ledger after a cut")), 2, await)
}

// want runs the script, and counts what it has printed.
func (d *disaster) want(counts map[string]int) {
	output := d.run()
	for words, times := range counts {
		if found := len(regexp.MustCompile(words).FindAllString(output, -1)); found != times {
			d.t.Errorf("%q was printed %d times, and not %d:\n%s", words, found, times, output)
		}
	}
}

const (
	stopAll   = "# At inst01 to inst07\nsystemctl stop calltree@cash\n"
	stateHash = `s/^(Not taken|Taken).* hash ([0-9a-f]+).*/\2/p`
)

func statusOf(ids string) string {
	return "# At inst41\nfor id in " + ids + "; do calltree status cash $id --network network || true; done\n"
}

func TestRecoveryFromLostDisks(t *testing.T) {
	d := newDisaster(t)
	d.do(d.steps("A few disks are lost")...)
	d.do(openAccount("second")...)
	d.do("# At inst07\nsystemctl stop calltree@cash; mv \"$BACKUP\" lost; mkdir \"$BACKUP\"; systemctl start calltree@cash\n")
	d.do(d.steps("The backup is lost")...)
	d.do(openAccount("third")...)

	// The others could otherwise pass a checkpoint after the survivors have stopped.
	most := d.steps("Most disks are lost")
	d.do("# At inst03 to inst07\nsystemctl stop calltree@cash\n", most[0], "# At inst03 to inst07\nrm -r cash/data\n")
	d.do(most[1:]...)
	d.do(openAccount("fourth")...)

	d.do("# At inst01 to inst07\nkill -KILL $(cat cash.pid)\n", most[0], "# At inst01 to inst07\nrm -r cash/data\n")
	d.choose("STATE", "", stateHash)
	d.do(slices.Concat(d.steps("Blocks may be lost"), d.reopening(), openAccount("fifth"))...)
	d.do(statusOf("first second third fourth fifth"))
	d.want(map[string]int{
		"inst0[12] has all its data": 2, "inst0[3-7] will get this state, and go on from its last votes": 5,
		"too few operators": 1, "will sign the cut": 4, "will begin the cut's epoch": 7, "committed, and applied": 5,
	})
}

// The peer and the member are put back too, or either would stop the ledger before it had a second history.
func TestRecoveryFromTwoHistories(t *testing.T) {
	const (
		everyone  = "# At inst01, inst02, inst03, inst04, inst05, inst06, inst07, inst11, inst12, inst13, inst14"
		stopBoth  = everyone + "\nsystemctl stop calltree@cash; systemctl stop calltree@title\n"
		startBoth = everyone + "\nsystemctl start calltree@$([[ -d cash ]] && echo cash || echo title)\n"
	)
	d := newDisaster(t)
	d.do(stopBoth, everyone+", inst41\ncp -a ~ $HOME.image\n", "# At inst07\ncp -a \"$BACKUP\" \"$BACKUP.image\"\n", startBoth)
	d.do(openAccount("kept")...)
	d.do(stopBoth, everyone+", inst41\ncd /; rm -r ~; mv $HOME.image ~\n")
	d.do("# At inst07\nmv \"$BACKUP\" \"$BACKUP.kept\"; mv \"$BACKUP.image\" \"$BACKUP\"\n", startBoth)
	d.do(openAccount("void")...)
	d.do(stopAll, "# At inst07\nrm -r \"$BACKUP\"; mv \"$BACKUP.kept\" \"$BACKUP\"\n")

	two := d.steps("There are two histories")
	d.do(two[0])
	d.choose("HISTORY", "", `s/^History ([^ ]+) .*shipped.*/\1/p`)
	d.choose("STATE", `--keep "$HISTORY"`, stateHash)
	d.do(slices.Concat(two[1:], d.reopening(), openAccount("last"))...)
	d.do(statusOf("first kept void last"))
	d.want(map[string]int{"The operators must choose": 1, "will begin the cut's epoch": 7, "committed, and applied": 3})
}

func TestRecoveryFromLostKeys(t *testing.T) {
	d := newDisaster(t)
	d.do("# At inst05 to inst07\nkill -KILL $(cat cash.pid); systemctl stop calltree@cash; rm -r cash\n")
	d.do(d.steps("Three keys are lost")...)
	reseated := strings.NewReplacer(
		"inst01 to inst07", "inst01, inst02, inst03, inst04, inst21, inst22, inst23",
		"inst01 to inst05", "inst01, inst02, inst03, inst04, inst21",
	)
	for _, step := range d.reopening() {
		d.do(reseated.Replace(step))
	}
	d.do(openAccount("second")[0], statusOf("first second"), reseated.Replace(stopAll), "# At inst01\nrm cash/*.key\n")
	d.do(d.steps("Most keys are lost")...)
	d.do("# At inst01\ngrep -o 'inst41:[a-z]*' cash-state.jsonl | sort -u | sed 's/^/exported /'\n")
	d.want(map[string]int{"will begin the cut's epoch": 4, "committed, and applied": 2, "exported inst41:(first|second)": 2})
}
