package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
	"kedge.dev/kedge/token"
)

type tokenCommand struct {
	Mint   mintCommand   `cmd:"" default:"withargs" help:"Print a new token. This is what kedge token does by itself."`
	Revoke revokeCommand `cmd:"" help:"Revoke a token and all that were narrowed from it, or all that a subject has."`
}

func (*tokenCommand) Help() string {
	return new(mintCommand).Help() + "\n\nFor all the flags: kedge token mint --help"
}

type mintCommand struct {
	Secret string `help:"The cluster's secret. Of a comma-separated list, the first signs."`
	// PrivateKey mints tokens that no server could have minted. That is a gain in safety, and was not measured. It is
	// off because only servers with --token-keys take such tokens. Turn it on for those. See journal/decisions/public-keys.md.
	PrivateKey    string      `type:"existingfile" placeholder:"FILE" help:"Sign with this key in PEM, for servers that have --token-keys."`
	TokenIssuer   string      `placeholder:"NAME" help:"With --private-key: the servers' --token-issuer."`
	TokenAudience string      `placeholder:"NAME" help:"With --private-key: the servers' --token-audience."`
	Subject       string      `help:"Who holds the token, as the log will show it. Default: operator."`
	Agent         string      `placeholder:"NAME" help:"Which of the subject's agents holds it. Each has its own idempotency keys."`
	Repo          []string    `sep:"," placeholder:"PATTERN" help:"A repository (acme/web), or a prefix and a star (acme/*). May be repeated. Default: all."`
	Access        auth.Access `help:"One of read, write and admin. Default: write, or with --check, read."`
	Check         []string    `placeholder:"NAME" help:"Allow reports of this check, or of a prefix and a star. For CI, and never for an agent. May be repeated."`
	// RefPrefix keeps an agent from writing others' refs. That is a gain in safety, and was not measured. It is off
	// because only the minter knows which refs are the holder's. Set it for every untrusted writer. No journal entry
	// covers the choice; journal/decisions/public-keys.md says how it is narrowed.
	RefPrefix []string `placeholder:"PREFIX" help:"Allow writes only to this ref or folder, such as refs/heads/agent/42; with a final *, to every name that starts so. May be repeated."`
	// View shortens listings. On an earlier build, with 2 million refs, Git 2.55 fetched a branch in 70 ms with a view
	// of its own, 74 with the active view, and 1,219 with none. It is off because a short list leaves out refs that
	// exist. Set it for agents and CI jobs of a repository with very many refs. See journal/decisions/active-view.md.
	View string `placeholder:"PREFIX" help:"List only the default branch and this branch or folder; with a final *, every name that starts so. Or 'active', which shortens long lists to the refs that were used last."`
	// NoCreate is a gain in safety. It is off because a push to a new name has always created the repository. Set it
	// for every holder whose repositories the platform creates. See journal/decisions/no-create.md.
	NoCreate bool          `help:"Take away the right to create repositories, so that a typo or a late push creates nothing."`
	TTL      time.Duration `default:"1h" help:"How long the token lasts."`
	remoteFlags
}

func (*mintCommand) Help() string {
	return `With --secret or --private-key, a token is minted offline. With --server, it is narrowed from --token, and keeps whatever limits of that one you leave out. Examples, for an agent that may push its own branches for an hour, and a reader:

    KEDGE_SECRET=... kedge token --subject agent-42 --repo acme/web --ref-prefix refs/heads/agent/42/ --view agent/42/
    kedge token --server https://git.example.com --token "$MINE" --access read --ttl 10m`
}

func (c *mintCommand) Run(ctx context.Context) error {
	if c.TTL <= 0 {
		return errors.New("--ttl must be positive")
	}
	narrows := c.given["token"] || c.given["server"] || c.given["cluster"]
	if narrows && (c.given["secret"] || c.given["private-key"]) {
		return errors.New("give --secret or --private-key to mint a token, or --server and --token to narrow one, not both")
	}
	scope := api.Scope{Subject: c.Subject, Agent: c.Agent, Repos: c.Repo, Access: c.Access, RefPrefixes: c.RefPrefix, View: c.View, NoCreate: c.NoCreate, Checks: c.Check}
	if len(c.Check) > 0 {
		scope.Access = cmp.Or(scope.Access, auth.Read)
	}
	scope.Access = cmp.Or(scope.Access, auth.Write)
	if c.Secret+c.PrivateKey != "" && !narrows {
		return c.mintOffline(scope)
	}
	if err := c.resolve(); err != nil || c.Server == "" {
		return errors.New("give --secret or --private-key, or else --server and a --token to narrow")
	}
	return c.with(ctx, func(r *admin.Remote) error {
		request := api.NewToken{Scope: scope, TTLSeconds: max(1, int64(c.TTL.Seconds()))}
		minted, err := client.Call[api.Token](ctx, &r.Client, http.MethodPost, "tokens", nil, request)
		if err != nil {
			return err
		}
		return c.print(minted, "%s", minted.Token)
	})
}

func (c *mintCommand) mintOffline(s api.Scope) (err error) {
	s.Subject = cmp.Or(s.Subject, "operator")
	s.Expires = time.Now().Add(c.TTL).UTC().Truncate(time.Second)
	if len(s.Repos) == 0 {
		s.Repos = []string{"*"}
	}
	minted := api.Token{Scope: s}
	if minted.Token, err = c.sign(s); err != nil {
		return err
	}
	minted.ID, _ = auth.IDOf(minted.Token)
	return c.print(minted, "%s", minted.Token)
}

