package s3

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
)

func TestWhereReadsGo(t *testing.T) {
	t.Setenv("AWS_REGION", "eu-west-1")
	for url, want := range map[string]string{
		"s3://name":                    "https://name.s3.eu-west-1.amazonaws.com/k",
		"s3://dotted.name/a/b/":        "https://s3.eu-west-1.amazonaws.com/dotted.name/a/b/k",
		"https://example.com/name":     "https://example.com/name/k",
		"http://[::1]:7400/name/below": "http://[::1]:7400/name/below/k",
	} {
		b, err := Open(t.Context(), Config{URL: url})
		if err != nil {
			t.Fatal(err)
		}
		if got := b.direct.baseURL + *b.fullKey("k"); got != want {
			t.Errorf("%s: reads go to %s, want %s", url, got, want)
		}
	}
}

func TestNamedProfileGivesItsRegion(t *testing.T) {
	file := t.TempDir() + "/config"
	const key = "aws_access_key_id = a\naws_secret_access_key = b\n"
	if err := os.WriteFile(file, []byte("[default]\nregion = ap-south-1\n"+key+"[profile far]\nregion = us-west-2\n"+key+"[profile near]\n"+key), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CONFIG_FILE", file)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_REGION", "eu-west-1")
	for profile, want := range map[string]string{"far": "us-west-2", "near": "eu-west-1", "": "eu-west-1"} {
		b, err := Open(t.Context(), Config{URL: "s3://name", Profile: profile})
		if err != nil {
			t.Fatal(err)
		}
		if got := b.client.Options().Region; got != want {
			t.Errorf("the profile %q gives the region %s, want %s", profile, got, want)
		}
	}
}

func TestEndpointsAtAWSAreNotTakenForBuckets(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com", "bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com"} {
		if at, err := parseLocation("https://" + host + "/name"); err != nil || at.name != "name" {
			t.Errorf("%s: %+v, %v", host, at, err)
		}
	}
}

func TestOpenRefusesBadURLs(t *testing.T) {
	for _, url := range []string{
		"", "name", "s3://", "http://host", "http://host/", "ftp://host/name", "http://u:p@host/name", "s3://name?x=1",
		"https://name.s3.eu-west-1.amazonaws.com/prefix", "https://na.me.s3.amazonaws.com/prefix",
	} {
		if _, err := Open(t.Context(), Config{URL: url}); err == nil {
			t.Errorf("opened %q", url)
		}
	}
}

// Nothing is sent: where the machine's role is chosen, it is not asked for its key.
func TestWhereCredentialsComeFrom(t *testing.T) {
	const role, keys = "the machine's role", "[default]\naws_access_key_id=filed\naws_secret_access_key=s\n"
	for _, name := range os.Environ() {
		if name, _, _ = strings.Cut(name, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	defer func(credentials, settings []string) {
		config.DefaultSharedCredentialsFiles, config.DefaultSharedConfigFiles = credentials, settings
	}(config.DefaultSharedCredentialsFiles, config.DefaultSharedConfigFiles)
	for _, c := range []struct{ url, file, content, want, region string }{
		{"http://store/name", "config", "", "server", defaultRegion},
		{"https://store/name", "config", "[default]\nregion=north\n", "server", "north"},
		{"http://store/name", "credentials", keys, "filed", defaultRegion},
		{"https://store/name", "config", keys + "region=north\n", "filed", "north"},
		{"https://s3.amazonaws.com.example/name", "config", "", "server", defaultRegion},
		{"https://s3.us-east-1.amazonaws.com/name", "config", "", role, defaultRegion},
		{"s3://name", "config", "", role, defaultRegion},
	} {
		dir := t.TempDir()
		config.DefaultSharedCredentialsFiles, config.DefaultSharedConfigFiles = []string{dir + "/credentials"}, []string{dir + "/config"}
		errWrite := os.WriteFile(dir+"/"+c.file, []byte(c.content), 0o600)
		d, err := Open(t.Context(), Config{URL: c.url, Name: "server"})
		if err := errors.Join(errWrite, err); err != nil {
			t.Fatal(err)
		}
		got := aws.Credentials{AccessKeyID: role}
		if !isMachineRole(d.direct.credentials) {
			got, err = d.direct.credentials.Retrieve(t.Context())
		}
		if got.AccessKeyID != c.want || d.direct.region != c.region {
			t.Errorf("%+v: got %q in %q, %v", c, got.AccessKeyID, d.direct.region, err)
		}
	}
}
