package mirror

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Other members choose keys and values, and PostgreSQL refuses some that a ledger takes. One of those must not stop a mirror.

// These are well within what jsonb takes.
const (
	mostDepth          = 500
	mostDigits         = 5000
	mostExponentDigits = 3
)

// asText returns a text as it is, or else quoted as in Go. No key or name begins with a quote.
func asText(text string) string {
	if utf8.ValidString(text) && strings.IndexByte(text, 0) < 0 {
		return text
	}
	return strconv.Quote(text)
}

// asJSONB returns a JSON value as it is, or else as a JSON string of its text.
func asJSONB(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	if utf8.Valid(value) && json.Valid(value) && fitsJSONB(value) {
		return value
	}
	quoted, _ := json.Marshal(asText(string(value))) // A string cannot fail.
	return quoted
}

// fitsJSONB is for valid JSON.
func fitsJSONB(value []byte) bool {
	depth, digits, allowed, inString := 0, 0, mostDigits, false
	for i := 0; i < len(value); i++ {
		switch c := value[i]; {
		case c == '"':
			inString = !inString
		case c == '\\':
			size := escapeSize(value[i:])
			if size == 0 {
				return false
			}
			i += size - 1
		case inString, c == '+', c == '-':
		case '0' <= c && c <= '9':
			digits++
		case c == 'e' || c == 'E':
			digits, allowed = 0, mostExponentDigits
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		default:
			digits, allowed = 0, mostDigits
		}
		if depth > mostDepth || digits > allowed {
			return false
		}
	}
	return true
}

// escapeSize returns the length of the escape with which some JSON begins, or 0 if that is a zero or half of a surrogate pair.
func escapeSize(text []byte) int {
	const unitSize = len(`\u0000`)
	unit := func(text []byte) rune {
		if !bytes.HasPrefix(text, []byte(`\u`)) {
			return -1
		}
		n, _ := strconv.ParseUint(string(text[2:unitSize]), 16, 16) // The JSON is valid.
		return rune(n)
	}
	switch first := unit(text); {
	case first < 0:
		return len(`\n`)
	case first > 0 && !utf16.IsSurrogate(first):
		return unitSize
	case utf16.DecodeRune(first, unit(text[unitSize:])) != utf8.RuneError:
		return 2 * unitSize
	}
	return 0
}
