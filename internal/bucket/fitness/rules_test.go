package fitness_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/fitness"
)

// behindGateway opens the prefix git/ of a stand-in. The gateway passes on each request that intercept has not answered.
func behindGateway(t *testing.T, intercept func(http.ResponseWriter, *http.Request) (answered bool)) bucket.Bucket {
	at, _ := buckettest.StartStandin(t)
	store, err := url.Parse(at)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: store.Scheme, Host: store.Host})
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answered := intercept(w, r); !answered {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(gateway.Close)
	return buckettest.Open(t, gateway.URL+"/kedge/git", "a")
}

func TestProbeRefusesTheLifecycleRulesThatLoseData(t *testing.T) {
	t.Parallel()
	const (
		on     = "<Status>Enabled</Status>"
		expire = "<Expiration><Days>3650</Days></Expiration>"
		abort  = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>%d</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
		move   = "<Transition><Days>30</Days><StorageClass>%s</StorageClass></Transition>"
		tag    = "<Tag><Key>k</Key><Value>v</Value></Tag>"
	)
	for rule, loses := range map[string]bool{
		on + expire: true,
		on + "<Expiration><Date>2090-01-01T00:00:00Z</Date></Expiration>":                                           true,
		on + expire + "<Prefix>gi</Prefix>":                                                                         true,
		on + expire + "<Filter><Prefix>git/data/</Prefix></Filter>":                                                 true,
		on + expire + "<Filter><And><Prefix>git/</Prefix><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>": true,
		on + fmt.Sprintf(move, "GLACIER"):                                                                           true,
		on + fmt.Sprintf(move, "DEEP_ARCHIVE"):                                                                      true,
		on + fmt.Sprintf(move, "CLOUDTIER"):                                                                         true,
		on + fmt.Sprintf(move, "STANDARD_IA") + fmt.Sprintf(move, "cold"):                                           true,
		on + fmt.Sprintf(move, "GLACIER_IR"):                                                                        false,
		on + fmt.Sprintf(abort, 6):                                                                                  true,
		on + fmt.Sprintf(abort, 7):                                                                                  false,
		on + fmt.Sprintf(move, "STANDARD_IA"):                                                                       false,
		on + expire + "<Prefix>git/logs/</Prefix>":                                                                  false,
		on + expire + "<Prefix>logs/</Prefix>":                                                                      false,
		on + expire + "<Filter><Prefix>git2/</Prefix></Filter>":                                                     false,
		on + expire + "<Filter>" + tag + "</Filter>":                                                                false,
		on + expire + "<Filter><And><Prefix>git/</Prefix>" + tag + "</And></Filter>":                                false,
		"<Status>Disabled</Status>" + expire:                                                                        false,
		on + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>":                 false,
		on + "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>":        false,
	} {
		b := behindGateway(t, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("lifecycle") {
				fmt.Fprintf(w, "<LifecycleConfiguration><Rule><ID>tidy</ID>%s</Rule></LifecycleConfiguration>", rule)
			}
			return r.URL.Query().Has("lifecycle")
		})
		err := bucket.Probe(t.Context(), b)
		if isRefused := errors.Is(err, bucket.ErrUnsafe) && strings.Contains(err.Error(), `"tidy"`); isRefused != loses || (!loses && err != nil) {
			t.Errorf("%s: got %v; want it refused by name: %t", rule, err, loses)
		}
	}
}

func TestVersioningAndHiddenRulesAreWarnedOf(t *testing.T) {
	t.Parallel()
	b := behindGateway(t, func(w http.ResponseWriter, r *http.Request) bool {
		switch query := r.URL.Query(); {
		case query.Has("versioning"):
			fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		case query.Has("lifecycle"):
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		default:
			return false
		}
		return true
	})
	rules, err := bucket.ReadRules(t.Context(), b)
	if err := errors.Join(err, bucket.Probe(t.Context(), b)); err != nil {
		t.Fatal(err)
	}
	for i, want := range []string{"purged secrets", "s3:GetLifecycleConfiguration"} {
		if remark := rules.Remarks()[i]; !remark.Warns || !strings.Contains(remark.Text, want) {
			t.Errorf("got %+v; want a warning that has %q", remark, want)
		}
	}
}

func TestStoreThatIgnoresTheConditionsOfFilesFailsOnlyThatCheck(t *testing.T) {
	t.Parallel()
	for _, header := range []string{"If-None-Match", "If-Match"} {
		b := behindGateway(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("X-Amz-Meta-Write") != "" {
				r.Header.Del(header)
			}
			return false
		})
		var failed []string
		for _, r := range fitness.Check(t.Context(), b) {
			if r.Err != nil {
				failed = append(failed, r.Err.Error())
			}
		}
		if len(failed) != 1 || !strings.Contains(failed[0], header) {
			t.Errorf("the failures are %q, want only that of %s", failed, header)
		}
	}
}
