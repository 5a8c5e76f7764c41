package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/internal/server/reply"
	"kedge.dev/kedge/internal/server/tracing"
)

// minRetention is the least time that a client is promised between listing a ref
// and asking for its objects.
const minRetention = 10 * time.Minute

// retiredFlags do nothing. They are taken because scripts that start servers still give them.
type retiredFlags struct {
	FullCopies *int `hidden:""`
}

func (f retiredFlags) warn() {
	if f.FullCopies != nil {
		progress("Warning: --full-copies does nothing, since servers share the blocks of large packs; remove it")
	}
}

type serveCommand struct {
	retiredFlags

	Bucket string `required:"" placeholder:"URL" help:"s3://NAME/PREFIX, http(s)://HOST/NAME/PREFIX for another store, or file:///DIR for a folder of this machine."`
	Cache  string `required:"" type:"path" placeholder:"DIR" help:"Folder for replicas, the server's cached repositories. It may be wiped at any time."`
	Secret string `required:"" help:"The cluster's secret. Of a comma-separated list, the first signs and all verify."`

	// PreviousSecret lets a server start, and keep the webhooks' secrets, when the secret is changed in one step. The
	// gain was not measured. It is off so that a wrong secret stops the server. Give it when the old secret has
	// leaked. See journal/decisions/public-keys.md for that check, and docs/security.md for the steps.
	PreviousSecret string `help:"The secret before --secret, if that changed in one step. It is trusted for nothing."`
	// TokenKeys, with the next two, takes from the servers the power to mint tokens. That is a gain in safety, and was
	// not measured. It is off because it needs a private key that is kept elsewhere. Turn it on if a break-in at a
	// server must not yield new tokens. See journal/decisions/public-keys.md.
	TokenKeys     string        `placeholder:"FILE-OR-URL" help:"Public keys, in PEM or as a JSON Web Key Set. Only tokens that they verify are then valid, and those narrowed from them."`
	TokenIssuer   string        `placeholder:"NAME" help:"The iss that such tokens must have."`
	TokenAudience string        `placeholder:"NAME" help:"The aud that they must have, such as this cluster's URL."`
	TokenMaxLife  time.Duration `default:"24h" help:"The longest that one may last."`

	Listen    string `default:"127.0.0.1:7401" help:"Address for clients and peers."`
	Advertise string `placeholder:"URL" help:"Where peers reach this server. Default: the address it listens on."`
	Name      string `help:"A name that is unique in the cluster. Default: the advertised host and port."`
	// PublicURL makes links right behind a balancer that does not tell the scheme, the port or a prefix. It is unset
	// because a server cannot tell it. Set it unless clients reach the servers directly. See journal/decisions/public-url.md.
	PublicURL string `name:"public-url" placeholder:"URL" help:"The address by which clients know the cluster, for links and redirects. Default: what each request shows, and HTTPS if it shows no scheme."`
	// Zone keeps cached bytes and records from crossing between zones many times. In a simulation of an earlier build,
	// with 64 servers in three zones, the busiest zone took in 27 MB in 10 s, and 153 before the redesign that brought
	// zones. The flag's own share of that was not measured. It is off because a server cannot tell its zone. Set it on
	// every server if they are in several. See journal/decisions/one-cache.md.
	Zone string `placeholder:"NAME" help:"The availability zone, such as us-east-1a. Servers with none form one zone."`
	// Remote keeps a distant server from slowing the others: one that committed for them took their loop's p99 from 199 ms to 675.
	// It is off because a server cannot tell where the others are. Turn it on outside the bucket's region. See journal/decisions/remote-servers.md.
	Remote bool `help:"This server is far from the bucket. It commits, repacks and reads for others only if no nearer one can."`
	// OwnConnections saves each push a round trip, a read of the index and Git's warning of a redirect. The loop's
	// median was 126 to 136 ms with it, and 146 without. It is off because behind a proxy that pools connections and
	// sets no header, a push that its client gave up could apply late. Turn it on if clients reach the server directly,
	// or through a TCP balancer. See journal/decisions/push-position.md and journal/decisions/loop-at-its-floor.md.
	OwnConnections bool `help:"No proxy shares a connection between clients, so pushes need no redirect."`
	// TLSCert, with TLSKey, keeps tokens and code from being read on the way. That is a gain in safety, and was not
	// measured. It is off because it needs a certificate. Turn it on unless a proxy ends TLS and the network behind it
	// is trusted. No journal entry covers the choice; journal/measurements/flow-under-load.md has runs with TLS and without.
	TLSCert string `name:"tls-cert" type:"existingfile" help:"Certificate chain, in PEM. Turns TLS on."`
	TLSKey  string `name:"tls-key" type:"existingfile" help:"The certificate's key, in PEM."`
	TLSCA   string `name:"tls-ca" type:"existingfile" help:"Authorities that sign the peers' certificates. Default: the system's."`

	Memory byteSize `placeholder:"SIZE" help:"Memory that the server keeps within, such as 4GiB. Leave a quarter more free. Default: half of the container's or the machine's."`
	// CacheLimit leaves the rest of the disk to others. The gain was not measured. It is off because only the operator
	// knows what else needs the disk, and too small a cache makes requests slow. Set it if the disk is shared. See
	// journal/bugs/fixed/cache-smaller-than-an-index.md for how slow.
	CacheLimit  byteSize      `placeholder:"SIZE" help:"Most disk for replicas and temporary files, such as 200GiB. A push of an eighth of it always fits. Default: seven eighths of what others leave free."`
	IdleAfter   time.Duration `default:"10m" help:"Drop the replica of a repository that nobody has used for this long."`
	DirectReads int           `default:"3000" help:"How often in a second all servers together may read one repository's index for themselves. Beyond its share, a server asks a peer to read for it."`
	Retain      time.Duration `default:"24h" help:"How long old positions, and their objects, are kept. The longest that any server was given holds."`
	// ShortenRetainFrom lets a shorter --retain take effect, so that garbage goes sooner. The gain was not measured.
	// It is off because one server with a mistaken value would destroy history that the others had promised to keep.
	// Give it only while you shorten the window on purpose. See journal/bugs/fixed/shorter-retain-destroys-history.md.
	ShortenRetainFrom time.Duration `placeholder:"DURATION" help:"The bucket's present retention, to say that a shorter --retain is meant."`
	SweepEvery        time.Duration `default:"168h" help:"How often the cluster collects the repositories that are idle. 0 means never."`
	SweepRate         int           `default:"1000" help:"The most repositories a second that this sweep visits, on all servers together. It is spread over half its period."`
	MaxPushBytes      byteSize      `default:"64GiB" help:"Largest push."`
	MaxObjectBytes    byteSize      `default:"2GiB" help:"Largest file."`
	// WebhookPrivate lets hooks reach receivers on your own network. The gain was not measured. It is off because any
	// repository's administrator could then have servers post to internal services. Turn it on only if every
	// administrator may reach all that the servers can. No journal entry covers the choice; see docs/security.md.
	WebhookPrivate bool `help:"Let webhooks reach loopback and private networks."`
	// NotARehearsal is off because a trial push would reach the real receivers, which then ignore every real event.
	// Turn it on when the real cluster is gone. See journal/decisions/copy-never-gets-worse.md.
	NotARehearsal bool `name:"not-a-rehearsal" help:"On a copy of a copy, post to webhooks from now on. Give it only if this cluster replaces the real one."`
	// ReplaceLostDataKey is off because it ends every webhook. Turn it on once, if no copy has the key. The same entry covers it.
	ReplaceLostDataKey bool `help:"If the bucket has lost keys/data, make a new one. Every webhook must then be made again."`
	// DrainGrace outlasts HAProxy's default checks, three 2 s apart, and ends before Docker's default 10 s.
	DrainGrace   time.Duration `default:"7s" help:"After SIGTERM, keep taking requests for this long, so that a load balancer can see /readyz fail."`
	DrainTimeout time.Duration `default:"10m" help:"Then wait this long for running requests."`

	GossipListen    string `placeholder:"HOST:PORT" help:"Address for gossip, UDP and TCP. Default: any free port."`
	GossipAdvertise string `placeholder:"HOST:PORT" help:"Where peers reach that address."`
	// GossipLoss shows how a cluster does with poor gossip. It gains a real cluster nothing, so it is off: on an
	// earlier build, 400 servers all ranked each other after 2.4 s with 1% lost, and after 34.6 s with no gossip. Turn
	// it on only in tests. See journal/decisions/membership.md.
	GossipLoss float64 `group:"Testing" help:"Fraction of gossip to drop."`
	// GossipDuplicate and GossipDelay show whether repeated or late gossip does harm. The gain was not measured. They
	// are faults, so they are off. Turn them on only in tests. No journal entry covers them.
	GossipDuplicate float64       `group:"Testing" help:"Fraction of gossip to send twice."`
	GossipDelay     time.Duration `group:"Testing" help:"Delay gossip by up to this long."`
	// ClockSkew stages a wrong clock without changing the machine's. The gain was not measured. It is a fault, so it
	// is off. Turn it on only in tests, as the drill skewed-clocks does. See journal/decisions/drills.md.
	ClockSkew time.Duration `group:"Testing" help:"Set the server's clock wrong by this much. Needs --dev."`
	// AnySecret lets a benchmark use a bucket again under a new secret, or keep a server from its peers. The gain was
	// not measured. It is off because a server with a wrong secret would say that it is ready, and refuse every token.
	// Turn it on only in benchmarks and tests. See journal/decisions/public-keys.md for the check that it lifts.
	AnySecret bool `group:"Testing" help:"Start even if the secret is not the cluster's. Webhooks then fail. Needs --dev."`
	// Dev allows a short --retain, --clock-skew, --any-secret and token keys over plain HTTP, so that tests are quick
	// and can stage faults. The gain was not measured. It is off because those can lose history or let strangers in.
	// Turn it on only with data that you can lose. No journal entry covers it.
	Dev bool `group:"Testing" help:"Allow settings that are unsafe with real data."`
	// SegmentSize gives small repositories segments, so that a fault check meets many. It gains a real cluster nothing,
	// and costs it writes, so it is off. Turn it on only in tests, as the drill segments does. See journal/decisions/segments.md.
	SegmentSize byteSize `group:"Testing" help:"Seal the default branch in segments of this size, and not of 256MiB."`
	// Pprof shows where time and memory go. The gain was not measured. It is off because it asks for no token. Turn it
	// on, at a loopback address, while you look into a problem. No journal entry covers it.
	Pprof string `group:"Testing" placeholder:"HOST:PORT" help:"Serve Go's profiles here, to anyone."`

	LogLevel slog.Level `default:"info" help:"One of debug, which logs every request, info, warn and error."`
	// AccessLog records who asked for what, reads included. Neither the gain nor the cost was measured. It is off
	// because it writes a line for every request, which someone must rotate. Turn it on if you must audit access. No
	// journal entry covers the choice; journal/reviews/checked-operations.md tried the rotation.
	AccessLog string `placeholder:"FILE" help:"Write a line of JSON for each request here, or with - to standard output."`
	LogFormat string `default:"text" enum:"text,json" help:"One of text and json."`
}

