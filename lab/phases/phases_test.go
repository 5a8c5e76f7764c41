package phases

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTheTailIsBlamedOnItsPhaseAndItsServer(t *testing.T) {
	line := func(second int, path string, checking, committing float64) string {
		return fmt.Sprintf(`{"time":"2027-01-10T08:00:%02dZ","path":%q,"kind":"push","status":200,"seconds":%g,"phases":{"checking":%g,"committing":%g}}`+"\n",
			second, path, checking+committing, checking, committing)
	}
	healthy := strings.Repeat(line(10, "/a/b.git", 0.001, 0.05), 99) + line(10, "/c/d.git", 9, 9) + line(1, "/a/b.git", 9, 9) + `{"time":"2027`
	s := Summary{Selection: Selection{PathPrefix: "/a/b", From: time.Date(2027, 1, 10, 8, 0, 5, 0, time.UTC)}}
	for source, log := range map[string]string{"healthy": healthy, "slow": line(20, "/a/b.git", 2, 0.05)} {
		if err := s.Read(source, strings.NewReader(log)); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	s.Print(&out)
	got := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{
		"push (200): 100 requests",
		"phase checking 1.0 1.0 1.0 2000 1.0 2000.0",
		"phase committing 50.0 50.0 50.0 50 50.0 50.0",
		"p50 of each of 2 logs: half are within 51, 90% within 2050",
		"of the slowest 1, most were in slow (1); and ended at 08:00:20 (1)",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("want %q in:\n%s", want, &out)
		}
	}
	if s.Read("text", strings.NewReader("level=INFO")) == nil {
		t.Error("a log that is not JSON was accepted")
	}
}
