package wal

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// AnswerPrefix is where servers mark the answers that they have been sending for long.
func (r Repo) AnswerPrefix() string { return r.DataPrefix() + "answers/" }

// NewAnswerMark returns a new key for an empty object, which says that an answer had run for so long when it was written.
func (r Repo) NewAnswerMark(age time.Duration) string {
	return fmt.Sprintf("%s%d-%v", r.AnswerPrefix(), age/time.Second+1, NewNonce())
}

var answerMark = regexp.MustCompile(`^(\d{1,9})-[0-9a-f]{24}$`)

// ParseAnswerMark reports false for any key but those of [Repo.NewAnswerMark].
func (r Repo) ParseAnswerMark(key string) (age time.Duration, ok bool) {
	name, ours := strings.CutPrefix(key, r.AnswerPrefix())
	m := answerMark.FindStringSubmatch(name)
	if !ours || m == nil {
		return 0, false
	}
	seconds, _ := strconv.Atoi(m[1]) // They are digits.
	return time.Duration(seconds) * time.Second, true
}

// NewFileMark returns a new key for a list of the repository's files that a server's answers read, one key to a line
// after a line that numbers the write. The answers may be a fork's.
func (r Repo) NewFileMark() string { return fmt.Sprintf("%sfiles-%v", r.AnswerPrefix(), NewNonce()) }

// IsFileMark reports false for any key but those of [Repo.NewFileMark].
func (r Repo) IsFileMark(key string) bool {
	nonce, ours := strings.CutPrefix(key, r.AnswerPrefix()+"files-")
	return ours && isNonce(nonce)
}

// IsMark reports whether key is a mark of either kind.
func (r Repo) IsMark(key string) bool {
	_, hasAge := r.ParseAnswerMark(key)
	return hasAge || r.IsFileMark(key)
}
