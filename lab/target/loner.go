package target

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"kedge.dev/kedge/internal/base/child"
)

// StartLoner runs one more server, of four cores, on the cluster's bucket, and returns it as a
// cluster of its own. It has another secret, so it can get nothing from the
// others. Its log is beside its cache. Kill ends it as a crash would.
func (c *Cluster) StartLoner(ctx context.Context, binary, cacheDir string, flags ...string) (loner *Cluster, kill func(), err error) {
	secret, address := "--secret="+rand.Text(), child.FreeAddress()
	token, err := exec.CommandContext(ctx, binary, "token", secret, "--access=admin", "--ttl=24h").Output()
	if err != nil {
		return nil, nil, fmt.Errorf("mint a token: %w", err)
	}
	loner = &Cluster{Token: strings.TrimSpace(string(token)), Servers: []Process{{URL: "http://" + address}}}
	p, err := child.Command{
		Argv: append([]string{
			binary, "serve", secret, "--bucket", c.Bucket, "--cache", cacheDir, "--listen", address, "--name=loner", "--sweep-every=0", "--log-level=error",
		}, flags...),
		// Older builds would refuse these as flags.
		Env: append(os.Environ(), "KEDGE_DEV=true", "KEDGE_ANY_SECRET=true", "GOMAXPROCS=4"),
		Log: cacheDir + ".log",
		Ready: func(ctx context.Context) bool {
			_, err := loner.Scrape(ctx, 0)
			return err == nil
		},
	}.Start(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("start %s serve: %w", binary, err)
	}
	loner.Servers[0].PID = p.Pid
	return loner, func() { p.Stop(syscall.SIGKILL, stopTimeout) }, nil
}
