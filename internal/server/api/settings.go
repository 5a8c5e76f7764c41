package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/browse"
)

// These are bounded because every replica checks every update against every protection.
const (
	maxRules   = 64
	maxWriters = 256
)

// maxSourceBytes bounds the text in a [MirrorSource].
const maxSourceBytes = 256

// maxNamesakes bounds those that one refusal names.
const maxNamesakes = 10

// Settings are a repository's options and policy. [wal.Settings] says what each gains, why it is off, and when to
// turn it on.
type Settings struct {
	// Revision is the position of their last change. A change that gives it is
	// refused if there has been another.
	Revision       wal.Position `json:"revision"`
	DefaultBranch  string       `json:"default_branch"`
	PublicRead     bool         `json:"public_read"`
	ListAllOnPush  bool         `json:"list_all_on_push"`
	ExternalLFS    bool         `json:"external_lfs"`
	MaxPushBytes   int64        `json:"max_push_bytes"`
	MaxObjectBytes int64        `json:"max_object_bytes"`
	Protections    []Protection `json:"protections"`
	Expiries       []Expiry     `json:"expiries"`
	// ExactDefaultBranch, in a request, stands for a DefaultBranch that is not UTF-8.
	ExactDefaultBranch []byte `json:"default_branch_base64,omitzero"`
	// ActiveByDefault gives the active view to clients that have chosen no view.
	ActiveByDefault bool `json:"active_by_default"`
	// Pinned is patterns of the refs that the active view always lists.
	Pinned []string `json:"pinned"`
	Mirror *Mirror  `json:"mirror,omitempty"`
}

// A Mirror says which refs belong to another host. See [wal.Mirror].
type Mirror struct {
	Of     string   `json:"of,omitempty"`
	State  string   `json:"state"`
	Only   []string `json:"only,omitempty"`
	Except []string `json:"except,omitempty"`

	Source MirrorSource `json:"source,omitzero"`
}

// A MirrorSource is a [wal.MirrorSource].
type MirrorSource struct {
	ID              string       `json:"id,omitempty"`
	Position        wal.Position `json:"position,omitempty"`
	LifetimeSeconds int64        `json:"lifetime_seconds,omitempty"`
}

// MirrorOf returns a mirror as the API shows it, or nil.
func MirrorOf(m *wal.Mirror) *Mirror {
	if m == nil {
		return nil
	}
	source := MirrorSource{ID: m.Source.ID, Position: m.Source.Position, LifetimeSeconds: m.Source.LifetimeSeconds}
	return &Mirror{Of: m.Of, State: m.State, Only: m.Only, Except: m.Except, Source: source}
}

// Logged undoes [MirrorOf].
func (m Mirror) Logged() wal.Mirror {
	source := wal.MirrorSource{ID: m.Source.ID, Position: m.Source.Position, LifetimeSeconds: m.Source.LifetimeSeconds}
	return wal.Mirror{Of: m.Of, State: m.State, Only: m.Only, Except: m.Except, Source: source}
}

// noteLifetime comes before the entry in which a mirror gives a lifetime, as it does before a fork's. It returns that [wal.Entry.Stored].
func (x *exchange) noteLifetime(s *wal.State, next wal.Settings) ([]string, error) {
	if next.Mirror == nil || next.Mirror.Source.LifetimeSeconds == 0 || (s.Life == wal.Alive && s.Descent.LifetimeSeconds > 0) {
		return nil, nil
	}
	key, err := x.Maintain.Forks.NoteExpiry(x.ctx, s, time.Duration(next.Mirror.Source.LifetimeSeconds)*time.Second)
	return []string{key}, err
}

// Check returns the mirror as it is logged, with its patterns in their full form.
func (m Mirror) Check() (_ *wal.Mirror, err error) {
	if !slices.Contains([]string{wal.MirrorChecking, wal.MirrorActive, wal.MirrorFinished}, m.State) {
		return nil, invalid("a mirror's state is checking, active or finished")
	}
	if s := m.Source; len(s.ID) > maxSourceBytes || s.LifetimeSeconds < 0 || s.LifetimeSeconds > wal.MaxLifetimeSeconds {
		return nil, invalid("a mirror's source is not one that kedge mirror has recorded")
	}
	patterns := slices.Concat(m.Only, m.Except)
	if len(patterns) > maxRules {
		return nil, invalid("a mirror has more than %d patterns", maxRules)
	}
	for i, pattern := range patterns {
		if patterns[i], err = checkPattern(pattern); err != nil {
			return nil, err
		}
	}
	m.Only, m.Except = patterns[:len(m.Only)], patterns[len(m.Only):]
	return new(m.Logged()), nil
}

