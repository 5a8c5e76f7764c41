package smarthttp

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/land"
)

// landingOptions is what a push's options say about landing. One that is meant for Kedge is obeyed or refused,
// however it is spelled, since to ignore it would change a branch against its sender's wish. The rest are the user's own.
type landingOptions struct {
	strategy        land.Strategy
	message         string
	old             *git.ID
	dryRun, literal bool
	waits           bool
	again           wal.Position
	// unclear says what is wrong with the first option that seems to be one of those, and cannot be obeyed.
	unclear error
}

const dryRunOption, waitOption = "dry-run", land.WaitOption

var landingOptionNames = []string{"strategy", "message", "old", dryRunOption, waitOption, land.AgainOption, land.LiteralOption}

func readLandingOptions(options []string) (o landingOptions) {
	given := map[string]string{}
	for _, option := range options {
		if err := o.read(option, given); err != nil && o.unclear == nil {
			o.unclear = fmt.Errorf("the option %.80q: %w", option, err)
		}
	}
	return o
}

func (o *landingOptions) read(option string, given map[string]string) error {
	spelled, value, hasValue := strings.Cut(option, "=")
	key := foldName(spelled)
	for _, name := range landingOptionNames {
		if key != foldName(name) {
			continue
		}
		if earlier, repeated := given[name]; repeated && earlier != value {
			return errors.New("it is given twice, with different values")
		}
		given[name] = value
		return o.set(name, value, hasValue)
	}
	return checkUsersOwn(spelled)
}

func (o *landingOptions) set(name, value string, hasValue bool) (err error) {
	switch {
	case name == dryRunOption:
		o.dryRun, err = parseSwitch(value, hasValue)
	case name == waitOption:
		o.waits, err = parseSwitch(value, hasValue)
	case name == land.LiteralOption:
		o.literal, err = parseSwitch(value, hasValue)
	case name == "message" && hasValue:
		o.message = value
	case value == "":
		err = errors.New("it needs a value")
	case name == land.AgainOption:
		position, errParse := strconv.ParseUint(value, 10, 63)
		if o.again = wal.Position(position); errParse != nil || position == 0 {
			err = errors.New("its value must be the position at which the last landing began to wait")
		}
	case name == "strategy":
		o.strategy, err = land.ParseStrategy(value)
	default:
		var id git.ID
		id, err = git.ParseID(value)
		if err == nil {
			o.old = &id
		}
	}
	return err
}

// reviewOptionNames is those with which Gerrit and Gitea open a review at refs/for/BRANCH, folded.
var reviewOptionNames = strings.Fields(`
	topic r reviewer cc t hashtag l label m wip ready draft private removeprivate edit submit merged base
	notify notifyto notifycc notifybcc publishcomments nopublishcomments np ignoreautomaticattentionsetrules ias ignoreattentionset
	createcodtoken customkeyedvalue title description forcepush`)

// findReviewOption returns an option whose sender expects a review, and not a merge. Gerrit also takes them after a % in the ref.
func findReviewOption(ref string, options []string) (string, bool) {
	_, inRef, _ := strings.Cut(ref, "%")
	for _, option := range slices.Concat(strings.Split(inRef, ","), options) {
		if name, _, _ := strings.Cut(option, "="); slices.Contains(reviewOptionNames, foldName(name)) {
			return option, true
		}
	}
	return "", false
}

// parseSwitch reads a boolean as Git does. One that it cannot read counts as set.
func parseSwitch(value string, hasValue bool) (bool, error) {
	switch strings.ToLower(value) {
	case "true", "yes", "on", "1":
		return true, nil
	case "false", "no", "off", "0":
		return false, nil
	}
	if hasValue {
		return true, errors.New("its value must be true or false")
	}
	return true, nil
}

// checkUsersOwn refuses a name that is more likely a slip for one of Kedge's than the user's own.
func checkUsersOwn(spelled string) error {
	key := foldName(spelled)
	switch key {
	case "rebase", "squash", "fastforward", "ffonly", "noff":
		return errors.New("choose a strategy with strategy=merge, rebase, squash or fast-forward")
	case "waitforchecks":
		return errors.New("to land once the checks have passed, write " + waitOption)
	}
	word, _, _ := strings.Cut(strings.ReplaceAll(spelled, ":", " "), " ")
	for _, name := range landingOptionNames {
		// Many words are one slip from "old" or "wait".
		if foldName(word) == foldName(name) || (len(name) > len(waitOption) && isOneSlipFrom(key, foldName(name))) {
			return fmt.Errorf("if you mean Kedge's option, write %s=VALUE; if not, give yours another name", name)
		}
	}
	return nil
}

var nameSeparators = strings.NewReplacer("-", "", "_", "", " ", "")

// foldName makes one name of dry-run, dry_run, dryRun and --dry-run.
func foldName(name string) string { return nameSeparators.Replace(strings.ToLower(name)) }

// isOneSlipFrom reports whether two words differ by at most one letter that is added, dropped or changed, or two that are swapped.
func isOneSlipFrom(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	swapped := len(a) == 2 && b == a[1:]+a[:1]
	return swapped || max(len(a), len(b)) <= 1
}
