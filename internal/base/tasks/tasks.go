// Package tasks ties background work to the life of its owner.
package tasks

import (
	"context"
	"sync"
)

// A Group starts goroutines until it is stopped.
type Group struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running *sync.WaitGroup
	mu      sync.RWMutex
}

// New returns a group that counts its goroutines in running, which groups may share.
func New(parent context.Context, running *sync.WaitGroup) *Group {
	ctx, cancel := context.WithCancel(parent)
	return &Group{ctx: ctx, cancel: cancel, running: running}
}

// Context ends when the group is stopped, or its parent ends.
func (g *Group) Context() context.Context { return g.ctx }

// Go starts work, unless the group's context has ended.
func (g *Group) Go(work func()) (begun bool) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Go(work)
	return true
}

// Stop ends the context. Nothing starts once it has returned, so it is then safe to wait for what is running.
func (g *Group) Stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cancel()
}
