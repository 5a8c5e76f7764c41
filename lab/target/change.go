package target

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

// A Change is a commit to make through Kedge's API.
type Change struct {
	Key    string `json:"idempotency_key"`
	Branch string `json:"branch"`
	// Base is where a new branch starts.
	Base    string `json:"base,omitempty"`
	Message string `json:"message"`
	Files   []File `json:"files"`
}

// A File is one that a [Change] writes.
type File struct {
	Path    string `json:"path"`
	Content string `json:"content"`
}

// Commit makes the change in a repository, and returns the commit's id.
func (c Change) Commit(ctx context.Context, remote client.Remote) (wire.ID, error) {
	u, err := url.Parse(remote.URL)
	if err != nil {
		return wire.ID{}, err
	}
	u.Path = "/api/v1/repos" + strings.TrimSuffix(u.Path, ".git") + "/commits"
	request, _ := json.Marshal(c) // It has only strings.
	s := remote.Open(ctx)
	defer s.Close()
	body, err := s.Call(http.MethodPost, u.String(), request)
	if err != nil {
		return wire.ID{}, err
	}
	var answer struct{ ID string }
	if err := json.NewDecoder(body).Decode(&answer); err != nil {
		return wire.ID{}, err
	}
	return wire.ParseID([]byte(answer.ID))
}
