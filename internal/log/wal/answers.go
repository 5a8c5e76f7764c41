package wal

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// AnswerPrefix is where servers mark the answers that they have been sending for long.
func (r Repo) AnswerPrefix() string { return r.DataPrefix() + "answers/" }

// NewAnswerMark returns a new key for an empty object. It says that an answer began after the counter
// had reached one tick, and was still being sent after it had reached another.
func (r Repo) NewAnswerMark(began, written Tick) string {
	return fmt.Sprintf("%s%d-%d-%v", r.AnswerPrefix(), began, written, NewNonce())
}

// Format 4 had one number, which is no tick. Such a mark is as old as the counter.
var answerMark = regexp.MustCompile(`^(?:(\d{1,18})-(\d{1,18})|\d{1,9})-[0-9a-f]{24}$`)

// ParseAnswerMark reports false for any key but those of [Repo.NewAnswerMark].
func (r Repo) ParseAnswerMark(key string) (began, written Tick, ok bool) {
	name, ours := strings.CutPrefix(key, r.AnswerPrefix())
	m := answerMark.FindStringSubmatch(name)
	if !ours || m == nil {
		return 0, 0, false
	}
	return parseTick(m[1]), parseTick(m[2]), true
}

// parseTick returns zero for anything but a number.
func parseTick(text string) Tick {
	tick, _ := strconv.ParseInt(text, 10, 64)
	return Tick(tick)
}

// FileList returns the content of a mark of files. That of a later write sorts later.
func FileList(write int64, written Tick, list string) string {
	return fmt.Sprintf("%019d %d\n%s", write, written, list)
}

// FileListTick returns the tick of a [FileList].
func FileListTick(content []byte) Tick {
	line, _, _ := strings.Cut(string(content), "\n")
	_, tick, _ := strings.Cut(line, " ")
	return parseTick(tick)
}

// NewFileMark returns a new key for a list of the repository's files that a server's answers read.
// The answers may be a fork's.
func (r Repo) NewFileMark() string { return fmt.Sprintf("%sfiles-%v", r.AnswerPrefix(), NewNonce()) }

// IsFileMark reports false for any key but those of [Repo.NewFileMark].
func (r Repo) IsFileMark(key string) bool {
	nonce, ours := strings.CutPrefix(key, r.AnswerPrefix()+"files-")
	return ours && isNonce(nonce)
}

// IsMark reports whether key is a mark of either kind.
func (r Repo) IsMark(key string) bool {
	_, _, ofAnswer := r.ParseAnswerMark(key)
	return ofAnswer || r.IsFileMark(key)
}
