package client

import (
	"context"
	"net/http"
	"strings"
	"time"
)

// RevokeSubject ends every token that a subject has now. A minter's clock may be ahead, so it also ends those of the next 5 minutes.
// It counts the servers that did not confirm that. Repeat it until there are none.
func (c *Client) RevokeSubject(ctx context.Context, subject string) (unheard int, _ error) {
	request := map[string]any{"subject": subject, "issued_through": time.Now().UTC()}
	done, err := Call[Owner](ctx, c, http.MethodPost, "tokens/revoke", nil, request)
	return done.Unheard, err
}

// An Owner is the first part of repositories' names.
type Owner struct {
	Name      string `json:"name"`
	Suspended bool   `json:"suspended"`
	// Unheard counts the servers that did not confirm a change. Repeat it until there are none.
	Unheard int `json:"servers_unheard,omitempty"`
}

// Owner tells whether an owner is suspended.
func (c *Client) Owner(ctx context.Context, name string) (Owner, error) {
	return Call[Owner](ctx, c.aboutOwner(name), http.MethodGet, "owners/"+name, nil, nil)
}

// SetSuspended shuts all but the cluster's administrators out of an owner's repositories, or ends that.
// However late the request arrives, it undoes no newer one.
func (c *Client) SetSuspended(ctx context.Context, owner string, suspended bool) (Owner, error) {
	return CallSince[Owner](ctx, c.aboutOwner(owner), http.MethodPatch, "owners/"+owner, map[string]bool{"suspended": suspended})
}

func (c *Client) aboutOwner(name string) *Client {
	if name != "" && name != "." && !strings.Contains(name, "/") {
		return c
	}
	refusing := *c
	refusing.badName = notSent("%.200q is not an owner", name)
	return &refusing
}
