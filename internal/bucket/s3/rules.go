package s3

import (
	"cmp"
	"context"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// Rules implements [retry.Driver].
func (d *Driver) Rules(ctx context.Context, a *retry.Attempt) (rules bucket.Rules, _ error) {
	switch out, err := d.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &d.name}, d.watchedBy(a)); {
	case err == nil:
		rules.Versioning = string(out.Status)
	case isTransient(err) || isDeferral(codeOf(err)):
		return rules, classify(err)
	case codeOf(err) != "VersioningNotConfigured":
		rules.VersioningHidden = cmp.Or(codeOf(err), http.StatusText(statusOf(err)))
	}
	switch out, err := d.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &d.name}, d.watchedBy(a)); {
	case err == nil:
		for _, rule := range out.Rules {
			if d.isUnder(rule) {
				rules.Lifecycle = append(rules.Lifecycle, describeRule(rule))
			}
		}
	case isTransient(err) || isDeferral(codeOf(err)):
		return rules, classify(err)
	case codeOf(err) != "NoSuchLifecycleConfiguration":
		rules.LifecycleHidden = cmp.Or(codeOf(err), http.StatusText(statusOf(err)))
	}
	return rules, nil
}

// isUnder reports whether a rule can apply to a key under the bucket's prefix. No object of Kedge's has a tag.
func (d *Driver) isUnder(rule types.LifecycleRule) bool {
	prefix, needsTag := aws.ToString(rule.Prefix), false //nolint:staticcheck // Old rules still have it.
	if f := rule.Filter; f != nil && f.And != nil {
		prefix, needsTag = aws.ToString(f.And.Prefix), len(f.And.Tags) > 0
	} else if f != nil {
		prefix, needsTag = cmp.Or(aws.ToString(f.Prefix), prefix), f.Tag != nil
	}
	return rule.Status != types.ExpirationStatusDisabled && bucket.CanMatch(prefix, d.prefix) && !needsTag
}

func describeRule(rule types.LifecycleRule) bucket.LifecycleRule {
	described := bucket.LifecycleRule{ID: aws.ToString(rule.ID)}
	if e := rule.Expiration; e != nil { // With neither of these, it is only about the markers of deleted versions.
		described.Expires = e.Date != nil || aws.ToInt32(e.Days) > 0
	}
	for _, t := range rule.Transitions {
		described.Classes = append(described.Classes, string(t.StorageClass))
	}
	if abort := rule.AbortIncompleteMultipartUpload; abort != nil {
		described.Aborts = true
		described.AbortDays = int(aws.ToInt32(abort.DaysAfterInitiation))
	}
	return described
}
