package firststate

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
)

// Review returns the hash of a file that is about to be sealed into a genesis. Nothing can be put right afterwards, so
// it refuses whatever the author is unlikely to have meant. Only a contract that the ledger has, or will have, may own keys.
func Review(path, ledgerName string, has func(contract string) bool) ([]byte, error) {
	empty := true
	hash, err := read(context.Background(), path, ledgerName, newKeySet(), func(key string, line *Line) error {
		empty = false
		owner, _, _ := strings.Cut(key, "/")
		switch _, isRecord := ledger.RecordOf(line.Value); {
		case strings.HasPrefix(key, ledger.UsedPrefix):
		case !has(owner):
			return fmt.Errorf("%s belongs to contract %s, which the ledger lacks; "+
				"a plan lists one that is deployed later in later_contracts", line.Key, owner)
		case len(key) > limits.KeyBytes:
			return fmt.Errorf("no contract could reach %.80q, which with its contract's name is over %d bytes", key, limits.KeyBytes)
		case isRecord && resemblesBalance(line.Value):
			return fmt.Errorf(`the value of %s is %.80s, which is not a balance; write a balance as a plain integer, `+
				`or a record with "record" in place of "value"`, line.Key, line.Value)
		}
		return nil
	})
	if err == nil && empty {
		return nil, fmt.Errorf("%s is empty, as a failed export leaves it; a ledger with no keys needs no first state", path)
	}
	return hash, err
}

// amount matches a sum as spreadsheets and people write one, or a blank.
var amount = regexp.MustCompile(`^(?:[A-Z]{3}\pZ)?[-+−(\pZ\s\p{Sc}]*` +
	`(?:[.,]?\d[\d.,'’_\pZ]*(?:[eE][-+]?\d+)?[-)\pZ\s\p{Sc}]*(?:[A-Z]{3})?)?$`)

// noAmount matches what they write where a sum is missing.
var noAmount = regexp.MustCompile(`(?i)^\s*(?:#?n/?a|nan|null|none|-?inf(?:inity)?|#[a-z/0]+[!?]|[–—])\s*$`)

// resemblesBalance reports whether a record could be a balance that was written the wrong way.
func resemblesBalance(record jsontext.Value) bool {
	if record.Kind() == '"' {
		text, _ := jsontext.AppendUnquote(nil, record)
		return amount.Match(text) || noAmount.Match(text)
	}
	return record.Kind() == '0' || record.Kind() == 'n'
}
