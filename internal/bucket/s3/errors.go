package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	sdkretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// classify says what the store's error means, in terms that the callers know.
func classify(err error) error {
	if err == nil {
		return nil
	}
	switch status, code := statusOf(err), codeOf(err); {
	case code == "QuotaExceeded" || status == http.StatusInsufficientStorage:
		err = fmt.Errorf("%w: %w", bucket.ErrNoWrites, err)
	case code == "NoSuchUpload", code == "InvalidPart": // Under KMS, a late copy of a part has replaced it with another ETag.
		return retry.Final(fmt.Errorf("%w: %w", retry.ErrUploadGone, err))
	case status == http.StatusGatewayTimeout:
		err = fmt.Errorf("%w: %w", retry.ErrGatewayTimeout, err)
	}
	if advice := adviceFor(err); advice != "" {
		err = bucket.SettingError{Err: err, Advice: advice}
	}
	switch {
	case isDeferral(codeOf(err)) || statusOf(err) == http.StatusTooManyRequests:
		return fmt.Errorf("%w: %w", retry.ErrNotNow, err)
	case !isTransient(err):
		return retry.Final(err)
	}
	return err
}

// adviceFor says what to do about an error that comes from a setting, and so will not pass. For any other it returns "".
func adviceFor(err error) string {
	switch status, code := statusOf(err), codeOf(err); {
	case code == "NoSuchBucket" || code == "InvalidBucketName":
		return "check the name in --bucket, or make that bucket"
	case status == http.StatusMovedPermanently || code == "AuthorizationHeaderMalformed" || code == "IllegalLocationConstraintException":
		return "set AWS_REGION to the bucket's region"
	case code == "InvalidRequest" && strings.Contains(err.Error(), "Object Lock"):
		return "use a bucket without a default retention of Object Lock, since Kedge must delete and replace what it writes"
	case code == "RequestTimeTooSkewed":
		return "set this machine's clock"
	case code == "QuotaExceeded":
		return "" // Its status is 403, but it passes once there is room.
	case status == http.StatusForbidden || status == http.StatusUnauthorized:
		return "check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and that they allow what docs/deploying.md lists"
	}
	return ""
}

// isDeferral reports whether a code says that the store did not take the request, and soon will.
func isDeferral(code string) bool {
	_, throttled := sdkretry.DefaultThrottleErrorCodes[code]
	// S3 redirects while a new bucket's name spreads.
	passes := code == "KMS.ThrottlingException" || code == "IncompleteBody" || code == "TemporaryRedirect"
	return throttled || passes || strings.HasPrefix(code, "SlowDown") || isStaleToken(code)
}

// isStaleToken reports whether a code refuses temporary credentials, which the store's clock may end before this machine's does.
func isStaleToken(code string) bool {
	return code == "ExpiredToken" || code == "InvalidToken" || code == "TokenRefreshRequired"
}

// isTransient reports whether err could be gone on the next attempt. That is so of
// all but a refusal: even a 200 can end in an error, or be cut short.
func isTransient(err error) bool {
	switch status := statusOf(err); status {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	default:
		_, sdkRetries := sdkretry.DefaultRetryableErrorCodes[codeOf(err)]
		return status < 300 || status >= 500 || sdkRetries || isDamaged(err)
	}
}

// isTransientCode is isTransient for one key of a batch, whose failure has no status.
func isTransientCode(code string) bool {
	switch code {
	case "", "InternalError", "UnknownError", "ServiceUnavailable", "RequestTimeout", "OperationAborted":
		return true
	}
	return isDeferral(code)
}

// isDamaged reports whether the store has refused a body that did not match its checksum.
func isDamaged(err error) bool {
	code := codeOf(err)
	return code == "XAmzContentSHA256Mismatch" || code == "BadDigest"
}

// statusOf returns the HTTP status behind err, or 0 if there was no answer.
func statusOf(err error) int {
	var answer interface{ HTTPStatusCode() int }
	if !errors.As(err, &answer) {
		return 0
	}
	return answer.HTTPStatusCode()
}

// codeOf returns S3's name for err, if it has one.
func codeOf(err error) string {
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		return api.ErrorCode()
	}
	return ""
}
