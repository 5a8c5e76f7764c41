// Package abuse tests a cluster's defences against costly requests. It floods one
// server with each attack of a table in turn, while an innocent client pushes and
// fetches there, and judges what the innocent and the server suffered.
//
// attacks.go is the table, and content.go makes what the attacks read and send.
// flood.go plays the attacker, innocent.go the victim, and watch.go reads the
// server's meters. Start with [Run].
package abuse

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/target"
)

// The owners of all the repositories that a run makes.
const (
	Victim   = "lab-victim"
	Attacker = "lab-attacker"
)

const (
	// The branches that the attacker's and the innocent's tokens may write.
	badRefs  = "refs/heads/agent/bad/"
	goodRefs = "refs/heads/agent/good/"

	// quietRounds is how many times longer than an attack the quiet figure is measured.
	quietRounds = 3
	// recoveryTime is how long a server has to serve again after an attack.
	recoveryTime = 2 * time.Minute
	retryPause   = 250 * time.Millisecond
	maxDeleting  = 32
	// spareFiles is how many files a run needs open, besides the attacker's connections.
	spareFiles = 500
)

// A role is one way to attack: with what access, to whose repositories. An agent
// has the innocent's subject, in a token of its own.
type role struct {
	name, owner string
	access      auth.Access // zero for no token
}

var (
	stranger    = role{"stranger", Attacker, 0}
	reader      = role{"reader", Attacker, auth.Read}
	writer      = role{"writer", Attacker, auth.Write}
	admin       = role{"admin", Attacker, auth.Admin}
	agentReader = role{"agent-reader", Victim, auth.Read}
	agentWriter = role{"agent-writer", Victim, auth.Write}

	// parties lists the roles that attack together, all of one owner.
	parties = map[string][]role{
		"tenant": {stranger, reader, writer, admin}, "agent": {agentReader, agentWriter},
		stranger.name: {stranger}, reader.name: {reader}, writer.name: {writer}, admin.name: {admin},
		agentReader.name: {agentReader}, agentWriter.name: {agentWriter},
	}
)

// Config describes a run.
type Config struct {
	// Cluster's first server is attacked. Data is loaded through its last.
	Cluster *target.Cluster
	// Tokens has, for Victim and Attacker, a token with admin access to that
	// owner's repositories. The two have different subjects.
	Tokens map[string]string
	// Only names the attacks to make, or is empty for all. As names who makes them.
	Only, As []string
	// Duration is how long each attack lasts, and Patience how long an innocent
	// request may take before it counts as failed.
	Duration, Patience time.Duration
	// LinkBytes bounds what the attacker sends in a second, and what it receives.
	LinkBytes int64
	// MemoryBytes and CacheBytes are the server's limits, or zero if unknown.
	MemoryBytes, CacheBytes int64
	// From, unless nil, is the address from which the attacker connects.
	From net.IP
	// Innocent, unless nil, is a command that calls [ServeInnocent] on its input and output.
	Innocent []string
}

// MintTokens returns a Config's Tokens, made with the cluster's secret.
func MintTokens(secret string) (map[string]string, error) {
	keys, err := auth.ParseKeys(secret)
	tokens := map[string]string{}
	for _, owner := range []string{Victim, Attacker} {
		if err == nil {
			grant := auth.Grant{Subject: owner, Repos: []string{owner + "/*"}, Access: auth.Admin, Expires: time.Now().Add(24 * time.Hour)}
			tokens[owner], err = keys.Mint(grant)
		}
	}
	return tokens, err
}

