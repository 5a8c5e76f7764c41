package main

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// An unset shell variable leaves an empty value, which most flags would take for "no limit" or "the default".
var errEmpty = errors.New("it is empty; give a value, or leave it out")

// strictArguments gives every flag and argument of every command the rules of [strictMapper].
// A list is split at commas only if its tag says so, since refs and checks may have them in their names.
func strictArguments(k *kong.Kong) error {
	return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
		command, ok := node.(*kong.Node)
		if !ok {
			return next(nil)
		}
		for _, value := range command.Values() {
			if !value.Tag.Has("sep") {
				value.Tag.Sep = -1
			}
			if !value.IsBool() {
				// Among a server's settings 0 is a value like any other: no loss, no skew, no limit.
				value.Mapper = strictMapper{Mapper: value.Mapper, takesZero: value.HasDefault || command.Name == "serve"}
			}
		}
		return next(nil)
	})
}

// A strictMapper refuses a value that its command could not tell from none.
type strictMapper struct {
	kong.Mapper
	takesZero bool
}

func (m strictMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	text, isText := ctx.Scan.Peek().Value.(string)
	// The parser drops an empty last part of a list.
	endsEmpty := ctx.Value.Tag.Sep == ',' && strings.HasSuffix(text, ",")
	if isText && (text == "" || endsEmpty) {
		return errEmpty
	}
	if err := m.Mapper.Decode(ctx, target); err != nil {
		return err
	}
	if ctx.Value.Tag.Has("pasted") {
		target.SetString(trimPasted(target.String()))
		if target.String() == "" {
			return errEmpty
		}
	}
	notPositive := (target.CanInt() && target.Int() <= 0) || (target.CanUint() && target.Uint() == 0)
	switch list, _ := target.Interface().([]string); {
	case slices.Contains(list, ""):
		return errEmpty
	case !m.takesZero && notPositive:
		return errors.New("it must be above 0; give such a value, or leave it out")
	}
	return nil
}

// trimPasted removes what an editor leaves around a token in a file. The shell's $(cat FILE) removes only newlines.
func trimPasted(token string) string {
	return strings.Trim(token, " \t\r\n\ufeff")
}

// skipEmptyVariables hides the empty variables that cannot widen a command: one that the command line overrides,
// and one that names a cluster or a credential, which is how a script turns that off.
func skipEmptyVariables(parsed *kong.Context) error {
	given := givenFlags(parsed)
	for _, flag := range parsed.Flags() {
		if given[flag.Name] || flag.Name == "secret" || (flag.Group != nil && flag.Group.Key == "Where") {
			flag.Tag.Envs = slices.DeleteFunc(slices.Clone(flag.Tag.Envs), func(name string) bool {
				value, set := os.LookupEnv(name)
				return set && value == ""
			})
		}
	}
	return nil
}

// givenFlags has the names of the flags that are on the command line, and not only in the environment.
func givenFlags(parsed *kong.Context) map[string]bool {
	given := make(map[string]bool)
	for _, step := range parsed.Path {
		if step.Flag != nil {
			given[step.Flag.Name] = true
		}
	}
	return given
}

// decodeString reads an argument as it was given. The parser's own way replaces what is not
// UTF-8, and would so name another ref or another folder.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(fmt.Sprint(token.Value))
	}
	return err
}

func decodePath(ctx *kong.DecodeContext, target reflect.Value) error {
	err := decodeString(ctx, target)
	if err == nil && target.String() != "-" {
		target.SetString(kong.ExpandPath(target.String()))
	}
	return err
}

// decodeExclusion reads one more name of a list of what to leave out. A wrong guess at a comma's meaning
// would copy refs that were to be held back, so a name's own comma must be escaped. No ref has a backslash.
func decodeExclusion(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("pattern")
	if err != nil {
		return err
	}
	text := fmt.Sprint(token.Value)
	if strings.Count(text, ",") != strings.Count(text, `\,`) {
		return errors.New(`repeat the flag for each pattern, and write a comma that is part of a name as \,`)
	}
	target.Set(reflect.Append(target, reflect.ValueOf(strings.ReplaceAll(text, `\,`, ","))))
	return nil
}