func (*serveCommand) Help() string {
	return `Example:

    KEDGE_SECRET=... kedge serve --bucket s3://acme-git --cache /var/cache/kedge \
        --listen :7401 --advertise http://10.0.0.7:7401 --gossip-listen :7402

To send traces to an OpenTelemetry collector, set OTEL_EXPORTER_OTLP_ENDPOINT.

SIGHUP reloads the certificate and the token keys, and opens the access log again.`
}

func (c *serveCommand) Validate() error {
	switch {
	case c.Retain < minRetention && !c.Dev:
		return fmt.Errorf("--retain must be at least %v, or a slow client could lose objects that it was shown", minRetention)
	case (c.ClockSkew != 0 || c.AnySecret) && !c.Dev:
		return errors.New("--clock-skew and --any-secret need --dev")
	case c.Retain < 0 || c.IdleAfter <= 0 || c.DirectReads <= 0:
		return errors.New("--retain, --idle-after and --direct-reads must be positive")
	case c.SweepRate <= 0:
		return errors.New("--sweep-rate must be positive")
	case (c.TokenKeys == "") != (c.TokenIssuer == "") || (c.TokenKeys == "") != (c.TokenAudience == ""):
		return errors.New("--token-keys, --token-issuer and --token-audience go together")
	case strings.Contains(c.TokenKeys, "://") && !strings.HasPrefix(c.TokenKeys, "https://") && !c.Dev:
		return errors.New("--token-keys must be a file, or a URL that starts with https://")
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("--tls-cert and --tls-key go together")
	}
	return nil
}

