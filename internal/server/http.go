package server

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/pprof"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/directhttp"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const appendPattern = "POST /v1/tenants/{tenant}/records"

const (
	// maxJSONBytes limits the body of every request but an append and a Tail.
	maxJSONBytes = 64 << 10
	// maxTailJSONBytes has room for maxPositionsPerTail positions with the longest names and numbers.
	maxTailJSONBytes = 3 << 20
	// maxDiscardedBytes limits the body that is skipped before an authenticated request is refused.
	maxDiscardedBytes = 128 << 20
	// timeoutParameter is the query parameter that sets a request's deadline.
	timeoutParameter = "timeout"
	maxHTTPTimeout   = 10 * time.Minute
	sendTimeout      = time.Minute
	idleTimeout      = 2 * time.Minute
)

// noForwardHeaderKey saves http.Header.Get an allocation.
var noForwardHeaderKey = http.CanonicalHeaderKey(sdk.NoForwardHeader)

// httpHandler serves an authenticated request. It writes the response, or returns a failure.
type httpHandler func(http.ResponseWriter, *http.Request) *fairlogv1.Failure

func (s *Server) newHTTPServer() (*http.Server, *directhttp.Server) {
	mux := http.NewServeMux()
	for pattern, handler := range s.listHTTPRoutes() {
		mux.Handle(pattern, s.authenticateRequests(handler))
	}
	mux.Handle("GET /healthz", s.meterAnonymously(handleLiveness))
	mux.Handle("GET /readyz", s.meterAnonymously(s.handleReadiness))
	mux.Handle("/", s.meterAnonymously(cmp.Or(s.options.StatusPage, http.NotFoundHandler()).ServeHTTP))
	errorLog := slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug)
	direct := directhttp.NewServer(directhttp.Config{
		Handler: s.refuseUncleanPaths(mux), IsDirect: func(request *http.Request) bool { return isLogPath(request.URL.Path) && request.URL.Path != tailPath },
		HoldTimeout: holdTimeout, IdleTimeout: idleTimeout, SendTimeout: sendTimeout, ErrorLog: errorLog,
	})
	return &http.Server{
		Handler:        direct,
		ReadTimeout:    handshakeTimeout, // For the headers, and for a body without a valid token.
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes - 4096, // net/http adds the size of its buffer.
		ErrorLog:       errorLog,

		DisableGeneralOptionsHandler: true,
	}, direct
}

