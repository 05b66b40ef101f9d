package unary

import (
	"encoding/base64"
	"encoding/binary"
	"strings"
	"sync"
	"time"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// messagePrefixBytes is the size of the compression flag and the length that precede a gRPC message.
const messagePrefixBytes = 5

// grpcTransport makes all calls on one HTTP/2 connection, and replaces it when it ends.
type grpcTransport struct {
	client  *Client
	address string

	mutex      sync.Mutex
	connection *http2Connection
}

func (t *grpcTransport) connect(deadline time.Time) error {
	_, err := t.getConnection(deadline)
	return err
}

func (t *grpcTransport) getConnection(deadline time.Time) (*http2Connection, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.connection == nil || t.connection.isRetired.Load() {
		socket, err := t.client.dial(t.address, "h2", deadline)
		if err != nil {
			return nil, err
		}
		t.connection = newHTTP2Connection(socket, t.address, &t.client.config)
	}
	return t.connection, nil
}

func getMethodPath(request message) string {
	switch request.(type) {
	case *fairlogv1.ReadRequest:
		return fairlogv1.LogService_Read_FullMethodName
	case *fairlogv1.KeyRequest:
		return fairlogv1.LogService_LookupKey_FullMethodName
	}
	return fairlogv1.LogService_Append_FullMethodName
}

func (t *grpcTransport) invoke(deadline time.Time, request, response message) *fairlogv1.Failure {
	connection, err := t.getConnection(deadline)
	if err != nil {
		return newDialFailure(err)
	}
	body := make([]byte, messagePrefixBytes+request.SizeVT())
	binary.BigEndian.PutUint32(body[1:], uint32(len(body)-messagePrefixBytes))
	if _, err := request.MarshalToSizedBufferVT(body[messagePrefixBytes:]); err != nil {
		return fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "encode the request: %v", err)
	}
	s := connection.exchange(getMethodPath(request), body, deadline)
	switch {
	case s.failure != nil:
		return s.failure
	case s.statusCode != "0":
		return decodeFailure(s)
	case len(s.response) < messagePrefixBytes || response.UnmarshalVT(s.response[messagePrefixBytes:]) != nil:
		return fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "the response of %d bytes is not a message", len(s.response))
	}
	return nil
}

// decodeFailure returns the Failure among the status details. Without one, the outcome is unknown.
func decodeFailure(s *stream) *fairlogv1.Failure {
	var status statuspb.Status
	encoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(s.statusDetails, "="))
	if err == nil && proto.Unmarshal(encoded, &status) == nil {
		for _, detail := range status.Details {
			if failure := new(fairlogv1.Failure); detail.UnmarshalTo(failure) == nil {
				return failure
			}
		}
	}
	return fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "grpc-status %q has no Failure", s.statusCode)
}
