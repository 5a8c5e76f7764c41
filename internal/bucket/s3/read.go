package s3

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

const (
	// maxGetBytes bounds the memory that one Get takes.
	maxGetBytes   = 256 << 20
	maxErrorBytes = 16 << 10
	emptySHA256   = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

var errTooShort = fmt.Errorf("%w: the object is too short", bucket.ErrMismatch)

// A reader sends GETs with the SDK's endpoint, credentials and signer, but not
// through its middleware, which is built anew for each call and costs more
// than the request itself. Every Git request waits for such a GET.
type reader struct {
	baseURL     string // ends in a slash
	region      string
	credentials aws.CredentialsProvider
	signer      *v4.Signer
}

func newReader(ctx context.Context, o s3.Options, name string) (*reader, error) {
	endpoint, err := o.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &name, Region: &o.Region, Endpoint: o.BaseEndpoint, ForcePathStyle: &o.UsePathStyle,
		UseFIPS:      new(o.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: new(o.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	})
	if err != nil {
		return nil, err
	}
	return &reader{
		baseURL: strings.TrimSuffix(endpoint.URI.String(), "/") + "/",
		region:  o.Region, credentials: o.Credentials,
		// S3, unlike other services, signs a path just as it is sent.
		signer: v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
	}, nil
}

// get sends one GET, with one header unless its value is empty.
func (r *reader) get(ctx context.Context, client s3.HTTPClient, key string, known bucket.Version, span string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, r.baseURL+httpbinding.EscapePath(key, false), nil)
	if err != nil {
		return nil, retry.Final(err)
	}
	if known != bucket.Absent {
		req.Header.Set("If-None-Match", string(known))
	}
	if span != "" {
		req.Header.Set("Range", "bytes="+span)
	}
	req.Header.Set("X-Amz-Content-Sha256", emptySHA256)
	credentials, err := r.credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.signer.SignHTTP(ctx, credentials, req, emptySHA256, "s3", r.region, time.Now()); err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent {
		return resp, nil
	}
	defer resp.Body.Close()
	return nil, readFailure(resp)
}

// readFailure returns the error in resp as the SDK would. Only a missing key is
// ErrNotFound: a missing bucket must not pass for an empty one.
func readFailure(resp *http.Response) error {
	if resp.StatusCode == http.StatusNotModified {
		return retry.Final(bucket.ErrUnchanged)
	}
	var api smithy.GenericAPIError
	// A proxy may answer with anything. The status is then all there is to go on.
	_ = xml.NewDecoder(io.LimitReader(resp.Body, maxErrorBytes)).Decode(&api)
	switch api.Code {
	case "NoSuchKey":
		return retry.Final(bucket.ErrNotFound)
	case "InvalidRange":
		return retry.Final(errTooShort)
	}
	return &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: resp}, Err: &api}
}

func (d *Driver) get(ctx context.Context, a *retry.Attempt, key string, known bucket.Version, span string) (*http.Response, error) {
	pin := d.transport.pin.Load()
	client := sender{transport: d.transport, attempt: a, isCheck: pin != nil && key == pin.key}
	resp, err := d.reader.get(ctx, client, d.prefix+key, known, span)
	return resp, classify(err)
}

// Get implements [retry.Driver].
func (d *Driver) Get(ctx context.Context, a *retry.Attempt, key string, known bucket.Version, firstBytes int) (data []byte, info bucket.Info, _ bucket.Tag, _ error) {
	var span string
	if firstBytes > 0 {
		span = fmt.Sprint("0-", firstBytes-1)
	}
	resp, err := d.get(ctx, a, key, known, span)
	if err != nil {
		return nil, info, "", err
	}
	defer resp.Body.Close()
	info = bucket.Info{Key: key, Size: resp.ContentLength, Version: bucket.Version(resp.Header.Get("Etag"))}
	info.Modified, err = http.ParseTime(resp.Header.Get("Last-Modified"))
	if err != nil || info.Version == bucket.Absent {
		return nil, info, "", unproven("ETag or date")
	}
	fromStart := span != "" && strings.HasPrefix(resp.Header.Get("Content-Range"), "bytes 0-")
	if info.Size < 0 || info.Size > maxGetBytes || (resp.StatusCode != http.StatusOK && !fromStart) {
		return nil, info, "", retry.Final(fmt.Errorf("unusable reply: %+v", info))
	}
	info.Modified = notAfter(info.Modified, resp.Header)
	data = make([]byte, info.Size)
	_, err = io.ReadFull(resp.Body, data)
	return data, info, parseTag(resp.Header.Get(tagHeader)), err
}

// ReadAt implements [retry.Driver].
func (d *Driver) ReadAt(ctx context.Context, a *retry.Attempt, key string, dst []byte, offset int64) (bucket.Tag, error) {
	span := fmt.Sprintf("%d-%d", offset, offset+int64(len(dst))-1)
	resp, err := d.get(ctx, a, key, bucket.Absent, span)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if got := resp.Header.Get("Content-Range"); !strings.HasPrefix(got, "bytes "+span+"/") {
		var first, last, size int64
		if _, err := fmt.Sscanf(got, "bytes %d-%d/%d", &first, &last, &size); err == nil && size < offset+int64(len(dst)) {
			return "", retry.Final(errTooShort)
		}
		return "", retry.Final(fmt.Errorf("asked for bytes %s, got %q", span, got))
	}
	_, err = io.ReadFull(resp.Body, dst)
	return parseTag(resp.Header.Get(tagHeader)), err
}