// listHTTPRoutes returns the handlers of the routes that need a token, by their patterns.
func (s *Server) listHTTPRoutes() map[string]httpHandler {
	cluster := clusterService{Server: s}
	return map[string]httpHandler{
		appendPattern:                            s.handleAppend,
		"GET /v1/tenants/{tenant}/records":       s.handleRead,
		"POST /v1/tenants/{tenant}/records:trim": adaptLogMethod(s.trimRecords),
		"POST /v1/tenants/{tenant}/keys:resolve": adaptLogMethod(s.resolveKey),
		"POST /v1/tenants/{tenant}/keys:lookup":  adaptLogMethod(s.lookUpKey),

		"GET /v1/tenants/{tenant}/streams/{stream...}": s.handleReadStream, // {stream} would not match the name "/".
		"GET /v1/tenants/{tenant}/streams":             s.handleReadStream, // It refuses the empty name.

		"PUT /v1/tenants/{tenant}/consumers/{name}":    adaptLogMethod(s.putConsumer),
		"GET /v1/tenants/{tenant}/consumers/{name}":    adaptLogMethod(s.getConsumer),
		"DELETE /v1/tenants/{tenant}/consumers/{name}": adaptLogMethod(s.deleteConsumer),
		"GET /v1/tenants/{tenant}/consumers":           adaptLogMethod(s.listConsumers),
		"GET /v1/consumers/{name}":                     adaptLogMethod(s.getConsumerLag),
		"POST /v1/consumers:put":                       adaptLogMethod(s.putConsumers),
		"GET " + tailPath:                              s.handleTail,
		"POST " + tailPath:                             s.handleTail,

		"POST /v1/tenants":                           adaptMethod(cluster.CreateTenant),
		"GET /v1/tenants":                            adaptMethod(cluster.ListTenants),
		"GET /v1/tenants/{name}":                     adaptMethod(cluster.GetTenant),
		"PATCH /v1/tenants/{name}":                   adaptMethod(cluster.UpdateTenant),
		"DELETE /v1/tenants/{name}":                  adaptMethod(cluster.DeleteTenant),
		"DELETE /v1/tenants/{name}/move":             adaptMethod(cluster.CancelMove),
		"POST /v1/tenants/{name}/move":               adaptMethod(cluster.MoveTenant),
		"POST /v1/tenants/{name}/check-deletion":     adaptMethod(cluster.CheckDeletion),
		"GET /v1/tenants/{tenant}/usage":             adaptMethod(cluster.GetUsageHistory),
		"GET /v1/usage":                              adaptMethod(cluster.GetUsageHistory),
		"GET /v1/deletions":                          adaptMethod(cluster.ListDeletions),
		"POST /v1/tokens":                            adaptMethod(cluster.CreateToken),
		"GET /v1/tokens":                             adaptMethod(cluster.ListTokens),
		"DELETE /v1/tokens/{token_id}":               adaptMethod(cluster.RevokeToken),
		"GET /v1/cluster-keys":                       adaptMethod(cluster.ListClusterKeys),
		"POST /v1/cluster-keys/{key_id}/activate":    adaptMethod(cluster.ActivateClusterKey),
		"POST /v1/cluster-keys/{key_id}/retire":      adaptMethod(cluster.RetireClusterKey),
		"GET /v1/status":                             adaptMethod(cluster.GetStatus),
		"GET /v1/report":                             adaptMethod(cluster.GetNodeReport),
		"POST /v1/nodes":                             adaptMethod(cluster.AddNode),
		"DELETE /v1/nodes/{node_id}":                 adaptMethod(cluster.RemoveNode),
		"POST /v1/nodes/{node_id}/drain":             adaptMethod(cluster.DrainNode),
		"POST /v1/nodes/{node_id}/confirm-disk":      adaptMethod(cluster.ConfirmDisk),
		"GET /v1/nodes/{node_id}/safe-to-stop":       adaptMethod(cluster.CheckSafeToStop),
		"POST /v1/nodes/{node_id}/recover":           adaptMethod(cluster.RecoverNode),
		"PATCH /v1/nodes/{node_id}":                  adaptMethod(cluster.UpdateNode),
		"PATCH /v1/cluster":                          adaptMethod(cluster.UpdateCluster),
		"POST /v1/groups":                            adaptMethod(cluster.AddGroups),
		"POST /v1/groups/{group_id}/transfer-leader": adaptMethod(cluster.TransferLeader),
		"PUT /v1/faults":                             adaptMethod(cluster.SetFaults),
		"/v1":                                        handleUnknownRoute,
		"/v1/":                                       handleUnknownRoute,

		"GET /metrics":         guardHandler(requireMonitor, s.newMetricsHandler().ServeHTTP),
		"/debug/pprof":         guardHandler(requireProfiler, http.RedirectHandler("/debug/pprof/", http.StatusTemporaryRedirect).ServeHTTP),
		"/debug/pprof/":        guardHandler(requireProfiler, pprof.Index),
		"/debug/pprof/profile": guardHandler(requireProfiler, pprof.Profile),
		"/debug/pprof/symbol":  guardHandler(requireProfiler, pprof.Symbol),
		"/debug/pprof/trace":   guardHandler(requireProfiler, pprof.Trace),
	}
}

