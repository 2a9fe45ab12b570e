// Command hsm is a Harbourline validator and client whose Ed25519 keys stay in a PKCS #11 token.
//
// A key's reference is its label. PKCS11_MODULE names the token's library, and PKCS11_PIN is its user's PIN.
package main

import (
	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/harbourline"
)

func main() {
	cli.Main(cli.App{Name: "calltree", Contracts: harbourline.Contracts(), OpenKey: openKey})
}
