package clone

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// A clone is made here only if every setting and variable is known to be harmless: it has no bearing on
// a clone, or the Git commands that do each step obey it, or this package does. Any other is a reason to use Git.
var (
	harmlessSections = strings.Fields(`add advice alias am apply author blame branch browser color column commit committer
		credential delta diff difftool filter format gc gitflow github gpg grep gui help http i18n imap include instaweb
		interactive lfs log mailinfo mailmap maintenance man merge mergetool notes pager pretty pull push rebase
		receive rerere revert safe sendemail sequence showbranch ssh stash status tag trace2 uploadpack url user
		versionsort web worktree`)
	harmlessSettings = strings.Fields(`attr.tree checkout.defaultremote checkout.guess checkout.thresholdforparallelism
		checkout.workers clone.defaultremotename core.abbrev core.askpass core.autocrlf core.bare
		core.commentchar core.commitgraph core.compression core.editor core.eol core.excludesfile core.filemode
		core.ignorecase core.logallrefupdates core.longpaths core.pager core.precomposeunicode
		core.preloadindex core.quotepath core.repositoryformatversion core.safecrlf core.sshcommand core.symlinks
		core.whitespace extensions.objectformat extensions.refstorage fetch.all fetch.output fetch.parallel fetch.prune fetch.prunetags
		fetch.showforcedupdates init.defaultbranch init.defaultobjectformat init.defaultrefformat pack.threads
		protocol.ext.allow protocol.file.allow protocol.git.allow protocol.ssh.allow protocol.version
		remote.pushdefault submodule.fetchjobs submodule.recurse submodule.stickyrecursiveclone`)
	// pathSettings are harmless unless they are relative.
	pathSettings = []string{"core.attributesfile", "core.hookspath", "init.templatedir"}
	// harmlessVariables are prefixes. The last three lines are set by CI systems, and mean nothing to Git.
	harmlessVariables = strings.Fields(`GIT_ASKPASS GIT_ATTR_NOSYSTEM GIT_AUTHOR_ GIT_CEILING_DIRECTORIES
		GIT_COMMITTER_ GIT_CONFIG_ GIT_CURL_VERBOSE GIT_DEFAULT_HASH GIT_DEFAULT_REF_FORMAT GIT_DISCOVERY_ACROSS_FILESYSTEM GIT_EDITOR GIT_EXEC_PATH
		GIT_HTTP_ GIT_LFS_ GIT_OPTIONAL_LOCKS GIT_PAGER GIT_PREFIX GIT_PROXY_SSL_ GIT_SEQUENCE_EDITOR GIT_SSH GIT_SSL_
		GIT_TEMPLATE_DIR GIT_TERMINAL_PROMPT GIT_TRACE
		GIT_BRANCH GIT_COMMIT GIT_LOCAL_BRANCH GIT_PREVIOUS_ GIT_URL
		GIT_CHECKOUT GIT_CLEAN_FLAGS GIT_CLONE_PATH GIT_DEPTH GIT_FETCH_EXTRA_FLAGS GIT_STRATEGY GIT_SUBMODULE_
		GIT_PASSWORD GIT_TOKEN GIT_USER`)
	// pathVariables are read by git clone in the caller's folder, and by the steps here in the clone's.
	pathVariables = []string{"GIT_CONFIG_GLOBAL", "GIT_CONFIG_SYSTEM", "GIT_EXEC_PATH", "GIT_TEMPLATE_DIR", "HOME", "XDG_CONFIG_HOME"}
)

// checkVariables returns errUseGit unless all of an environment is harmless.
func checkVariables(env []string) error {
	for _, variable := range env {
		name, value, _ := strings.Cut(variable, "=")
		isKnown := slices.ContainsFunc(harmlessVariables, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		switch {
		case strings.HasPrefix(name, "GIT_") && !isKnown:
			return fmt.Errorf("%w, since %s is set", errUseGit, name)
		case slices.Contains(pathVariables, name) && isRelative(value):
			return fmt.Errorf("%w, since %s is a relative path", errUseGit, name)
		}
	}
	return nil
}

func isRelative(path string) bool { return path != "" && !filepath.IsAbs(path) }

// A config is Git's settings, by their names in lower case.
type config map[string]string

func (r runner) readConfig(ctx context.Context) (config, error) {
	out, err := r.output(ctx, nil, "config", "--list", "-z")
	c := config{}
	for setting := range strings.SplitSeq(strings.TrimSuffix(out, "\x00"), "\x00") {
		name, value, hasValue := strings.Cut(setting, "\n")
		if !hasValue {
			value = "true"
		}
		c[name] = value
	}
	return c, err
}

// check returns errUseGit unless every setting is harmless. The URL of the clone's own remote is this package's.
func (c config) check(origin string) error {
	for _, name := range slices.Sorted(maps.Keys(c)) {
		if name != "remote."+origin+".url" && !c.isHarmless(name) {
			return fmt.Errorf("%w, since %s is set", errUseGit, withoutSubsection(name))
		}
	}
	return nil
}

func (c config) isHarmless(name string) bool {
	section, rest, _ := strings.Cut(name, ".")
	switch {
	case section == "includeif":
		return !strings.HasPrefix(rest, "onbranch:") // Git would read it at other moments than the steps here do.
	case slices.Contains(pathSettings, name):
		return !isRelative(c[name]) || strings.HasPrefix(c[name], "~")
	}
	return slices.Contains(harmlessSections, section) || slices.Contains(harmlessSettings, name)
}

// withoutSubsection hides the middle of a setting's name, which may be a URL with a token.
func withoutSubsection(name string) string {
	if first, last := strings.IndexByte(name, '.'), strings.LastIndexByte(name, '.'); first < last {
		return name[:first] + ".*" + name[last:]
	}
	return name
}

// isOn reports whether a setting has any value but false.
func (c config) isOn(name string) bool {
	return !slices.Contains([]string{"", "0", "false", "no", "off"}, strings.ToLower(c[name]))
}

// convertsEveryFile reports whether a checkout depends on more than a file's attributes.
func (c config) convertsEveryFile() bool {
	_, knowsLinks := c["core.symlinks"]
	_, hasAttributesTree := c["attr.tree"]
	addsCR := c.isOn("core.autocrlf") && !strings.EqualFold(c["core.autocrlf"], "input")
	return addsCR || strings.EqualFold(c["core.eol"], "crlf") || (knowsLinks && !c.isOn("core.symlinks")) || hasAttributesTree
}
