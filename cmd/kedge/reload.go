package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/keyfile"
)

const (
	keySetRefresh  = 5 * time.Minute
	keySetTimeout  = 10 * time.Second
	maxKeySetBytes = 1 << 20
)

// Reloadable holds what a server reads when it starts, and again on SIGHUP.
type reloadable struct {
	*serveCommand
	keys        *auth.Keys
	certificate atomic.Pointer[tls.Certificate]
	accessLog   logFile
}

// load replaces each thing that can be read, and keeps the others as they were.
func (r *reloadable) load(ctx context.Context) error {
	return errors.Join(r.loadCertificate(), r.loadTokenKeys(ctx), r.accessLog.open(r.AccessLog))
}

// watch reloads until ctx ends. It returns at once, and from then on SIGHUP cannot end the process.
func (r *reloadable) watch(ctx context.Context, log *slog.Logger) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for refresh := time.Tick(keySetRefresh); ctx.Err() == nil; {
			var err error
			select {
			case <-ctx.Done():
			case <-refresh:
				err = r.loadTokenKeys(ctx)
			case <-hangups:
				if err = r.load(ctx); err == nil {
					log.Info("reloaded")
				}
			}
			if err != nil {
				log.Error("cannot reload, so the old one stays in use", "error", err)
			}
		}
	}()
}

func (r *reloadable) tlsConfig() (*tls.Config, error) {
	if r.TLSCert == "" {
		return nil, nil
	}
	config := &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return r.certificate.Load(), nil },
		MinVersion:     tls.VersionTLS12,
	}
	if r.TLSCA != "" {
		authorities, err := keyfile.Read(r.TLSCA)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("%s holds no certificate", r.TLSCA)
		}
	}
	return config, nil
}

func (r *reloadable) loadCertificate() error {
	if r.TLSCert == "" {
		return nil
	}
	chain, errChain := keyfile.Read(r.TLSCert)
	key, errKey := keyfile.Read(r.TLSKey)
	certificate, errPair := tls.X509KeyPair(chain, key)
	if err := cmp.Or(errChain, errKey, errPair); err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	r.certificate.Store(&certificate)
	return nil
}

func (r *reloadable) loadTokenKeys(ctx context.Context) error {
	if r.TokenKeys == "" {
		return nil
	}
	issuer := &auth.Issuer{Name: r.TokenIssuer, Audience: r.TokenAudience, MaxLife: r.TokenMaxLife}
	data, err := readFileOrURL(ctx, r.TokenKeys)
	if err == nil {
		issuer.Keys, err = auth.ParsePublicKeys(data)
	}
	if err != nil {
		return fmt.Errorf("--token-keys: %w", err)
	}
	r.keys.Trust(issuer)
	return nil
}

func readFileOrURL(ctx context.Context, where string) ([]byte, error) {
	if !strings.Contains(where, "://") {
		return os.ReadFile(where)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, where, http.NoBody)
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
		return nil, fmt.Errorf("%s answered %s", where, answer.Status)
	}
	return io.ReadAll(io.LimitReader(answer.Body, maxKeySetBytes))
}

// A logFile can be opened again, once it has been moved aside.
type logFile struct {
	mu   sync.Mutex
	file *os.File
}

func (l *logFile) open(name string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if name == "" || name == "-" {
		l.file = os.Stdout
		return nil
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("--access-log: %w", err)
	}
	if l.file != nil {
		_ = l.file.Close() // Nothing is buffered.
	}
	l.file = file
	return nil
}

func (l *logFile) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.file.Write(line)
}
