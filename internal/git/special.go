package git

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A SpecialFile is a file whose content Git acts on, and so has rules for.
type SpecialFile uint8

// The special files. The zero value is any other file.
const (
	Gitmodules SpecialFile = 1 + iota
	Gitattributes
)

// maxAttributeLineBytes is the longest line of .gitattributes that Git reads.
const maxAttributeLineBytes = 2047

// Special returns the special file that some system would check e out as.
func (e TreeEntry) Special() SpecialFile {
	if e.Mode&modeKind != ModeFile&modeKind || isPlainName(e.Name) {
		return 0
	}
	for _, f := range [...]SpecialFile{Gitmodules, Gitattributes} {
		if f.matches(e.Name) {
			return f
		}
	}
	return 0
}

func (f SpecialFile) String() string {
	if f == Gitmodules {
		return ".gitmodules"
	}
	return ".gitattributes"
}

func (f SpecialFile) matches(name []byte) bool {
	hashed := "gi7d29"
	if f == Gitmodules {
		hashed = "gi7eba"
	}
	if isOnHFS(name, f.String()) {
		return true
	}
	for more := true; more; _, name, more = bytes.Cut(name, []byte(`\`)) {
		if isOnNTFS(name, f.String()) || isShortName(name, f.String(), hashed) {
			return true
		}
	}
	return false
}

// Check returns an error for content that git fsck rejects. It is a *Fault if the
// check can be waived.
func (f SpecialFile) Check(content []byte, waived Rules) error {
	if f == Gitmodules {
		return scanConfig(content, func(s setting) error { return checkSubmoduleSetting(s, waived) })
	}
	content, _, _ = bytes.Cut(content, []byte{0})
	for line := range bytes.SplitSeq(content, []byte("\n")) {
		if len(line) > maxAttributeLineBytes {
			return waived.Enforce(RuleAttributesLine, "a line of .gitattributes is longer than %d bytes", maxAttributeLineBytes)
		}
	}
	return nil
}

// SubmoduleURLs returns the URLs in as much of a .gitmodules as can be read.
func SubmoduleURLs(content []byte) (urls []string) {
	_ = scanConfig(content, func(s setting) error {
		if strings.HasPrefix(s.prefix, "submodule.") && s.key == "url" {
			urls = append(urls, s.value)
		}
		return nil
	})
	return urls
}

// checkSubmoduleSetting refuses the settings that have been used to run
// commands or to write files on the machine of whoever clones.
func checkSubmoduleSetting(s setting, waived Rules) error {
	rest, ok := strings.CutPrefix(s.prefix, "submodule.")
	if !ok || rest == "" {
		return nil
	}
	name, key, value := strings.TrimSuffix(rest, "."), s.key, s.value
	var err error
	if s.isFirst && (name == "" || slices.Contains(strings.FieldsFunc(name, isSeparator), "..")) {
		err = waived.Enforce(RuleModuleName, "unsafe submodule name %.80q", name)
	}
	var rule Rules
	switch {
	case key == "url" && !isSafeURL(value):
		rule = RuleModuleURL
	case key == "path" && strings.HasPrefix(value, "-"):
		rule = RuleModulePath
	case key == "update" && strings.HasPrefix(value, "!"):
		rule = RuleModuleUpdate
	default:
		return err
	}
	return cmp.Or(err, waived.Enforce(rule, "unsafe submodule %s %.80q", key, value))
}

func isSeparator(r rune) bool { return r == '/' || r == '\\' }

var (
	relativeURL = regexp.MustCompile(`^(\.\.?[/\\])+`)
	curlURL     = regexp.MustCompile(`(?s)^(?:(?:https?|ftps?)::(.*)|((?:https?|ftps?)://.*))`)
	urlHost     = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://(?:[^@/?#]*@)?([^/?#]*)`)
	hostAndPort = regexp.MustCompile(`^(?:[\w.-]+|\[[\w:.-]+\])(?::(\d*))?$`)
)

func isSafeURL(url string) bool {
	if strings.HasPrefix(url, "-") {
		return false
	}
	// A newline would start a line of its own in the credential protocol.
	hasNewline := strings.Contains(url, "\n") || strings.Contains(strings.ToLower(url), "%0a")
	if dots := relativeURL.FindString(url); dots != "" || strings.HasPrefix(url, "git://") {
		// Climbing out of the parent's URL could replace its host or scheme.
		rest := url[len(dots):]
		climbs := strings.Contains(dots, "..") && (strings.HasPrefix(rest, ":") || strings.HasPrefix(rest, "/"))
		return !hasNewline && !climbs
	}
	if m := curlURL.FindStringSubmatch(url); m != nil {
		return !hasNewline && hasHost(m[1]+m[2])
	}
	return true
}

func hasHost(url string) bool {
	m := urlHost.FindStringSubmatch(url)
	if m != nil {
		m = hostAndPort.FindStringSubmatch(m[1])
	}
	if m == nil {
		return false
	}
	port, _ := strconv.Atoi(m[1])
	return m[1] == "" || (0 < port && port < 1<<16)
}
