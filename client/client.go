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
	"strings"

	strict "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	compatible "github.com/go-json-experiment/json/v1"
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
	// Position is where the log refused the change, if it did. For the description of a repository that does not exist, see [Client.Position].
	Position uint64 `json:"position,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// A Failure is the body of every answer that is not a success.
type Failure struct {
	Error *Error `json:"error"`
}

// maxFailureBytes bounds what is read of an answer that is not a success.
const maxFailureBytes = 64 << 10

// A Client calls one server. A refusal by the server is an [*Error]. After
// any other error, as after the code "unknown_outcome", a change may have been made.
// If a proxy repeats a request, the refusal of the copy says nothing of the first, except for [Client.Commit] and [Client.Land].
type Client struct {
	// Server is a URL with no path, such as http://127.0.0.1:7401.
	Server string
	Token  string
	// HTTP defaults to [http.DefaultClient].
	HTTP *http.Client
}

// Open sends a request to a path under /api/v1/, with a body in JSON unless
// it is nil, and returns a successful answer, which the caller must close.
func (c *Client) Open(ctx context.Context, method, path string, query url.Values, body any) (*http.Response, error) {
	return c.open(ctx, method, path, query, http.Header{}, body)
}

func (c *Client) open(ctx context.Context, method, path string, query url.Values, header http.Header, body any) (*http.Response, error) {
	var data []byte
	if body != nil {
		var err error
		// Package json would replace bad text with U+FFFD, and so commit something else than it was given.
		if data, err = strict.Marshal(body, compatible.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false)); err != nil {
			return nil, &Error{Status: http.StatusBadRequest, Code: "invalid", Message: "the request was not sent: " + err.Error()}
		}
	}
	target := url.URL{Path: "/api/v1/" + path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.Server, "/")+target.String(), bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	request.Header = header
	request.Header.Set("Content-Type", "application/json")
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	var failure Failure
	if json.NewDecoder(io.LimitReader(response.Body, maxFailureBytes)).Decode(&failure) != nil || failure.Error == nil {
		return nil, &url.Error{Op: method, URL: request.URL.Redacted(), Err: fmt.Errorf("not the API's answer: %s", response.Status)}
	}
	return nil, failure.Error
}

// Call is [Client.Open] for an answer in JSON.
func Call[T any](ctx context.Context, c *Client, method, path string, query url.Values, body any) (answer T, err error) {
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
