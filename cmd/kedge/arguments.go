package main

import (
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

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
	switchedOff := target.String() == "" && ctx.Value.HasDefault
	if err == nil && !switchedOff && target.String() != "-" {
		target.SetString(kong.ExpandPath(target.String()))
	}
	return err
}
