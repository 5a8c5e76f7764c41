package standin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// errNoAnswer is passed on to the client as a closed connection.
var errNoAnswer = newError(0, "NoAnswer", "The upstream store did not answer.")

// An upstream is a real bucket that executes requests in place of the disk, so that every
// fault can be tried on any store. A request is sent once, with its conditions as they came,
// and the answer is that store's own. Only the keys gain a prefix, and the signature changes.
type upstream struct {
	bucketURL, prefix string
	settings          aws.Config
	signer            *v4.Signer
	transport         *http.Transport
}

func openUpstream(address string) (*upstream, error) {
	at, err := url.Parse(address)
	if err != nil || !strings.HasPrefix(at.Scheme, "http") {
		return nil, fmt.Errorf("upstream %q: want http(s)://HOST/NAME[/PREFIX]", address)
	}
	name, prefix, _ := strings.Cut(strings.Trim(at.Path, "/")+"/", "/")
	settings, err := config.LoadDefaultConfig(context.Background())
	return &upstream{
		bucketURL: at.Scheme + "://" + at.Host + "/" + name, prefix: prefix, settings: settings,
		signer:    v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		transport: &http.Transport{MaxIdleConnsPerHost: maxListKeys, IdleConnTimeout: idleTimeout / 2, DisableCompression: true},
	}, err
}

func (u *upstream) execute(ctx context.Context, req *request) (reply, error) {
	out, err := u.translate(ctx, req)
	if err != nil {
		return reply{}, err
	}
	credentials, err := u.settings.Credentials.Retrieve(ctx)
	if err != nil {
		return reply{}, err
	}
	const unsigned = "UNSIGNED-PAYLOAD"
	out.Header.Set("X-Amz-Content-Sha256", unsigned)
	if err := u.signer.SignHTTP(ctx, credentials, out, unsigned, "s3", cmp.Or(u.settings.Region, "us-east-1"), time.Now()); err != nil {
		return reply{}, err
	}
	resp, err := u.transport.RoundTrip(out)
	if err != nil {
		return reply{}, errNoAnswer
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return reply{}, errNoAnswer
	}
	if req.op == control.List {
		resp.Header.Del("Content-Length")
		for _, tag := range []string{"<Key>", "<NextKeyMarker>"} {
			data = bytes.ReplaceAll(data, []byte(tag+u.prefix), []byte(tag))
		}
	}
	return reply{status: resp.StatusCode, header: resp.Header, data: data}, nil
}

// translate returns req as it is for the upstream bucket.
func (u *upstream) translate(ctx context.Context, req *request) (*http.Request, error) {
	path, body, header := "", req.body, http.Header{}
	query := url.Values{}
	for name := range req.query {
		query.Set(name, req.query.Get(name))
	}
	switch {
	case req.op == control.List:
		for _, name := range []string{"prefix", "start-after", "key-marker"} {
			if query.Has(name) || name == "prefix" {
				query.Set(name, u.prefix+query.Get(name))
			}
		}
	case query.Has("delete"):
		body = bytes.ReplaceAll(body, []byte("<Key>"), []byte("<Key>"+u.prefix))
		sum := md5.Sum(body)
		header.Set("Content-Md5", base64.StdEncoding.EncodeToString(sum[:]))
	default:
		path = httpbinding.EscapePath("/"+u.prefix+req.path()[len(req.bucket)+1:], false)
	}
	for _, name := range []string{"If-Match", "If-None-Match", "Range", tagHeader} {
		if value := req.header.Get(name); value != "" {
			header.Set(name, value)
		}
	}
	out, err := http.NewRequestWithContext(ctx, req.method, u.bucketURL+path+"?"+query.Encode(), bytes.NewReader(body))
	if err == nil {
		out.Header = header
	}
	return out, err
}

// receive reads the body of a request for an upstream.
func (r *request) receive(body io.Reader) (err error) {
	if r.body, err = io.ReadAll(io.LimitReader(body, maxPutBytes)); err != nil {
		return io.ErrUnexpectedEOF
	}
	if r.query.Has("delete") {
		r.paths, err = parseDeletion(r.bucket, bytes.NewReader(r.body))
	}
	return err
}
