// Package target finds or starts what a benchmark measures, and reads its
// meters. A target is any list of Git servers: a running cluster, one started
// here with kedge dev, or stock Git behind git http-backend.
package target

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/client"
)

// A Cluster is the content of a cluster.json. Only the servers' URLs are needed.
type Cluster struct {
	Token   string    `json:"token"`
	Secret  string    `json:"secret,omitempty"`
	Bucket  string    `json:"bucket"`
	Store   Process   `json:"store"`
	Servers []Process `json:"servers"`

	// Web is for requests that are not Git's, and Dial for those that are. Either may be nil.
	Web  *http.Client  `json:"-"`
	Dial client.Dialer `json:"-"`

	trust    client.Trust
	children []*child.Supervisor // the servers, if Field.Start started them
	proxies  []string            // the URL by which Git reaches each server, if that is not its own
}

// A Process is a server or the store. PID is zero if it is not known.
type Process struct {
	URL string `json:"url"`
	PID int    `json:"pid"`
	// Cache is a server's folder, if it is known.
	Cache string `json:"cache,omitempty"`
}

// ReadCluster reads a cluster.json.
func ReadCluster(name string) (*Cluster, error) {
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	c := new(Cluster)
	if err := json.Unmarshal(data, c); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	if len(c.Servers) == 0 {
		return nil, fmt.Errorf("%s lists no servers", name)
	}
	return c, nil
}

// Remote returns a repository, named OWNER/NAME, as one server has it.
func (c *Cluster) Remote(server int, repository string) client.Remote {
	url := c.Servers[server].URL
	if c.proxies != nil {
		url = c.proxies[server]
	}
	return client.Remote{URL: url + "/" + repository + ".git", Token: c.Token, Dial: c.Dial, Network: client.Network{Trust: c.trust}}
}

// SetTier gives the stand-in store the latencies of a tier of control.Tiers.
func (c *Cluster) SetTier(ctx context.Context, tier string) error {
	if err := control.New(c.Store.URL).SetLatency(ctx, control.Tiers[tier]); err != nil {
		return fmt.Errorf("set the store's latency: %w", err)
	}
	return nil
}

// SetS3Limits gives the stand-in store S3's limits on bandwidth and requests.
func (c *Cluster) SetS3Limits(ctx context.Context) error {
	if err := control.New(c.Store.URL).SetLimits(ctx, control.S3Limits); err != nil {
		return fmt.Errorf("set the store's limits: %w", err)
	}
	return nil
}

// SlowDowns returns how many requests the stand-in store has found over its
// limits. It is zero for any other store.
func (c *Cluster) SlowDowns(ctx context.Context) int64 {
	stats, _ := control.New(c.Store.URL).Stats(ctx)
	return stats.Total.SlowDowns
}

// WithoutLatency calls do while the store answers at once, if it is a stand-in.
func (c *Cluster) WithoutLatency(ctx context.Context, do func() error) error {
	store := control.New(c.Store.URL)
	latency, err := store.Latency(ctx)
	if err != nil {
		return do()
	}
	if err := store.SetLatency(ctx, control.Latency{}); err != nil {
		return err
	}
	return errors.Join(do(), store.SetLatency(context.WithoutCancel(ctx), latency))
}

// Floor returns the least that loops can take on the cluster's store, at the median and at p99. Those are zero if it is not a stand-in.
//
// A loop waits for a read before each listing and before the push, for the rest of the swap that is in flight, and for one write.
// Where connections may be shared, the fetch cannot use its listing's read, and waits for another.
func (c *Cluster) Floor(ctx context.Context, ownConnections bool) (median, p99 time.Duration) {
	latency, err := control.New(c.Store.URL).Latency(ctx)
	if err != nil {
		return 0, 0
	}
	reads, write := 4*time.Duration(latency.Read), time.Duration(latency.Write)
	if ownConnections {
		reads -= time.Duration(latency.Read)
	}
	return reads + write/2 + write, reads + 2*write
}
