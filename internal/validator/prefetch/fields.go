package prefetch

import (
	"bytes"

	"harbourline.example/calltree/internal/ledger"
)

const mostFields = 64

// field is a string or a number of a call, with the last name before it.
type field struct{ name, value []byte }

type fields []field

// These names are none of JSON's, where a quote would be escaped.
var submitterName, idName = []byte(`"submitter`), []byte(`"id`)

// of lists a call's fields, in the memory of f. It checks nothing and undoes no escape, since it is only for guesses.
func (f fields) of(in ledger.Invocation) fields {
	f = append(f[:0], field{submitterName, []byte(in.Submitter)}, field{idName, []byte(in.ID)})
	var name []byte
	for rest := in.Args[:min(len(in.Args), argsBytes)]; len(rest) > 0 && len(f) < mostFields; {
		var value []byte
		switch digits := leadingDigits(rest); {
		case rest[0] == '"':
			value, rest, _ = bytes.Cut(rest[1:], rest[:1])
		case digits > 0:
			value, rest = rest[:digits], rest[digits:]
		default:
			rest = rest[1:]
			continue
		}
		if len(rest) > 0 && rest[0] == ':' {
			name = value
		} else {
			f = append(f, field{name, value})
		}
	}
	return f
}

func leadingDigits(text []byte) (count int) {
	for count < len(text) && '0' <= text[count] && text[count] <= '9' {
		count++
	}
	return count
}

// find returns the value of the field that has a name, after skipping some that have it too.
func (f fields) find(name string, skip int) []byte {
	for _, each := range f {
		if string(each.name) == name {
			skip--
			if skip < 0 {
				return each.value
			}
		}
	}
	return nil
}
