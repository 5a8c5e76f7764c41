package rig

import (
	"errors"
	"net"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const chunkBytes = 32 << 10

// callerHeader is how a server names itself to a peer.
var callerHeader = regexp.MustCompile(`\r\nKedge-Peer-Name: *([^\r]*)\r\n`)

// network is the proxies in front of the servers, and the cuts between them.
type network struct {
	listeners []net.Listener
	// calls counts connections, and named those whose caller was
	// recognised. Without names, cuts by caller would do nothing.
	calls, named atomic.Int64
	// spoiler, unless nil, is given a chunk from the middle of each answer with blocks.
	spoiler atomic.Pointer[spoiler]

	mu   sync.Mutex
	cuts []*cut
}

// flow is one direction of a connection between two servers.
type flow struct {
	caller, callee string
	reply          bool
}

// cut stops some flows. Like a real partition it delays bytes rather than lose
// them, so a request may arrive long after its sender gave up, unless reset is set.
type cut struct {
	stops  func(flow) bool
	reset  bool
	struck atomic.Int64
	healed chan struct{}
}

// add puts a cut in force until heal is called.
func (n *network) add(c *cut) (heal func()) {
	c.healed = make(chan struct{})
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, c)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
		close(c.healed)
	}
}

func (n *network) cutOf(f flow) *cut {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.cuts {
		if c.stops(f) {
			return c
		}
	}
	return nil
}

// pass waits until a flow is open, and returns false if it is to be reset.
func (n *network) pass(f flow) bool {
	for c := n.cutOf(f); c != nil; c = n.cutOf(f) {
		c.struck.Add(1)
		if c.reset {
			return false
		}
		<-c.healed
	}
	return true
}

// proxy returns a URL that leads to the named server's address.
func (n *network) proxy(name, address string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go n.relay(in, name, address)
		}
	}()
	return "http://" + listener.Addr().String(), nil
}

func (n *network) relay(in net.Conn, callee, address string) {
	defer in.Close()
	out, err := net.DialTimeout("tcp", address, time.Minute)
	if err != nil {
		return
	}
	defer out.Close()
	n.calls.Add(1)
	var caller atomic.Value
	caller.Store("")
	// untilSpoiled counts down the answer to a request for blocks.
	var untilSpoiled atomic.Int64
	go func() {
		defer out.Close()
		forBlocks := false
		pump(out, in, func(chunk []byte) bool {
			if match := callerHeader.FindSubmatch(chunk); match != nil {
				caller.Store(string(match[1]))
				n.named.Add(1)
				forBlocks = blocksRequest.Match(chunk)
			}
			if forBlocks {
				untilSpoiled.Store(midAnswerBytes)
			}
			return n.pass(flow{caller.Load().(string), callee, false})
		})
	}()
	pump(in, out, func(chunk []byte) bool {
		left, spoil := untilSpoiled.Add(-int64(len(chunk))), n.spoiler.Load()
		if isDue := left <= 0 && left > -int64(len(chunk)); isDue && spoil != nil && !(*spoil)(chunk) {
			return false
		}
		return n.pass(flow{caller.Load().(string), callee, true})
	})
}

// pump copies each chunk that admit lets through.
func pump(to, from net.Conn, admit func([]byte) bool) {
	chunk := make([]byte, chunkBytes)
	for {
		n, err := from.Read(chunk)
		if err != nil || !admit(chunk[:n]) {
			return
		}
		if _, err := to.Write(chunk[:n]); err != nil {
			return
		}
	}
}

func (n *network) close() error {
	for _, listener := range n.listeners {
		listener.Close()
	}
	if n.calls.Load() > 0 && n.named.Load() == 0 {
		return errors.New("no call between servers named its caller, so partitions were not what they claim")
	}
	return nil
}
