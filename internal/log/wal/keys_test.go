package wal

import (
	"reflect"
	"strings"
	"testing"
)

// The encoder silently leaves out both of two fields that have the same key.
func TestNoTwoFieldsShareAKey(t *testing.T) {
	seen := map[reflect.Type]bool{}
	var visit func(reflect.Type)
	visit = func(typ reflect.Type) {
		for typ.Kind() == reflect.Pointer || typ.Kind() == reflect.Slice {
			typ = typ.Elem()
		}
		if typ.Kind() != reflect.Struct || seen[typ] {
			return
		}
		seen[typ] = true
		owners := map[string]string{}
		for field := range typ.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if other, taken := owners[key]; taken && key != "" && key != "-" {
				t.Errorf("in %s, %s and %s have the key %s", typ, other, field.Name, key)
			}
			owners[key] = field.Name
			visit(field.Type)
		}
	}
	for _, root := range []any{Entry{}, Manifest{}, Index{}, memory{}} {
		visit(reflect.TypeOf(root))
	}
}
