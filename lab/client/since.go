package client

import (
	"regexp"
	"strings"
)

var mayNeedPosition = regexp.MustCompile(`^(DELETE \S*repos/[^/?]+/[^/?]+|PATCH \S*/settings|PUT \S*/bundle|POST \S*/undelete)(\?|$)`)

// AnySince adds since=any to the target of an API call that may be refused for naming no position, unless it names one.
// It is for callers that mean the call whatever has happened before it.
func AnySince(method, target string) string {
	switch {
	case !mayNeedPosition.MatchString(method + " " + target), strings.Contains(target, "since"), strings.Contains(target, "ticket="):
		return target
	case strings.Contains(target, "?"):
		return target + "&since=any"
	}
	return target + "?since=any"
}
