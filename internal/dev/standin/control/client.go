// Package control is the stand-in store's control API: its JSON types, and a
// client. It is separate from the store so that a program which only drives one
// does not link its database. lab/store.md describes the API.
//
// Every key and prefix here starts with the bucket's name: "BUCKET/KEY".
package control

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Root is the path under which the API is served. No bucket can have this name.
const Root = "/_standin/"

const maxErrorBytes = 1 << 10

// A Client controls one store.
type Client struct{ url string }

// New returns a client for the store at a URL such as "http://127.0.0.1:7400".
func New(storeURL string) *Client { return &Client{strings.TrimSuffix(storeURL, "/")} }

// Latency returns the latency in force.
func (c *Client) Latency(ctx context.Context) (Latency, error) {
	return fetch[Latency](ctx, c, "latency")
}

// SetLatency changes the latency for all clients. A Slow fault slows one.
func (c *Client) SetLatency(ctx context.Context, l Latency) error {
	return c.call(ctx, http.MethodPut, "latency", l, nil)
}

// SetLimits changes the limits for all clients.
func (c *Client) SetLimits(ctx context.Context, l Limits) error {
	return c.call(ctx, http.MethodPut, "limits", l, nil)
}

// AddFault puts f in force until it is removed or the store restarts.
func (c *Client) AddFault(ctx context.Context, f Fault) (FaultID, error) {
	var status FaultStatus
	err := c.call(ctx, http.MethodPost, "faults", f, &status)
	return status.ID, err
}

// Faults lists the faults in force, oldest first.
func (c *Client) Faults(ctx context.Context) ([]FaultStatus, error) {
	return fetch[[]FaultStatus](ctx, c, "faults")
}

// AwaitFault waits until the fault has struck at least n requests.
func (c *Client) AwaitFault(ctx context.Context, id FaultID, n int) (FaultStatus, error) {
	return fetch[FaultStatus](ctx, c, fmt.Sprintf("faults/%d?struck=%d", id, n))
}

// RemoveFault ends a fault and releases the requests that it holds. When it
// returns, those held by a Hold have taken effect.
func (c *Client) RemoveFault(ctx context.Context, id FaultID) error {
	return c.call(ctx, http.MethodDelete, fmt.Sprintf("faults/%d", id), nil, nil)
}

// ClearFaults removes every fault.
func (c *Client) ClearFaults(ctx context.Context) error {
	return c.call(ctx, http.MethodDelete, "faults", nil, nil)
}

// Stats returns the traffic so far.
func (c *Client) Stats(ctx context.Context) (Stats, error) {
	return fetch[Stats](ctx, c, "stats")
}

// SlowWrites returns the slowest write of each second since a time, oldest first.
func (c *Client) SlowWrites(ctx context.Context, since time.Time) ([]Write, error) {
	return fetch[[]Write](ctx, c, fmt.Sprint("slow-writes?since=", since.Unix()))
}

// Watch starts counting, from zero, the traffic for keys with the prefix.
func (c *Client) Watch(ctx context.Context, prefix string) error {
	return c.call(ctx, http.MethodPut, "watch?prefix="+url.QueryEscape(prefix), nil, nil)
}

// Usage adds up what is stored under the prefix. It visits every such object.
func (c *Client) Usage(ctx context.Context, prefix string) (Usage, error) {
	return fetch[Usage](ctx, c, "usage?prefix="+url.QueryEscape(prefix))
}

func fetch[T any](ctx context.Context, c *Client, path string) (T, error) {
	var out T
	err := c.call(ctx, http.MethodGet, path, nil, &out)
	return out, err
}

func (c *Client) call(ctx context.Context, method, path string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, c.url+Root+path, &body)
	if err != nil {
		return err
	}
	req.Close = true // The store may be closing an idle connection, and a call is not repeated.
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
		return fmt.Errorf("%s %s: %s: %s", method, req.URL, resp.Status, bytes.TrimSpace(message))
	}
	if out == nil {
		return nil
	}
	return json.NewDecoder(resp.Body).Decode(out)
}
