package flow

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
)

// At three times its peak a server refuses two pushes for each that it takes, and package http is half of a refusal's cost.
// So while pushes are being refused, a listing with no credit is answered as it is read, if that is sure to be the same:
// it is whole, it has only headers that change nothing, and its token is that of the connection's last request.

// httpBufferBytes is the size of package http's reads when it holds no part of a request.
const httpBufferBytes = 4 << 10

// plainHeaders announce no body, and ask nothing of the connection.
var plainHeaders = []string{
	"Host", "Authorization", "User-Agent", "Accept", "Accept-Encoding", "Accept-Language", "Pragma", "Cache-Control", "Git-Protocol",
	"X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto",
}

var earlyRefusal = fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: text/plain; charset=utf-8\r\nRetry-After: 1\r\nContent-Length: %d\r\n\r\n%s\n",
	len(cost.ErrBusy.Error())+1, cost.ErrBusy)

// parsePlain returns the target and the Authorization of a GET that has only plainHeaders, if that is all of text.
func parsePlain(text []byte) (target, authorization []byte, ok bool) {
	text, isGet := bytes.CutPrefix(text, []byte("GET "))
	target, text, isNew := bytes.Cut(text, []byte(" HTTP/1.1\r\n"))
	text, isWhole := bytes.CutSuffix(text, []byte("\r\n\r\n"))
	if !isGet || !isNew || !isWhole || bytes.ContainsAny(target, " \r\n") {
		return nil, nil, false
	}
	for line := range bytes.SplitSeq(text, []byte("\r\n")) {
		name, value, found := bytes.Cut(line, []byte(": "))
		isPlain := slices.ContainsFunc(plainHeaders, func(plain string) bool { return plain == string(name) })
		if !found || !isPlain || bytes.IndexByte(value, '\n') >= 0 || bytes.IndexByte(value, '\r') >= 0 {
			return nil, nil, false
		}
		if string(name) == "Authorization" && authorization == nil {
			authorization = value
		}
	}
	return target, authorization, true
}

// refusesEarly reports whether text, the first that an idle ticket has read, is to get earlyRefusal.
func (t *Ticket) refusesEarly(text []byte) bool {
	c := t.c
	// A request that package http sees now and then renews the ticket, and the connection's deadline.
	isFresh := now()-t.arrived < headerTimeout && t.traffic.sent < StepBytes/2
	if c.config.PushListing == "" || t.conn.authorization == "" || !isFresh {
		return false
	}
	target, authorization, ok := parsePlain(text)
	if !ok || string(authorization) != t.conn.authorization {
		return false
	}
	path, isListing := strings.CutSuffix(string(target), c.config.PushListing)
	if !isListing {
		return false
	}
	ofLog := credit.Full
	if c.config.Credit != nil {
		ofLog = c.config.Credit(path)
	}
	c.mu.Lock()
	refused := t.account != nil && c.refusesLocked(t, StartsPush, ofLog, false)
	c.mu.Unlock()
	if refused && c.config.OnOverload != nil {
		c.config.OnOverload()
	}
	return refused
}
