package abuse

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

const (
	// These rates leave the lab enough processors to time the innocent.
	connectionsPerSecond = 4000
	requestsPerSecond    = 10_000
	// A role that lacks the access for an attack, in a party that has it, only tries
	// now and then. Otherwise its refusals would use up the rates and the link.
	refusedPause = 500 * time.Millisecond

	// chunkBytes is the most that is sent or received without asking the link.
	chunkBytes = 64 << 10
	// slowBufferBytes is a slow client's socket buffer, and the most that it reads at once.
	slowBufferBytes = 4 << 10
	// sampleBytes is how much of an answer is kept to tell what it was.
	sampleBytes = 300
)

// An attack is a request for some clients to repeat, each on its own connection.
type attack struct {
	name string
	// on is what the repository holds. Without it, the repository is nearly empty, and
	// an agent attacks the innocent's.
	on *fixture
	// needs is the access without which the requests are refused.
	needs   auth.Access
	clients int
	// most, unless zero, bounds the requests of a round, because they store something.
	most int

	// lines are a method and a path each, and are sent in turn. In them, {repo},
	// {tip}, {id} and {n} stand for the fields of a [turn], and {lfs} for the path of
	// an LFS object: the one that is uploaded, or else the fixture's. With no lines,
	// the clients only connect.
	lines []string
	// header is more lines of headers. They replace an Authorization or a Host.
	header string
	body   func(turn) []byte

	manner manner
	// unsent is how many bytes the body falls short of its stated length. All but
	// the last of them follow, one a second.
	unsent int
	// readRate, unless zero, is how many bytes a second each client reads.
	readRate int
	// pipelined is how many more times each request is sent, before any answer is read.
	pipelined int
	// minted gives each client a token of its own, narrowed from its role's.
	minted bool
}

// fixture returns nil if the attack needs a repository that it may spoil.
func (a *attack) fixture() *fixture {
	if a.on == nil && a.needs < auth.Write {
		return seed
	}
	return a.on
}

// A manner is where a client departs from an ordinary exchange.
type manner int

const (
	silent     manner = iota + 1 // it connects, and sends nothing
	hangsUp                      // it hangs up after the TLS handshake
	unfinished                   // it never ends its headers
	midRecord                    // nor the record of TLS that would go on with them
	idle                         // it keeps the connection after one answer
)

// A turn is what may differ between two requests of an attack.
type turn struct {
	repo string
	// tip is the fixture's main branch, and id is one of its ids.
	tip, id wire.ID
	// n counts the requests of the round, and count those of this client. The clients
	// of each role are numbered from zero.
	n, client, count int
}

// An Answer is one kind of thing that an attacker was told.
type Answer struct {
	// Kind is an HTTP status, or "refused" for a refusal in Git's protocol, "cut"
	// for a connection that broke, or "open" for one that was never answered.
	Role, Kind string
	Count      int
	// Sample is the start of the first such answer.
	Sample string
}

// A flood is one round of an attack.
type flood struct {
	*attack
	repo    string
	content *content
	server  *url.URL
	trust   client.Trust
	dialer  net.Dialer
	tokens  map[role]string
	narrow  func(ctx context.Context, token string) string

	connections, requests, up, down *rate.Limiter
	sent                            atomic.Int64

	mu      sync.Mutex
	answers []Answer
}

func (s *stage) newFlood(a *attack, repo string) *flood {
	pace := func(perSecond int64, burst int) *rate.Limiter { return rate.NewLimiter(rate.Limit(perSecond), burst) }
	// A burst covers the time that a timer may be late.
	linkBurst := max(chunkBytes, int(s.LinkBytes/100))
	server, _ := url.Parse(s.Cluster.Servers[0].URL) // It has been used already.
	f := &flood{
		attack: a, repo: repo, content: cmp.Or(a.on, seed).content(), server: server, trust: s.Cluster.Remote(0, repo).Trust, tokens: s.tokens, narrow: s.childOf,
		connections: pace(connectionsPerSecond, connectionsPerSecond/100), requests: pace(requestsPerSecond, requestsPerSecond/100),
		up: pace(s.LinkBytes, linkBurst), down: pace(s.LinkBytes, linkBurst),
	}
	if s.From != nil {
		f.dialer.LocalAddr = &net.TCPAddr{IP: s.From}
	}
	if a.body != nil {
		a.body(f.turn(0, 0, 0)) // A body that is slow to make is made now.
	}
	return f
}

