package git

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
)

const (
	// MaxParents bounds the parents of a commit. Linux's widest merge has 66.
	MaxParents = 256
	// maxMessageBytes bounds a commit or a tag, which every walk over it must read.
	maxMessageBytes = 4 << 20
	// Git does not try to parse a tag that has fewer than minTagBytes beside the digits of its id.
	minTagBytes = 24
)

// Check returns a *Fault for an object that can hurt a client, unless that check
// is waived, a LimitError for one that can hurt the server, and another error for one
// that Git cannot read. What is merely odd passes: padded modes, odd permissions,
// and any identity, date or extra header.
//
// For a tree it also returns the entries whose content needs [SpecialFile.Check].
func Check(h Hash, t Type, body []byte, waived Rules) (specials []TreeEntry, err error) {
	switch t {
	case TypeCommit:
		return nil, checkCommit(h, body, waived)
	case TypeTree:
		return checkTree(h, body, waived)
	case TypeTag:
		return nil, checkTag(h, body, waived)
	case TypeBlob:
		return nil, nil
	}
	return nil, fmt.Errorf("unknown %v", t)
}

func checkCommit(h Hash, body []byte, waived Rules) error {
	if err := checkHeaders(body, waived); err != nil {
		return err
	}
	c, err := ParseCommit(body)
	if err != nil {
		return err
	}
	if err := cmp.Or(h.Admit(c.Tree), h.Admit(c.Parents...)); err != nil {
		return err
	}
	if bytes.Count(body, []byte("\n")) == 1+len(c.Parents) {
		return errors.New("nothing follows the tree and the parents")
	}
	if c.Author == nil {
		err = waived.Enforce(RuleAuthor, "missing or misplaced author line")
	}
	if c.Committer == nil {
		err = cmp.Or(err, waived.Enforce(RuleCommitter, "missing or misplaced committer line"))
	}
	err = cmp.Or(err, waived.EnforceBound(RuleParents, len(c.Parents), MaxParents, "it has over %d parents"))
	if bytes.IndexByte(body, 0) >= 0 {
		err = cmp.Or(err, waived.Enforce(RuleNUL, "a NUL byte hides the rest of its message"))
	}
	return err
}

func checkTag(h Hash, body []byte, waived Rules) error {
	if err := checkHeaders(body, waived); err != nil {
		return err
	}
	if len(body) < 2*h.Size()+minTagBytes {
		return errors.New("too short")
	}
	tag, err := ParseTag(body)
	return cmp.Or(err, h.Admit(tag.Object))
}

func checkHeaders(body []byte, waived Rules) error {
	head, _, hasMessage := bytes.Cut(body, []byte("\n\n"))
	switch {
	case bytes.IndexByte(head, 0) >= 0:
		return errors.New("NUL byte in a header")
	case !hasMessage && !bytes.HasSuffix(body, []byte("\n")):
		return errors.New("unterminated header")
	}
	return waived.EnforceBound(RuleMessageBytes, len(body), maxMessageBytes, "it has over %d bytes")
}

func checkTree(h Hash, body []byte, waived Rules) (specials []TreeEntry, err error) {
	var previous TreeEntry
	// A subtree sorts as "name/", so it need not be next to a file of the same
	// name. prefixes holds the earlier names that the current one starts with.
	prefixes := make([][]byte, 0, 8)
	sorted := true
	it := IterTree(h, body)
	for err == nil && it.Next() {
		e := &it.Entry
		if !e.ID.Fits(h) {
			return nil, fmt.Errorf("entry %.80q has a made-up id, which ends in 24 zeros", e.Name)
		}
		err = checkMode(e, waived)
		if !isPlainName(e.Name) {
			err = cmp.Or(err, checkName(e, waived))
			if e.Special() != 0 {
				specials = append(specials, *e)
			}
		}
		if previous.Name != nil && previous.Compare(*e) > 0 {
			sorted, err = false, cmp.Or(err, e.enforce(waived, RuleOrder, "is out of order"))
		}
		for len(prefixes) > 0 && !bytes.HasPrefix(e.Name, prefixes[len(prefixes)-1]) {
			prefixes = prefixes[:len(prefixes)-1]
		}
		if len(prefixes) > 0 && len(prefixes[len(prefixes)-1]) == len(e.Name) {
			err = cmp.Or(err, e.enforce(waived, RuleDuplicate, "appears twice"))
		}
		prefixes, previous = append(prefixes, e.Name), *e
	}
	if err == nil && !sorted {
		err = checkUnsortedNames(h, body, waived)
	}
	return specials, cmp.Or(it.Err(), err)
}

// checkUnsortedNames finds the duplicates that disorder would hide.
func checkUnsortedNames(h Hash, body []byte, waived Rules) error {
	seen := map[string]bool{}
	for it := IterTree(h, body); it.Next(); seen[string(it.Entry.Name)] = true {
		if seen[string(it.Entry.Name)] {
			return it.Entry.enforce(waived, RuleDuplicate, "appears twice")
		}
	}
	return nil
}

func (e TreeEntry) enforce(waived, rule Rules, fault string) error {
	return waived.Enforce(rule, "entry %.80q %s", e.Name, fault)
}

func checkMode(e *TreeEntry, waived Rules) (err error) {
	isSubmodule := e.Mode.Type() == TypeCommit
	if e.Mode > maxMode || (isSubmodule && e.Mode&modeKind != ModeGitlink) {
		err = e.enforce(waived, RuleMode, "has an unknown mode")
	}
	// Any other entry with the null id names an object that is missing.
	if isSubmodule && e.ID.IsZero() {
		err = cmp.Or(err, e.enforce(waived, RuleNullID, "has the null id"))
	}
	return err
}

// checkName goes on after a waived check, so that one cannot hide another.
func checkName(e *TreeEntry, waived Rules) error {
	isModules, mode := Gitmodules.matches(e.Name), e.Mode.Canonical()
	for _, c := range [...]struct {
		fails bool
		rule  Rules
		fault string
	}{
		{bytes.IndexByte(e.Name, '/') >= 0, RuleSlash, "contains a slash"},
		{string(e.Name) == ".", RuleDot, "is not a file name"},
		{string(e.Name) == "..", RuleDotDot, "is not a file name"},
		{isDotGit(e.Name), RuleDotGit, "would be checked out as .git"},
		{isModules && mode == ModeSymlink, RuleModulesLink, "would be checked out as .gitmodules but is a symbolic link"},
		{isModules && mode.Type() != TypeBlob, RuleModulesKind, "would be checked out as .gitmodules but is not a file"},
		{mode.Type() != TypeBlob && Gitattributes.matches(e.Name), RuleAttributesKind, "would be checked out as .gitattributes but is not a file"},
	} {
		if c.fails && waived&c.rule == 0 {
			return e.enforce(waived, c.rule, c.fault)
		}
	}
	return nil
}