// refuseUncleanPaths keeps mux from answering a request itself, which nobody would pay for. It would redirect a path with an empty
// or dot segment to another stream or route. newHTTPServer has a pattern for each other request that it would redirect or refuse.
func (s *Server) refuseUncleanPaths(mux *http.ServeMux) http.HandlerFunc {
	refuse := s.meterAnonymously(func(writer http.ResponseWriter, _ *http.Request) {
		writeFailure(writer, newInvalidArgument(`the path must start with "/" and have no empty, "." or ".." segment: percent-encode those in a name`))
	})
	return func(writer http.ResponseWriter, request *http.Request) {
		if isCleanPath(request.URL.EscapedPath()) {
			mux.ServeHTTP(writer, request)
		} else {
			refuse(writer, request)
		}
	}
}

// isCleanPath permits a final slash, as http.ServeMux does.
func isCleanPath(text string) bool {
	cleaned := path.Clean(text)
	return cleaned[0] == '/' && (text == cleaned || cleaned != "/" && strings.TrimSuffix(text, "/") == cleaned)
}

// isLogPath reports whether a path or a pattern belongs to a route of LogService.
func isLogPath(path string) bool {
	path = path[max(strings.IndexByte(path, '/'), 0):]
	rest, ok := strings.CutPrefix(path, "/v1/tenants/")
	if !ok {
		return path == tailPath || strings.HasPrefix(path, "/v1/consumers")
	}
	_, rest, _ = strings.Cut(rest, "/")
	return strings.HasPrefix(rest, "records") || strings.HasPrefix(rest, "keys") || strings.HasPrefix(rest, "streams") || strings.HasPrefix(rest, "consumers")
}

func (s *Server) authenticateRequests(handler httpHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		source := getHTTPConnection(request)
		var timeoutFailure *fairlogv1.Failure
		ctx, failure := s.admitCall(request.Context(), callHeader{
			getDeadline: func() (deadline time.Time) {
				deadline, timeoutFailure = parseDeadline(request)
				return deadline
			},
			authorization: request.Header.Get("Authorization"),
			source:        source,
			isLogCall:     isLogPath(request.Pattern),
			isAppendCall:  request.Pattern == appendPattern,
			headerWork:    estimateHeaderWork(request),

			forbidsForwarding: request.Header.Get(noForwardHeaderKey) == "1",
		})
		if source.payer.Load() != nil {
			defer source.payer.Store(s.limiter.GetAccount(0)) // Behind a proxy, the next request can be another tenant's.
		}
		if failure != nil {
			writeFailure(writer, failure)
			return
		}
		c := getCaller(ctx)
		defer c.finish()
		if directhttp.SetCancel(writer, c.abort) {
			s.counters.directHTTPCalls.Inc()
		}
		if timeoutFailure != nil {
			writeFailure(writer, timeoutFailure)
			return
		}
		_ = http.NewResponseController(writer).SetReadDeadline(time.Time{}) // startHTTPReceive has its own timeout.
		request = request.WithContext(ctx)
		if failure := handler(writer, request); failure != nil {
			// Many clients read no response before they have sent the whole body.
			if request.Header.Get("Expect") == "" {
				receiver := startHTTPReceive(writer, request)
				_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes)
				_ = receiver.finish(nil)
			}
			writeFailure(writer, failure)
		}
	}
}

// parseDeadline returns the zero time for a request without timeoutParameter.
func parseDeadline(request *http.Request) (time.Time, *fairlogv1.Failure) {
	query, _ := parseQuery(request) // decodeRequest reports the error.
	text := query.Get(timeoutParameter)
	if text == "" {
		return time.Time{}, nil
	}
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout <= 0 || timeout > maxHTTPTimeout {
		return time.Time{}, newInvalidArgument("timeout is %.32q: expected a duration such as 500ms, of at most %v", text, maxHTTPTimeout)
	}
	return time.Now().Add(timeout), nil
}

