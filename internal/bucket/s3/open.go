package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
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
	// SDK finds credentials. The stand-in tells clients apart by it.
	Name string
	// Profile, unless empty, is the AWS profile to use. It takes precedence over credentials and a region in the environment.
	Profile string
	// NoSharedFiles keeps a developer's ~/.aws out of a test.
	NoSharedFiles bool
}

// A location is a parsed Config.URL.
type location struct {
	endpoint string // empty for s3://
	name     string
	prefix   string // empty, or ends in a slash
	atAWS    bool
}

var awsHost = regexp.MustCompile(`(?i)\.(amazonaws\.com(\.cn)?|api\.aws)$`)

// bucketsOwnHost is how AWS prints a bucket's address. Its first part would be taken for the store, and the prefix for the bucket.
var bucketsOwnHost = regexp.MustCompile(`(?i)^(.+)\.s3([.-](dualstack\.)?[a-z0-9-]+)?\.amazonaws\.com(\.cn)?$`)

func parseLocation(text string) (location, error) {
	u, err := url.Parse(text)
	if err != nil || u.User != nil {
		// The text may hold a password, so it stays out of the message.
		return location{}, errors.New("bucket URL is malformed, or has credentials, which belong in AWS_* variables")
	}
	if named := bucketsOwnHost.FindStringSubmatch(u.Hostname()); named != nil && u.Scheme != "s3" {
		return location{}, fmt.Errorf("bucket %q: write it as s3://%s%s, and set AWS_REGION to its region", text, named[1], u.Path)
	}
	l := location{atAWS: u.Scheme == "s3" || awsHost.MatchString(u.Hostname())}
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
	settings, err := loadSettings(ctx, at, c)
	if err != nil {
		return nil, fmt.Errorf("load AWS settings: %w", err)
	}
	d := &Driver{location: at, transport: newTransport(settings)}
	d.transport.check = d.checkConnection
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
	d.direct, err = newDirect(ctx, d.client.Options(), at.name)
	if err != nil {
		return nil, fmt.Errorf("bucket %q: %w", c.URL, err)
	}
	return d, nil
}

// Address says where the bucket is, also if the environment has chosen the endpoint.
func (d *Driver) Address() string {
	return aws.ToString(d.client.Options().BaseEndpoint) + "/" + d.name + "/" + d.prefix
}

// CheckCredentials fails if there are none to sign with. It asks the store nothing.
func (d *Driver) CheckCredentials(ctx context.Context) error {
	if _, err := d.direct.credentials.Retrieve(ctx); err != nil {
		return fmt.Errorf("no credentials for the bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the machine a role (%w)", err)
	}
	return nil
}

// loadSettings takes credentials from the SDK's usual places. The last of those is the machine's role, which is worth
// nothing to another store and takes seconds to fail. So there it is tried only if the environment asks for it.
func loadSettings(ctx context.Context, at location, c Config) (aws.Config, error) {
	settings, err := config.LoadDefaultConfig(ctx, func(o *config.LoadOptions) error {
		o.SharedConfigProfile = c.Profile
		if c.NoSharedFiles {
			o.SharedConfigFiles, o.SharedCredentialsFiles = []string{}, []string{}
		}
		return nil
	})
	for _, source := range settings.ConfigSources { // The SDK lets AWS_REGION outrank even a profile that is named.
		if profile, ok := source.(config.SharedConfig); ok && c.Profile != "" {
			settings.Region = cmp.Or(profile.Region, settings.Region)
		}
	}
	asked := c.Profile != "" || os.Getenv("AWS_PROFILE") != "" || os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT") != ""
	if err != nil || at.atAWS || asked || !isMachineRole(settings.Credentials) {
		return settings, err
	}
	// These characters would end the id early in a signature.
	id := strings.NewReplacer("/", "_", ",", "_", " ", "_").Replace(cmp.Or(c.Name, "kedge"))
	settings.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: id, SecretAccessKey: PlaceholderSecret}, nil
	})
	return settings, nil
}

func isMachineRole(credentials aws.CredentialsProvider) bool {
	from, ok := credentials.(aws.CredentialProviderSource)
	return ok && slices.Equal(from.ProviderSources(), []aws.CredentialSource{aws.CredentialSourceIMDS})
}