// An Expiry deletes the branches under a prefix that have had no push for a time. The prefix matches whole names, as a view does.
type Expiry struct {
	Prefix  string `json:"prefix"`
	Seconds int64  `json:"seconds"`
}

func (e Expiry) check() (wal.Expiry, error) {
	prefix, err := checkPattern(strings.TrimSuffix(e.Prefix, "*") + "*")
	if err != nil || e.Prefix == "" || !strings.HasPrefix(prefix, "refs/heads/") || e.Seconds <= 0 {
		return wal.Expiry{}, invalid("an expiry needs a prefix of branches, and a positive number of seconds")
	}
	return wal.Expiry{Prefix: strings.TrimSuffix(prefix, "*"), Seconds: e.Seconds, Whole: isWhole(e.Prefix)}, nil
}

func isWhole(prefix string) bool { return auth.ParseView(prefix).Name != "" }

// A Protection restricts updates to the refs that match a pattern.
type Protection struct {
	Pattern string `json:"pattern"`
	NoForce bool   `json:"no_force"`
	// NoDelete defaults to NoForce. An answer always has it.
	NoDelete *bool    `json:"no_delete,omitempty"`
	Writers  []string `json:"writers,omitzero"`
	// LandingsOnly refuses pushes to the refs once they exist.
	LandingsOnly bool            `json:"landings_only"`
	Checks       []RequiredCheck `json:"required_checks,omitzero"`
	// Queue lets a branch take only commits that have passed those checks as merged.
	Queue bool `json:"queue,omitempty"`
}

func protectionOf(p wal.Protection) Protection {
	out := Protection{Pattern: p.Pattern, NoForce: p.NoForce, NoDelete: new(p.ForbidsDeletion()), Writers: p.Writers, LandingsOnly: p.LandingsOnly, Queue: p.Queue}
	for _, c := range p.Checks {
		out.Checks = append(out.Checks, RequiredCheck(c))
	}
	return out
}

func (p Protection) check() (out wal.Protection, err error) {
	noDelete := *cmp.Or(p.NoDelete, &p.NoForce)
	out = wal.Protection{NoForce: p.NoForce, NoDelete: noDelete, MayDelete: p.NoForce && !noDelete, Writers: p.Writers, LandingsOnly: p.LandingsOnly, Queue: p.Queue}
	out.Pattern, err = checkPattern(p.Pattern)
	switch {
	case err != nil:
		return out, err
	case p.Writers != nil && len(p.Writers) == 0:
		return out, invalid("%s has an empty list of writers: leave it out to let all write, or name a subject that no token has", out.Pattern)
	case len(p.Writers) > maxWriters:
		return out, invalid("%s has more than %d writers", out.Pattern, maxWriters)
	case p.Queue && (len(p.Checks) == 0 || !strings.HasPrefix(out.Pattern, "refs/heads/")):
		return out, invalid("%s can have a queue only if it is of branches, and has required_checks", out.Pattern)
	case len(p.Checks) > maxRules:
		return out, invalid("%s requires more than %d checks", out.Pattern, maxRules)
	}
	for _, c := range p.Checks {
		if err := c.check(); err != nil {
			return out, err
		}
		out.Checks = append(out.Checks, wal.RequiredCheck(c))
	}
	return out, nil
}

// SettingsAt is settings as of a position.
type SettingsAt struct {
	Position wal.Position `json:"position"`
	Settings
}

func settingsOf(s wal.Settings) Settings {
	out := Settings{
		Revision: s.Revision, DefaultBranch: s.DefaultBranch, PublicRead: s.PublicRead, ListAllOnPush: s.ListAllOnPush, ExternalLFS: s.ExternalLFS,
		MaxPushBytes: s.MaxPushBytes, MaxObjectBytes: s.MaxObjectBytes, Protections: []Protection{}, Expiries: []Expiry{},
		ActiveByDefault: s.ActiveByDefault, Pinned: append([]string{}, s.Pinned...), Mirror: MirrorOf(s.Mirror),
	}
	for _, e := range s.Expiries {
		if !e.Whole && isWhole(e.Prefix) {
			e.Prefix += "*"
		}
		out.Expiries = append(out.Expiries, Expiry{Prefix: e.Prefix, Seconds: e.Seconds})
	}
	for _, p := range s.Protections {
		out.Protections = append(out.Protections, protectionOf(p))
	}
	return out
}

