package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// signedHeaders is all that a [direct] request can have, in the order of a signature.
var signedHeaders = [...]struct{ name, lower string }{
	{"Content-Length", "content-length"},
	{"Content-Type", "content-type"},
	{"Host", "host"},
	{"If-Match", "if-match"},
	{"If-None-Match", "if-none-match"},
	{"Range", "range"},
	{"X-Amz-Content-Sha256", "x-amz-content-sha256"},
	{"X-Amz-Date", "x-amz-date"},
	{tagHeader, strings.ToLower(tagHeader)},
	{"X-Amz-Security-Token", "x-amz-security-token"},
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// A signer gives a [direct] request the signature of version 4 that the SDK's would, at a fraction of the cost.
type signer struct {
	region string
	last   atomic.Pointer[signingKey]
}

// A signingKey is derived from a secret, for one day.
type signingKey struct {
	secret, day, scope string
	key                []byte
}

func (s *signer) keyFor(secret, day string) *signingKey {
	k := s.last.Load()
	if k == nil || k.secret != secret || k.day != day {
		parts := []string{day, s.region, "s3", "aws4_request"}
		k = &signingKey{secret, day, strings.Join(parts, "/"), []byte("AWS4" + secret)}
		for _, part := range parts {
			k.key = mac(k.key, []byte(part))
		}
		s.last.Store(k)
	}
	return k
}

func mac(key, text []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(text)
	return h.Sum(nil)
}

// canonicalQuery spells a query as a signature needs it.
func canonicalQuery(query url.Values) string { return strings.ReplaceAll(query.Encode(), "+", "%20") }

// sign signs the path and the query just as they are sent.
func (s *signer) sign(req *http.Request, c aws.Credentials, bodySHA256 string, now time.Time) {
	stamp := now.UTC().Format("20060102T150405Z")
	req.Host = strings.TrimSuffix(req.URL.Host, ":"+defaultPorts[req.URL.Scheme])
	req.Header["X-Amz-Content-Sha256"] = []string{bodySHA256}
	req.Header["X-Amz-Date"] = []string{stamp}
	if c.SessionToken != "" {
		req.Header["X-Amz-Security-Token"] = []string{c.SessionToken}
	}
	path, query, _ := strings.Cut(req.URL.RequestURI(), "?")
	text := appendAll(make([]byte, 0, 1024), req.Method, "\n", path, "\n", query, "\n")
	names := make([]byte, 0, 256)
	for _, h := range signedHeaders {
		var value string
		switch values := req.Header[h.name]; {
		case h.name == "Host":
			value = req.Host
		case h.name == "Content-Length" && req.ContentLength > 0:
			value = strconv.FormatInt(req.ContentLength, 10)
		case len(values) > 0:
			value = strings.TrimSpace(values[0])
		default:
			continue
		}
		text = appendAll(text, h.lower, ":", value, "\n")
		names = appendAll(names, ";", h.lower)
	}
	signed := string(names[1:])
	sum := sha256.Sum256(appendAll(text, "\n", signed, "\n", bodySHA256))
	k := s.keyFor(c.SecretAccessKey, stamp[:len("20060102")])
	toSign := appendAll(make([]byte, 0, 192), "AWS4-HMAC-SHA256\n", stamp, "\n", k.scope, "\n")
	text = appendAll(text[:0], "AWS4-HMAC-SHA256 Credential=", c.AccessKeyID, "/", k.scope, ", SignedHeaders=", signed, ", Signature=")
	req.Header["Authorization"] = []string{string(hex.AppendEncode(text, mac(k.key, hex.AppendEncode(toSign, sum[:]))))}
}

func appendAll(dst []byte, parts ...string) []byte {
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}