func (c *serveCommand) Run(ctx context.Context) (err error) {
	c.warn()
	memory := cmp.Or(int64(c.Memory), server.DefaultMemory())
	if memory < server.MinMemoryBytes {
		return fmt.Errorf("--memory must be at least %d MiB", server.MinMemoryBytes>>20)
	}
	server.LimitProcess(memory)
	config := server.Config{
		Zone: c.Zone, Remote: c.Remote,
		NotARehearsal: c.NotARehearsal, ReplaceLostDataKey: c.ReplaceLostDataKey, AnySecret: c.AnySecret, OwnConnections: c.OwnConnections,
		Gossip: cluster.GossipConfig{
			Listen: c.GossipListen, Advertise: c.GossipAdvertise,
			Loss: c.GossipLoss, Duplicate: c.GossipDuplicate, Delay: c.GossipDelay,
		},
		MemoryBytes: memory,
		CacheDir:    c.Cache, CacheBytes: int64(c.CacheLimit), IdleAfter: c.IdleAfter, Retain: c.Retain, ShortenRetainFrom: c.ShortenRetainFrom,
		Limits:     ingest.Limits{PackBytes: int64(c.MaxPushBytes), ObjectBytes: int64(c.MaxObjectBytes)},
		SweepEvery: c.SweepEvery, SweepRate: c.SweepRate, DirectReads: c.DirectReads, SegmentBytes: int64(c.SegmentSize),
		DrainGrace: c.DrainGrace, DrainTimeout: c.DrainTimeout, WebhookPrivate: c.WebhookPrivate,
		Now: func() time.Time { return time.Now().Add(c.ClockSkew) },
		Log: c.logger(),
	}
	if c.PublicURL != "" {
		if config.PublicURL, err = reply.ParsePublicURL(c.PublicURL); err != nil {
			return fmt.Errorf("--public-url: %w", err)
		}
	}
	if config.Keys, err = auth.ParseKeys(c.Secret); err != nil {
		return err
	}
	if c.PreviousSecret != "" {
		if config.PreviousKeys, err = auth.ParseKeys(c.PreviousSecret); err != nil {
			return err
		}
	}
	files := &reloadable{serveCommand: c, tokenKeys: &tokenKeys{
		from: c.TokenKeys, issuer: auth.Issuer{Name: c.TokenIssuer, Audience: c.TokenAudience, MaxLife: c.TokenMaxLife}, keys: config.Keys, log: config.Log,
	}}
	config.Metrics = append(config.Metrics, files.tokenKeys.metric())
	if err := files.load(ctx); err != nil {
		return err
	}
	files.watch(ctx, config.Log)
	if c.AccessLog != "" {
		config.AccessLog = slog.New(slog.NewJSONHandler(&files.accessLog, nil))
	}
	if config.TLS, err = files.tlsConfig(); err != nil {
		return err
	}
	if config.Listener, err = server.Listen(c.Listen); err != nil {
		return err
	}
	if config.Self, err = c.member(config.Listener.Addr().(*net.TCPAddr)); err != nil {
		return err
	}
	if config.Traces, err = tracing.Open(ctx, config.Self.Name, config.Log); err != nil {
		return err
	}
	defer config.Traces.Close()
	store, err := openBucket(ctx, c.Bucket, config.Self.Name)
	if err != nil {
		return err
	}
	defer store.Close()
	config.Bucket = store
	config.Keys.Now = bucket.LaterClock(store, config.Now)
	config.Keys.Earliest = bucket.EarlierClock(store, config.Now)
	config.BucketAddress = store.Address()
	if err := c.serveProfiles(config.Log); err != nil {
		return err
	}
	return server.Run(ctx, config)
}

