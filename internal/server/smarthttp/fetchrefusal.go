package smarthttp

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
)

var (
	// firstGitToRepeat is the first version that has http.maxRetries.
	firstGitToRepeat = []int{2, 54}
	// lastGitToRepeatNoPost is the latest that is known to give up when a POST gets 429, whatever that says.
	lastGitToRepeatNoPost = []int{2, 56}
)

var gitVersion = regexp.MustCompile(`^git/(\d{1,4})\.(\d{1,4})\b`)

// refusesInBody reports whether a fetch's POST is refused by an ERR line under 200, in place of its status. Git shows that line, and
// not the body of a failed POST. But a Git that can wait and repeat the POST needs a 429, which is the only status that it repeats.
func refusesInBody(r *http.Request, status int) bool {
	if status == http.StatusTooManyRequests {
		return !repeatsPosts(r)
	}
	return status == http.StatusNotFound || status == http.StatusServiceUnavailable
}

func repeatsPosts(r *http.Request) bool {
	return slices.Compare(versionOfGit(r), lastGitToRepeatNoPost) > 0
}

func isGitBetween(r *http.Request, first, last []int) bool {
	v := versionOfGit(r)
	return v != nil && slices.Compare(v, first) >= 0 && slices.Compare(v, last) <= 0
}

// versionOfGit returns nil for any other client.
func versionOfGit(r *http.Request) []int {
	parts := gitVersion.FindStringSubmatch(r.UserAgent())
	if parts == nil || otherClients.MatchString(r.UserAgent()) {
		return nil
	}
	major, _ := strconv.Atoi(parts[1]) // Four digits fit.
	minor, _ := strconv.Atoi(parts[2])
	return []int{major, minor}
}
