package smarthttp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// Git keeps a redirect only if it answers its first request. If that gets a 401, and Git asks a helper or its user
// for the token, it follows the redirect of pushposition.go but posts to the URL that it had before.
// So a listing with no token is redirected too. Anyone can ask for that, so its position and label are sealed.
//
// Git asks for the token by the new URL, and with credential.useHttpPath by its path. It first decodes that, and
// drops the slashes at its end. So the seal is spelled as escaped slashes, with a bit in the case of each.
// A proxy that normalises paths would lose or refuse those. So Git is first sent to a probe, which is the same
// URL with one needless escape. If that does not arrive as it was sent, the seal is spelled in hex.
//
// Under a view, an earlier build would take either for the end of the view. So there it is spelled as zeros,
// which such a build reads as the position 0. If a proxy undoes those escapes, Git is sent on to a URL with the
// seal in its query. Git adds its endpoint to the end of that, and so posts to the path of the listing,
// which an earlier build refuses.

// A seal is a position and 8 random bytes, of which the label is the start. It is encrypted as one block.
type seal [aes.BlockSize]byte

const (
	// maxSealedPosition is more than any log reaches. A seal that opens to more was not made by this cluster.
	maxSealedPosition = 1 << 48

	probePath, probeParameter = "inf%6f/refs", "probe"
	sealParameter             = "seal"
)

// query returns the query that carries a seal. Git requires the URL to end as the one that it asked for.
func (s *seal) query() string {
	return "service=" + receivePack + "&" + sealParameter + "=" + hex.EncodeToString(s[:]) + "&for=/info/refs?service=" + receivePack
}

var slashes = spelling{"%2F", "%2f"}

func (x *exchange) cipherFor(repo wal.Repo) cipher.Block {
	mac := hmac.New(sha256.New, x.SealKey)
	mac.Write([]byte("push to " + repo))
	block, _ := aes.NewCipher(mac.Sum(nil)) // The key has a valid length.
	return block
}

// needsSeal reports whether the request may be the first of a push by Git, which has yet to find its token.
func (x *exchange) needsSeal() bool {
	marked := (x.seal != nil && !x.sealIsLost()) || x.listed != nil || x.direct
	return x.listing && x.service == receivePack && !marked && auth.FromRequest(x.r) == "" && stockGit.MatchString(x.r.UserAgent())
}

// sealIsLost reports whether the path has a seal whose escapes have been undone.
func (x *exchange) sealIsLost() bool { return x.seal != nil && *x.seal == seal{} && !x.sealInQuery }

// redirectToSeal answers such a request, in the same way whether or not the repository exists.
func (x *exchange) redirectToSeal(repo wal.Repo) error {
	if x.Route.view == "" && x.seal == nil && !x.r.URL.Query().Has(probeParameter) {
		x.redirect("../" + probePath + "?service=" + receivePack + "&" + probeParameter + "=1")
		return nil
	}
	position, err := x.Gate.PositionToSeal(x.ctx, repo)
	if err != nil {
		return err
	}
	var s seal
	binary.BigEndian.PutUint64(s[:], uint64(position))
	_, _ = rand.Read(s[8:]) // It cannot fail.
	x.cipherFor(repo).Encrypt(s[:], s[:])
	if x.sealIsLost() {
		x.redirect("../../~0/info/refs?" + s.query())
		return nil
	}
	mark := "~" + hex.EncodeToString(s[:])
	if x.Route.view != "" {
		mark = "~" + zeros.spell(s[:])
	} else if strings.HasSuffix(x.r.URL.RawPath, probePath) {
		mark = slashes.spell(s[:])
	}
	x.redirect("../" + mark + "/info/refs?service=" + receivePack)
	return nil
}

// redirectBadToken reports whether it has sent a listing whose token is refused to the same seal, at a whole URL.
// In following a relative one, curl puts the password from .netrc in its URL. Git would take that for its user's
// choice, and ask no helper for a better one. The seal is padded with one more character, so that this happens once.
func (x *exchange) redirectBadToken(err error) bool {
	denial, _ := errors.AsType[*access.Denial](err)
	badToken := denial != nil && denial.Status == http.StatusUnauthorized && auth.FromRequest(x.r) != ""
	if !badToken || !x.listing || x.seal == nil || x.padded || !stockGit.MatchString(x.r.UserAgent()) || !knowsOwnURL(x.r) {
		return false
	}
	pad := "0"
	if strings.HasSuffix(x.r.URL.Path, "//info/refs") {
		pad = slashes[0]
	}
	query := "service=" + x.service
	if x.sealInQuery {
		query = x.seal.query()
	}
	to := ownURL(x.r)
	prefix := &url.URL{Path: strings.TrimSuffix(to.Path, x.r.URL.Path)}
	base := strings.TrimSuffix(x.r.URL.EscapedPath(), "/info/refs")
	x.redirect(to.Scheme + "://" + to.Host + prefix.EscapedPath() + base + pad + "/info/refs?" + query)
	return true
}

// cutSealInQuery is [cutSeal] for the path "/~0/info/refs", with a seal in the query.
func cutSealInQuery(r *http.Request, path string) (rest string, _ *seal, padded bool) {
	rest, mark, _ := strings.Cut(path, "/~")
	if mark != "0" && mark != "00" {
		return path, nil, false
	}
	data, err := hex.DecodeString(r.URL.Query().Get(sealParameter))
	if err != nil || len(data) != len(seal{}) {
		return path, nil, false
	}
	return rest, (*seal)(data), mark == "00"
}

// cutSeal removes a seal from the end of a path that has lost its endpoint. The seal is nil if there is none.
func cutSeal(r *http.Request, path string) (rest string, _ *seal, padded bool) {
	var s seal
	const bits, digits = 8 * len(s), 2 * len(s)
	// If a proxy has undone the escapes, the seal does not open.
	raw := strings.TrimSuffix(strings.TrimSuffix(r.URL.RawPath, "/info/refs"), "/"+receivePack)
	spelled := raw[strings.LastIndexByte(raw, '/')+1:]
	rest, mark, _ := strings.Cut(path, "/~")
	switch {
	case len(mark) == digits || len(mark) == digits+1:
		if _, err := hex.Decode(s[:], []byte(mark[:digits])); err == nil {
			return rest, &s, len(mark) > digits
		}
	case len(mark) >= bits && strings.Trim(mark, "0") == "":
		zeros.read(s[:], strings.TrimPrefix(spelled, "~"))
		return rest, &s, len(mark) > bits
	case strings.HasSuffix(path, strings.Repeat("/", 1+bits)):
		slashes.read(s[:], spelled)
		rest = strings.TrimRight(path, "/")
		return rest, &s, len(path)-len(rest) > 1+bits
	}
	return path, nil, false
}

// openSeal takes the position and the label from the URL's seal, if it has one that opens.
func (x *exchange) openSeal(repo wal.Repo) {
	if x.sealIsLost() && !x.listing {
		// An earlier build has answered the listing, and not sent it on. The push is judged as it would be there.
		x.listed = new(wal.Position(0))
	}
	if x.seal == nil || *x.seal == (seal{}) {
		return
	}
	var plain seal
	x.cipherFor(repo).Decrypt(plain[:], x.seal[:])
	if position := binary.BigEndian.Uint64(plain[:]); position < maxSealedPosition {
		x.listed = new(wal.Position(position))
		x.label = wal.Label(plain[8:])
	}
}
