package docs

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

var codeBlock = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$")

func TestTutorial(t *testing.T)       { follow(t, "tutorial.md") }
func TestCoSigning(t *testing.T)      { follow(t, "cosigning.md") }
func TestLetterOfCredit(t *testing.T) { follow(t, "letter-of-credit.md") }

// follow runs a page's sh blocks in one shell. Each line of a text block must be in the output of the block before it.
func follow(t *testing.T, name string) {
	page, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	const marker = "--- next block ---"
	// A cache folder of its own keeps the devnet from becoming the user's default one.
	script := `export GOCACHE=$(go env GOCACHE); export XDG_CACHE_HOME=$TMPDIR; trap 'jobs -p | xargs -r kill; wait' EXIT`
	expected := []string{""}
	for _, block := range codeBlock.FindAllStringSubmatch(string(page), -1) {
		switch language, code := block[1], block[2]; language {
		case "sh":
			script += "\necho '" + marker + "'\n" + code
			expected = append(expected, "")
		case "text":
			expected[len(expected)-1] = code
		}
	}

	shell := exec.CommandContext(t.Context(), "bash", "-e", "-c", script)
	shell.Dir, shell.Env = "..", append(os.Environ(), "TMPDIR="+t.TempDir())
	output, err := shell.CombinedOutput()
	printed := strings.Split(string(output), marker)
	if err != nil || len(printed) != len(expected) {
		t.Fatalf("%v after:\n%s", err, output)
	}
	for i := range expected {
		for line := range strings.Lines(expected[i]) {
			if !strings.Contains(printed[i], strings.TrimSuffix(line, "\n")) {
				t.Errorf("block %d did not print %q, but:\n%s", i, line, printed[i])
			}
		}
	}
}