// presentSettings gives each of a name's repositories revisions of its own. One that a push has made begins at zero, as an earlier one may have.
func presentSettings(s *wal.State) Settings {
	out := settingsOf(s.Settings)
	if out.Revision == 0 && s.Log.Deleted > 0 {
		out.Revision = s.Born
	}
	return out
}

// checkPattern returns the full form of a ref name, or of a prefix and a star.
func checkPattern(pattern string) (string, error) {
	full := git.FullRefName(pattern)
	example := full
	if prefix, wild := strings.CutSuffix(full, "*"); wild {
		example = prefix + "x"
	}
	if git.CheckRefName(example) != nil {
		return "", invalid("%.200q is neither a ref name nor a prefix followed by one *", pattern)
	}
	return full, nil
}

// checkPinned returns patterns in their full form. A short one, such as v*, is of branches and of tags.
func checkPinned(patterns []string) (pinned []string, err error) {
	for _, pattern := range patterns {
		full, err := checkPattern(pattern)
		if err != nil {
			return nil, err
		}
		pinned = append(pinned, full)
		if full != pattern {
			pinned = append(pinned, "refs/tags/"+pattern)
		}
	}
	if len(pinned) > maxRules {
		return nil, invalid("more than %d pinned patterns; one that does not start with refs/ counts twice", maxRules)
	}
	return pinned, nil
}

// checkSettings returns the settings as they are logged, if the bucket's format level can hold them.
func (x *exchange) checkSettings(s Settings, was wal.Settings) (wal.Settings, error) {
	out, err := s.check()
	if err == nil {
		err = x.checkQueuesAreNotMirrored(out, was)
	}
	if err == nil && x.caller.Format() < wal.Format9 && slices.ContainsFunc(out.Protections, func(p wal.Protection) bool { return p.MayDelete }) {
		err = needsFormat9(`no_force with "no_delete": false`)
	}
	if err == nil && x.caller.Format() < wal.Format9 && out.HasQueues() {
		err = needsFormat9("a merge queue")
	}
	if err == nil && x.caller.Format() < wal.Format9 && slices.ContainsFunc(out.Expiries, func(e wal.Expiry) bool { return e.Whole }) {
		err = needsFormat9("an expiry whose prefix ends in neither / nor *")
	}
	return out, err
}

// checkQueuesAreNotMirrored lets a branch have both only if the mirror was there first, and the request says that the queue is for later.
func (x *exchange) checkQueuesAreNotMirrored(next, was wal.Settings) error {
	if x.flag("queue_at_finish") {
		was.Protections = next.Protections
	}
	if pattern := next.MirrorsQueue(was); pattern != "" {
		return problem(http.StatusUnprocessableEntity, "%s cannot both have a merge queue and be mirrored from another host, whose commits it has not tested; "+
			"leave it out of the mirror with --except, or have its queue off until the mirror is finished", Shown(pattern))
	}
	return nil
}

func (s Settings) check() (out wal.Settings, err error) {
	out = wal.Settings{
		Revision: s.Revision, PublicRead: s.PublicRead, ListAllOnPush: s.ListAllOnPush, ExternalLFS: s.ExternalLFS,
		MaxPushBytes: s.MaxPushBytes, MaxObjectBytes: s.MaxObjectBytes, ActiveByDefault: s.ActiveByDefault,
	}
	if out.Pinned, err = checkPinned(s.Pinned); err != nil {
		return out, err
	}
	if s.Mirror != nil {
		if out.Mirror, err = s.Mirror.Check(); err != nil {
			return out, err
		}
	}
	s.DefaultBranch = cmp.Or(string(s.ExactDefaultBranch), s.DefaultBranch)
	if s.DefaultBranch != "" {
		out.DefaultBranch = git.FullRefName(s.DefaultBranch)
		if git.CheckRefName(out.DefaultBranch) != nil || !strings.HasPrefix(out.DefaultBranch, "refs/heads/") {
			return out, invalid("default_branch %.200q is not the name of a branch", s.DefaultBranch)
		}
	}
	switch {
	case s.MaxPushBytes < 0 || s.MaxObjectBytes < 0:
		return out, invalid("a size limit cannot be negative; 0 means the server's")
	case len(s.Protections) > maxRules || len(s.Expiries) > maxRules:
		return out, invalid("more than %d rules of one kind", maxRules)
	}
	for _, p := range s.Protections {
		rule, err := p.check()
		if err != nil {
			return out, err
		}
		out.Protections = append(out.Protections, rule)
	}
	for _, e := range s.Expiries {
		rule, err := e.check()
		if err != nil {
			return out, err
		}
		if out.ExpiryOf(rule.Prefix).Prefix == rule.Prefix {
			return out, invalid("two expiries have the prefix %s", rule.Prefix)
		}
		out.Expiries = append(out.Expiries, rule)
	}
	return out, nil
}

