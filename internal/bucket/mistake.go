package bucket

import (
	"context"
	"fmt"
	"net/http"
)

// CheckCredentials fails if there are none to sign with. It asks the store nothing.
func (b *S3) CheckCredentials(ctx context.Context) error {
	if _, err := b.reader.credentials.Retrieve(ctx); err != nil {
		return fmt.Errorf("no credentials for the bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the machine a role (%w)", err)
	}
	return nil
}

// Mistake says what to do about an error that comes from a setting, and so will not pass. For any other it returns "".
func Mistake(err error) string {
	switch status, code := statusOf(err), codeOf(err); {
	case code == "NoSuchBucket" || code == "InvalidBucketName":
		return "check the name in --bucket, or make that bucket"
	case status == http.StatusMovedPermanently || code == "AuthorizationHeaderMalformed":
		return "set AWS_REGION to the bucket's region"
	case code == "RequestTimeTooSkewed":
		return "set this machine's clock"
	case code == "QuotaExceeded":
		return "" // Its status is 403, but it passes once there is room.
	case status == http.StatusForbidden || status == http.StatusUnauthorized:
		return "check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and that they allow what docs/operations.md lists"
	}
	return ""
}
