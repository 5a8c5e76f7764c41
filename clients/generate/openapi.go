package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
)

// An api is what the templates are given.
type api struct {
	Operations []*operation
	Schemas    map[string]*schema
	Parameters map[string]parameter
}

type schema struct {
	Ref               string `json:"$ref"`
	Type, Description string
	Enum, Required    []string
	Items             *schema
	Properties        map[string]*schema
	Values            *schema `json:"additionalProperties"`
	OneOf             []*schema
}

func (s *schema) Requires(property string) bool { return slices.Contains(s.Required, property) }

type parameter struct {
	Ref      string `json:"$ref"`
	Name, In string
	Required bool
	Schema   *schema
}

type body struct {
	Required bool
	Content  map[string]struct{ Schema *schema }
}

type operation struct {
	ID          string `json:"operationId"`
	Summary     string
	Parameters  []parameter
	RequestBody body
	Responses   map[string]body
	signature
}

// A signature is an operation as a method has it.
type signature struct {
	Method string
	// Path has {repo} for OWNER/NAME. Names lists its variables.
	Path  string
	Names []string
	Query []parameter
	// Guard is how the client keeps a late or repeated request from applying. Its transport explains the values.
	Guard string
	// Takes and Gives are "json" or "bytes". Takes may be empty, and Gives "job", for lines that end in a report.
	Takes, Gives string
	// Body and Answers name schemas.
	Body    string
	Answers []string
	// Listing is nil unless the answer is a page of one list.
	Listing *listing
}

type listing struct {
	// Name is the iterator's, Field the list's within a page, and Item a schema's.
	Name, Field, Item string
	// Pins says that later pages can be read at the first one's position.
	Pins bool
}

func read(file string) (*api, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var document struct {
		Paths      map[string]map[string]*operation
		Components api
	}
	if err := json.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	a := &document.Components
	for route, operations := range document.Paths {
		for method, o := range operations {
			o.Method = strings.ToUpper(method)
			o.Path = strings.Replace(route[1:], "{owner}/{name}", "{repo}", 1)
			a.readParameters(o)
			if err := errors.Join(o.readBody(), a.readAnswers(o)); err != nil {
				return nil, fmt.Errorf("%s %s: %w", o.Method, route, err)
			}
			o.Listing = a.listingOf(o)
			a.Operations = append(a.Operations, o)
		}
	}
	slices.SortFunc(a.Operations, func(x, y *operation) int { return strings.Compare(x.ID, y.ID) })
	return a, nil
}

func (o *operation) has(name string) bool {
	return slices.ContainsFunc(o.Parameters, func(p parameter) bool { return p.Name == name })
}

func (a *api) readParameters(o *operation) {
	for part := range strings.SplitSeq(o.Path, "/") {
		if name := strings.Trim(part, "{}"); name != part {
			o.Names = append(o.Names, name)
		}
	}
	for i, p := range o.Parameters {
		if p.Ref != "" {
			p = a.Parameters[path.Base(p.Ref)]
			o.Parameters[i] = p
		}
		if p.In == "query" {
			o.Query = append(o.Query, p)
		}
	}
	switch {
	case o.Method == http.MethodGet, o.ID == "mintToken":
		o.Guard = "harmless"
	case o.has("Idempotency-Key"):
		o.Guard = "key"
	case o.ID == "reportCheck": // It takes no key, since saying the same again changes nothing.
		o.Guard = "repeat"
	case o.has("free_since"):
		o.Guard = "free_since"
	case o.has("since") && o.ID != "consent": // There it is the consent itself.
		o.Guard = "since"
	default:
		o.Guard = "none"
	}
}

// NeedsQuery reports whether some parameter of the query is required.
func (o *operation) NeedsQuery() bool {
	return slices.ContainsFunc(o.Query, func(p parameter) bool { return p.Required })
}

var errUnnamed = errors.New("a body in JSON needs a $ref to its schema, and the line of a job needs one as its report")

func (o *operation) readBody() error {
	content, isJSON := o.RequestBody.Content["application/json"]
	switch {
	case isJSON && nameOf(content.Schema) == "":
		return errUnnamed
	case isJSON:
		o.Takes = "json"
		o.Body = nameOf(content.Schema)
	case len(o.RequestBody.Content) > 0:
		o.Takes = "bytes"
	}
	return nil
}

func (a *api) readAnswers(o *operation) error {
	o.Gives = "bytes"
	for _, status := range slices.Sorted(maps.Keys(o.Responses)) {
		content := o.Responses[status].Content
		if s := content["application/json"].Schema; s != nil {
			o.Gives = "json"
			o.Answers = append(o.Answers, nameOf(s))
		} else if line := a.Schemas[nameOf(content["application/x-ndjson"].Schema)]; line != nil {
			o.Gives = "job"
			o.Answers = append(o.Answers, nameOf(line.Properties["report"]))
		}
		if _, streams := content["text/event-stream"]; streams { // The method reads JSON. The clients follow by long polls.
			o.Query = slices.DeleteFunc(o.Query, func(p parameter) bool { return p.Name == "stream" })
		}
	}
	if slices.Contains(o.Answers, "") {
		return errUnnamed
	}
	return nil
}

func (a *api) listingOf(o *operation) *listing {
	if len(o.Answers) != 1 || !o.has("after") {
		return nil
	}
	page := a.Schemas[o.Answers[0]].Properties
	noun := strings.TrimPrefix(o.ID, "list")
	var lists []listing
	for field, s := range page {
		if item := nameOf(s.Items); item != "" {
			lists = append(lists, listing{"iter" + strings.ToUpper(noun[:1]) + noun[1:], field, item, o.has("at")})
		}
	}
	if page["next"] == nil || len(lists) != 1 {
		return nil
	}
	return &lists[0]
}

// nameOf returns the name that a reference leads to, or "" if s is none.
func nameOf(s *schema) string {
	if s == nil || s.Ref == "" {
		return ""
	}
	return path.Base(s.Ref)
}
