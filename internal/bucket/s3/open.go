package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
)

const defaultRegion = "us-east-1"

// PlaceholderSecret signs requests when there are no AWS credentials.
const PlaceholderSecret = "kedge"

// Config says where a bucket is.
type Config struct {
	// URL is s3://NAME[/PREFIX] for AWS, or http(s)://HOST[:PORT]/NAME[/PREFIX]
	// for any other store.
	URL string
	// Name is the access key id for a store other than AWS, unless the
	// environment has AWS credentials. The stand-in tells clients apart by it.
	Name string
}

// A location is a parsed Config.URL.
type location struct {
	endpoint string // empty for AWS
	name     string
	prefix   string // empty, or ends in a slash
}

func parseLocation(text string) (location, error) {
	u, err := url.Parse(text)
	if err != nil || u.User != nil {
		// The text may hold a password, so it stays out of the message.
		return location{}, errors.New("bucket URL is malformed, or has credentials, which belong in AWS_* variables")
	}
	var l location
	switch path := strings.Trim(u.Path, "/"); u.Scheme {
	case "s3":
		l.name, l.prefix = u.Host, path
	case "http", "https":
		l.endpoint = u.Scheme + "://" + u.Host
		l.name, l.prefix, _ = strings.Cut(path, "/")
	}
	if l.name == "" || u.Host == "" || u.RawQuery != "" {
		return location{}, fmt.Errorf("bucket %q: want s3://NAME[/PREFIX] or http(s)://HOST/NAME[/PREFIX]", text)
	}
	if l.prefix != "" {
		l.prefix += "/"
	}
	return l, nil
}

// Open returns the driver of a bucket. It sends the store no request: [bucket.Probe]
// finds out whether the store is there, and fit for use.
func Open(ctx context.Context, c Config) (*Driver, error) {
	at, err := parseLocation(c.URL)
	if err != nil {
		return nil, err
	}
	settings, err := loadSettings(ctx, at, c.Name)
	if err != nil {
		return nil, fmt.Errorf("load AWS settings: %w", err)
	}
	d := &Driver{location: at, transport: newTransport(settings)}
	d.transport.checked = d.newChecked()
	d.client = s3.NewFromConfig(settings, func(o *s3.Options) {
		o.HTTPClient = sender{transport: d.transport}
		o.Region = cmp.Or(o.Region, defaultRegion)
		if at.endpoint != "" {
			o.BaseEndpoint, o.UsePathStyle = &at.endpoint, true
		}
		// The SDK would repeat a swap. AWS_MAX_ATTEMPTS must not bring that back.
		o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
		// Uploads are covered by a signed hash, and downloads by links. Ceph ignores the SDK's own checksums.
		o.APIOptions = append(o.APIOptions, signEveryBody)
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		// Asking before sending a large body would cost a round trip.
		o.ContinueHeaderThresholdBytes = -1
	})
	d.reader, err = newReader(ctx, d.client.Options(), at.name)
	if err != nil {
		return nil, fmt.Errorf("bucket %q: %w", c.URL, err)
	}
	return d, nil
}

// signEveryBody has the store verify each body's SHA-256. The SDK leaves that out over HTTPS,
// but TLS may end at a gateway, far from the store's disks.
func signEveryBody(stack *middleware.Stack) error {
	hash := new(v4.ComputePayloadSHA256)
	_, err := stack.Finalize.Swap(hash.ID(), hash)
	return err
}

// Address says where the bucket is, also if the environment has chosen the endpoint.
func (d *Driver) Address() string {
	return aws.ToString(d.client.Options().BaseEndpoint) + "/" + d.name + "/" + d.prefix
}

// CheckCredentials fails if there are none to sign with. It asks the store nothing.
func (d *Driver) CheckCredentials(ctx context.Context) error {
	if _, err := d.reader.credentials.Retrieve(ctx); err != nil {
		return fmt.Errorf("no credentials for the bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the machine a role (%w)", err)
	}
	return nil
}

// credentialVariables each show that the environment has AWS credentials.
var credentialVariables = []string{
	"AWS_ACCESS_KEY_ID", "AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_WEB_IDENTITY_TOKEN_FILE",
	"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
}

// loadSettings uses the SDK's usual chain only where it can be expected to
// find credentials: its last resort, the metadata service, takes seconds to fail.
func loadSettings(ctx context.Context, at location, name string) (aws.Config, error) {
	useChain := at.endpoint == ""
	for _, variable := range credentialVariables {
		useChain = useChain || os.Getenv(variable) != ""
	}
	if useChain {
		return config.LoadDefaultConfig(ctx)
	}
	// These characters would end the id early in a signature.
	id := strings.NewReplacer("/", "_", ",", "_", " ", "_").Replace(cmp.Or(name, "kedge"))
	return aws.Config{
		Region: os.Getenv("AWS_REGION"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: id, SecretAccessKey: PlaceholderSecret}, nil
		}),
	}, nil
}
