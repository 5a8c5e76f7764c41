package api

import (
	"errors"
	"net/http"
	"regexp"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/flow"
	"kedge.dev/kedge/internal/server/revocation"
)

// never is the expiry that is assumed for a token known only by its id.
var never = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// A Scope is what a token allows. In a request, what is left out is inherited.
type Scope struct {
	Subject     string      `json:"subject,omitempty"`
	Agent       string      `json:"agent,omitempty"`
	Repos       []string    `json:"repos,omitzero"`
	Access      auth.Access `json:"access,omitempty"`
	RefPrefixes []string    `json:"ref_prefixes,omitzero"`
	View        string      `json:"view,omitempty"`
	// NoCreate can be set, and never taken off: false, like nothing, inherits.
	NoCreate bool `json:"no_create,omitempty"`
	// Checks are not inherited.
	Checks  []string  `json:"checks,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
}

// A NewToken asks for a token that is narrower than the caller's.
type NewToken struct {
	Scope
	// TTLSeconds shortens its life, but never to beyond the caller's.
	TTLSeconds int64 `json:"ttl_seconds,omitempty"`
}

// A Token describes a token. Only the answer that mints it has its text.
type Token struct {
	ID string `json:"id"`
	Scope
	Parents []string `json:"parents,omitempty"`
	Token   string   `json:"token,omitempty"`
}

// A Revocation names a token by its text or by its id, or all those of a subject.
type Revocation struct {
	Token   string `json:"token,omitempty"`
	ID      string `json:"id,omitempty"`
	Subject string `json:"subject,omitempty"`
	// IssuedThrough is for a subject whose minter's clock may be ahead. Only a time after the server's counts.
	IssuedThrough time.Time `json:"issued_through,omitzero"`
	// ClocksAgree says that no minter's clock is ahead of both that time and the server's. The subject's new tokens then work at once,
	// and not after 5 minutes. It is off because a token from a clock that is ahead would work again. Turn it on
	// for a subject that goes on, if one machine mints and revokes. See journal/bugs/fixed/revoked-subject-works-again.md.
	ClocksAgree bool `json:"clocks_agree,omitempty"`
	// Exact says that ID is a token's, though Kedge did not make it, or that Subject is one, though it looks like a mistake. The gain was not measured. It is off because a subject,
	// or an id that is badly copied, would be confirmed, and the token would go on working. Turn it on for an id that was
	// read out of the token. See journal/decisions/revoked-with-proof.md.
	Exact bool `json:"exact,omitempty"`
}

// Revoked says that a revocation is durable, and when it takes effect.
type Revoked struct {
	Position wal.Position `json:"position"`
	// Unheard counts the servers that did not confirm it, or still have a change of the token in flight. It takes effect on
	// those within BindsWithinSeconds.
	Unheard            int `json:"servers_unheard"`
	BindsWithinSeconds int `json:"binds_within_seconds"`
	// IssuedThrough is the last iat of a subject's that is revoked.
	IssuedThrough time.Time `json:"issued_through,omitzero"`
}

func tokenOf(g *auth.Grant, text string) Token {
	return Token{g.ID, Scope{g.Subject, g.Agent, g.Repos, g.Access, g.RefPrefixes, g.View, g.NoCreate, g.Checks, g.Expires.UTC()}, g.Parents, text}
}

func describeToken(x *exchange) error { return x.reply(http.StatusOK, tokenOf(x.grant, "")) }

func mintToken(x *exchange) error {
	var request NewToken
	if err := x.decode(&request); err != nil {
		return err
	}
	want := auth.Grant{
		Subject: request.Subject, Agent: request.Agent, Repos: request.Repos, Access: request.Access, Checks: request.Checks,
		RefPrefixes: request.RefPrefixes, View: request.View, NoCreate: request.NoCreate, Expires: request.Expires.Truncate(time.Second),
	}
	switch now := x.Gate.Keys.Now().Unix(); {
	case request.TTLSeconds < 0, request.TTLSeconds > 0 && !want.Expires.IsZero():
		return invalid("give expires or a positive ttl_seconds, not both")
	case request.TTLSeconds > 0:
		want.Expires = time.Unix(now+min(request.TTLSeconds, x.grant.Expires.Unix()-now), 0)
	}
	child, err := x.grant.Narrow(want)
	if errors.Is(err, auth.ErrWider) {
		return problem(http.StatusForbidden, "%v", err)
	} else if err != nil {
		return invalid("%v", err)
	}
	text, err := x.Gate.Keys.Mint(child)
	if err != nil {
		return invalid("%v", err)
	}
	return x.reply(http.StatusCreated, tokenOf(&child, text))
}

func revokeToken(x *exchange) error {
	var request Revocation
	if err := x.decode(&request); err != nil {
		return err
	}
	r := revocation.Request{Actor: x.grant.Subject, ID: request.ID, Until: x.grant.Expires}
	mayBeOthers := false
	switch {
	case request.Subject != "" && request.Token+request.ID == "":
		return revokeSubject(x, request)
	case (request.Token == "") == (request.ID == ""), request.Subject != "":
		return invalid("give either the token or its id, or else a subject")
	case !request.IssuedThrough.IsZero(), request.ClocksAgree:
		return invalid("issued_through and clocks_agree are for a subject")
	case request.Token != "":
		// Whoever has a token could revoke it in its own name.
		grant, err := x.Gate.Keys.VerifyEarly(request.Token)
		if err != nil {
			return invalid("nothing to revoke: %v", err)
		}
		r.ID, r.Under, r.Until = grant.ID, parentOf(grant), grant.Expires
	case request.ID == x.grant.ID:
		r.Under = parentOf(x.grant)
	case revocation.Unlimited(x.grant):
		if err := auth.CheckID(request.ID); err != nil && !request.Exact {
			return invalid("%v", err)
		}
		r.Until = never
	default:
		r.Under = x.grant.ID
		mayBeOthers = !x.grant.IsAncestorOf(request.ID)
	}
	ownToken := r.ID == x.grant.ID && r.Under == parentOf(x.grant)
	if err := flow.TicketOf(x.ctx).AwaitTurnToRevoke(ownToken); err != nil {
		return err
	}
	if err := x.Gate.Recheck(x.ctx, x.grant); err != nil {
		return err
	}
	result, err := x.Revocations.Revoke(x.ctx, r)
	if err != nil {
		return err
	}
	// It has been logged all the same, since a descendant that an earlier version minted has no marks in its id.
	if mayBeOthers {
		return problem(http.StatusForbidden, "that id is not known to be of a token that was narrowed from yours, so its token may still work: "+
			"revoke it by its text, or with a token that has admin access to *")
	}
	x.setPosition(result.Position)
	return x.reply(http.StatusOK, revoked(result, time.Time{}))
}

func revoked(result revocation.Result, through time.Time) Revoked {
	return Revoked{result.Position, result.Unheard, int(revocation.MaxAge.Seconds()), through}
}

// maxIssuedAhead bounds for how long a mistyped time can shut a subject out. Nothing takes a revocation back.
const maxIssuedAhead = 25 * time.Hour

// notASubject matches an account of the limits, a pattern, a token, and what was copied with space, quotes or a separator around it.
var notASubject = regexp.MustCompile(`^(subject|owner|token):|\*$|^eyJ[\w-]*\.|^[\pZ"'\p{Pi}\p{Pf},;]|[\pZ"'\p{Pi}\p{Pf},;]$`)

// unseen matches what a file's encoding leaves in a line: a byte-order mark, a control character, or what stands for a byte that is not UTF-8.
var unseen = regexp.MustCompile(`[\p{Cc}\p{Cf}\x{FFFD}]`)

func revokeSubject(x *exchange, request Revocation) error {
	now := x.Gate.Keys.Now()
	switch {
	case !revocation.Unlimited(x.grant):
		return problem(http.StatusForbidden, "to revoke a subject needs admin access to all repositories and all refs")
	case unseen.MatchString(request.Subject) && !request.Exact:
		return invalid(`nothing was revoked: %+.300q has an invisible character, such as a byte-order mark; save the list as plain UTF-8, `+
			`or add --exact ("exact" in the API) if its tokens' "sub" has it too`, request.Subject)
	case notASubject.MatchString(request.Subject) && !request.Exact:
		return invalid(`nothing was revoked: give the subject alone, as its tokens' "sub" has it, or add --exact ("exact" in the API) if it is written so`)
	case request.IssuedThrough.After(now.Add(maxIssuedAhead)):
		return invalid("nothing was revoked: issued_through is more than a day after the server's time, %s", now.UTC().Format(time.RFC3339))
	}
	if err := flow.TicketOf(x.ctx).AwaitTurnToRevoke(false); err != nil {
		return err
	}
	if err := x.Gate.Recheck(x.ctx, x.grant); err != nil {
		return err
	}
	least := x.Gate.Keys.Now().Add(revocation.ClockMargin).Unix()
	if !request.ClocksAgree {
		least += int64(auth.MaxClockAhead.Seconds())
	}
	through := time.Unix(max(least, request.IssuedThrough.Unix()), 0).UTC()
	result, err := x.Revocations.RevokeSubject(x.ctx, x.grant.Subject, request.Subject, through)
	if errors.Is(err, revocation.ErrLevel) {
		return errOlderWouldIgnore
	} else if err != nil {
		return err
	}
	if request.ClocksAgree { // A token that is minted after the answer must work.
		cost.Of(x.ctx).Pause()
		clock.Sleep(x.ctx, time.Unix(least+1, 0).Sub(x.Gate.Keys.Now()))
	}
	x.setPosition(result.Position)
	return x.reply(http.StatusOK, revoked(result, through))
}

func parentOf(g *auth.Grant) string {
	if len(g.Parents) == 0 {
		return ""
	}
	return g.Parents[len(g.Parents)-1]
}
