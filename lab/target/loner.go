package target

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

// StartLoner runs one more server on the cluster's bucket, and returns it as a
// cluster of its own. It has another secret, so it can get nothing from the
// others. Kill ends it as a crash would.
func (c *Cluster) StartLoner(ctx context.Context, binary, cacheDir string) (loner *Cluster, kill func(), err error) {
	port, err := freePorts(1)
	if err != nil {
		return nil, nil, err
	}
	secret, address := "--secret="+rand.Text(), fmt.Sprint("127.0.0.1:", port)
	token, err := exec.CommandContext(ctx, binary, "token", secret, "--access=admin", "--ttl=24h").Output()
	if err != nil {
		return nil, nil, fmt.Errorf("mint a token: %w", err)
	}
	var log bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, "serve", secret, "--bucket", c.Bucket, "--cache", cacheDir,
		"--listen", address, "--name=loner", "--sweep-every=0", "--log-level=error")
	cmd.Stderr = &log
	if err := cmd.Start(); err != nil {
		return nil, nil, err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = cmd.Wait() // It only ends by being killed, or before it is ready.
	}()
	kill = func() {
		_ = cmd.Process.Kill()
		<-exited
	}
	loner = &Cluster{Token: strings.TrimSpace(string(token)), Servers: []Process{{URL: "http://" + address}}}
	for {
		if _, err := loner.Scrape(ctx, 0); err == nil {
			return loner, kill, nil
		}
		select {
		case <-exited:
			return nil, nil, fmt.Errorf("%s serve exited: %s", binary, bytes.TrimSpace(log.Bytes()))
		case <-time.After(pollInterval):
		}
	}
}
