package cli

import (
	"encoding/json"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/tokens"
	"harbourline.example/calltree/wire"
)

// readTerms words the terms of an order that governance is to sign.
func readTerms(order *wire.PortOrder) []string {
	instructs := order.Verb == uint32(port.Instruct)
	sentences := evm.Change(order.Terms).Sentences()
	switch terms, foreign := tokens.ParseTerms(order.Terms); {
	case len(order.Terms) == 0:
		return nil
	case json.Valid(order.Terms):
		return []string{string(order.Terms)}
	case instructs && len(sentences) > 0:
		return sentences
	case !instructs && foreign == nil:
		return []string{terms.String()}
	}
	return []string{"AS NOTHING THAT THIS PROGRAM KNOWS; find out what they mean before you approve"}
}