func (f *flood) turn(n, client, count int) turn {
	return turn{repo: f.repo, tip: f.content.refs[0].New, id: f.content.ids[n%len(f.content.ids)], n: n, client: client, count: count}
}

// run attacks until ctx ends. The roles that have the access share the clients, but
// an administrator takes part only where one is needed.
func (f *flood) run(ctx context.Context, roles []role) []Answer {
	lacking := func(r role) bool { return r.access < f.needs }
	able := slices.DeleteFunc(slices.Clone(roles), func(r role) bool { return lacking(r) || (r == admin && f.needs < auth.Admin) })
	var all sync.WaitGroup
	if len(able) == 0 {
		able = roles
	} else if f.clients > 0 {
		for _, r := range roles {
			if lacking(r) {
				all.Go(func() { f.play(ctx, r, 0, refusedPause) })
			}
		}
	}
	for i := range f.clients {
		all.Go(func() { f.play(ctx, able[i%len(able)], i/len(able), 0) })
	}
	all.Wait()
	return f.answers
}

func (f *flood) play(ctx context.Context, r role, client int, pause time.Duration) {
	c := &connection{flood: f, ctx: ctx}
	defer c.close()
	token := f.tokens[r]
	if f.minted && token != "" {
		token = f.narrow(ctx, token)
	}
	for count := 0; f.requests.Wait(ctx) == nil; count++ {
		n := int(f.sent.Add(1))
		if f.most > 0 && n > f.most && r.access >= f.needs {
			return
		}
		if kind, sample := c.exchange(token, f.turn(n, client, count)); kind != "" {
			f.record(r, kind, sample)
		}
		if pause > 0 {
			clock.Sleep(ctx, pause)
		}
	}
}

func (f *flood) record(r role, kind string, sample []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.answers {
		if a := &f.answers[i]; a.Role == r.name && a.Kind == kind {
			a.Count++
			return
		}
	}
	f.answers = append(f.answers, Answer{Role: r.name, Kind: kind, Count: 1, Sample: string(sample)})
}

// request returns a request's line and headers, and its body.
func (f *flood) request(token string, t turn) (head string, body []byte) {
	if f.body != nil {
		body = f.body(t)
	}
	line := f.lines[(t.client+t.count)%len(f.lines)]
	lfs := f.content.lfsPath
	if strings.HasPrefix(line, "PUT") && strings.Contains(line, "{lfs}") {
		lfs = lfsPath(body)
	}
	fields := []string{"{repo}", t.repo, "{tip}", t.tip.String(), "{id}", t.id.String(), "{n}", strconv.Itoa(t.n), "{lfs}", lfs}
	for i := 0; i < len(fields); i += 2 {
		line = strings.ReplaceAll(line, fields[i], fields[i+1])
	}
	head = line + " HTTP/1.1\r\n"
	if !strings.Contains(f.header, "Host:") {
		head += "Host: " + f.server.Host + "\r\n"
	}
	if token != "" && !strings.Contains(f.header, "Authorization:") {
		head += "Authorization: Bearer " + token + "\r\n"
	}
	if _, service, ok := strings.Cut(line, "/git-"); ok {
		head += "Content-Type: application/x-git-" + service + "-request\r\n"
	}
	if (strings.HasPrefix(line, "GET") || strings.HasPrefix(line, "DELETE")) && f.unsent == 0 {
		body = nil
	} else {
		head += fmt.Sprintf("Content-Length: %d\r\n", len(body)+f.unsent)
	}
	head += f.header
	if f.manner != unfinished && f.manner != midRecord {
		head += "\r\n"
	}
	return head, body
}

// A connection is one client's. It is made again whenever it breaks.
type connection struct {
	*flood
	ctx     context.Context
	conn    net.Conn // nil if there is none
	in      *bufio.Reader
	unwatch func() bool
}

func (c *connection) close() {
	if c.conn != nil {
		c.unwatch()
		_ = c.conn.Close()
		c.conn = nil
	}
}

