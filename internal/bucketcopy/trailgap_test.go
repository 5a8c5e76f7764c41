package bucketcopy_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/repo/trail"
)

func TestPassFailsForAFileOfTheTrailThatWasHarmedBeforeIt(t *testing.T) {
	t.Parallel()
	whole, key := withTrail(t)
	sound, note := read(whole, key), trail.NotePrefix+key[len(trail.Prefix):]
	names := regexp.MustCompile(`before they were copied. The first of 1 is .* --accept ` + key + `$`)
	for name, harm := range map[string]func(bucket.Bucket){
		"lost":    func(b bucket.Bucket) { must(0, b.Delete(t.Context(), key)) },
		"damaged": func(b bucket.Bucket) { write(b, key, "garbage") },
		"empty":   func(b bucket.Bucket) { write(b, key, "") },
		"damaged, with no note": func(b bucket.Bucket) {
			write(b, key, "garbage")
			must(0, b.Delete(t.Context(), note))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := whole.Copy(), buckettest.NewMemory()
			harm(from)
			c := open(t, from, to)
			pruneDespiteLosses(t, c, names)
			if shown := trailOf(t, to); len(keysOf(to, trail.Prefix)) > 0 || !strings.Contains(shown, "lost") {
				t.Errorf("the copy has the files %v, and shows %q; want only a gap", keysOf(to, trail.Prefix), shown)
			}

			givenUp := to.Copy()
			accepting := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: from, To: givenUp, Dir: t.TempDir(), Log: c.Log, Accept: []string{key}}))
			defer accepting.Close()
			pass(t, accepting)
			pass(t, open(t, from, givenUp))

			write(from, key, sound)
			pass(t, c)
			if read(to, key) != sound {
				t.Error("the file is back, and is not copied")
			}
		})
	}
}

func TestPassTakesANoteWhoseEventsAnotherFileHas(t *testing.T) {
	t.Parallel()
	from, key := withTrail(t)
	write(from, fmt.Sprint(trail.NotePrefix, key[len(trail.Prefix):], "1"), "")
	pass(t, open(t, from, buckettest.NewMemory()))
}
