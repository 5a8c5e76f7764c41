package smarthttp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/reply"
)

// Git posts to the URL at which it found its listing. So a listing is redirected to a URL that ends in "/~SEAL".
// No ref has a tilde in it, so that is never part of a view.
//
// Git keeps a redirect only if it answers its first request, which as a rule has no token.
// Anyone can ask for that, so the position is encrypted.

// A seal is a position and a label of 8 bytes, encrypted as one block.
type seal [aes.BlockSize]byte

// maxListedLag is more than any log gains while a client follows a redirect.
const maxListedLag wal.Position = 16 * wal.Window

var errSealFailed = &reply.Refusal{Status: http.StatusServiceUnavailable, Reason: "the server could not read the repository when this push began; push again"}

// A sealer is the part of an exchange that gives a listing its position, and takes that from a URL.
type sealer struct{ *exchange }

func (x *exchange) sealer() sealer { return sealer{x} }

func (x sealer) cipher() cipher.Block {
	mac := hmac.New(sha256.New, x.SealKey)
	mac.Write([]byte("push to " + x.repo))
	block, _ := aes.NewCipher(mac.Sum(nil)) // The key has a valid length.
	return block
}

// openSeal takes the origin from the URL's seal, if it has one that this cluster made.
func (x sealer) openSeal() {
	if x.seal == nil {
		return
	}
	var plain seal
	x.cipher().Decrypt(plain[:], x.seal[:])
	position := wal.Position(binary.BigEndian.Uint64(plain[:]))
	x.sealFailed = position == access.UnknownPosition
	if position < access.UnknownPosition {
		x.origin = listedAt(position, string(plain[8:]))
	}
}

// beginsPush reports whether the request may be the first of a push by Git, and needs a redirect.
func (x sealer) beginsPush() bool {
	return x.listing && x.service == receivePack && x.seal == nil && !x.origin.IsListed() && !x.direct &&
		x.connection() == nil && isStockGit(x.r)
}

// redirectStranger answers such a request, in the same way whatever its token, and whether or not the repository exists.
func (x sealer) redirectStranger(repo wal.Repo) error {
	position, err := x.Gate.PositionToSeal(x.ctx, repo)
	if err == nil {
		x.redirectToSeal(position)
	}
	return err
}

// givePosition sees to it, if it can, that the POST which follows a listing has a position. It reports whether that took a redirect.
func (x sealer) givePosition(s *wal.State) (redirected bool) {
	switch c := x.connection(); {
	case x.direct:
	case c != nil && (keepsConnection(x.r) || !followsRedirect(x.r)):
		c.remember(x.lister(), s.Position, keepsConnection(x.r))
	case followsRedirect(x.r) && (!x.origin.IsListed() || x.wasKept(s)):
		x.redirectToSeal(s.Position)
		return true
	}
	return false
}

// wasKept reports whether the URL is not new, but one that someone has kept from Git's warning.
func (x sealer) wasKept(s *wal.State) bool {
	at, oldest := x.origin.Since, max(s.Log.Deleted, history.Oldest(s), s.Position-min(s.Position, maxListedLag))
	return at > s.Position || at < oldest || s.LabelIsUsed(x.caller.Actor(), x.origin.Label, at)
}

func (x sealer) redirectToSeal(position wal.Position) {
	var s seal
	binary.BigEndian.PutUint64(s[:], uint64(position))
	_, _ = rand.Read(s[8:]) // It cannot fail.
	x.cipher().Encrypt(s[:], s[:])
	up := "../"
	if x.seal != nil || x.origin.IsListed() {
		up = "../../"
	}
	// A relative URL holds behind any proxy, and keeps the credentials in Git's own.
	to := &url.URL{Path: up + "~" + hex.EncodeToString(s[:]) + "/info/refs", RawQuery: "service=" + receivePack}
	if otherClients.MatchString(x.r.UserAgent()) {
		to = ownURL(x.r).ResolveReference(to)
		// JGit makes one slash of two, which would widen a view that ends in one. With a star after it, that view is the same.
		starred := strings.NewReplacer("//~", "/*/~")
		to.RawPath = starred.Replace(to.EscapedPath())
		to.Path = starred.Replace(to.Path)
	}
	x.redirect(to.String())
}

func (x *exchange) redirect(location string) {
	x.w.Header().Set("Location", location)
	x.w.Header().Set("Cache-Control", "no-store")
	x.w.ResponseWriter.WriteHeader(http.StatusFound)
}

// mayRedirectPost reports whether a POST has no position, and its client would post it again to a URL that has one.
func (x *exchange) mayRedirectPost() bool {
	return !x.origin.IsListed() && x.seal == nil && !x.direct && reply.Reposts(x.r) && !isStockGit(x.r)
}

// redirectPost refuses a push in such a way that its client repeats it, unless it has given it up.
func (x *exchange) redirectPost(a *access.Ambiguous) {
	x.w.Header().Set("Location", fmt.Sprintf("~%d-%.12s/%s", a.Position, wal.NewNonce(), receivePack))
	http.Error(x.w.ResponseWriter, a.Error()+"; if you mean it, follow this redirect", http.StatusTemporaryRedirect)
}

// ownURL returns as much of the URL that a request's client used as that client needs in a redirect.
func ownURL(r *http.Request) *url.URL {
	base, known := reply.Base(r)
	// The request's own path is not cleaned, since a view that ends in a slash would lose it.
	own := &url.URL{Path: base.Path + r.URL.Path}
	// A proxy may have dropped the port from Host, and libgit2 follows no redirect to another host.
	isDirect := known && !isProxied(r) && base.Host == r.Host
	if isDirect || !followsPath(r) {
		own.Scheme, own.Host = base.Scheme, base.Host
	}
	return own
}

// knowsOwnURL reports whether the server can tell the URL that a request's client used. A push needs no redirect, so it gets none on a guess.
func knowsOwnURL(r *http.Request) bool {
	_, known := reply.Base(r)
	return known
}