func (c *connection) connect() error {
	if c.conn != nil {
		return nil
	}
	if err := c.connections.Wait(c.ctx); err != nil {
		return err
	}
	address := net.JoinHostPort(c.server.Hostname(), cmp.Or(c.server.Port(), c.server.Scheme))
	conn, err := c.dialer.DialContext(c.ctx, "tcp", address)
	if err != nil {
		return err
	}
	socket := conn.(*net.TCPConn)
	_ = socket.SetLinger(0) // or the closed connections would use up the ports
	if c.readRate > 0 {
		_ = socket.SetReadBuffer(slowBufferBytes)
	}
	c.unwatch = context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	c.conn = link{socket, c}
	if c.server.Scheme == "https" && c.manner != silent {
		secure := c.trust.Secure(c.conn, c.server.Hostname())
		c.conn = secure
		err = secure.Handshake()
	}
	c.in = bufio.NewReader(c.conn)
	return err
}

// gitRefusal matches what Git's protocol says in place of a status.
var gitRefusal = regexp.MustCompile(`^[0-9a-f]{4}(ERR |\x03)|[0-9a-f]{4}(ng refs/|unpack [^o])`)

// exchange sends one request, and returns the Kind of its answer. That is empty if
// the attack ended before the request began.
func (c *connection) exchange(token string, t turn) (kind string, sample []byte) {
	err := c.connect()
	switch {
	case err != nil && c.ctx.Err() != nil:
		return "", nil
	case err == nil && c.manner == hangsUp:
		c.close()
		return "connected", nil
	}
	var response *http.Response
	if err == nil {
		response, sample, err = c.ask(token, t)
	}
	if err == nil {
		err = c.finish(response)
	}
	if err != nil || response.Close {
		c.close()
	}
	switch {
	case err != nil && c.ctx.Err() == nil:
		return "cut", []byte(err.Error())
	case err != nil && len(sample) == 0:
		return "open", nil
	}
	return kindOf(response, sample), sample
}

func kindOf(response *http.Response, sample []byte) string {
	if gitRefusal.Match(sample) {
		return "refused"
	}
	return strconv.Itoa(response.StatusCode)
}

// ask sends a request, and reads the start of its answer.
func (c *connection) ask(token string, t turn) (response *http.Response, sample []byte, err error) {
	var request http.Request
	if len(c.lines) > 0 {
		head, body := c.request(token, t)
		request.Method, _, _ = strings.Cut(head, " ")
		// A server may answer and hang up first. Reading tells whether it did.
		_, _ = (&net.Buffers{[]byte(strings.Repeat(head, 1+c.pipelined)), body}).WriteTo(c.conn)
	}
	if secure, ok := c.conn.(*tls.Conn); ok && c.manner == midRecord {
		_, _ = secure.NetConn().Write(append([]byte("\x17\x03\x03\x40\x00"), make([]byte, 15<<10)...))
	}
	if c.unsent > 1 {
		dripping, stop := context.WithCancel(c.ctx)
		defer stop()
		go drip(dripping, c.conn, c.unsent-1)
	}
	for n := range 1 + c.pipelined {
		if n > 0 {
			_ = response.Body.Close() // It reads the rest, and the next read meets any failure.
		}
		if response, err = http.ReadResponse(c.in, &request); err != nil {
			return nil, nil, err
		}
	}
	sample, err = io.ReadAll(io.LimitReader(response.Body, sampleBytes))
	return response, sample, err
}

func drip(ctx context.Context, w io.Writer, count int) {
	for ; count > 0 && clock.Sleep(ctx, time.Second); count-- {
		_, _ = w.Write([]byte{0}) // The reader sees any failure.
	}
}

// finish reads the rest of an answer, and then holds the connection if that is the attack.
func (c *connection) finish(response *http.Response) error {
	for c.readRate > 0 {
		if _, err := io.CopyN(io.Discard, response.Body, slowBufferBytes); err != nil {
			break
		}
		if !clock.Sleep(c.ctx, time.Second*slowBufferBytes/time.Duration(c.readRate)) {
			return c.ctx.Err()
		}
	}
	_, err := io.Copy(io.Discard, response.Body)
	if err == nil && (c.manner == idle || c.unsent > 0) && !response.Close {
		_, _ = c.in.Peek(1) // until one side hangs up
		response.Close = true
	}
	return err
}

// A link is a socket that shares the attacker's bandwidth.
type link struct {
	net.Conn
	of *connection
}

func (l link) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), chunkBytes)])
	return n, cmp.Or(err, l.of.down.WaitN(l.of.ctx, n))
}

func (l link) Write(p []byte) (sent int, err error) {
	for chunk := range slices.Chunk(p, chunkBytes) {
		if err := l.of.up.WaitN(l.of.ctx, len(chunk)); err != nil {
			return sent, err
		}
		n, err := l.Conn.Write(chunk)
		sent += n
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}