// parseQuery parses a valid query only once, and keeps it in request.Form.
func parseQuery(request *http.Request) (url.Values, error) {
	if request.Form != nil || request.URL.RawQuery == "" {
		return request.Form, nil
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err == nil {
		request.Form = query
	}
	return query, err
}

func getHTTPConnection(request *http.Request) *connection {
	return request.Context().Value(http.LocalAddrContextKey).(connectionAddress).connection
}

// estimateHeaderWork returns the work of parsing the path, the query and the headers of request.
func estimateHeaderWork(request *http.Request) time.Duration {
	work := time.Duration(len(request.RequestURI)) * tenantlimit.TextByteWork * 2
	for _, values := range request.Header {
		work += time.Duration(len(values)) * 2 * tenantlimit.FieldWork
	}
	return work
}

// meterAnonymously limits the processor time of a route that needs no token.
func (s *Server) meterAnonymously(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		s.payAnonymously(getHTTPConnection(request), tenantlimit.CallWork+estimateHeaderWork(request))
		handler(writer, request)
	}
}

func handleLiveness(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, "ok\n")
}

func (s *Server) handleReadiness(writer http.ResponseWriter, _ *http.Request) {
	if !s.isReady() {
		report := s.getRecentReport()
		text := "not ready\n" + explainReadiness(report, s.draining.Load()) + formatPublicProblems(report)
		http.Error(writer, text, http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(writer, "ready\n")
}

func handleUnknownRoute(_ http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "there is no route for the method %.16q and the path %.256q", request.Method, request.URL.Path)
}

func requireProfiler(ctx context.Context) *fairlogv1.Failure { return requireAdmin(ctx, "profile", "") }

func guardHandler(authorize func(context.Context) *fairlogv1.Failure, handler http.HandlerFunc) httpHandler {
	return func(writer http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
		failure := authorize(request.Context())
		if failure == nil {
			handler(writer, request)
		}
		return failure
	}
}

// messagePointer is a pointer to the protobuf message T.
type messagePointer[T any] interface {
	*T
	proto.Message
}

func adaptMethod[T any, Request messagePointer[T], Response proto.Message](method func(context.Context, Request) (Response, error)) httpHandler {
	return adaptLogMethod(func(ctx context.Context, request Request) (Response, *fairlogv1.Failure) {
		response, err := method(ctx, request)
		return response, sdk.GetFailure(err)
	})
}

func adaptLogMethod[T any, Request messagePointer[T], Response proto.Message](method func(context.Context, Request) (Response, *fairlogv1.Failure)) httpHandler {
	return func(writer http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
		body, memory, failure := readBody(writer, request, maxJSONBytes)
		defer memory.release()
		if failure != nil {
			return failure
		}
		message := Request(new(T))
		c := getCaller(request.Context())
		if failure := cmp.Or(decodeRequest(request, body, message), c.server.checkToken(c)); failure != nil {
			return failure
		}
		ctx, cancel := withDefaultTimeout(request.Context(), defaultTimeout)
		defer cancel()
		response, failure := method(ctx, message)
		if failure != nil {
			return failure
		}
		encoded := encodeJSON(response)
		release, failure := c.reserveResponse(response, len(encoded))
		if failure == nil {
			defer release()
			c.account.ChargeWork(time.Duration(len(encoded)) * tenantlimit.ResponseByteWork)
			writeJSON(writer, http.StatusOK, encoded)
		}
		return failure
	}
}

// startHTTPReceive is startReceive for the body of an HTTP request. After an interruption, every read of it fails.
func startHTTPReceive(writer http.ResponseWriter, request *http.Request) *requestReceiver {
	return getCaller(request.Context()).startReceive(func(*fairlogv1.Failure) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
	})
}

// readBody reads a body of at most maxBytes. The caller releases memory, even after a failure.
func readBody(writer http.ResponseWriter, request *http.Request, maxBytes int) (body []byte, memory *requestMemory, failure *fairlogv1.Failure) {
	sizeBytes := int(request.ContentLength)
	if sizeBytes > maxBytes {
		return nil, nil, newTooLarge("the body has %d bytes, above the limit of %d", sizeBytes, maxBytes)
	} else if sizeBytes < 0 {
		sizeBytes = maxBytes + 1
	}
	// An operator can end the cause of a full pool.
	if account := getCaller(request.Context()).account; !account.IsShared() || sizeBytes > maxJSONBytes+1 {
		memory = newMessageMemory(account, sizeBytes)
	}
	receiver := startHTTPReceive(writer, request)
	body, failure = receiver.receiveBytes(request.Body, sizeBytes, memory)
	return body, memory, checkBody(body, maxBytes, receiver.finish(failure))
}