// patched returns the settings with the fields of a JSON object put in. A list is
// replaced whole, which decoding into the old one would not do.
func (s Settings) patched(patch []byte) (Settings, error) {
	var fields map[string]json.RawMessage
	old, err := json.Marshal(SettingsAt{Settings: s})
	if err == nil {
		err = json.Unmarshal(old, &fields)
	}
	if err != nil {
		return s, err
	}
	if err := cmp.Or(parse(patch, new(SettingsAt)), json.Unmarshal(patch, &fields)); err != nil {
		return s, err
	}
	merged, err := json.Marshal(fields)
	if err != nil {
		return s, err
	}
	var next SettingsAt // What was read can be sent back as it is.
	err = json.Unmarshal(merged, &next)
	return next.Settings, err
}

// awaitPublic waits until no server can still refuse an anonymous client because of an
// index that it read before the repository became public.
func awaitPublic(settings wal.Settings) {
	if settings.PublicRead {
		time.Sleep(replica.RecentAge)
	}
}

func getSettings(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		return x.reply(http.StatusOK, SettingsAt{r.Now.Position, presentSettings(r.Now.State)})
	})
}

// checkNamesakes fails if Git would take another ref for a protected one.
func checkNamesakes(x *exchange, settings wal.Settings, all *refs.Map) error {
	shadows, err := settings.Shadows(x.ctx, all, maxNamesakes)
	if err != nil || len(shadows) == 0 {
		return err
	}
	var found []string
	for _, shadow := range shadows {
		found = append(found, Shown(shadow.Name)+" for the protected "+Shown(shadow.Protected))
	}
	if len(found) == maxNamesakes {
		found = append(found, "and perhaps more")
	}
	refused := refusal(wal.Verdict{Code: wal.ProtectedFromShadow})
	refused.Ref = Shown(shadows[0].Name)
	refused.Message = "Git would take " + strings.Join(found, ", ") +
		". Delete the namesakes, or give keep_namesakes (--keep-namesakes) to accept that: once you then delete them, no other writer can put them back"
	return refused
}

func changeSettings(x *exchange) error {
	patch, err := x.body(maxSmallBodyBytes)
	if err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(patch, &fields) // A bad one is refused below.
	vouches := fields["protections"] != nil && !x.flag("keep_namesakes")
	var settings wal.Settings
	verdict, err := x.propose(ifAlive(func(s *wal.State) (wal.Entry, error) {
		was := presentSettings(s)
		next, err := was.patched(patch)
		if err != nil {
			return wal.Entry{}, err
		}
		if next.Revision != was.Revision {
			return wal.Entry{}, problem(http.StatusConflict, "the settings are now at revision %d", was.Revision)
		}
		next.Revision = s.Settings.Revision
		// A push can choose a name that JSON cannot carry.
		if present := cmp.Or(s.Settings.DefaultBranch, s.DefaultBranch); next.DefaultBranch == Shown(present) {
			next.DefaultBranch = present
		}
		settings, err = x.checkSettings(next, s.Settings)
		if does := loosening(s.Settings, settings); err == nil && does != "" && fields["revision"] == nil {
			err = x.requireSince(s.Position, does)
		}
		if err == nil && vouches {
			err = checkNamesakes(x, settings, s.Refs)
		}
		e := wal.Entry{Configure: &wal.Configure{Settings: settings}}
		if err == nil {
			e.Stored, err = x.noteLifetime(s, settings)
		}
		return e, err
	}))
	if err != nil {
		return err
	}
	if vouches && len(settings.Protections) > 0 {
		// A writer may have got in between the check and the entry. From the entry on, none can.
		err = x.caller.WithSnapshot(x.ctx, x.caller.ReadRecentToWrite, nil, func(s *replica.Snapshot) error {
			return checkNamesakes(x, settings, s.Refs)
		})
		if e, refused := errors.AsType[*Error](err); refused {
			return problem(http.StatusGatewayTimeout, "the settings were changed, but meanwhile %s", e.Message)
		} else if err != nil {
			return replica.Unknown(err)
		}
	}
	settings.Revision = verdict.Position
	awaitPublic(settings)
	return x.reply(http.StatusOK, SettingsAt{verdict.Position, settingsOf(settings)})
}
