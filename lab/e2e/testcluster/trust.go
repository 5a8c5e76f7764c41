package testcluster

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"testing"

	"kedge.dev/kedge/lab/certificate"
)

// trust is how servers and clients reach each other, with TLS or without.
type trust struct {
	scheme, certPath string
	// flags are for servers, and gitEnv for Git.
	flags, gitEnv []string
	client        *http.Client
}

// Client returns a client that trusts the servers, and follows no redirect.
func (c *Cluster) Client() *http.Client { return c.trust.client }

// CertificateFile is where the servers of a cluster with TLS read their certificate.
func (c *Cluster) CertificateFile() string { return c.trust.certPath }

func newTrust(t testing.TB, secure bool) trust {
	transport := &http.Transport{DisableKeepAlives: true}
	client := &http.Client{
		Transport:     patientTransport{transport},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	if !secure {
		return trust{scheme: "http", client: client}
	}
	certPath, keyPath, err := certificate.Write(t.TempDir(), []string{"127.0.0.1"})
	must(t, err)
	certPEM, err := os.ReadFile(certPath)
	must(t, err)
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certPEM)
	return trust{
		scheme: "https", certPath: certPath, client: client,
		flags:  []string{"--tls-cert", certPath, "--tls-key", keyPath, "--tls-ca", certPath},
		gitEnv: []string{"GIT_SSL_CAINFO=" + certPath},
	}
}

// A patientTransport gives up on a request, and the body of its answer, when [patience] ends.
type patientTransport struct{ http.RoundTripper }

func (p patientTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := withPatience(request.Context())
	response, err := p.RoundTripper.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = patientBody{response.Body, cancel}
	return response, nil
}

type patientBody struct {
	io.ReadCloser
	cancel func()
}

func (b patientBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}
