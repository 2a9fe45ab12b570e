package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/testing/devnet"
)

const (
	networkVariable = "CALLTREE_NETWORK"
	profileVariable = "CALLTREE_PROFILE"
	askerUsage      = "the `member` who asks (default the profile's, or the folder's only one, or its auditor)"
)

// target is the consortium that a command is meant for, and the members who sign.
type target struct {
	app          App
	dir, profile string
	as           []string
	// validator is the folder of the validator whose operator signs, if no member does.
	validator string
	seeds     map[string][]string
	// observer is for a command that reads one ledger, and observers, by ledger, for one that reads any.
	observer  string
	observers map[string]string
	timeout   time.Duration
	// mayWait is set if a timeout of zero means never.
	mayWait bool
}

func (app App) targetFlags(command *cobra.Command) *target {
	t := &target{app: app}
	command.Flags().StringVarP(&t.dir, "network", "n", "",
		"the network `folder` (default $"+networkVariable+", or the running devnet)")
	command.Flags().StringVarP(&t.profile, "profile", "p", "", "the `name` of a profile (default $"+profileVariable+")")
	command.MarkFlagsMutuallyExclusive("network", "profile")
	cobra.CheckErr(command.MarkFlagDirname("network"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("profile", completeWith(app.profileNames)))
	return t
}

// signerFlags is targetFlags for a command that signs.
func (app App) signerFlags(command *cobra.Command, usage string) *target {
	t := app.targetFlags(command)
	command.Flags().StringSliceVar(&t.as, "as", nil, usage)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("as", completeWith(func() []string {
		return t.names((*config.Network).AllSigners)
	})))
	return t
}

// operatorFlags is signerFlags for a command that a validator's operator may also sign.
func (app App) operatorFlags(command *cobra.Command) *target {
	t := app.signerFlags(command, askerUsage).orValidator(command)
	command.MarkFlagsMutuallyExclusive("as", "validator")
	return t
}

// orValidator lets a validator's folder stand for a network folder.
func (t *target) orValidator(command *cobra.Command) *target {
	command.Flags().StringVar(&t.validator, "validator", "", "act as the operator of the validator in this `folder`")
	return t
}

func (t *target) open() (*config.Network, error) {
	network, err := t.find()
	if err == nil {
		network.Vault = t.app.OpenKey
	}
	return network, err
}

// find reads the network folder. No profile is ever taken by default, so that what is meant for a devnet stays there.
func (t *target) find() (*config.Network, error) {
	if t.dir == "" && t.profile == "" && t.validator != "" {
		settings, err := config.LoadValidator(t.validator)
		if err != nil {
			return nil, err
		}
		return settings.Network()
	}
	if t.dir == "" && t.profile == "" {
		t.dir, t.profile = os.Getenv(networkVariable), os.Getenv(profileVariable)
	}
	switch {
	case t.dir != "":
	case t.profile != "":
		profile, err := t.app.profile(t.profile)
		if err != nil {
			return nil, err
		}
		t.dir = profile.Network
		if t.as == nil && profile.As != "" {
			t.as = []string{profile.As}
		}
	default:
		link, err := t.app.devnetLink()
		if err != nil || !devnet.Running(link) {
			return nil, usageError("no devnet is running: start one with '%s devnet', or give --network or --profile", t.app.Name)
		}
		t.dir = link
	}
	return config.OpenNetwork(t.dir)
}

// names lists something in the network folder for shell completion, which has no use for an error.
func (t *target) names(list func(*config.Network) []string) []string {
	network, err := t.open()
	if err != nil {
		return nil
	}
	return list(network)
}

func (t *target) ledgerNames() []string { return t.names((*config.Network).Ledgers) }

func completeWith(names func() []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
		return names(), cobra.ShellCompDirectiveNoFileComp
	}
}
