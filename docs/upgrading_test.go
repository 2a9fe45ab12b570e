package docs

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// founding starts a ledger of format 4 on the release before. Each party has a binary of its own, which the runbook replaces.
var founding = []string{`# At inst01 to inst07
mkdir bin && ln -s "${EARLIER:-$SHARED/bin/calltree}" bin/calltree
calltree validator init cash --name "$ME-cash" --ledger cash --peer-address "$PEER" --api-address "$API" --admin-listen "$ADMIN"
cp cash/public.json "$SHARED/$ME.json"
`, `# At inst01
calltree member init alice "$SHARED" && cd "$SHARED"
printf 'name = "n"\nmembers = ["members/alice.json"]\n[[ledger]]\nname = "cash"\n' >plan.toml
echo "validators = [$(printf '"%s",' inst0?.json)]" >>plan.toml
[[ -n $EARLIER ]] || echo 'format = 4' >>plan.toml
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
	output := runbook.run()
	want := []string{"every validator is ready for format 5", "has enacted proposal 0"}
	if os.Getenv("EARLIER") != "" {
		want = append(want, "format 5 waits for inst06-cash, inst07-cash")
	}
	for _, words := range want {
		if !strings.Contains(output, words) {
			t.Errorf("nothing printed %q:\n%s", words, output)
		}
	}
	if !regexp.MustCompile(`FORMAT +LEADS BECAUSE\ncash .* 5 +\S+\n$`).MatchString(output) {
		t.Errorf("health does not show format 5:\n%s", output)
	}
}
