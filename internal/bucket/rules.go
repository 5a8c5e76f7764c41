package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// If an upload is aborted as it completes, Ceph confirms both, and keeps an object whose parts are gone. So Kedge aborts only
// an upload whose key no log can name, and leaves the rest to a lifecycle rule. No writer relies on an upload that has lasted
// MaxUploadTime, and such a rule must wait for minAbortDays.
const (
	MaxUploadTime = 3 * 24 * time.Hour
	minAbortDays  = 7
)

// ErrUnsafeRule refuses a change, since [Rules.Check] has failed while a server runs.
var ErrUnsafeRule = fmt.Errorf("%w for writes, since a lifecycle rule would lose them", ErrUnavailable)

// Rules is what a store does to a bucket's objects by itself.
type Rules struct {
	// Versioning is "Enabled", "Suspended" or empty.
	Versioning string
	// Lifecycle has the enabled rules that can apply to Kedge's keys.
	Lifecycle []LifecycleRule
	// VersioningHidden and LifecycleHidden, unless empty, are the codes with which the store refused to tell.
	VersioningHidden, LifecycleHidden string
}

// A LifecycleRule is what one rule does to current objects, and to unfinished uploads.
type LifecycleRule struct {
	ID      string
	Expires bool
	// Classes is the storage classes to which it moves objects.
	Classes []string
	// AbortDays is the age at which it aborts an upload, if Aborts.
	Aborts    bool
	AbortDays int
}

// A Ruled store can have rules.
type Ruled interface {
	Rules(ctx context.Context) (Rules, error)
}

// ReadRules returns none for a folder.
func ReadRules(ctx context.Context, b Bucket) (Rules, error) {
	if store, ok := As[Ruled](b); ok {
		return store.Rules(ctx)
	}
	return Rules{}, nil
}

// folders has the start of every key that Kedge writes. The bucket may hold other things beside them, with rules of their own.
var folders = []string{
	"announce/", "audit/", "cluster/", "copy/", "data/", "erased/", "expiring/", "fingerprints/", "forks/", "format/", "holds/",
	"hooks/", "index/", "keys/", "limits/", "maintain/", "members/", "names/", "purged/", "revoked/", "trail/",
}

// CanMatch reports whether a rule's prefix can match a key of a cluster whose own prefix is given.
func CanMatch(rulePrefix, clusterPrefix string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		return strings.HasPrefix(clusterPrefix+folder, rulePrefix) || strings.HasPrefix(rulePrefix, clusterPrefix+folder)
	})
}

// readableClasses are those in which an object is known to stay, and to be readable at once. Of any other, the name says
// nothing: Ceph's operators name their own, and a move to a cloud tier deletes the object.
var readableClasses = []string{
	"STANDARD", "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR", "NEARLINE", "COLDLINE",
}

// Check returns an [ErrUnsafe] for each rule that would lose data.
func (r Rules) Check() error {
	var faults []error
	for _, rule := range r.Lifecycle {
		refuse := func(harm, remedy string) {
			faults = append(faults, fmt.Errorf("%w: its lifecycle rule %q %s; %s", ErrUnsafe, rule.ID, harm, remedy))
		}
		const narrow = "remove the rule, or give it a prefix that is not Kedge's"
		unreadable := slices.IndexFunc(rule.Classes, func(class string) bool { return !slices.Contains(readableClasses, class) })
		switch {
		case rule.Expires:
			refuse("deletes old objects, which hold today's history", narrow)
		case unreadable >= 0:
			refuse(fmt.Sprintf("archives old objects, which hold today's history, in the class %q, where they may not be readable", rule.Classes[unreadable]), narrow)
		case rule.Aborts && rule.AbortDays < minAbortDays:
			refuse(fmt.Sprintf("aborts uploads after %d days, which can destroy one as it completes", rule.AbortDays),
				fmt.Sprintf("set DaysAfterInitiation to %d or more", minAbortDays))
		}
	}
	return errors.Join(faults...)
}

// A Remark tells an operator about the rules.
type Remark struct {
	Text string
	// Warns says that something may need to be done.
	Warns bool
}

// Remarks returns one about versioning, and one about lifecycle rules.
func (r Rules) Remarks() []Remark {
	versioning := Remark{Text: "Versioning is off."}
	if r.VersioningHidden != "" {
		versioning = Remark{fmt.Sprintf("The store does not say whether versioning is on (%s). Allow s3:GetBucketVersioning, or see for yourself that it is off.", r.VersioningHidden), true}
	} else if r.Versioning != "" {
		versioning = Remark{fmt.Sprintf("Versioning is %s, so the store may keep what Kedge deletes, purged secrets included. Suspend it, and expire noncurrent versions.", r.Versioning), true}
	}
	lifecycle := Remark{Text: fmt.Sprintf("Lifecycle rules for these keys: %d.", len(r.Lifecycle))}
	if r.LifecycleHidden != "" {
		lifecycle = Remark{fmt.Sprintf("The store does not show its lifecycle rules (%s). Allow s3:GetLifecycleConfiguration, or see for yourself "+
			"that none expires or archives objects, or aborts uploads of under %d days.", r.LifecycleHidden, minAbortDays), true}
	} else if !slices.ContainsFunc(r.Lifecycle, func(rule LifecycleRule) bool { return rule.Aborts }) {
		lifecycle.Text += fmt.Sprintf(" None aborts unfinished uploads, so a killed server's parts may stay. Add one for uploads of %d days.", minAbortDays)
	}
	return []Remark{versioning, lifecycle}
}
