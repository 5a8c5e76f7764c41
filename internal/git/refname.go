package git

import (
	"fmt"
	"strings"
)

// MaxRefNameBytes bounds the full name of a ref.
const MaxRefNameBytes = 1024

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
// must also start with "refs/".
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
		case part[0] == '.':
			return "has a part that starts with a dot"
		case strings.HasSuffix(part, ".lock"):
			return `has a part that ends with ".lock"`
		}
	}
	return ""
}
