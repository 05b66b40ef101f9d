package server

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// unmarshalPlainKey is protojson.Unmarshal into a new message, for the usual append without its records and the usual
// lookup: an object with only a key in ASCII and without escapes. For anything else it returns false, and changes nothing.
func unmarshalPlainKey(text []byte, message proto.Message) bool {
	var field *string
	hasRecords := true // A further member "records" is an error.
	switch request := message.(type) {
	case *fairlogv1.AppendRequest:
		field, hasRecords = &request.IdempotencyKey, false
	case *fairlogv1.KeyRequest:
		field = &request.IdempotencyKey
	default:
		return false
	}
	var key []byte
	text, hasNext := cutToken(text, '{')
	for ; hasNext; text, hasNext = cutToken(text, ',') {
		name, rest, isString := cutPlainString(text)
		rest, ok := cutToken(rest, ':')
		switch {
		case isString && ok && string(name) == "idempotencyKey" && key == nil:
			key, text, ok = cutPlainString(rest)
		case isString && ok && string(name) == "records" && !hasRecords:
			rest, hasRecords = cutToken(rest, '[')
			text, ok = cutToken(rest, ']')
			ok = ok && hasRecords
		default:
			ok = false
		}
		if !ok {
			return false
		}
	}
	if rest, ok := cutToken(text, '}'); !ok || key == nil || len(bytes.TrimLeft(rest, jsonWhitespace)) > 0 {
		return false
	}
	*field = string(key)
	return true
}

// cutPlainString skips whitespace, and then a JSON string of printable ASCII without escapes.
func cutPlainString(text []byte) (value, rest []byte, ok bool) {
	if text, ok = cutToken(text, '"'); ok {
		value, rest, ok = bytes.Cut(text, []byte{'"'})
	}
	return value, rest, ok && !bytes.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' || r == '\\' })
}
