package contract

import (
	"strings"
	"testing"
)

// A ledger charges for arguments by their length, and leaves it to the contract to judge them.
func TestTokensWithoutCommasAreEachLookedAtOnce(t *testing.T) {
	for _, token := range []string{"-1", "-0", "-1.5", "-1e1", "-1E+1", "true", "false", "null", `"\n"`, `"\""`, "-1\t"} {
		cut := tokens{text: []byte(strings.Repeat(token, 1000))}
		looked, count := 0, 0
		for ; cut.advance(',', ']'); count++ {
			looked += reach(cut.text[cut.end-len(cut.token):])
		}
		if count != 1000 || looked > 2*len(cut.text) {
			t.Errorf("%s: %d bytes were looked through for %d tokens in %d bytes", token, looked, count, len(cut.text))
		}
	}
}
