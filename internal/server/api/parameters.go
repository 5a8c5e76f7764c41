package api

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

// keyHeader carries an idempotency key.
const keyHeader = "Idempotency-Key"

// finalHeader asks that even a refusal for a limit or for access be the key's answer, so that no copy of the request can apply after it.
const finalHeader = "Idempotency-Final"

// valueChecks covers the parameters for which a bad value would otherwise be read as
// the default. An empty value always passes.
var valueChecks = map[string]func(string) bool{
	"dry_run":           isBool,
	"break_clones":      isBool,
	"trust_store_clock": isBool,
	"keep_namesakes":    isBool,
	"merge_base":        isBool,
	"stream":            isBool,
	"renames":           isBool,
	"recursive":         isBool,
	"fixed":             isBool,
	"ignore_case":       isBool,
	"order":             func(value string) bool { return value == "asc" || value == "desc" },
	"limit": func(value string) bool {
		n, err := strconv.Atoi(value)
		return err == nil && n >= 0
	},
}

func isBool(value string) bool {
	_, err := strconv.ParseBool(value)
	return err == nil
}

// readParameters refuses any parameter that would have no effect. The request
// would otherwise do something that its sender did not ask for.
func (x *exchange) readParameters(allowed []string) (err error) {
	if x.query, err = url.ParseQuery(x.r.URL.RawQuery); err != nil {
		return invalid("malformed query: %.200v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(x.query)) {
		values, check := x.query[name], valueChecks[name]
		switch {
		case name == keyHeader || !slices.Contains(allowed, name):
			return invalid("unknown query parameter %.100q; see %sopenapi.json", name, Prefix)
		case len(values) > 1:
			return invalid("the query parameter %s is given more than once", name)
		case check != nil && values[0] != "" && !check(values[0]):
			return invalid("the query parameter %s cannot be %.100q", name, values[0])
		}
	}
	reads := x.r.Method == http.MethodGet || x.r.Method == http.MethodHead
	if !reads && x.r.Header.Get(keyHeader) != "" && !slices.Contains(allowed, keyHeader) {
		return invalid("this route takes no %s: only changes of refs and commits do", keyHeader)
	}
	return nil
}

// flag reads a boolean parameter, which is true if it is given with no value.
func (x *exchange) flag(name string) bool {
	on, _ := strconv.ParseBool(x.query.Get(name))
	return on || (x.query.Has(name) && x.query.Get(name) == "")
}