// checkBody returns the refusal of a body whose receipt has ended with failure, which may be nil.
func checkBody(body []byte, maxBytes int, failure *fairlogv1.Failure) *fairlogv1.Failure {
	switch {
	case failure.GetReason() == fairlogv1.Reason_CONNECTION_LOST:
		return newInvalidArgument("%s", failure.Message)
	case len(body) > maxBytes:
		return newTooLarge("the body is above the limit of %d bytes", maxBytes)
	}
	return failure
}

// decodeRequest fills message from the JSON body, the query parameters and the path's wildcards,
// which are named after its fields. The path takes precedence.
func decodeRequest(request *http.Request, body []byte, message proto.Message) *fairlogv1.Failure {
	if len(body) > 0 {
		if err := unmarshalJSON(request.Context(), body, message); err != nil {
			return newInvalidArgument("invalid JSON body: %s", formatError(err))
		}
	}
	query, err := parseQuery(request)
	if err != nil {
		return newInvalidArgument("invalid query: %s", formatError(err))
	}
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	for name, values := range query {
		if name == timeoutParameter {
			continue
		}
		field := fields.ByJSONName(name)
		if field == nil {
			field = fields.ByTextName(name)
		}
		if field == nil {
			return newInvalidArgument("unknown query parameter %.64q", name)
		}
		if failure := setField(reflected, field, values[len(values)-1]); failure != nil {
			return failure
		}
	}
	for index := range fields.Len() {
		if text := request.PathValue(fields.Get(index).TextName()); text != "" {
			if failure := setField(reflected, fields.Get(index), text); failure != nil {
				return failure
			}
		}
	}
	return nil
}

func unmarshalJSON(ctx context.Context, body []byte, message proto.Message) error {
	unmarshal := func(text []byte, message proto.Message) error {
		awaitWork(ctx, time.Duration(len(text))*tenantlimit.TextByteWork)
		if unmarshalPlainKey(text, message) {
			return nil
		}
		return protojson.Unmarshal(text, message)
	}
	if request, ok := message.(*fairlogv1.AppendRequest); ok {
		return unmarshalAppendJSON(body, request, unmarshal)
	}
	return unmarshal(body, message)
}

func setField(message protoreflect.Message, field protoreflect.FieldDescriptor, text string) *fairlogv1.Failure {
	kind := field.Kind()
	switch {
	case kind == protoreflect.BoolKind:
		value, err := strconv.ParseBool(text)
		if err != nil {
			return newInvalidArgument("%s is %.32q: expected true or false", field.JSONName(), text)
		}
		message.Set(field, protoreflect.ValueOfBool(value))
		return nil
	case kind == protoreflect.MessageKind && field.Message().FullName() == "google.protobuf.Timestamp":
		value, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return newInvalidArgument("%s is %.40q: expected a time such as 2027-01-08T14:02:00Z", field.JSONName(), text)
		}
		message.Set(field, protoreflect.ValueOfMessage(timestamppb.New(value).ProtoReflect()))
		return nil
	case field.IsList() || kind != protoreflect.StringKind && kind != protoreflect.Uint32Kind && kind != protoreflect.Uint64Kind:
		return newInvalidArgument("%s must be in the JSON body", field.JSONName())
	case kind == protoreflect.StringKind:
		message.Set(field, protoreflect.ValueOfString(text))
		return nil
	}
	number, err := strconv.ParseUint(text, 10, 64)
	switch {
	case err != nil || kind == protoreflect.Uint32Kind && number > math.MaxUint32:
		return newInvalidArgument("%s is %.32q: expected a %s in decimal", field.JSONName(), text, kind)
	case kind == protoreflect.Uint32Kind:
		message.Set(field, protoreflect.ValueOfUint32(uint32(number)))
	default:
		message.Set(field, protoreflect.ValueOfUint64(number))
	}
	return nil
}
