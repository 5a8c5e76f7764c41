package api

import (
	"encoding"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/usage"
	"kedge.dev/kedge/internal/repo/verify"
	"kedge.dev/kedge/internal/server/webhook"
)

type schema struct {
	Ref        string `json:"$ref"`
	Type       string
	Items      *schema
	Properties map[string]schema
	Required   []string
	// Values describes a map's. One that may be null has its type first in OneOf.
	Values *schema `json:"additionalProperties"`
	OneOf  []schema
}

type document struct {
	Paths map[string]map[string]struct {
		Access     string `json:"x-access"`
		Parameters []parameter
	}
	Components struct {
		Schemas    map[string]schema
		Parameters map[string]parameter
	}
}

type parameter struct {
	Ref      string `json:"$ref"`
	Name, In string
	Schema   schema
}

func readDocument(t *testing.T) (d document) {
	if err := json.Unmarshal(description, &d); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestOpenAPIHasEveryRouteAndNoOther(t *testing.T) {
	described := make(map[string]string)
	for path, operations := range readDocument(t).Paths {
		for method, operation := range operations {
			described[strings.ToUpper(method)+" "+path] = operation.Access
		}
	}
	for _, r := range routes {
		name, want := r.method+" /"+strings.ReplaceAll(r.path, "...}", "}"), auth.Access(r.need).String()
		if special, ok := map[need]string{anyone: "anyone", anyToken: "token"}[r.need]; ok {
			want = special
		}
		if described[name] != want {
			t.Errorf("%s needs %q, and openapi.json says %q", name, want, described[name])
		}
		delete(described, name)
	}
	for name := range described {
		t.Errorf("%s is described, and not served", name)
	}
}

func TestOpenAPIHasEveryParameterAndNoOther(t *testing.T) {
	d := readDocument(t)
	for _, r := range routes {
		var described []string
		for _, p := range d.Paths["/"+strings.ReplaceAll(r.path, "...}", "}")][strings.ToLower(r.method)].Parameters {
			if p.Ref != "" {
				p = d.Components.Parameters[strings.TrimPrefix(p.Ref, "#/components/parameters/")]
			}
			if p.In == "query" || p.Name == keyHeader {
				described = append(described, p.Name)
			}
			if p.Schema.Type == "boolean" && valueChecks[p.Name] == nil {
				t.Errorf("a misspelled value of %s would be taken for false", p.Name)
			}
		}
		taken := strings.Fields(r.parameters)
		slices.Sort(taken)
		slices.Sort(described)
		if !slices.Equal(taken, described) {
			t.Errorf("%s %s takes %q, and openapi.json says %q", r.method, r.path, taken, described)
		}
	}
}

// bodies has the type of each body that is sent or received.
var bodies = map[string]any{
	"Failure": Failure{}, "Logged": Logged{}, "Skip": Skip{}, "Asked": Asked{}, "Repo": Repo{}, "NewRepo": NewRepo{}, "Repos": Repos{},
	"SettingsAt": SettingsAt{}, "Refs": Refs{}, "RefAt": RefAt{}, "Commits": Commits{}, "CommitAt": CommitAt{},
	"Blame": Blame{}, "Comparison": Comparison{}, "Matches": Matches{}, "Tree": Tree{}, "Diff": Diff{}, "Events": Events{}, "RefUpdates": RefUpdates{}, "NewCommit": NewCommit{},
	"NewMerge": NewMerge{}, "NewRevert": NewRevert{}, "Waiting": Waiting{}, "Mergeable": Mergeable{}, "NewCheck": NewCheck{}, "Checks": Checks{}, "Waits": Waits{},
	"Committed": Committed{}, "NewFork": NewFork{}, "Forks": Forks{}, "Fork": Fork{}, "NewHook": NewHook{}, "Hooks": Hooks{},
	"CreatedHook": CreatedHook{}, "Delivery": webhook.Delivery{}, "NewToken": NewToken{}, "Token": Token{},
	"Revocation": Revocation{}, "Revoked": Revoked{}, "GCOptions": gcOptions{},
	"ReportLine": JobLine[maintain.Report]{}, "VerificationLine": JobLine[verify.Verification]{},
	"NewSharedHook": NewSharedHook{}, "SharedHook": SharedHook{}, "SharedHooks": SharedHooks{}, "UsagePage": usage.Page{},
	"RepoName": Name{}, "EndedMirror": EndedMirror{}, "MirrorSource": MirrorSource{},
	"Audit": Audit{}, "Owner": Owner{}, "OwnerChange": OwnerChange{},
	"DroppedValues": DroppedValues{}, "DroppedValue": DroppedValue{},
	"Deletions": Deletions{}, "Undelete": Undelete{}, "Undeleted": Undeleted{}, "Limits": Limits{}, "LimitChange": LimitChange{},
	"SweepReportLine": JobLine[maintain.SweepReport]{}, "Purge": purgeRequest{}, "PurgeReportLine": JobLine[maintain.PurgeReport]{},
}

func TestOpenAPISchemasAreTheTypes(t *testing.T) {
	c := schemaCheck{t, readDocument(t).Components.Schemas, make(map[string]bool)}
	for name, body := range bodies {
		c.compare(name, schema{Ref: name}, reflect.TypeOf(body))
	}
	for name := range c.schemas {
		if !c.reached[name] && name != "Since" { // That is a parameter's.
			t.Errorf("the schema %s belongs to no type in bodies", name)
		}
	}
}

type schemaCheck struct {
	*testing.T
	schemas map[string]schema
	reached map[string]bool
}

func (c schemaCheck) compare(where string, s schema, t reflect.Type) {
	if s.Ref != "" {
		name := strings.TrimPrefix(s.Ref, "#/components/schemas/")
		s, c.reached[name] = c.schemas[name], true
	}
	if len(s.OneOf) > 0 {
		s = s.OneOf[0]
	}
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch kind := jsonKind(t); {
	case kind != s.Type:
		c.Errorf("%s has the type %s, and is described as %q", where, kind, s.Type)
	case kind == "array":
		c.compare(where+"[]", *s.Items, t.Elem())
	case t.Kind() == reflect.Map:
		c.compare(where+"{}", *s.Values, t.Elem())
	case kind == "object":
		left := maps.Clone(s.Properties)
		for _, field := range reflect.VisibleFields(t) {
			if name, optional, _ := strings.Cut(field.Tag.Get("json"), ","); !field.Anonymous && name != "-" {
				if optional != "" && slices.Contains(s.Required, name) {
					c.Errorf("%s.%s is said to be required, and may be left out", where, name)
				}
				c.compare(where+"."+name, left[name], field.Type)
				delete(left, name)
			}
		}
		for name := range left {
			c.Errorf("%s.%s is described, and does not exist", where, name)
		}
	}
}

func jsonKind(t reflect.Type) string {
	switch {
	case t.Kind() == reflect.String, t == reflect.TypeFor[[]byte](), t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return "string"
	case t.Kind() == reflect.Bool:
		return "boolean"
	case t.Kind() == reflect.Slice:
		return "array"
	case t.Kind() == reflect.Struct, t.Kind() == reflect.Map:
		return "object"
	}
	return "integer"
}
