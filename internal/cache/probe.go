package cache

import (
	"errors"
	"os"
	"sync"
	"time"
)

const (
	// A test of the disk is good for probeLife, and nobody waits longer for one.
	probeLife = time.Second
	// A busy disk can take seconds, so only one that has taken stallTime counts as stalled.
	stallTime = 8 * time.Second
)

// ErrStalled means that the disk has long left a small write unanswered.
var ErrStalled = errors.New("it has stalled")

// A probe is the last test of the disk. Its lock is never held across a system call.
type probe struct {
	mu    sync.Mutex
	begun time.Time
	// running is nil unless the test has yet to end. Until then err is that of the one before.
	running chan struct{}
	err     error
}

// Probe returns why a small temporary file could not be written, just now or lately. It returns in time though the disk does not.
func (c *Cache) Probe() error { return c.probe.test(c.folder.tryFile) }

func (p *probe) test(try func() error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil && time.Since(p.begun) >= probeLife {
		p.begun, p.running = time.Now(), make(chan struct{})
		go p.run(try)
	}
	if running := p.running; running != nil {
		p.mu.Unlock()
		select {
		case <-running:
		case <-time.After(probeLife):
		}
		p.mu.Lock()
	}
	if p.isStalledLocked() {
		return ErrStalled
	}
	return p.err
}

// isStalled begins no test, and waits for none.
func (p *probe) isStalled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isStalledLocked()
}

func (p *probe) isStalledLocked() bool { return p.running != nil && time.Since(p.begun) >= stallTime }

func (p *probe) run(try func() error) {
	err := try()
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.running)
	p.running, p.err = nil, err
}

func (f *folder) tryFile() error {
	if err := f.prepare(); err != nil {
		return err
	}
	file, err := os.CreateTemp(f.tempDir, "probe-")
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, 4<<10))
	_ = os.Remove(file.Name()) // A wipe may have come first.
	return errors.Join(err, file.Close())
}
