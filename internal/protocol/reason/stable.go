package reason

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"
)

var unicode15 = rangetable.Assigned("15.0.0")

// Stable escapes the characters that Unicode 15 does not have. Go's %q escapes those that its own release does not
// know, so quoted text is the same in every release only after this.
func Stable(text string) string {
	var stable strings.Builder
	for {
		i := strings.IndexFunc(text, func(r rune) bool { return r > unicode.MaxLatin1 && !unicode.Is(unicode15, r) })
		if i < 0 && stable.Len() == 0 {
			return text
		} else if i < 0 {
			return stable.String() + text
		}
		r, size := utf8.DecodeRuneInString(text[i:])
		stable.WriteString(text[:i] + strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		text = text[i+size:]
	}
}
