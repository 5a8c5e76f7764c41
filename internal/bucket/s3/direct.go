package s3

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"net/url"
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

// A direct sends the requests of every push and fetch with the SDK's endpoint, credentials and signer, but not
// through its middleware, which is built anew for each call and costs more than the request itself.
type direct struct {
	// baseURL is bucketURL and a slash.
	bucketURL, baseURL string
	region             string
	credentials        aws.CredentialsProvider
	signer             *v4.Signer
}

func newDirect(ctx context.Context, o s3.Options, name string) (*direct, error) {
	endpoint, err := o.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &name, Region: &o.Region, Endpoint: o.BaseEndpoint, ForcePathStyle: &o.UsePathStyle,
		UseFIPS:      new(o.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: new(o.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	})
	if err != nil {
		return nil, err
	}
	bucketURL := strings.TrimSuffix(endpoint.URI.String(), "/")
	return &direct{
		bucketURL: bucketURL, baseURL: bucketURL + "/",
		region: o.Region, credentials: o.Credentials,
		// S3, unlike other services, signs a path just as it is sent.
		signer: v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
	}, nil
}

// get sends one GET. Known and span may be empty.
func (r *direct) get(ctx context.Context, client s3.HTTPClient, key string, known bucket.Version, span string) (*http.Response, error) {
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
	return r.send(client, req, emptySHA256)
}

// put sends one PUT with a tag and a condition, either of which may be empty. The store verifies the body, since its hash is signed.
func (r *direct) put(ctx context.Context, client s3.HTTPClient, key string, body *io.SectionReader, tag bucket.Tag, condition http.Header) (bucket.Version, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, r.baseURL+httpbinding.EscapePath(key, false), nil)
	if err != nil {
		return bucket.Absent, retry.Final(err)
	}
	hash := sha256.New()
	if req.ContentLength = body.Size(); req.ContentLength > 0 {
		buffer := make([]byte, min(body.Size(), writeBufferBytes))
		if _, err := io.CopyBuffer(hash, io.NewSectionReader(body, 0, body.Size()), buffer); err != nil {
			return bucket.Absent, err
		}
		req.Body = io.NopCloser(io.NewSectionReader(body, 0, body.Size()))
	}
	req.Header.Set("Content-Type", "application/octet-stream")
	if tag != "" {
		req.Header.Set(tagHeader, string(tag))
	}
	maps.Copy(req.Header, condition)
	resp, err := r.send(client, req, hex.EncodeToString(hash.Sum(nil)))
	if err != nil {
		return bucket.Absent, err
	}
	defer resp.Body.Close()
	return versionOf(new(resp.Header.Get("Etag")))
}

// A listing is the answer to ListObjectsV2.
type listing struct {
	IsTruncated           *bool
	NextContinuationToken *string
	Contents              []struct {
		Key, ETag    string
		Size         int64
		LastModified time.Time
	}
}

func (r *direct) list(ctx context.Context, client s3.HTTPClient, query url.Values) (page listing, _ http.Header, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, r.bucketURL+"?list-type=2&"+query.Encode(), nil)
	if err != nil {
		return page, nil, retry.Final(err)
	}
	resp, err := r.send(client, req, emptySHA256)
	if err != nil {
		return page, nil, err
	}
	defer resp.Body.Close()
	// A connection is used again only if its answer was read to the end.
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxResultBytes))
	if err == nil {
		err = xml.Unmarshal(body, &page)
	}
	return page, resp.Header, err
}

func (r *direct) send(client s3.HTTPClient, req *http.Request, bodySHA256 string) (*http.Response, error) {
	ctx := req.Context()
	req.Header.Set("X-Amz-Content-Sha256", bodySHA256)
	credentials, err := r.credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.signer.SignHTTP(ctx, credentials, req, bodySHA256, "s3", r.region, time.Now()); err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp, nil
	}
	defer resp.Body.Close()
	err = failureOf(resp, req.Method == http.MethodGet && req.URL.RawQuery == "")
	if cache, ok := r.credentials.(*aws.CredentialsCache); ok && isStaleToken(codeOf(err)) {
		// InvalidateCredentials does nothing to those of a credential_process.
		if cached, _ := cache.Retrieve(ctx); cached.SessionToken == credentials.SessionToken {
			cache.Invalidate()
		}
	}
	return nil, err
}

// failureOf returns the error in resp as the SDK would. Only a read of a missing key is
// ErrNotFound: a missing bucket must not pass for an empty one.
func failureOf(resp *http.Response, readsObject bool) error {
	if readsObject && resp.StatusCode == http.StatusNotModified {
		return retry.Final(bucket.ErrUnchanged)
	}
	var api smithy.GenericAPIError
	// A proxy may answer with anything. The status is then all there is to go on.
	// It is read to the end, or the connection would not be used again.
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
	_ = xml.Unmarshal(body, &api)
	switch {
	case !readsObject:
	case api.Code == "NoSuchKey":
		return retry.Final(bucket.ErrNotFound)
	case api.Code == "InvalidRange":
		return retry.Final(errTooShort)
	}
	return &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: resp}, Err: &api}
}
