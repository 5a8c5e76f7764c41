package git

import (
	"fmt"
	"strings"
)

// A client keeps a ref in a file, and fails its whole fetch if it cannot.
const (
	// MaxRefNameBytes bounds the full name of a ref. It is half of macOS's limit on
	// a path, which leaves the rest for the clone's folder, ".git/logs/",
	// "refs/remotes/origin/" and ".lock".
	MaxRefNameBytes = 512
	// maxRefPartBytes bounds what lies between two slashes.
	maxRefPartBytes = 255 - len(".lock")
)

// DefaultBranch is what HEAD names in a repository that has no branch.
const DefaultBranch = "refs/heads/main"

// FullRefName takes a name that does not start with refs/ for that of a branch.
func FullRefName(name string) string {
	if strings.HasPrefix(name, "refs/") {
		return name
	}
	return "refs/heads/" + name
}

// CheckRefName applies the rules of git check-ref-format to a full name, which
// must also start with "refs/", and be one that clients can store.
func CheckRefName(name string) error {
	if fault := refNameFault(name); fault != "" {
		return fmt.Errorf("ref name %.80q %s", name, fault)
	}
	return nil
}

func refNameFault(name string) string {
	switch {
	case len(name) > MaxRefNameBytes:
		return fmt.Sprintf("is longer than %d bytes", MaxRefNameBytes)
	case !strings.HasPrefix(name, "refs/"):
		return `does not start with "refs/"`
	case name == "refs/heads", name == "refs/tags", name == "refs/remotes":
		return "is that of one of Git's own folders"
	case name == "refs/heads/HEAD", strings.HasPrefix(name, "refs/heads/HEAD/"):
		return "would clash with origin/HEAD in every clone"
	case strings.HasSuffix(name, "."):
		return "ends with a dot"
	case strings.Contains(name, ".."):
		return `contains ".."`
	case strings.Contains(name, "@{"):
		return `contains "@{"`
	}
	for i := range len(name) {
		if c := name[i]; c <= ' ' || c == 0x7f || strings.IndexByte(`~^:?*[\`, c) >= 0 {
			return fmt.Sprintf("contains %q", c)
		}
	}
	for part := range strings.SplitSeq(name, "/") {
		switch {
		case part == "":
			return "has an empty part"
		case len(part) > maxRefPartBytes:
			return fmt.Sprintf("has a part that is longer than %d bytes", maxRefPartBytes)
		case part[0] == '.':
			return "has a part that starts with a dot"
		case strings.HasSuffix(part, ".lock"):
			return `has a part that ends with ".lock"`
		}
	}
	return ""
}
