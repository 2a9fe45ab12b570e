// Command hsm is a validator and client whose Ed25519 keys stay in a PKCS #11 token.
//
// It runs Starlark contracts, and any Go ones that you add to the App.
// A key's reference is its label. PKCS11_MODULE names the token's library, and PKCS11_PIN is its user's PIN.
package main

import "harbourline.example/calltree/cli"

func main() {
	cli.Main(cli.App{Name: "calltree", OpenKey: openKey})
}
