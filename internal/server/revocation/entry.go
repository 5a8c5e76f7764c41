package revocation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// A revocation is the ref refs/revoked/SUBJECT/TOKEN/UNDER/UNTIL. The first
	// three are hashes, and the last is in Unix seconds.
	refPrefix = "refs/revoked/"

	// A subject can add sharedPlaces revocations to every server's memory, and about
	// as many again that are set aside in lots of reservedPlaces. See [Request.room].
	sharedPlaces   = 4096
	reservedPlaces = 256
	// A revocation is dropped once its token has been expired for clockSlack, by
	// the next one, which drops up to maxDropped.
	clockSlack = 24 * time.Hour
	maxDropped = 1000
	// maxAttempts bounds the rivals that may overtake one revocation.
	maxAttempts = 8
)

// A Request revokes a token and all that were narrowed from it.
type Request struct {
	// By is the grant of whoever asks.
	By *auth.Grant
	ID string
	// Under, unless empty, limits the effect to the descendants of the token with
	// this id. It lets a holder revoke those by id, with no proof of descent.
	Under string
	// Until is a time by which the token will have expired.
	Until time.Time
}

// A Result says where a revocation was logged.
type Result struct {
	Position wal.Position
	// Unheard counts the known servers that did not confirm it.
	Unheard int
}

// Unlimited reports whether a grant may do everything, and so revoke any token.
func Unlimited(g *auth.Grant) bool {
	return g.Allows("*", auth.Admin) && len(g.RefPrefixes) == 0 && g.View == ""
}

// Revoke logs a revocation, and tells every server. It may be repeated.
func (l *List) Revoke(ctx context.Context, r Request) (result Result, err error) {
	c := l.config.Copies.Open(logRepo)
	defer c.Close()
	var objects compose.Pack
	mark, err := objects.Add(git.TypeBlob, nil)
	if err != nil {
		return result, err
	}
	for range maxAttempts {
		var updates []wal.Update
		err = confirmed(ctx, c, func(s *wal.State) (err error) {
			result.Position = s.Position
			updates, err = r.updates(s, mark, l.config.Now())
			return err
		})
		if err == nil && len(updates) > 0 {
			result.Position, err = push.Do(ctx, c, push.Request{
				Actor: r.By.Subject, Updates: updates, Pack: bytes.NewReader(objects.Bytes()),
			})
		}
		if _, overtaken := errors.AsType[*push.Refusal](err); !overtaken {
			break
		}
	}
	if err == nil {
		l.answered.bind(r)
		result.Unheard = l.tell(ctx)
	}
	return result, err
}

// updates returns none if the revocation is logged already.
func (r Request) updates(s *wal.State, mark git.ID, now time.Time) ([]wal.Update, error) {
	own := refPrefix + hash(r.By.Subject) + "/"
	name := fmt.Sprintf("%s%s/%s/%d", own, hash(r.ID), hash(r.Under), r.Until.Unix())
	updates, count := []wal.Update{{Name: name, New: mark}}, 0
	for ref, err := range s.Refs.Scan(refPrefix, "") {
		if err != nil || ref.Name == name {
			return nil, err
		}
		until, _ := strconv.ParseInt(ref.Name[strings.LastIndexByte(ref.Name, '/')+1:], 10, 64)
		if until < now.Add(-clockSlack).Unix() && len(updates) <= maxDropped {
			updates = append(updates, wal.Update{Name: ref.Name, Old: ref.ID})
		} else if strings.HasPrefix(ref.Name, own) {
			count++
		}
	}
	if !Unlimited(r.By) && count >= r.room() {
		return nil, ErrFull
	}
	return updates, nil
}

// room returns how many revocations the subject may have. A narrowed token shares
// its parent's subject, so each has places that its descendants cannot fill, and
// more that it can use only on itself.
func (r Request) room() int {
	lots := 2 * (auth.MaxParents - len(r.By.Parents))
	if r.ID == r.By.ID {
		lots++
	}
	return sharedPlaces + lots*reservedPlaces
}

func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}

// A set gives, for the hash of a revoked id, those of the ids it is revoked under.
type set map[string][]string

func setOf(s *wal.State) (set, error) {
	revoked := make(set)
	for ref, err := range s.Refs.Scan(refPrefix, "") {
		if err != nil {
			return nil, err
		}
		parts := strings.Split(strings.TrimPrefix(ref.Name, refPrefix), "/")
		if len(parts) != 4 {
			return nil, fmt.Errorf("%w: revocation %q", wal.ErrFormat, ref.Name)
		}
		revoked[parts[1]] = append(revoked[parts[1]], parts[2])
	}
	return revoked, nil
}

func (s set) revokes(g *auth.Grant) bool {
	if len(s) == 0 {
		return false
	}
	line := slices.Concat([]string{""}, g.Parents, []string{g.ID})
	for i := 1; i < len(line); i++ {
		for _, under := range s[hash(line[i])] {
			if slices.ContainsFunc(line[:i], func(ancestor string) bool { return hash(ancestor) == under }) {
				return true
			}
		}
	}
	return false
}