func (c *serveCommand) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if c.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	return slog.New(server.WithRequestIDs(handler))
}

// bracketedIPv4 comes from a template that must fit addresses of both kinds, as that for Kubernetes must.
var bracketedIPv4 = regexp.MustCompile(`//\[([0-9.]+)\]`)

func (c *serveCommand) member(listening *net.TCPAddr) (cluster.Member, error) {
	own := url.URL{Scheme: "http", Host: listening.String()}
	if c.TLSCert != "" {
		own.Scheme = "https"
	}
	if listening.IP.IsUnspecified() && c.Advertise == "" {
		host, err := os.Hostname()
		if err != nil {
			return cluster.Member{}, fmt.Errorf("give --advertise: %w", err)
		}
		own.Host = fmt.Sprintf("%s:%d", host, listening.Port)
	}
	advertised, err := url.Parse(bracketedIPv4.ReplaceAllString(cmp.Or(c.Advertise, own.String()), "//$1"))
	if err != nil || advertised.Host == "" || (advertised.Scheme != "http" && advertised.Scheme != "https") {
		return cluster.Member{}, fmt.Errorf("--advertise must be a URL such as %s", &own)
	}
	return cluster.Member{Name: cmp.Or(c.Name, advertised.Host), URL: advertised.Scheme + "://" + advertised.Host}, nil
}

func (c *serveCommand) serveProfiles(log *slog.Logger) error {
	if c.Pprof == "" {
		return nil
	}
	listener, err := net.Listen("tcp", c.Pprof)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	log.Info("serving profiles", "url", "http://"+listener.Addr().String()+"/debug/pprof/")
	go func() { _ = (&http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}).Serve(listener) }()
	return nil
}
