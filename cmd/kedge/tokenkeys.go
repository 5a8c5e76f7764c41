package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/auth"
)

const (
	keySetRefresh = 5 * time.Minute
	// keySetRetry takes its place while there are no keys, or they cannot be read.
	keySetRetry = 15 * time.Second
	// keySetMaxAge is how long keys stay in use while they cannot be read. One of them may have been removed.
	keySetMaxAge   = time.Hour
	keySetTimeout  = 10 * time.Second
	maxKeySetBytes = 1 << 20
)

// tokenKeys keeps a server's trust in step with --token-keys. Only one goroutine at a time may load.
type tokenKeys struct {
	// from is a file or a URL. It is empty if the cluster's secret signs.
	from string
	// issuer lacks its keys.
	issuer auth.Issuer
	keys   *auth.Keys
	log    *slog.Logger
	// read is when a set was last read, and zero before the first.
	read time.Time
	// failing says that the last read gave no key.
	failing atomic.Bool
}

func (t *tokenKeys) isURL() bool { return strings.Contains(t.from, "://") }

func (t *tokenKeys) pause() time.Duration {
	if t.failing.Load() {
		return keySetRetry
	}
	return keySetRefresh
}

func (t *tokenKeys) metric() prometheus.Collector {
	opts := prometheus.GaugeOpts{Name: "kedge_token_keys_failing", Help: "1 if the last read of --token-keys failed, or gave no usable key."}
	return prometheus.NewGaugeFunc(opts, func() float64 {
		if t.failing.Load() {
			return 1
		}
		return 0
	})
}

// load replaces the keys with those of any set that parses, even if they are none.
func (t *tokenKeys) load(ctx context.Context) error {
	if t.from == "" {
		return nil
	}
	starting := t.read.IsZero()
	set, err := t.fetch(ctx)
	t.failing.Store(len(set.Keys) == 0)
	if len(set.Keys) == 0 {
		set.Unusable = errors.Join(errors.New("there is no public key that may verify tokens"), set.Unusable)
	}
	// A file is the operator's own, and so its faults are mistakes to mend. What a URL has must not keep a server from restarting.
	if starting && (len(set.Keys) == 0 || !t.isURL()) {
		err = cmp.Or(err, set.Unusable)
	}
	switch {
	case err == nil:
		t.read = time.Now()
	case starting || time.Since(t.read) < keySetMaxAge:
		return fmt.Errorf("--token-keys: %w", err)
	default:
		set.Unusable = fmt.Errorf("the keys have not been read for %v, so none is trusted: %w", keySetMaxAge, err)
	}
	if set.Unusable != nil {
		t.log.Error("some tokens will be refused: mend --token-keys", "usable", len(set.Keys), "error", set.Unusable)
	}
	issuer := t.issuer
	issuer.Keys, issuer.Unread = set.Keys, err != nil
	t.keys.Trust(&issuer)
	return nil
}

func (t *tokenKeys) fetch(ctx context.Context) (auth.KeySet, error) {
	read := os.ReadFile
	if t.isURL() {
		read = func(url string) ([]byte, error) { return download(ctx, url) }
	}
	data, err := read(t.from)
	if err != nil {
		return auth.KeySet{}, err
	}
	if onlyRemarks.Match(data) && !t.isURL() {
		return auth.KeySet{}, nil // The file's last key has been removed. From a URL, it may be a proxy's empty answer.
	}
	return auth.ParsePublicKeys(data)
}

var onlyRemarks = regexp.MustCompile(`^(\s|#.*)*$`)

func download(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return nil, err
	}
	client := http.Client{Timeout: keySetTimeout, CheckRedirect: func(*http.Request, []*http.Request) error {
		return http.ErrUseLastResponse // It could lead away from TLS.
	}}
	answer, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", url, answer.Status)
	}
	return io.ReadAll(io.LimitReader(answer.Body, maxKeySetBytes))
}
