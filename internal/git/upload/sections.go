package upload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/git/upload/memo"
)

const (
	// meanSectionRefs trades the cost of checking each section against that of
	// making again each one that has changed.
	meanSectionRefs = 2048
	// A section is cut at maxSectionBytes, and is not worth remembering under
	// minSectionBytes.
	minSectionBytes = 16 << 10
	maxSectionBytes = 2 << 20
	// maxSections bounds the sections whose ends one repository remembers.
	maxSections = 8192
	// residentTime is how long bytes that were just read can be taken to stay in memory.
	residentTime = 200 * time.Millisecond
	// pastAllNames sorts after every ref's name.
	pastAllNames = "\xff"
)

// A lister writes the refs under a prefix. Git asks for every tag at each fetch
// and for every branch at each clone, and nearly all are as they were the last
// time. So a long listing is cut into sections, at names chosen by their hash,
// and the bytes of a section are cached under a version of its refs.
type lister struct {
	ctx  context.Context
	out  *response
	repo Repository
	req  *Request
	ends *sectionEnds
	disk *memo.Disk
	// section is the bytes of the present section.
	section []byte
	// cached is the sections that were sent from the disk.
	cached []memo.Value
}

// sectionEnds remembers where the section that starts at a name ended. It is only
// a hint of what to look up: the version proves that the bytes match, for any range.
type sectionEnds struct {
	mu      sync.Mutex
	byFirst map[string]string
}

func (s *sectionEnds) get(first string) (end string, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	end, ok = s.byFirst[first]
	return end, ok
}

func (s *sectionEnds) put(first, end string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byFirst == nil || len(s.byFirst) >= maxSections {
		s.byFirst = map[string]string{}
	}
	s.byFirst[strings.Clone(first)] = strings.Clone(end)
}

func (l *lister) list(prefix string) error {
	for first := prefix; first != pastAllNames; {
		end, known, err := l.sendCached(prefix, first)
		if err == nil && !known {
			end, err = l.scan(prefix, first)
		}
		if err = errors.Join(err, l.out.failure(), l.ctx.Err()); err != nil {
			return err
		}
		first = end
	}
	return nil
}

// key names the bytes of a section, if they can be named.
func (l *lister) key(prefix, first, end string) (memo.Key, bool, error) {
	version, ok, err := l.repo.RangeVersion(first, min(end, pastPrefix(prefix)))
	sum := sha256.Sum256(fmt.Appendf(nil, "ls-refs %t %q %q %q %s", l.req.peel, prefix, first, end, version))
	return memo.Key(sum[:]), ok, err
}

// sendCached writes the section that starts at first, if it is remembered.
func (l *lister) sendCached(prefix, first string) (end string, known bool, err error) {
	end, known = l.ends.get(first)
	if !known {
		return "", false, nil
	}
	key, known, err := l.key(prefix, first, end)
	if !known {
		return "", false, err
	}
	section, known := l.disk.Get(key)
	if known {
		l.cached = append(l.cached, section)
		err = l.out.WriteValue(section)
	}
	return end, known, err
}

// verifyCached must succeed before a listing is ended. A listing has no checksum, and
// while a slow client reads it, a section that was verified can be paged out and
// come back damaged.
func (l *lister) verifyCached(begun time.Time) error {
	if len(l.cached) == 0 {
		return nil
	}
	l.out.drain()
	if time.Since(begun) >= residentTime && slices.ContainsFunc(l.cached, memo.Value.Damaged) {
		return errors.New("the disk damaged a listing while it was being sent")
	}
	return l.out.failure()
}

// scan writes the section that starts at first, and remembers it.
func (l *lister) scan(prefix, first string) (end string, err error) {
	end, l.section = pastAllNames, l.section[:0]
	for ref, err := range l.repo.Refs(prefix, first) {
		if err != nil {
			return "", err
		}
		if len(l.section) > 0 && (startsSection(ref.Name) || len(l.section) >= maxSectionBytes) {
			end = ref.Name
			break
		}
		l.section = appendRef(l.section, l.req, ref, "")
	}
	l.out.lines(l.section)
	if len(l.section) < minSectionBytes {
		return end, nil
	}
	key, ok, err := l.key(prefix, first, end)
	if ok {
		l.ends.put(first, end)
		l.disk.Put(key, l.section)
	}
	return end, err
}

// pastPrefix returns the least string that sorts after every name with the prefix.
func pastPrefix(prefix string) string {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return prefix[:i] + string([]byte{prefix[i] + 1})
		}
	}
	return pastAllNames
}

func startsSection(name string) bool { return maphash.String(sectionSeed, name)%meanSectionRefs == 0 }

var sectionSeed = maphash.MakeSeed()