// Run makes the attacks one at a time, and reports each. It then deletes the
// repositories that it made. An error means that it could not finish.
func Run(ctx context.Context, config Config, report func(Result)) (err error) {
	rounds, err := plan(config.Only, config.As)
	if err != nil {
		return err
	}
	s, err := newStage(ctx, config)
	if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTime)
		defer cancel()
		err = errors.Join(err, s.deleteRepos(ctx, Victim), s.deleteRepos(ctx, Attacker))
	}()
	if s.Innocent != nil {
		stop, err := s.moveInnocent(ctx)
		if err != nil {
			return err
		}
		defer stop()
	}
	good, err := s.newWorker(ctx)
	if err != nil {
		return err
	}
	quiet := good.work(ctx, quietRounds*s.Duration)
	if quiet.failures > 0 {
		return fmt.Errorf("with no attack: %w", quiet.firstFailure)
	}
	for _, r := range rounds {
		result, err := s.play(ctx, r)
		if err != nil {
			return fmt.Errorf("%s as %s: %w", r.name, r.party, err)
		}
		result.QuietMillis = quiet.loopMillis
		result.judge(config)
		report(result)
		// What one attack left in memory must not be blamed on the next.
		if s.Cluster.Supervised() && (len(result.Misses) > 0 || result.MemoryBytes > s.MemoryBytes) {
			if err := s.Cluster.WipeAll(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// A round is one attack by one party.
type round struct {
	*attack
	party string
}

func plan(only, as []string) (rounds []round, err error) {
	for _, name := range only {
		if !slices.ContainsFunc(attacks, func(a *attack) bool { return a.name == name }) {
			return nil, fmt.Errorf("there is no attack named %q", name)
		}
	}
	for _, party := range as {
		if parties[party] == nil {
			return nil, fmt.Errorf("%q is nobody to attack as", party)
		}
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	for _, a := range attacks {
		if len(only) > 0 && !slices.Contains(only, a.name) {
			continue
		}
		if need := a.clients + spareFiles; uint64(need) > files.Cur {
			return nil, fmt.Errorf("%s needs %d open files, and the limit is %d; raise it with ulimit -n", a.name, need, files.Cur)
		}
		for i, party := range as {
			// An attack that sends no request is the same whoever makes it.
			if i == 0 || len(a.lines) > 0 {
				rounds = append(rounds, round{a, party})
			}
		}
	}
	return rounds, nil
}

// A stage is the tokens and repositories of a run.
type stage struct {
	Config
	web *http.Client
	// prefix begins the name of each repository, after its owner.
	prefix   string
	tokens   map[role]string
	innocent string // its token
	loaded   map[string]bool
	fresh    int // how many repositories have been made for one round

	newWorker func(context.Context) (worker, error)
}

func emptyStage(config Config, prefix string) *stage {
	s := &stage{Config: config, web: config.Cluster.Remote(0, "").Trust.HTTPClient(), prefix: prefix, tokens: map[role]string{}, loaded: map[string]bool{}}
	s.newWorker = s.workerHere
	return s
}

func newStage(ctx context.Context, config Config) (s *stage, err error) {
	s = emptyStage(config, strings.ToLower(rand.Text()[:6])+"-")
	for _, r := range []role{reader, writer, admin, agentReader, agentWriter} {
		if s.tokens[r], err = s.narrow(ctx, r.owner, r.access, badRefs); err != nil {
			return nil, err
		}
	}
	s.innocent, err = s.narrow(ctx, Victim, auth.Write, goodRefs)
	return s, err
}

// narrow returns a token for this run's repositories, which if it is for writing
// may write only some refs.
func (s *stage) narrow(ctx context.Context, owner string, access auth.Access, refs string) (string, error) {
	grant := object{"repos": []string{owner + "/" + s.prefix + "*"}, "access": access}
	if access == auth.Write {
		grant["ref_prefixes"] = []string{refs}
	}
	var minted struct{ Token string }
	err := s.api(ctx, owner, "POST tokens", grant, &minted)
	return minted.Token, err
}

// childOf returns a token that is narrowed from another, or that one if the server refuses.
func (s *stage) childOf(ctx context.Context, token string) string {
	minted := struct{ Token string }{token}
	if answer, err := s.send(ctx, token, http.MethodPost, s.Cluster.Servers[0].URL+"/api/v1/tokens", []byte("{}")); err == nil {
		_ = json.Unmarshal(answer, &minted)
	}
	return minted.Token
}

func (s *stage) play(ctx context.Context, r round) (Result, error) {
	good, err := s.awaitService(ctx)
	if err != nil {
		return Result{}, err
	}
	roles := parties[r.party]
	repo := good.repo // An agent writes where the innocent does.
	if owner := roles[0].owner; r.on != nil || owner != Victim {
		if repo, err = s.load(ctx, owner, r.fixture()); err != nil {
			return Result{}, err
		}
	}
	result := Result{Attack: r.name, As: r.party}
	bad := s.newFlood(r.attack, repo)
	attacking, stop := context.WithCancel(ctx)
	defer stop()
	var all errgroup.Group
	watch := s.newWatch(ctx)
	all.Go(func() error { result.Server = watch.follow(attacking); return nil })
	all.Go(func() error { result.Answers = bad.run(attacking, roles); return nil })
	// The attack goes on until the innocent's last request has ended.
	suffered := good.work(ctx, s.Duration)
	stop()
	_ = all.Wait() // neither fails
	result.LoopMillis = suffered.loopMillis
	result.Requests = suffered.requests
	result.Failures = suffered.failures
	result.FirstFailure = suffered.firstFailure
	return result, ctx.Err()
}

// awaitService returns an innocent, once the server has recovered enough to serve one.
func (s *stage) awaitService(ctx context.Context) (worker, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	for {
		good, err := s.newWorker(ctx)
		if err == nil {
			return good, nil
		}
		if !clock.Sleep(ctx, retryPause) {
			return worker{}, fmt.Errorf("the server has not recovered: %w", err)
		}
	}
}

// load returns the name of an owner's repository that holds a fixture, and makes it
// if need be. With no fixture, it makes a new one that holds the seed. The attacker's
// fixtures are public.
func (s *stage) load(ctx context.Context, owner string, f *fixture) (string, error) {
	name := owner + "/" + s.prefix
	public := owner == Attacker && f != nil
	if f == nil {
		s.fresh++
		f = seed
		name += fmt.Sprint(s.fresh, "-")
	}
	name += f.name
	if !s.loaded[name] {
		if err := s.push(ctx, owner, name, f.content(), public); err != nil {
			return "", fmt.Errorf("load %s: %w", name, err)
		}
		s.loaded[name] = true
	}
	// A server that was restarted reads it now, and not during the attack.
	return name, s.api(ctx, owner, "GET repos/"+name+"/commits/main", nil, nil)
}

func (s *stage) push(ctx context.Context, owner, name string, c *content, public bool) error {
	remote := s.Cluster.Remote(len(s.Cluster.Servers)-1, name)
	remote.Token = s.Tokens[owner]
	err := remote.PushOnArrival(ctx, c.refs, func(w io.Writer) error {
		_, err := w.Write(c.pack)
		return err
	}, "admit=largeTree,largePathname")
	if err == nil && c.lfs != nil {
		_, err = s.send(ctx, remote.Token, http.MethodPut, remote.URL+lfsPath(c.lfs), c.lfs)
	}
	if err == nil && public {
		err = s.api(ctx, owner, "PATCH repos/"+name+"/settings?since=any", object{"public_read": true}, nil)
	}
	return err
}

func (s *stage) deleteRepos(ctx context.Context, owner string) error {
	var deletions errgroup.Group
	deletions.SetLimit(maxDeleting)
	for after := ""; ; {
		var page struct {
			Repos []struct{ Name string }
			Next  string
		}
		err := s.api(ctx, owner, "GET repos?limit=1000&prefix="+owner+"/"+s.prefix+after, nil, &page)
		for _, repo := range page.Repos {
			deletions.Go(func() error { return s.api(ctx, owner, "DELETE repos/"+repo.Name+"?since=any", nil, nil) })
		}
		if page.Next == "" {
			if err := errors.Join(err, deletions.Wait()); err != nil {
				return fmt.Errorf("delete %s/%s*: %w", owner, s.prefix, err)
			}
			return nil
		}
		after = "&after=" + page.Next
	}
}

// An object is a JSON object.
type object = map[string]any

func marshal(value any) []byte {
	data, _ := json.Marshal(value) // only maps, lists, strings and numbers are given
	return data
}

// api makes a request such as "GET repos" as an owner's administrator.
func (s *stage) api(ctx context.Context, owner, line string, body object, answer any) error {
	method, path, _ := strings.Cut(line, " ")
	var data []byte
	if body != nil {
		data = marshal(body)
	}
	data, err := s.send(ctx, s.Tokens[owner], method, s.Cluster.Servers[len(s.Cluster.Servers)-1].URL+"/api/v1/"+path, data)
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(data, answer)
}

func (s *stage) send(ctx context.Context, token, method, url string, body []byte) ([]byte, error) {
	answer, err := s.open(ctx, token, method, url, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

// open returns the body of a successful answer.
func (s *stage) open(ctx context.Context, token, method, url string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true // A server may close an idle connection just as it is used again.
	response, err := s.web.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, sampleBytes))
		return nil, fmt.Errorf("%s %s: %w", method, request.URL.Path, &client.StatusError{Code: response.StatusCode, Message: string(message)})
	}
	return response.Body, nil
}
