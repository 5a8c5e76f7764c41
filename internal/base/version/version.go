// Package version says which build of Kedge this is.
package version

import "runtime/debug"

// Release is the release that this source is, or leads to.
const Release = "0.1.0-dev"

// Commit returns the commit that the program was built from, with "+changes" if the tree had any.
func Commit() string {
	commit, changes := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = setting.Value
			case setting.Key == "vcs.modified" && setting.Value == "true":
				changes = "+changes"
			}
		}
	}
	return commit + changes
}
