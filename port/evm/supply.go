package evm

import (
	"context"
	"encoding/json"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/port/evm/tokens"
)

// Supply returns the sum of a token's balances on the ledger.
type Supply func(ctx context.Context, token string) (int64, error)

// SupplyOn reads supplies from the contract of a port, which is written ledger/port.
func SupplyOn(c *client.Client, signer client.Signer, port string) Supply {
	return func(ctx context.Context, token string) (supply int64, _ error) {
		values, err := c.Read(ctx, signer, port+"/"+string(tokens.Supply)+token)
		if err != nil || values[0] == nil {
			return 0, err
		}
		err = json.Unmarshal(values[0], &supply)
		return supply, err
	}
}
