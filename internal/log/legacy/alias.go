package legacy

import "strings"

// HeadAliases are the refs that format 7 took to stand for the default branch.
var HeadAliases = []string{
	"refs/HEAD", "refs/origin", "refs/origin/HEAD",
	"refs/heads/HEAD", "refs/heads/origin", "refs/heads/origin/HEAD", "refs/heads/remotes/origin/HEAD",
	"refs/tags/HEAD", "refs/tags/origin", "refs/tags/origin/HEAD", "refs/tags/remotes/origin/HEAD",
}

// AliasedBranch returns the branch for which format 7 took another to stand.
func AliasedBranch(ref string) (branch string, isAlias bool) {
	for _, folder := range []string{"refs/heads/origin/", "refs/heads/remotes/origin/"} {
		if short, inside := strings.CutPrefix(ref, folder); inside {
			return "refs/heads/" + short, true
		}
	}
	return "", false
}

// AliasesOf returns the refs behind which format 7 let no protected branch be made. Any other ref has none.
func AliasesOf(ref string) []string {
	short, isBranch := strings.CutPrefix(ref, "refs/heads/")
	if !isBranch {
		return nil
	}
	return []string{
		"refs/heads/origin/" + short, "refs/heads/remotes/origin/" + short,
		"refs/tags/origin/" + short, "refs/tags/remotes/origin/" + short,
	}
}
