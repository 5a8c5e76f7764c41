package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// File opens a file at a ref or a commit, and says which commit that is. The empty ref is the default branch.
func (c *Client) File(ctx context.Context, repo, ref, path string) (content io.ReadCloser, commit string, err error) {
	return c.FileWith(ctx, repo, ref, path, FileOptions{})
}

// FileOptions choose a part of a file, by lines or by bytes. One that begins beyond the end is refused as "out_of_range".
type FileOptions struct {
	Lines Lines
	// A Length of zero means to the end.
	Offset, Length uint64
	// LFS reads the content that a pointer of Git LFS stands for.
	LFS bool
}

// Lines is a range, counted from 1, with both its ends. An end that is zero is the file's own.
type Lines struct{ First, Last int }

// query returns the parameters that ask for the lines at a ref.
func (l Lines) query(ref string) url.Values {
	query := url.Values{"ref": {ref}}
	if l.Last != 0 {
		query.Set("lines", fmt.Sprint(cmp.Or(l.First, 1), "-", l.Last))
	} else if l.First != 0 {
		query.Set("lines", fmt.Sprint(l.First, "-"))
	}
	return query
}

// FileWith is [Client.File] with options.
func (c *Client) FileWith(ctx context.Context, repo, ref, path string, o FileOptions) (content io.ReadCloser, commit string, err error) {
	query, header := o.Lines.query(ref), http.Header{}
	if o.LFS {
		query.Set("lfs", "true")
	}
	if o.Length > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", o.Offset, o.Offset+o.Length-1))
	} else if o.Offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", o.Offset))
	}
	response, err := c.about(repo).open(ctx, http.MethodGet, "repos/"+repo+"/files/"+path, query, header, nil)
	if err != nil {
		return nil, "", err
	}
	if header.Get("Range") != "" && response.StatusCode != http.StatusPartialContent {
		response.Body.Close()
		return nil, "", errors.New("the server, or a proxy, ignored the range of bytes")
	}
	return response.Body, response.Header.Get("Kedge-Commit"), nil
}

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
	return pages[Match](ctx, c.about(repo), "repos/"+repo+"/grep", "matches", url.Values{
		"pattern": {s.Pattern}, "fixed": {strconv.FormatBool(s.Fixed)}, "ignore_case": {strconv.FormatBool(s.IgnoreCase)},
		"ref": {s.Ref}, "glob": s.Globs, "exclude": s.Exclude,
	})
}

// A Blame says which commit last changed each of some lines of a file in Commit.
type Blame struct {
	Commit  string         `json:"commit"`
	Hunks   []BlamedHunk   `json:"hunks"`
	Commits []BlamedCommit `json:"commits"`
	// RenamesIncomplete says that a commit deleted too much to search, so a rename may have been missed.
	RenamesIncomplete bool `json:"renames_incomplete"`
}

// A BlamedHunk is Count lines from Line on, and where they were in the commit that wrote them.
type BlamedHunk struct {
	Line         int    `json:"line"`
	Count        int    `json:"count"`
	Text         string `json:"text"`
	Commit       string `json:"commit"`
	OriginalPath string `json:"original_path"`
	OriginalLine int    `json:"original_line"`
	// These are nil unless the text or the path is not UTF-8.
	ExactText         []byte `json:"text_base64"`
	ExactOriginalPath []byte `json:"original_path_base64"`
}

// A BlamedCommit is a commit in brief.
type BlamedCommit struct {
	ID        string    `json:"id"`
	Author    Signature `json:"author"`
	Committer Signature `json:"committer"`
	Subject   string    `json:"subject"`
}

// A Signature is who wrote or committed a change, and when.
type Signature struct {
	Name  string    `json:"name"`
	Email string    `json:"email"`
	Time  time.Time `json:"time"`
}

// Blame answers as git blame does, for a file at a ref or a commit. The empty ref is the default branch.
func (c *Client) Blame(ctx context.Context, repo, ref, path string, lines Lines) (Blame, error) {
	return Call[Blame](ctx, c.about(repo), http.MethodGet, "repos/"+repo+"/blame/"+path, lines.query(ref), nil)
}
