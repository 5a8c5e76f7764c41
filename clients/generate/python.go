package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	keywords = strings.Fields(`and as assert async await break class continue def del elif else except finally for from
		global if import in is lambda nonlocal not or pass raise return try while with yield`)
	scalars   = map[string]string{"string": "str", "integer": "int", "number": "float", "boolean": "bool", "null": "None"}
	wordStart = regexp.MustCompile(`([a-z])([A-Z])`)
)

// snake returns Python's name for an operation or a parameter.
func snake(name string) string {
	if slices.Contains(keywords, name) {
		return name + "_"
	}
	return strings.ToLower(wordStart.ReplaceAllString(name, "${1}_$2"))
}

// hasKeyword reports whether an object has a property that a class could not declare.
func hasKeyword(s *schema) bool {
	return slices.ContainsFunc(keywords, func(word string) bool { return s.Properties[word] != nil })
}

func docstring(text string) string {
	return `"""` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(text) + `"""`
}

// pythonType writes the name of another schema with the format ref.
func pythonType(ref string, s *schema) (string, error) {
	switch {
	case s.Ref != "":
		return fmt.Sprintf(ref, nameOf(s)), nil
	case s.Enum != nil:
		return `typing.Literal["` + strings.Join(s.Enum, `", "`) + `"]`, nil
	case s.OneOf != nil:
		return generic(ref, "typing.Union", s.OneOf...)
	case s.Items != nil:
		return generic(ref, "list", s.Items)
	case s.Values != nil:
		return generic(ref, "dict", &schema{Type: "string"}, s.Values)
	case scalars[s.Type] != "":
		return scalars[s.Type], nil
	}
	return "", fmt.Errorf("a schema of the type %q needs a name of its own, and a $ref", s.Type)
}

func generic(ref, name string, arguments ...*schema) (_ string, err error) {
	types := make([]string, len(arguments))
	for i, s := range arguments {
		if types[i], err = pythonType(ref, s); err != nil {
			return "", err
		}
	}
	return name + "[" + strings.Join(types, ", ") + "]", nil
}
