package contract

import "strings"

// KeyPart returns a text in a form that is safe to join into a key. Every byte other than an ASCII letter, a digit, - or _
// is written as % and two capital hexadecimal digits, as in a URL. Different texts give different results, and no result
// holds a separator such as /, : or a dot. Use it for an argument that becomes part of a key.
func KeyPart(text string) string {
	first := strings.IndexFunc(text, mustEscape)
	if first < 0 {
		return text
	}
	const digits = "0123456789ABCDEF"
	part := append(make([]byte, 0, 3*len(text)), text[:first]...)
	for _, c := range []byte(text[first:]) {
		if mustEscape(rune(c)) {
			part = append(part, '%', digits[c>>4], digits[c&15])
		} else {
			part = append(part, c)
		}
	}
	return view(part)
}

func mustEscape(c rune) bool {
	return (c < 'a' || c > 'z') && (c < '0' || c > '9') && (c < 'A' || c > 'Z') && c != '-' && c != '_'
}
