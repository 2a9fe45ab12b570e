package contract

import (
	"strings"

	"github.com/segmentio/encoding/json"
)

// tokens cuts a JSON text into brackets and scalars. It takes plain strings and integers itself, since nearly all are
// such, and leaves the grammar of the others to the library.
type tokens struct {
	text []byte
	// token is the current one, and end is where it ends in the text.
	token json.RawValue
	end   int
	// content is that of a string token, and escaped says that it is not as it was written.
	content []byte
	escaped bool
	// mispunctuated is set by a missing or stray comma or colon, which is reported only if nothing else is wrong.
	mispunctuated bool
}

// advance moves to the next token, and reports whether there is one that can come here. That may be the closer of the
// array or object that is being read. Any other token should come after the separator.
func (t *tokens) advance(separator, closer byte) bool {
	var passed byte
	for ; t.end < len(t.text); t.end++ {
		size := 1
		switch c := t.text[t.end]; c {
		case ' ', '\t', '\r', '\n':
			continue
		case ',', ':':
			if c == ',' && closer == 0 {
				return false
			}
			t.mispunctuated = t.mispunctuated || passed != 0
			passed = c
			continue
		case '}', ']':
			separator = 0
			if c != closer {
				return false
			}
		case '{', '[':
		default:
			size = t.scalar(t.text[t.end:])
		}
		t.mispunctuated = t.mispunctuated || passed != separator
		t.token, t.end = t.text[t.end:t.end+size], t.end+size
		return size > 0
	}
	return false
}

// scalar returns the size of the token with which a text begins, or zero if that is malformed.
func (t *tokens) scalar(text []byte) int {
	i := 1
	switch c := text[0]; {
	case c == '"':
		for i < len(text) && text[i] != '"' && text[i] != '\\' && text[i] >= ' ' {
			i++
		}
		if i < len(text) && text[i] == '"' {
			t.content, t.escaped = text[1:i], false
			return i + 1
		}
	case '0' <= c && c <= '9':
		for c != '0' && i < len(text) && '0' <= text[i] && text[i] <= '9' {
			i++
		}
		if i == len(text) || text[i] != '.' && text[i] != 'e' && text[i] != 'E' {
			return i
		}
	}
	// A tokenizer first looks through all that it is given, so it is given the token and one more byte.
	var library json.Tokenizer
	library.Reset(text[:min(reach(text)+1, len(text))])
	if !library.Next() {
		return 0
	}
	if library.Value.String() {
		t.content, t.escaped = library.String(), true
	}
	return len(library.Value)
}

// reach returns where the token with which a text begins must end at the latest. It goes by the token's own grammar, since
// nothing need separate it from the next one.
func reach(text []byte) int {
	i := 1
	switch text[0] {
	case 't', 'f', 'n':
		return len("false")
	case '"':
		for ; i < len(text) && text[i] != '"'; i++ {
			if text[i] == '\\' {
				i++
			}
		}
		return i + 1
	}
	skip := func(marks string) bool {
		if i < len(text) && strings.IndexByte(marks, text[i]) >= 0 {
			i++
			return true
		}
		return false
	}
	digits := func() {
		for i < len(text) && '0' <= text[i] && text[i] <= '9' {
			i++
		}
	}
	digits()
	if skip(".") {
		digits()
	}
	if skip("eE") {
		skip("+-")
		digits()
	}
	return i
}
