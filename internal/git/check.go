package git

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

// minTagBytes is the size below which Git does not try to parse a tag.
const minTagBytes = 64

// Check returns an error for an object that git fsck --strict rejects, and
// accepts what it only warns of: odd file permissions, odd tag names, tags with
// no tagger. The rules that span two objects are in SpecialFile.
func Check(t Type, body []byte) error {
	switch t {
	case TypeCommit:
		return checkCommit(body)
	case TypeTree:
		return checkTree(body)
	case TypeTag:
		return checkTag(body)
	case TypeBlob:
		return nil
	}
	return fmt.Errorf("unknown %v", t)
}

func checkCommit(body []byte) error {
	if bytes.IndexByte(body, 0) >= 0 {
		return errors.New("contains a NUL byte")
	}
	if err := checkHeaders(body); err != nil {
		return err
	}
	c, err := ParseCommit(body)
	if err != nil {
		return err
	}
	if err := checkIdent("author", c.Author); err != nil {
		return err
	}
	return checkIdent("committer", c.Committer)
}

func checkTag(body []byte) error {
	if err := checkHeaders(body); err != nil {
		return err
	}
	t, err := ParseTag(body)
	switch {
	case err != nil:
		return err
	case len(body) < minTagBytes:
		return errors.New("too short")
	case t.Tagger != nil:
		return checkIdent("tagger", t.Tagger)
	}
	return nil
}

func checkHeaders(body []byte) error {
	head, _, hasMessage := bytes.Cut(body, []byte("\n\n"))
	switch {
	case bytes.IndexByte(head, 0) >= 0:
		return errors.New("NUL byte in a header")
	case !hasMessage && !bytes.HasSuffix(body, []byte("\n")):
		return errors.New("unterminated header")
	}
	return nil
}

func checkIdent(role string, ident Ident) error {
	name, rest, opened := bytes.Cut(ident, []byte("<"))
	email, date, closed := bytes.Cut(rest, []byte("> "))
	seconds, zone, _ := bytes.Cut(date, []byte(" "))
	switch {
	case ident == nil:
		return fmt.Errorf("missing or misplaced %s line", role)
	case !opened || !closed || bytes.ContainsAny(email, "<>"):
		return fmt.Errorf("bad %s email", role)
	case !bytes.HasSuffix(name, []byte(" ")) || bytes.IndexByte(name, '>') >= 0:
		return fmt.Errorf("bad %s name", role)
	case !isTimestamp(seconds):
		return fmt.Errorf("bad %s date", role)
	case len(zone) != 5 || (zone[0] != '+' && zone[0] != '-') || !isDigits(zone[1:]):
		return fmt.Errorf("bad %s time zone", role)
	}
	return nil
}

func isTimestamp(text []byte) bool {
	_, err := strconv.ParseInt(string(text), 10, 64)
	return err == nil && isDigits(text) && (text[0] != '0' || len(text) == 1)
}

func isDigits(text []byte) bool {
	for _, c := range text {
		if c-'0' > 9 {
			return false
		}
	}
	return true
}

func checkTree(body []byte) error {
	var previous TreeEntry
	// A subtree sorts as "name/", so it need not be next to a file of the same
	// name. prefixes holds the earlier names that the current one starts with.
	prefixes := make([][]byte, 0, 8)
	it := IterTree(body)
	for rest := body; it.Next(); rest = it.rest {
		e := &it.Entry
		if rest[0] == '0' {
			return fmt.Errorf("entry %.80q has a zero-padded mode", e.Name)
		}
		if fault := entryFault(e); fault != "" {
			return fmt.Errorf("entry %.80q %s", e.Name, fault)
		}
		if previous.Name != nil && previous.Compare(*e) > 0 {
			return fmt.Errorf("entry %.80q is out of order", e.Name)
		}
		for len(prefixes) > 0 && !bytes.HasPrefix(e.Name, prefixes[len(prefixes)-1]) {
			prefixes = prefixes[:len(prefixes)-1]
		}
		if len(prefixes) > 0 && len(prefixes[len(prefixes)-1]) == len(e.Name) {
			return fmt.Errorf("entry %.80q appears twice", e.Name)
		}
		prefixes, previous = append(prefixes, e.Name), *e
	}
	return it.Err()
}

// maxNameBytes is the longest name of a tree entry that Git's fsck accepts.
const maxNameBytes = 4096

func entryFault(e *TreeEntry) string {
	switch {
	case e.Mode > modeKind|0o7777 || e.Mode.Type() == TypeCommit && e.Mode&modeKind != ModeGitlink:
		return "has an unknown mode"
	case e.ID.IsZero():
		return "has the null id"
	case len(e.Name) > maxNameBytes:
		return "has too long a name"
	case isPlainName(e.Name):
		return ""
	case bytes.IndexByte(e.Name, '/') >= 0:
		return "contains a slash"
	case string(e.Name) == "." || string(e.Name) == "..":
		return "is not a file name"
	case isDotGit(e.Name):
		return "would be checked out as .git"
	case e.Mode&modeKind != ModeFile&modeKind && Gitmodules.matches(e.Name):
		return "would be checked out as .gitmodules but is not a regular file"
	case e.Mode.Type() != TypeBlob && Gitattributes.matches(e.Name):
		return "would be checked out as .gitattributes but is not a file"
	}
	return ""
}
