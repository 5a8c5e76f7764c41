// Package target finds or starts what a benchmark measures, and reads its
// meters. A target is any list of Git servers: a running cluster, one started
// here with kedge dev, or stock Git behind git http-backend.
package target

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/client"
)

// A Cluster is the content of a cluster.json. Only the servers' URLs are needed.
type Cluster struct {
	Token   string    `json:"token"`
	Bucket  string    `json:"bucket"`
	Store   Process   `json:"store"`
	Servers []Process `json:"servers"`
}

// A Process is a server or the store. PID is zero if it is not known.
type Process struct {
	URL string `json:"url"`
	PID int    `json:"pid"`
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
	return client.Remote{URL: c.Servers[server].URL + "/" + repository + ".git", Token: c.Token}
}

// SetTier gives the stand-in store the latencies of a tier of control.Tiers.
func (c *Cluster) SetTier(ctx context.Context, tier string) error {
	if err := control.New(c.Store.URL).SetLatency(ctx, control.Tiers[tier]); err != nil {
		return fmt.Errorf("set the store's latency: %w", err)
	}
	return nil
}

// Floor returns the least time that a loop can take on the cluster's store: a
// read for the listing, two writes, and two reads for the fetch. It is zero if
// the store is not a stand-in.
func (c *Cluster) Floor(ctx context.Context) time.Duration {
	latency, err := control.New(c.Store.URL).Latency(ctx)
	if err != nil {
		return 0
	}
	return time.Duration(3*latency.Read + 2*latency.Write)
}
