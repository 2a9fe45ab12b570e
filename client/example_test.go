package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
)

func Example() {
	trust, err := receipt.Load("network/genesis.pb")
	if err != nil {
		log.Fatal(err)
	}
	key, err := identity.ReadKey("network/members/inst02.key")
	if err != nil {
		log.Fatal(err)
	}
	c := client.New(client.Config{Trust: trust})
	defer c.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	outcome, err := c.Do(ctx, client.Call{
		ID:      "invoice-1042",
		Method:  "fx/desk.remit",
		Args:    []byte(`{"payer":"inst02:1","payee":"inst03:2","amount":50000,"currency":"EUR","country":"NL"}`),
		Signers: []client.Signer{{Name: "inst02", Key: key}},
	})
	switch {
	case outcome != nil && outcome.Err() == nil:
		fmt.Printf("committed: %s\n", outcome.Result)
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("submit the same call again to find out:", err)
	default:
		fmt.Println("nothing changed:", err)
	}
}
