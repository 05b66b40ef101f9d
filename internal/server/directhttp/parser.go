package directhttp

import (
	"context"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxFieldCount limits the header fields of a direct request, and so the map that a connection keeps.
const maxFieldCount = 32

// parser accepts a subset of what an http.Server accepts, with the same meaning. Each request overwrites the previous one.
// FuzzParserAgreesWithServer compares the two, because a difference in where a request ends would be request smuggling.
type parser struct {
	empty   *http.Request // With the connection's context.
	request http.Request
	header  http.Header
	values  []string // Backs those of header.
}

func newParser(ctx context.Context) *parser {
	return &parser{empty: new(http.Request).WithContext(ctx), header: http.Header{}}
}

// parseHead takes the text up to the first empty line and including it. It returns a request without a body, or nil.
func (p *parser) parseHead(head string) *http.Request {
	p.request, p.values = *p.empty, p.values[:0]
	clear(p.header)
	request := &p.request
	line, rest, _ := strings.Cut(head, "\r\n")
	request.Method, line, _ = strings.Cut(line, " ")
	request.RequestURI, request.Proto, _ = strings.Cut(line, " ")
	request.ProtoMajor, request.ProtoMinor, request.Header = 1, 1, p.header
	var err error
	if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil || request.RequestURI[0] != '/' || request.Proto != "HTTP/1.1" {
		return nil
	}
	for line, rest, _ = strings.Cut(rest, "\r\n"); line != ""; line, rest, _ = strings.Cut(rest, "\r\n") {
		if !p.addField(line) {
			return nil
		}
	}
	if request.Host == "" {
		return nil
	}
	return request
}

// addField returns false for a field that is invalid or repeated, or that changes the framing.
func (p *parser) addField(line string) bool {
	name, value, hasColon := strings.Cut(line, ":")
	if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || len(p.values) == maxFieldCount {
		return false
	}
	switch name, value = textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value); name {
	case "Host":
		isFirst := p.request.Host == ""
		p.request.Host = value
		return isFirst && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length":
		sizeBytes, err := strconv.ParseUint(value, 10, 31)
		if p.request.ContentLength = int64(sizeBytes); err != nil {
			return false
		}
	case "Connection":
		if !strings.EqualFold(value, "keep-alive") {
			return false
		}
	case "Transfer-Encoding", "Pragma": // The http.Server rewrites both.
		return false
	}
	p.values = append(p.values, value)
	p.header[name] = p.values[len(p.values)-1 : len(p.values) : len(p.values)]
	return len(p.header) == len(p.values)
}
