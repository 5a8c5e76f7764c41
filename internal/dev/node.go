package dev

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/child"
)

const (
	maxStartTime = 2 * time.Minute
	// maxStopTime is how long a child may drain before it is killed.
	maxStopTime = 5 * time.Second
)

// prober asks for readiness. A paused child must not hold it up.
var prober = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// A node is the store or a server, through all its restarts.
type node struct {
	child.Supervisor
	name, address, dir string
}

func (c *cluster) newNode(name, address, readyPath, dir string, argv, env []string) *node {
	n := &node{name: name, address: address, dir: dir}
	n.Supervisor = child.Supervisor{
		Command: child.Command{
			Argv: argv, Env: env, Log: c.folder.path("logs", name+".log"), Ready: child.Answers(prober, n.url()+readyPath),
		},
		MaxStartTime: maxStartTime,
		Patience:     maxStopTime,
		OnDeath:      func(state *os.ProcessState) { c.out.Printf("%s stopped (%v), and will be restarted.", name, state) },
		OnRevival: func() {
			c.out.Printf("%s is ready again, as process %d.", name, n.PID())
			select {
			case c.restarted <- struct{}{}:
			default:
			}
		},
	}
	return n
}

func (n *node) url() string { return "http://" + n.address }

func (n *node) start(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := n.Start(ctx); err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	return nil
}

// stopAll stops nodes together, and waits for them.
func stopAll(nodes ...*node) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Go(func() { n.Stop(syscall.SIGTERM) })
	}
	all.Wait()
}
