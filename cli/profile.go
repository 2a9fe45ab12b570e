package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
)

// profile is a name for a network folder and the member who uses it.
type profile struct {
	Network string `toml:"network"`
	As      string `toml:"as,omitempty"`
}

func (app App) profiles() (profiles map[string]profile, path string, err error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return nil, "", err
	}
	profiles, path = map[string]profile{}, filepath.Join(dir, app.Name, "profiles.toml")
	if err = config.ReadTOML(path, &profiles); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return profiles, path, err
}

func (app App) profile(name string) (profile, error) {
	profiles, path, err := app.profiles()
	found, ok := profiles[name]
	if err == nil && !ok {
		err = usageError("no profile is named %q; '%s profile list' shows those that there are", name, app.Name)
	}
	config.Resolve(path, &found.Network)
	return found, err
}

func (app App) profileNames() []string {
	profiles, _, _ := app.profiles()
	return slices.Sorted(maps.Keys(profiles))
}

func (app App) editProfiles(edit func(map[string]profile)) error {
	profiles, path, err := app.profiles()
	if err != nil {
		return err
	}
	edit(profiles)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return config.WriteTOML(path, profiles)
}

func (app App) profileCommand() *cobra.Command {
	var as string
	set := &cobra.Command{
		Use: "set NAME NETWORK", Short: "Give a name to a network folder, and to the member who uses it",
		Example: app.examples("profile set live ~/harbourline --as inst07", "read --profile live pool/fund/line/inst07"),
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			dir, err := filepath.Abs(args[1])
			if err != nil {
				return err
			}
			network, err := config.OpenNetwork(dir)
			if err == nil && as != "" && !slices.Contains(network.AllSigners(), as) {
				err = fmt.Errorf("%s holds no key for member %.80q", dir, as)
			}
			if err != nil {
				return err
			}
			return app.editProfiles(func(profiles map[string]profile) { profiles[args[0]] = profile{dir, as} })
		},
	}
	set.Flags().StringVar(&as, "as", "", "the `member` who signs")
	list := &cobra.Command{
		Use: "list", Short: "List the profiles", Example: app.examples("profile list"), Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			profiles, _, err := app.profiles()
			if err != nil {
				return err
			}
			table := newTable(command.OutOrStdout(), "NAME", "NETWORK", "AS")
			for _, name := range app.profileNames() {
				table.row(name, profiles[name].Network, profiles[name].As)
			}
			return table.Flush()
		},
	}
	remove := &cobra.Command{
		Use: "remove NAME", Short: "Forget a profile", Example: app.examples("profile remove live"),
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeWith(app.profileNames),
		RunE: func(_ *cobra.Command, args []string) error {
			if _, err := app.profile(args[0]); err != nil {
				return err
			}
			return app.editProfiles(func(profiles map[string]profile) { delete(profiles, args[0]) })
		},
	}
	return group("profile", fmt.Sprintf("Name networks, for --profile or $%s", profileVariable), set, list, remove)
}