func (c *mintCommand) sign(s api.Scope) (string, error) {
	if c.PrivateKey == "" {
		keys, err := auth.ParseKeys(c.Secret)
		if err != nil {
			return "", err
		}
		return keys.Mint(auth.Grant{
			Subject: s.Subject, Agent: s.Agent, Repos: s.Repos, Access: s.Access, RefPrefixes: s.RefPrefixes, View: s.View, NoCreate: s.NoCreate,
			Checks: s.Checks, Expires: s.Expires,
		})
	}
	if c.TokenIssuer == "" || c.TokenAudience == "" {
		return "", errors.New("--private-key needs --token-issuer and --token-audience")
	}
	pem, err := os.ReadFile(c.PrivateKey)
	if err != nil {
		return "", err
	}
	signer, err := token.ParsePrivateKey(pem)
	if err != nil {
		return "", fmt.Errorf("%s: %w", c.PrivateKey, err)
	}
	signer.Issuer = c.TokenIssuer
	signer.Audience = c.TokenAudience
	return signer.Mint(s.Subject, token.Scope{
		Agent: s.Agent, Repos: s.Repos, Access: s.Access, RefPrefixes: s.RefPrefixes, View: s.View, NoCreate: s.NoCreate, Checks: s.Checks,
	}, c.TTL)
}

type revokeCommand struct {
	Which string `arg:"" optional:"" name:"token-or-id" help:"The token, or its id."`
	// The environment's subject is for minting, and must not be revoked by an oversight.
	Subject    string         `env:"-" placeholder:"NAME" help:"Revoke every token that this subject has now, minted offline or not."`
	ClockAhead *time.Duration `env:"-" placeholder:"DURATION" help:"With --subject: how far the minter's clock may be ahead of this machine's, from 0s to 24h. New tokens are refused for as long. Default: 5m, the most that servers accept."`
	// Exact lets a token be revoked by an id that its issuer chose. The gain was not measured. It is off because a subject,
	// or an id that is badly copied, would be confirmed, and the token would go on working. Turn it on for an id that was
	// read out of the token. See journal/decisions/revoked-with-proof.md.
	Exact bool `help:"Take it for a token's id, though Kedge did not make it, or for a subject, though it looks like an account or a pattern."`
	remoteFlags
}

func (*revokeCommand) Help() string {
	return `Whoever has a token can revoke it. By its id, it can be revoked with a token that it was narrowed from, or an unlimited one. The status is 0 once every server has confirmed that it refuses the token, and that no change of the token's can still apply. It is 3 if the revocation is stored, and some server has not. With --bucket no server can be asked. Examples:

    kedge token revoke "$LEAKED" --server https://git.example.com
    kedge token revoke --subject globex-bot

A subject is revoked with an unlimited token, and for good. Its later tokens work only if their iat is after the printed time, and not in the future.`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	switch {
	case (c.Which == "") == (c.Subject == ""):
		return errors.New("give a token or its id, or else --subject")
	case c.Subject != "":
		return c.with(ctx, func(r *admin.Remote) error { return c.revokeSubject(ctx, r) })
	case c.ClockAhead != nil:
		return errors.New("--clock-ahead is for --subject")
	}
	return c.with(ctx, func(r *admin.Remote) error {
		request := api.Revocation{ID: c.Which, Exact: c.Exact}
		text := trimPasted(c.Which) // An id is taken exactly, since a platform may have put spaces in it.
		switch id, isToken := auth.IDOf(text); {
		case isToken && c.Server == "":
			request = api.Revocation{ID: id, Exact: true} // There is no secret here to check the token with.
		case isToken:
			request = api.Revocation{Token: text}
		case strings.HasPrefix(text, "eyJ") && !c.Exact: // Every token starts so.
			return errors.New("that looks like part of a token; give all of it")
		}
		done, err := client.Call[api.Revoked](ctx, &r.Client, http.MethodPost, "tokens/revoke", nil, request)
		if err != nil {
			return err
		}
		if done.Unheard > 0 {
			return cmp.Or(c.print(done, "The revocation is stored. Every server will refuse the token within %d s", done.BindsWithinSeconds), error(unheard(done.Unheard)))
		}
		if c.Exact {
			return c.print(done, "Every server refuses any token that has this id")
		}
		return c.print(done, "Revoked. Every server refuses it")
	})
}

func (c *revokeCommand) revokeSubject(ctx context.Context, r *admin.Remote) error {
	request := api.Revocation{Subject: c.Subject, Exact: c.Exact, IssuedThrough: time.Now().UTC()}
	if c.ClockAhead != nil {
		request.IssuedThrough = request.IssuedThrough.Add(*c.ClockAhead)
		request.ClocksAgree = *c.ClockAhead < auth.MaxClockAhead
	}
	done, err := client.Call[api.Revoked](ctx, &r.Client, http.MethodPost, "tokens/revoke", nil, request)
	if err != nil {
		return err
	}
	which := fmt.Sprintf("any token of the subject %q whose iat is missing, or up to %s", c.Subject, done.IssuedThrough.Format(time.RFC3339))
	if done.Unheard > 0 {
		return cmp.Or(c.print(done, "The revocation is stored. Within %d s, every server will refuse %s", done.BindsWithinSeconds, which), error(unheard(done.Unheard)))
	}
	return c.print(done, "Every server refuses %s", which)
}

// unheard counts the servers that have not confirmed a revocation or a suspension.
type unheard int

func (n unheard) Error() string {
	return fmt.Sprintf("not confirmed by %d of the servers, so a change that has already been sent may still apply. Run this again, with --server, "+
		"until it is. A server that has crashed cannot confirm for an hour, nor one whose machine is gone until an hour after you give it to "+
		"kedge bucket format --stopped: meanwhile, kedge log shows what has applied", int(n))
}

// ExitCode is that of an export that is incomplete.
func (unheard) ExitCode() int { return incomplete{}.ExitCode() }
