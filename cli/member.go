package cli

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
)

func (app App) memberCommand() *cobra.Command {
	var makeKey func() (config.Key, error)
	create := &cobra.Command{
		Use:     "init NAME NETWORK",
		Short:   "Make a member's key in a network folder, and the public file to pass on",
		Example: app.examples("member init inst07 ~/harbourline"),
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			key, err := makeKey()
			if err != nil {
				return err
			}
			member, publicFile, err := config.NewMember(args[1], args[0], key)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Made the key of %s: %x\nPass on %s.\n", member.Name, member.PublicKey, publicFile)
			return nil
		},
	}
	makeKey = app.keyMaker(create)
	return group("member", "Make a member's key, or list the members", create, app.memberListCommand())
}

// keyMaker adds the flags that choose a signer's new key.
func (app App) keyMaker(command *cobra.Command) func() (config.Key, error) {
	var reference string
	p256 := command.Flags().Bool("p256", false, "make a P-256 key instead of an Ed25519 one")
	app.keyFlag(command, &reference)
	return func() (_ config.Key, err error) {
		var fresh crypto.Signer = identity.GenerateKey()
		if *p256 {
			if fresh, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
				return config.Key{}, err
			}
		}
		return app.newKey(reference, fresh)
	}
}

func (app App) keyFlag(command *cobra.Command, reference *string) {
	if app.OpenKey != nil {
		command.Flags().StringVar(reference, "key", "", "the `reference` of a key in an HSM, to use instead of making one")
	}
}

func (app App) newKey(reference string, fresh crypto.Signer) (config.Key, error) {
	if reference == "" {
		return config.Key{Signer: fresh}, nil
	}
	return config.Vault(app.OpenKey).Open(reference)
}
