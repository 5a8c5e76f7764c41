package client

import (
	"context"
	"iter"
	"net/url"
	"strconv"
)

// A Search asks for the lines of a commit's text files that match a pattern.
type Search struct {
	// Pattern is a regular expression in RE2's syntax, or with Fixed a plain string.
	Pattern           string
	Fixed, IgnoreCase bool
	// Ref is a ref or a commit. The empty one is the default branch.
	Ref string
	// Globs select files, and Exclude leaves some out, as Git's ":(glob)" does. So "**/*.go" is every Go file.
	Globs, Exclude []string
}

// A Match is a line that a search found. Its text is cut at 1,000 bytes.
type Match struct {
	Path string `json:"path"`
	Line int    `json:"line"`
	Text string `json:"text"`
	// Omitted is "large" for a file that was not searched.
	Omitted string `json:"omitted"`
	// These are nil unless the path or the text is not UTF-8.
	ExactPath []byte `json:"path_base64"`
	ExactText []byte `json:"text_base64"`
}

// Grep yields every match in one commit, in order of path and line.
func (c *Client) Grep(ctx context.Context, repo string, s Search) iter.Seq2[Match, error] {
	return pages[Match](ctx, c, "repos/"+repo+"/grep", "matches", url.Values{
		"pattern": {s.Pattern}, "fixed": {strconv.FormatBool(s.Fixed)}, "ignore_case": {strconv.FormatBool(s.IgnoreCase)},
		"ref": {s.Ref}, "glob": s.Globs, "exclude": s.Exclude,
	})
}
