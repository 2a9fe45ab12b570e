package cli

import "runtime/debug"

// release is also the version of the npm package, and the first heading of the changelog.
const release = "0.8.0"

// version is the release, with the commit if the binary was built in a checkout.
func version() string {
	info, _ := debug.ReadBuildInfo() // Every binary that is built in a module has it.
	var commit, modified string
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = "+" + setting.Value[:min(8, len(setting.Value))]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			modified = ".modified"
		}
	}
	return release + commit + modified
}
