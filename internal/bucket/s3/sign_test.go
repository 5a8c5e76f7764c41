package s3

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

func newSDKSigner() *v4.Signer {
	return v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
}

func TestSignatureIsTheSDKs(t *testing.T) {
	r := &direct{signer: signer{region: "eu-west-1"}}
	for _, r.bucketURL = range []string{"https://b.s3.example.com", "https://example.com:443/b", "http://example.com:80/b", "http://example.com:443/b", "http://[::1]:9000/b"} {
		for _, token := range []string{"", "to/ken+="} {
			given := aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret" + token, SessionToken: token}
			r.baseURL = r.bucketURL + "/"
			r.credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return given, nil })
			compared := 0
			compare := smithyhttp.ClientDoFunc(func(got *http.Request) (*http.Response, error) {
				compared++
				want := got.Clone(t.Context())
				want.Host = want.URL.Host
				now, err := time.Parse("20060102T150405Z", got.Header.Get("X-Amz-Date"))
				err = errors.Join(err, newSDKSigner().SignHTTP(t.Context(), given, want, got.Header.Get("X-Amz-Content-Sha256"), "s3", "eu-west-1", now))
				if err != nil || got.Header.Get("Authorization") != want.Header.Get("Authorization") || got.Host != want.Host || *got.URL != *want.URL {
					t.Errorf("got %s %v, want %s %v (%v)", got.URL, got.Header, want.URL, want.Header, err)
				}
				return nil, errNoReply
			})
			const key = "a b/ü+%2F?#~*//../c"
			_, _ = r.get(t.Context(), compare, key, "", "")
			_, _ = r.get(t.Context(), compare, key, `"known"`, "0-9")
			for size, header := range []string{"If-Match", "If-None-Match", tagHeader} {
				_, _ = r.put(t.Context(), compare, key, io.NewSectionReader(strings.NewReader("body"), 0, int64(size)), header, `"value"`)
			}
			_, _, _ = r.list(t.Context(), compare, url.Values{"prefix": {""}, "start-after": {key}, "continuation-token": {"a+b/="}})
			if compared != 6 {
				t.Errorf("%d requests were sent, want 6", compared)
			}
		}
	}
}

func TestSigningKeyChangesWithTheDay(t *testing.T) {
	var s signer
	if string(s.keyFor("secret", "20270101").key) == string(s.keyFor("secret", "20270102").key) {
		t.Error("yesterday's key is used")
	}
}

func BenchmarkSign(b *testing.B) {
	c, own, sdk := aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}, signer{region: defaultRegion}, newSDKSigner()
	for name, sign := range map[string]func(*http.Request){
		"own": func(req *http.Request) { own.sign(req, c, emptySHA256, time.Now()) },
		"sdk": func(req *http.Request) {
			_ = sdk.SignHTTP(b.Context(), c, req, emptySHA256, "s3", defaultRegion, time.Now())
		},
	} {
		b.Run(name, func(b *testing.B) {
			req, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, "https://example.com/b/index/acme/web", nil)
			req.Header.Set("X-Amz-Content-Sha256", emptySHA256)
			b.ReportAllocs()
			for b.Loop() {
				sign(req)
			}
		})
	}
}
