package docs

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
)

// founding starts a ledger in the format of an earlier release. Each party has a binary of its own, which the runbook replaces.
var founding = []string{`# At inst01 to inst07
mkdir bin && ln -s "${EARLIER:-$SHARED/bin/calltree}" bin/calltree
calltree validator init cash --name "$ME-cash" --ledger cash --peer-address "$PEER" --api-address "$API" --admin-listen "$ADMIN"
cp cash/public.json "$SHARED/$ME.json"
`, `# At inst01
calltree member init alice "$SHARED" && cd "$SHARED"
printf 'name = "n"\nmembers = ["members/alice.json"]\n[[ledger]]\nname = "cash"\n' >plan.toml
echo "validators = [$(printf '"%s",' inst0?.json)]" >>plan.toml
[[ -n $EARLIER ]] || echo 'format = 7' >>plan.toml
calltree genesis assemble plan.toml genesis.pb
`, `# At inst01 to inst07
cp "$SHARED/genesis.pb" cash/ && systemctl start calltree@cash
`}

// TestUpgrading begins with the binary that EARLIER names, as CI does, or else with this one.
func TestUpgrading(t *testing.T) {
	runbook := newRunbook(t)
	for _, block := range append(founding, shellBlocks(t, "upgrading.md")...) {
		runbook.add(block)
	}
	// Validators rightly warn if this machine's disk is filling.
	output := regexp.MustCompile(".*"+regexp.QuoteMeta(reason.DiskFilling)+".*\n").ReplaceAllString(runbook.run(), "")
	want := []string{"every validator is ready for format 8", "has enacted proposal 0"}
	if os.Getenv("EARLIER") != "" {
		want = append(want, "format 8 waits for inst06-cash, inst07-cash")
	}
	for _, words := range want {
		if !strings.Contains(output, words) {
			t.Errorf("nothing printed %q:\n%s", words, output)
		}
	}
	// The notes on CPU and disks are about the machine that runs the test.
	const notes = `(cash: (no validator or observer ships a backup|short of CPU:|slow disk:).*\n)*`
	switched := regexp.MustCompile(`FORMAT +LEADS BECAUSE\ncash .* 8 +\S+\n` + notes + `$`)
	if !switched.MatchString(output) {
		t.Errorf("health does not show format 8:\n%s", output)
	}
}
