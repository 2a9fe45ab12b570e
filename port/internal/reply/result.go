package reply

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/big"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/protocol/limits"
)

// readable returns a result as every contract can read it, since one that its contract cannot read would fail a sound deal for
// good. Contracts have only integers, so any other number becomes a string of the same characters, and nothing is rounded.
func readable(result []byte) ([]byte, error) {
	var out bytes.Buffer
	from, to := jsontext.NewDecoder(bytes.NewReader(result)), jsontext.NewEncoder(&out)
	for {
		token, err := from.ReadToken()
		if errors.Is(err, io.EOF) {
			return bytes.TrimSpace(out.Bytes()), nil
		}
		if err == nil && token.Kind() == '0' && !isInteger(token.String()) {
			token = jsontext.String(token.String())
		}
		if err == nil {
			err = to.WriteToken(token)
		}
		if err != nil {
			return nil, fmt.Errorf("the result must be JSON in UTF-8 that gives no name twice: %w", err)
		}
	}
}

func isInteger(number string) bool {
	if len(number) > limits.ScriptIntBits {
		return false
	}
	value, ok := new(big.Int).SetString(number, 10)
	return ok && value.BitLen() <= limits.ScriptIntBits
}
