package s3

import (
	"context"
	"io"
	"net/http"
	"strings"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// signEveryBody has the store verify each body's SHA-256. The SDK leaves that out over HTTPS,
// but TLS may end at a gateway, far from the store's disks.
func signEveryBody(stack *middleware.Stack) error {
	hash := new(v4.ComputePayloadSHA256)
	_, err := stack.Finalize.Swap(hash.ID(), hash)
	return err
}

// RefusesDamage makes a write whose body changes after it was signed, and reports whether the store noticed.
func (d *Driver) RefusesDamage(ctx context.Context, key string) (bool, error) {
	damaging := smithyhttp.ClientDoFunc(func(req *http.Request) (*http.Response, error) {
		req.Body = io.NopCloser(strings.NewReader("broken"))
		return sender{transport: d.transport}.Do(req)
	})
	in := &s3.PutObjectInput{Bucket: &d.name, Key: d.fullKey(key), Body: strings.NewReader("intact")}
	_, err := d.client.PutObject(ctx, in, func(o *s3.Options) { o.HTTPClient = damaging })
	if isDamaged(err) {
		return true, nil
	}
	return false, err
}
