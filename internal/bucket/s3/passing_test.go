package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdkretry "github.com/aws/aws-sdk-go-v2/aws/retry"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

func refuse(w http.ResponseWriter, code string) {
	w.WriteHeader(http.StatusBadRequest)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestAllThatTheSDKRetriesOnlyDelaysACall(t *testing.T) {
	codes := []string{"ExpiredToken", "InvalidToken", "KMS.ThrottlingException", "IncompleteBody", "TemporaryRedirect"}
	for code := range sdkretry.DefaultThrottleErrorCodes {
		codes = append(codes, code)
	}
	for name, call := range map[string]func(context.Context, bucket.Bucket) error{
		"get": calls["get"],
		"put": func(ctx context.Context, b bucket.Bucket) error {
			return second(bucket.Write(ctx, b, "k", []byte("x")))
		},
		"swap":   func(ctx context.Context, b bucket.Bucket) error { return second(b.Swap(ctx, "k", bucket.Absent, nil)) },
		"list":   func(ctx context.Context, b bucket.Bucket) error { return second(b.List(ctx, "", "", 1)) },
		"delete": func(ctx context.Context, b bucket.Bucket) error { return b.Delete(ctx, "k", "l") },
	} {
		for _, code := range codes {
			synctest.Test(t, func(t *testing.T) {
				var refused atomic.Int64
				until := time.Now().Add(3 * time.Second)
				b := piped(t, func(w http.ResponseWriter, r *http.Request) {
					io.Copy(io.Discard, r.Body)
					if time.Now().Before(until) {
						refused.Add(1)
						refuse(w, code)
						return
					}
					answerTruly(w, r)
				})
				if err := call(t.Context(), b); err != nil || refused.Load() > 12 {
					t.Errorf("%s meets %s for 3 s: %v, after %d refusals; want it to pause, and then succeed", name, code, err, refused.Load())
				}
			})
		}
	}
}

func TestCredentialsThatTheStoreCallsExpiredAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := pipedDriver(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("X-Amz-Security-Token") == "1" {
				refuse(w, "ExpiredToken")
				return
			}
			answerTruly(w, r)
		})
		var issued atomic.Int64
		d.direct.credentials = aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			n := fmt.Sprint(issued.Add(1))
			return aws.Credentials{AccessKeyID: n, SecretAccessKey: "s", SessionToken: n, CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
		}))
		if err := calls["get"](t.Context(), retry.Wrap(d)); err != nil {
			t.Error(err)
		}
	})
}

func TestUploadWhosePartWasReplacedBeginsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		b := piped(t, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if kindOf(r) == "POST uploads" {
				begun.Add(1)
			}
			if kindOf(r) == "POST uploadId" && begun.Load() == 1 {
				refuse(w, "InvalidPart")
				return
			}
			answerTruly(w, r)
		})
		large := make([]byte, bucket.PartBytes+1)
		if err := b.Put(t.Context(), "k", bytes.NewReader(large), int64(len(large))); err != nil || begun.Load() != 2 {
			t.Errorf("got %v after %d uploads; want the second to succeed", err, begun.Load())
		}
	})
}
