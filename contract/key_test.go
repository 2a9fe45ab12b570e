package contract_test

import (
	"net/url"
	"regexp"
	"testing"

	"harbourline.example/calltree/contract"
)

func TestAKeyPartHasNoSeparatorAndStandsForOneText(t *testing.T) {
	safe := regexp.MustCompile(`^([\w-]|%[0-9A-F]{2})*$`)
	texts := []string{"", "é/", "%2F"}
	for c := range 256 {
		texts = append(texts, string([]byte{'a', byte(c), 'b'}))
	}
	for _, text := range texts {
		part := contract.KeyPart(text)
		if back, err := url.PathUnescape(part); !safe.MatchString(part) || back != text || err != nil {
			t.Errorf("%q became %q, which reads as %q: %v", text, part, back, err)
		}
	}
	if plain := "Az09-_"; contract.KeyPart(plain) != plain {
		t.Errorf("%q became %q", plain, contract.KeyPart(plain))
	}
}
