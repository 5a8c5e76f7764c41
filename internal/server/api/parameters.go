package api

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/repo/browse"
)

// keyHeader carries an idempotency key.
const keyHeader = "Idempotency-Key"

// finalHeader asks that even a refusal for a limit or for access be the key's answer, so that no copy of the request can apply after it.
const finalHeader = "Idempotency-Final"

// anyPosition is the since of a caller who names no position, on purpose.
const anyPosition = "any"

// A valueCheck says which values a parameter may have.
type valueCheck struct {
	passes func(string) bool
	want   string
}

var (
	boolean = valueCheck{func(value string) bool {
		_, err := strconv.ParseBool(value)
		return err == nil
	}, "true or false"}
	positive = valueCheck{func(value string) bool {
		n, err := strconv.ParseInt(value, 10, 64)
		return err == nil && n > 0
	}, "a whole number from 1 up"}
	positionOrAny = valueCheck{func(value string) bool {
		return value == anyPosition || positive.passes(value)
	}, "a position from 1 up, or " + anyPosition}
	lineRange = valueCheck{func(value string) bool {
		_, ok := browse.ParseLines(value)
		return ok
	}, "a line from 1 up, or a range such as 7-9 or 7-"}
)

// valueChecks covers the parameters for which a bad value would otherwise be read as the default.
var valueChecks = map[string]*valueCheck{
	"dry_run":         &boolean,
	"break_clones":    &boolean,
	"keep_namesakes":  &boolean,
	"queue_at_finish": &boolean,
	"free_name":       &boolean,
	"pause":           &boolean,
	"merge_base":      &boolean,
	"stream":          &boolean,
	"renames":         &boolean,
	"recursive":       &boolean,
	"fixed":           &boolean,
	"ignore_case":     &boolean,
	"lfs":             &boolean,
	"purged":          &boolean,
	"partial":         &boolean,
	"by_owner":        &boolean,
	"if_delivered":    &boolean,
	"limit":           &positive,
	"again":           &positive,
	"at":              &positive,
	"since":           &positionOrAny,
	"lines":           &lineRange,
	"order":           {func(value string) bool { return value == "asc" || value == "desc" }, "asc or desc"},
}

// mayBeEmpty names the parameters for which no text is a value: the first page, the root, the default branch, or no filter.
var mayBeEmpty = strings.Fields("after path ref prefix search default_branch admit")

// mayRepeat names the parameters that are lists.
var mayRepeat = []string{"glob", "exclude"}

// readParameters refuses any parameter that would have no effect. The request
// would otherwise do something that its sender did not ask for.
func (x *exchange) readParameters(allowed []string) (err error) {
	if x.query, err = url.ParseQuery(x.r.URL.RawQuery); err != nil {
		return invalid("malformed query: %.200v", err)
	}
	reads := x.r.Method == http.MethodGet || x.r.Method == http.MethodHead
	for _, name := range slices.Sorted(maps.Keys(x.query)) {
		values, check := x.query[name], valueChecks[name]
		switch {
		case name == keyHeader || !slices.Contains(allowed, name):
			return invalid("unknown query parameter %.100q; see %sopenapi.json", name, Prefix)
		case len(values) > 1 && !slices.Contains(mayRepeat, name):
			return invalid("the query parameter %s is given more than once", name)
		case slices.Contains(values, ""):
			// A name alone turns a switch on. But "break_clones=" is a value that went missing.
			isOn := check == &boolean && (reads || !strings.Contains("&"+x.r.URL.RawQuery, "&"+name+"="))
			if !isOn && !slices.Contains(mayBeEmpty, name) {
				return invalid("the query parameter %s is empty: give a value, or leave it out", name)
			}
		case check != nil && !check.passes(values[0]):
			return invalid("the query parameter %s cannot be %.100q: it must be %s", name, values[0], check.want)
		}
	}
	if reads {
		return nil
	}
	return checkChangeHeaders(x.r.Header, slices.Contains(allowed, keyHeader))
}

// checkChangeHeaders refuses a header that asks a change for what it would not do.
func checkChangeHeaders(header http.Header, takesKey bool) error {
	for _, name := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since"} {
		if header[name] != nil {
			return invalid("a change takes no %s: give old, revision, since or free_since as its condition", name)
		}
	}
	switch {
	case header[finalHeader] != nil && !slices.Equal(header[finalHeader], []string{"true"}):
		return invalid("%s must be true, or be left out", finalHeader)
	case header[keyHeader] != nil && !takesKey:
		return invalid("this route takes no %s: only changes of refs and commits do", keyHeader)
	case slices.Contains(header[keyHeader], ""):
		return invalid("%s is empty: give a value, or leave it out", keyHeader)
	}
	return nil
}

// flag reads a boolean parameter, which is true if it is given with no value.
func (x *exchange) flag(name string) bool {
	on, _ := strconv.ParseBool(x.query.Get(name))
	return on || (x.query.Has(name) && x.query.Get(name) == "")
}
