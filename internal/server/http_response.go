package server

import (
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// shortResponseBytes has room for the JSON of an AppendResponse or a KeyResponse.
const shortResponseBytes = 128

var jsonEncoder = protojson.MarshalOptions{EmitUnpopulated: true}

// emptyVersionsPattern matches a member that protojson cannot omit alone. A string has no unescaped quote, so none matches.
var emptyVersionsPattern = regexp.MustCompile(`,\s*"currentVersions":\s*\{\}`)

// Responses share these header values, which nothing modifies.
var (
	jsonContentType = []string{"application/json"}
	noSniffOption   = []string{"nosniff"}
	noStoreOption   = []string{"no-store"}
)

func writeFailure(writer http.ResponseWriter, failure *fairlogv1.Failure) {
	if failure.RetryAfter != nil {
		seconds := max(1, int64(math.Ceil(failure.RetryAfter.AsDuration().Seconds())))
		writer.Header().Set("Retry-After", strconv.FormatInt(seconds, 10))
	}
	if failure.Reason == fairlogv1.Reason_UNAUTHENTICATED {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(writer, getStatusCodes(failure).http, encodeFailureJSON(failure))
}

func encodeFailureJSON(failure *fairlogv1.Failure) []byte {
	return emptyVersionsPattern.ReplaceAll(encodeJSON(failure), nil)
}

func writeMessage(writer http.ResponseWriter, statusCode int, message proto.Message) {
	writeJSON(writer, statusCode, encodeJSON(message))
}

// encodeJSON returns nil if message has a string that is not UTF-8.
func encodeJSON(message proto.Message) []byte {
	switch response := message.(type) { // The reflection of jsonEncoder took 3% of these calls.
	case *fairlogv1.AppendResponse:
		body := strconv.AppendUint(append(make([]byte, 0, shortResponseBytes), `{"firstOffset":"`...), response.FirstOffset, 10)
		body = strconv.AppendUint(append(body, `","recordCount":`...), uint64(response.RecordCount), 10)
		return append(strconv.AppendBool(append(body, `,"duplicate":`...), response.Duplicate), "}\n"...)
	case *fairlogv1.KeyResponse:
		if state, isKnown := fairlogv1.KeyResponse_State_name[int32(response.State)]; isKnown {
			return fmt.Appendf(make([]byte, 0, shortResponseBytes), `{"state":"%s","firstOffset":"%d","recordCount":%d,"fenceToken":"%d"}`+"\n",
				state, response.FirstOffset, response.RecordCount, response.FenceToken)
		}
	}
	body, err := jsonEncoder.Marshal(message)
	if err != nil {
		return nil
	}
	return append(body, '\n')
}

func writeJSON(writer http.ResponseWriter, statusCode int, body []byte) {
	if body == nil {
		statusCode = http.StatusInternalServerError
		body = encodeJSON(fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "the response has no JSON encoding"))
	}
	writer.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	startJSON(writer, statusCode)
	_, _ = writer.Write(body)
}

func startJSON(writer http.ResponseWriter, statusCode int) {
	header := writer.Header()
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = jsonContentType, noSniffOption, noStoreOption
	extendWriteDeadline(writer)
	writer.WriteHeader(statusCode)
}

// extendWriteDeadline sets a deadline that net/http clears when the response is complete.
func extendWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(sendTimeout))
}
