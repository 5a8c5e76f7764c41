package upload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pktline"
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
	ctx     context.Context
	out     *response
	repo    Repository
	peeling peeling
	ends    *sectionEnds
	disk    *memo.Disk
	shared  *sharedSections
	// version is empty unless the repository is [Fleeting].
	version string
	// gzip, unless nil, is what out writes to. Sections are then remembered deflated.
	gzip  *GzipWriter
	begun time.Time
	// section is the bytes of the present section.
	section *[]byte
	// cached is the sections that were sent straight from the disk. Deflated ones are copied when they have just been verified.
	cached []memo.Value
}

var (
	sectionBuffers bufpool.Pool[[]byte]
	// deflating has the keys of the sections that some request is deflating. Others send those as they are.
	deflating sync.Map
)

func (s *Server) newLister(ctx context.Context, out *response, repo Repository, p peeling, cache *Cache) *lister {
	gzip, _ := out.w.(*GzipWriter)
	out.beforeParts = repo.BeginLongListing
	var version string
	if fleeting, ok := repo.(Fleeting); ok {
		version = fleeting.ListVersion()
	}
	return &lister{
		ctx: ctx, out: out, repo: repo, peeling: p, ends: &cache.sections, disk: s.listings,
		gzip: gzip, begun: time.Now(), section: sectionBuffers.Get(), shared: &cache.shared, version: version,
	}
}

func (l *lister) close() { sectionBuffers.Put(l.section) }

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

// list writes the refs that have a prefix, and do not sort before first.
func (l *lister) list(prefix, first string) error {
	for first != pastAllNames {
		end, known, err := l.sendCached(prefix, first)
		if err == nil && !known {
			end, err = l.scan(prefix, first)
		}
		if err = errors.Join(err, l.out.failure(), cost.Check(l.ctx)); err != nil {
			return err
		}
		first = end
	}
	return nil
}

// key names the bytes of a section, if they can be named.
func (l *lister) key(prefix, first, end string) (memo.Key, bool, error) {
	version, ok, err := l.repo.RangeVersion(first, min(end, pastPrefix(prefix)))
	sum := sha256.Sum256(fmt.Appendf(nil, "ls-refs %d %t %q %q %q %s", l.peeling, l.gzip != nil, prefix, first, end, version))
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
	if !known {
		return "", false, nil
	}
	if l.gzip == nil {
		l.cached = append(l.cached, section)
		return end, true, l.out.remembered(section)
	}
	copied := bytes.NewBuffer((*l.section)[:0])
	if _, err := section.WriteTo(copied); err != nil {
		return "", false, err
	}
	*l.section = copied.Bytes()
	l.sendDeflated(*l.section)
	return end, true, nil
}

func (l *lister) sendDeflated(section deflated) {
	l.out.drain()
	l.out.deliver(func() error { return l.gzip.splice(section) })
}

// finish ends the listing.
func (l *lister) finish() error {
	if err := l.verifyCached(); err != nil {
		return err
	}
	l.out.controlPacket(pktline.Flush)
	return nil
}

// verifyCached must succeed before a listing is ended. A listing has no checksum, and
// while a slow client reads it, a section that was verified can be paged out and
// come back damaged.
func (l *lister) verifyCached() error {
	if len(l.cached) == 0 {
		return nil
	}
	l.out.drain()
	if time.Since(l.begun) >= residentTime && slices.ContainsFunc(l.cached, memo.Value.Damaged) {
		return errors.New("the disk damaged a listing while it was being sent")
	}
	return l.out.failure()
}

// scan writes the section that starts at first, and remembers it.
func (l *lister) scan(prefix, first string) (end string, err error) {
	sharedAs := sharedKey{l.version, prefix, first, l.peeling}
	if section := l.shared.get(sharedAs); section != nil {
		l.out.lines(section.lines)
		return section.end, nil
	}
	end = pastAllNames
	section := (*l.section)[:0]
	for ref, err := range l.repo.Refs(prefix, first) {
		if err != nil {
			return "", err
		}
		if len(section) > 0 && (startsSection(ref.Name) || len(section) >= maxSectionBytes) {
			end = ref.Name
			break
		}
		section = l.appendRef(section, ref, "")
	}
	*l.section = section
	var (
		key   memo.Key
		named bool
	)
	if len(section) >= minSectionBytes {
		key, named, err = l.key(prefix, first, end)
	}
	if !named {
		l.shared.put(sharedAs, section, end)
		l.out.lines(section)
		return end, err
	}
	l.ends.put(first, end)
	if l.gzip == nil {
		l.disk.Put(key, section)
	} else if _, begun := deflating.LoadOrStore(key, true); !begun {
		packed := deflate(section)
		l.disk.Put(key, packed)
		deflating.Delete(key)
		l.sendDeflated(packed)
		return end, nil
	}
	l.out.lines(section)
	return end, nil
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
