package wal

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// AnswerPrefix is where servers mark the answers that they have been sending for long. A mark is an empty object.
func (r Repo) AnswerPrefix() string { return r.DataPrefix() + "answers/" }

// NewAnswerMark returns a new key, which says that an answer had run for so long when it was written.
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
