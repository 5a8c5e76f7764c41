package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/keyfile"
)

// Reloadable holds what a server reads when it starts, and again on SIGHUP.
type reloadable struct {
	*serveCommand
	tokenKeys   *tokenKeys
	certificate atomic.Pointer[tls.Certificate]
	accessLog   logFile
}

// load replaces each thing that can be read, and keeps the others as they were.
func (r *reloadable) load(ctx context.Context) error {
	return errors.Join(r.loadCertificate(), r.tokenKeys.load(ctx), r.accessLog.open(r.AccessLog))
}

// watch reloads until ctx ends. It returns at once, and from then on SIGHUP cannot end the process.
func (r *reloadable) watch(ctx context.Context, log *slog.Logger) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for ctx.Err() == nil {
			var err error
			select {
			case <-ctx.Done():
			case <-time.After(r.tokenKeys.pause()):
				err = r.tokenKeys.load(ctx)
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
