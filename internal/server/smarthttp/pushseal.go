package smarthttp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/reply"
)

// Git keeps a redirect only if it answers its first request. If that gets a 401, and Git asks a helper or its user
// for the token, it follows the redirect of pushposition.go but posts to the URL that it had before.
// So a listing with no token is redirected too. Anyone can ask for that, so its position and label are sealed.
//
// Git asks for the token by the new URL, and with credential.useHttpPath by its path. It first decodes that, and
// drops the slashes at its end. So the seal is spelled as escaped slashes, with a bit in the case of each.
// A proxy that normalises paths would lose or refuse those. So Git is first sent to a probe, which is the same
// URL with one needless escape. If that does not arrive as it was sent, the seal is spelled in hex.
// But curl 8.20 puts every escape in upper case. If only that has happened, a plain slash marks each bit that is set.
//
// Under a view, an earlier build would take either for the end of the view. So there it is spelled as zeros,
// which such a build reads as the position 0. If a proxy undoes those escapes, Git is sent on to a URL with the
// seal in its query. Git adds its endpoint to the end of that, and so posts to the path of the listing,
// which an earlier build refuses.

// A seal is a position and 8 random bytes, of which the label is the start. It is encrypted as one block.
type seal [aes.BlockSize]byte

const (
	probePath, probeParameter = "inf%6f/refs", "probe"
	probePathInUpperCase      = "inf%6F/refs"
	sealParameter             = "seal"
)

// query returns the query that carries a seal. Git requires the URL to end as the one that it asked for.
func (s *seal) query() string {
	return "service=" + receivePack + "&" + sealParameter + "=" + hex.EncodeToString(s[:]) + "&for=/info/refs?service=" + receivePack
}

var (
	slashes = spelling{"%2F", "%2f"}
	// These follow one escaped slash, so that no two plain ones meet for a proxy to merge.
	segments = spelling{"%2F", "/%2F"}
)

var errSealFailed = &reply.Refusal{Status: http.StatusServiceUnavailable, Reason: "the server could not read the repository when this push began; push again"}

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
		x.redirect(x.up() + "~0/info/refs?" + s.query())
		return nil
	}
	mark := "~" + hex.EncodeToString(s[:])
	if x.Route.view != "" {
		mark = "~" + zeros.spell(s[:])
	} else if strings.HasSuffix(x.r.URL.RawPath, probePath) {
		mark = slashes.spell(s[:])
	} else if strings.HasSuffix(x.r.URL.RawPath, probePathInUpperCase) {
		mark = segments[0] + segments.spell(s[:])
	}
	x.redirect("../" + mark + "/info/refs?service=" + receivePack)
	return nil
}

// cutSealInQuery is [cutSeal] for the path "/~0/info/refs", with a seal in the query.
func cutSealInQuery(r *http.Request, path string) (rest string, _ *seal) {
	rest, marked := strings.CutSuffix(path, "/~0")
	data, err := hex.DecodeString(r.URL.Query().Get(sealParameter))
	if !marked || err != nil || len(data) != len(seal{}) {
		return path, nil
	}
	return rest, (*seal)(data)
}

// cutSeal removes a seal from the end of a path that has lost its endpoint. The seal is nil if there is none.
// It also returns how many plain slashes are inside the seal.
func cutSeal(r *http.Request, path string) (rest string, _ *seal, depth int) {
	var s seal
	const bits, digits = 8 * len(s), 2 * len(s)
	// If a proxy has undone the escapes, the seal does not open.
	raw := strings.TrimSuffix(strings.TrimSuffix(r.URL.RawPath, "/info/refs"), "/"+receivePack)
	spelled := raw[strings.LastIndexByte(raw, '/')+1:]
	rest, mark, _ := strings.Cut(path, "/~")
	switch {
	case len(mark) == digits:
		if _, err := hex.Decode(s[:], []byte(mark)); err == nil {
			return rest, &s, 0
		}
	case len(mark) >= bits && strings.Trim(mark, "0") == "":
		zeros.read(s[:], strings.TrimPrefix(spelled, "~"))
		return rest, &s, 0
	case strings.HasSuffix(path, strings.Repeat("/", 1+bits)):
		if _, steps, _ := strings.Cut(raw, segments[1]); strings.Contains(steps, "/") {
			segments.read(s[:], steps)
			depth = strings.Count(steps, "/")
		} else {
			slashes.read(s[:], spelled)
		}
		return strings.TrimRight(path, "/"), &s, depth
	}
	return path, nil, 0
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
	// A seal that opens to any larger position was not made by this cluster.
	switch position := wal.Position(binary.BigEndian.Uint64(plain[:])); {
	case position < access.UnknownPosition:
		x.listed = &position
		x.label = wal.Label(plain[8:])
	case position == access.UnknownPosition && x.listing:
		x.sealFailed = true
	case position == access.UnknownPosition:
		x.listed = new(wal.Position(0)) // It permits the least.
	}
}
