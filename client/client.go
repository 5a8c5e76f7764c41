// Package client calls Kedge's JSON API. It has methods for what a platform does with each task, and
// [Call] for every other route in docs/api.md. The program in the folder example shows them in use.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	strict "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	compatible "github.com/go-json-experiment/json/v1"

	"kedge.dev/kedge/internal/redirect"
)

// An Error is why a request failed.
type Error struct {
	Status int `json:"status"`
	// Code is one of those in docs/api.md, such as "conflict".
	Code    string `json:"code"`
	Message string `json:"message"`
	// Ref is the ref at fault, if there is one.
	Ref string `json:"ref,omitempty"`
	// Paths are those in conflict, or the first of them if they are many.
	Paths []string `json:"paths,omitempty"`
	// ExactPaths is the same, byte for byte, if one of them is not UTF-8.
	ExactPaths [][]byte `json:"paths_base64,omitzero"`
	// Position is where the log refused the change, if it did. For the description of a repository that does not exist, see [Client.Position].
	Position uint64 `json:"position,omitempty"`
	// Overtaken says that only a change after the request's position stood in its way. A caller who still means it may send it anew.
	Overtaken bool `json:"overtaken,omitempty"`
	// Suspended says that the refusal is for an owner's suspension, which may have begun after another copy of the request applied.
	Suspended bool `json:"suspended,omitempty"`
	// Source is the commit that an overtaken merge's source had at that position.
	Source string `json:"source,omitempty"`
	// Next is the "after" with which to go on, if the request has checked only a page of what it must.
	Next string `json:"next,omitempty"`
	// Cause is the refusal that the client got, if it says "unknown_outcome" because that did not settle the call.
	Cause *Error `json:"-"`
}

func (e *Error) Error() string { return e.Message }

// Refusal returns what the server said: the cause if there is one, and otherwise e.
func (e *Error) Refusal() *Error { return cmp.Or(e.Cause, e) }

// A Failure is the body of every answer that is not a success.
type Failure struct {
	Error *Error `json:"error"`
}

const codeUnknown = "unknown_outcome"

// maxFailureBytes bounds what is read of an answer that is not a success.
const maxFailureBytes = 64 << 10

// A Client calls one server. A refusal by the server is an [*Error]. After
// any other error, as after the code "unknown_outcome", a change may have been made.
type Client struct {
	// Server is a URL with no path, such as http://127.0.0.1:7401. A change fails if that redirects.
	Server string
	Token  string
	// HTTP defaults to [http.DefaultClient].
	HTTP *http.Client
	// source, unless nil, is the second repository that one call reads.
	source *source
	// badName, unless nil, is why one call sends nothing.
	badName *Error
}

// about returns the client for one call that names a repository. Anything but OWNER/NAME would lead to another route than the call's.
func (c *Client) about(repo string) *Client {
	parts := strings.Split(repo, "/")
	if len(parts) == 2 && !slices.Contains(parts, "") && !slices.Contains(parts, ".") {
		return c
	}
	refusing := *c
	refusing.badName = notSent("%.200q is not OWNER/NAME", repo)
	return &refusing
}

func notSent(format string, args ...any) *Error {
	return &Error{Status: http.StatusBadRequest, Code: "invalid", Message: "the request was not sent: " + fmt.Sprintf(format, args...)}
}

// A source is what a fork or a merge takes from. Its position comes with the target's, or else is zero.
type source struct {
	repo     string
	position uint64
}

// from returns a copy for one call that has a source, unless that is empty.
func (c *Client) from(repo string) *Client {
	if repo == "" {
		return c
	}
	with := *c
	with.source = &source{repo: repo}
	return &with
}

func (s *source) tell(request http.Header) {
	if s != nil && s.position > 0 {
		request.Set("Kedge-Source-Position", strconv.FormatUint(s.position, 10))
	} else if s != nil {
		request.Set("Kedge-Source", (&url.URL{Path: s.repo}).EscapedPath())
	}
}

func (s *source) hear(answer http.Header) {
	if s != nil && s.position == 0 {
		s.position, _ = strconv.ParseUint(answer.Get("Kedge-Source-Position"), 10, 64) // There may be none.
	}
}

// Open sends a request to a path under /api/v1/, and returns a successful answer, which the caller must close.
// A body that is an [io.Reader], such as a bundle, is sent as it is. Any other is sent as JSON, unless it is nil.
func (c *Client) Open(ctx context.Context, method, path string, query url.Values, body any) (*http.Response, error) {
	return c.open(ctx, method, path, query, http.Header{}, body)
}

func (c *Client) open(ctx context.Context, method, path string, query url.Values, header http.Header, body any) (*http.Response, error) {
	if c.badName != nil {
		return nil, c.badName
	}
	// A server or a proxy would resolve it, and so use the token on another repository than the caller named.
	if strings.Contains("/"+path+"/", "/../") {
		return nil, notSent(`%.200q has ".." for a name`, path)
	}
	content, contentType, err := encode(body)
	if err != nil {
		return nil, notSent("%v", err)
	}
	target := url.URL{Path: "/api/v1/" + path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.Server, "/")+target.String(), content)
	if err != nil {
		return nil, err
	}
	request.Header = header
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("User-Agent", "kedge-go") // Servers expect Go's default one to follow a 307.
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	c.source.tell(request.Header)
	response, err := redirect.Do(c.HTTP, request)
	if err == nil {
		c.source.hear(response.Header)
	}
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	var failure Failure
	err = json.NewDecoder(io.LimitReader(response.Body, maxFailureBytes)).Decode(&failure)
	// A gateway's own errors may be JSON too.
	if err != nil || failure.Error == nil || failure.Error.Status != response.StatusCode || failure.Error.Code == "" {
		return nil, &url.Error{Op: method, URL: request.URL.Redacted(), Err: fmt.Errorf("not the API's answer: %s", response.Status)}
	}
	return nil, failure.Error
}

func encode(body any) (content io.Reader, contentType string, err error) {
	if raw, ok := body.(io.Reader); ok {
		return raw, "application/octet-stream", nil
	}
	var data []byte
	if body != nil {
		// Package json would replace bad text with U+FFFD, and so commit something else than it was given.
		data, err = strict.Marshal(body, compatible.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false), strict.FormatNilSliceAsNull(false))
	}
	return bytes.NewReader(data), "application/json", err
}

// Call is [Client.Open] for an answer in JSON.
func Call[T any](ctx context.Context, c *Client, method, path string, query url.Values, body any) (T, error) {
	return decode[T](c.Open(ctx, method, path, query, body))
}

func decode[T any](response *http.Response, err error) (answer T, _ error) {
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer, err
}
