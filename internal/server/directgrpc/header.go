package directgrpc

import (
	"encoding/base64"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxContentTypeBytes limits the subtype, which each response of the library repeats.
const maxContentTypeBytes = 64

// Header has the header fields of a call.
type Header []hpack.HeaderField

// GetValue returns the first value of the field name, or "". It does not decode a binary value.
func (h Header) GetValue(name string) string {
	for index := range h {
		if h[index].Name == name {
			return h[index].Value
		}
	}
	return ""
}

// headerError is a refusal with an HTTP status, for a client that may not speak gRPC.
type headerError struct {
	httpStatus int
	code       codes.Code
	message    string
}

func (e *headerError) Error() string { return e.message }

// GRPCStatus implements the interface of status.FromError.
func (e *headerError) GRPCStatus() *status.Status { return status.New(e.code, e.message) }

// These have the codes of the library's own refusals, which would quote the value.
var (
	errLargeHeader  = &headerError{http.StatusRequestHeaderFieldsTooLarge, codes.Internal, "the header list exceeds SETTINGS_MAX_HEADER_LIST_SIZE"}
	errInvalidField = &headerError{http.StatusBadRequest, codes.Internal, "a header field is malformed, repeated or out of order"}
	errNoAuthority  = &headerError{http.StatusBadRequest, codes.Internal, "the call has neither :authority nor host"}
	errContentType  = &headerError{http.StatusUnsupportedMediaType, codes.InvalidArgument, "invalid content-type: expected application/grpc"}
	errMethod       = &headerError{http.StatusMethodNotAllowed, codes.Internal, "invalid :method: expected POST"}
	errTimeout      = &headerError{http.StatusBadRequest, codes.Internal, "malformed grpc-timeout: expected up to 8 digits and a unit"}
	errBinaryValue  = &headerError{http.StatusBadRequest, codes.Internal, "malformed binary metadata: expected base64"}
	errEncoding     = &headerError{http.StatusOK, codes.Unimplemented, "unsupported grpc-encoding: expected identity"}
)

// singleFieldNames may occur once in a call.
var singleFieldNames = []string{":method", ":scheme", ":path", ":authority", "host"}

// validate returns an error for each header that the library would refuse before its tap handler, or would quote in a response.
func (h Header) validate() error {
	seenNames, hasRegularField := 0, false
	for _, field := range h {
		if index := slices.Index(singleFieldNames, field.Name); index >= 0 {
			if seenNames&(1<<index) != 0 || field.IsPseudo() && hasRegularField {
				return errInvalidField
			}
			seenNames |= 1 << index
		} else if !httpguts.ValidHeaderFieldName(field.Name) || strings.ContainsFunc(field.Name, unicode.IsUpper) {
			return errInvalidField
		}
		if err := validateValue(field.Name, field.Value); err != nil {
			return err
		}
		hasRegularField = !field.IsPseudo()
	}
	switch {
	case h.GetValue("content-type") == "":
		return errContentType
	case h.GetValue(":authority") == "" && h.GetValue("host") == "":
		return errNoAuthority
	case h.GetValue(":method") != http.MethodPost:
		return errMethod
	}
	return nil
}

func validateValue(name, value string) error {
	switch {
	case name == "connection" || !httpguts.ValidHeaderFieldValue(value):
		return errInvalidField
	case name == "content-type":
		subtype, isGRPC := strings.CutPrefix(value, "application/grpc")
		if !isGRPC || len(value) > maxContentTypeBytes || subtype != "" && subtype[0] != '+' && subtype[0] != ';' {
			return errContentType
		}
	case name == "grpc-encoding" && value != "" && value != "identity":
		return errEncoding
	case name == "grpc-timeout":
		if _, isValid := parseTimeout(value); !isValid {
			return errTimeout
		}
	case strings.HasSuffix(name, "-bin"):
		encoding := base64.RawStdEncoding
		if len(value)%4 == 0 {
			encoding = base64.StdEncoding
		}
		if _, err := encoding.DecodeString(value); err != nil {
			return errBinaryValue
		}
	}
	return nil
}

// parseTimeout returns math.MaxInt64 for a grpc-timeout that does not fit in a time.Duration.
func parseTimeout(text string) (timeout time.Duration, isValid bool) {
	const maxDigitCount = 8
	if text == "" {
		return 0, false
	}
	digits, unitIndex := text[:len(text)-1], strings.IndexByte("numSMH", text[len(text)-1])
	count, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || unitIndex < 0 || len(digits) > maxDigitCount {
		return 0, false
	}
	unit := [...]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}[unitIndex]
	if timeout = time.Duration(count) * unit; timeout/unit != time.Duration(count) {
		timeout = math.MaxInt64
	}
	return timeout, true
}
