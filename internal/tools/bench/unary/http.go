package unary

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// httpTransport makes each call on an idle HTTP/1.1 connection, or on a new one.
type httpTransport struct {
	client  *Client
	address string

	mutex sync.Mutex
	idle  []*httpConnection
}

type httpConnection struct {
	socket        socket
	reader        *bufio.Reader
	request, body []byte
	response      bytes.Buffer
}

func (t *httpTransport) connect(deadline time.Time) error {
	connection, err := t.takeConnection(deadline)
	if err == nil {
		t.releaseConnection(connection)
	}
	return err
}

func (t *httpTransport) takeConnection(deadline time.Time) (*httpConnection, error) {
	t.mutex.Lock()
	if last := len(t.idle) - 1; last >= 0 {
		defer t.mutex.Unlock()
		connection := t.idle[last]
		t.idle = t.idle[:last]
		return connection, nil
	}
	t.mutex.Unlock()
	socket, err := t.client.dial(t.address, "http/1.1", deadline)
	if err != nil {
		return nil, err
	}
	return &httpConnection{socket: socket, reader: bufio.NewReader(socket)}, nil
}

func (t *httpTransport) releaseConnection(connection *httpConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idle = append(t.idle, connection)
}

// closeIdleConnections follows the loss of one connection, because whatever ended it has probably ended them too.
func (t *httpTransport) closeIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connection := range t.idle {
		connection.socket.close()
	}
	t.idle = nil
}

func (t *httpTransport) invoke(deadline time.Time, request, response message) *fairlogv1.Failure {
	connection, err := t.takeConnection(deadline)
	if err != nil {
		return newDialFailure(err)
	}
	t.encodeRequest(connection, request, time.Until(deadline))
	header, err := connection.exchange(deadline)
	if err != nil {
		connection.socket.close()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "%v", err)
		}
		t.closeIdleConnections()
		return fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "%v", err)
	}
	var failure *fairlogv1.Failure
	if header.StatusCode != http.StatusOK {
		failure = new(fairlogv1.Failure)
		response = failure
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(connection.response.Bytes(), response); err != nil {
		failure = fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "decode a response with status %d: %v", header.StatusCode, err)
	}
	if header.Close {
		connection.socket.close()
	} else {
		t.releaseConnection(connection)
	}
	return failure
}

// encodeRequest sets c.request. The bench's tenant names and keys have no character that JSON or a URL must escape.
func (t *httpTransport) encodeRequest(c *httpConnection, request message, timeout time.Duration) {
	c.body = c.body[:0]
	switch request := request.(type) {
	case *fairlogv1.AppendRequest:
		c.request = fmt.Appendf(c.request[:0], "POST /v1/tenants/%s/records?", request.Tenant)
		c.body = fmt.Appendf(c.body, `{"idempotencyKey":"%s","records":[`, request.IdempotencyKey)
		for _, record := range request.Records {
			c.body = append(base64.StdEncoding.AppendEncode(append(c.body, '"'), record), `",`...)
		}
		if c.body[len(c.body)-1] = ']'; request.Bulk {
			c.body = append(c.body, `,"bulk":true`...)
		}
		c.body = append(c.body, '}')
	case *fairlogv1.ReadRequest:
		c.request = fmt.Appendf(c.request[:0], "GET /v1/tenants/%s/records?offset=%d&logEpoch=%d&maxBytes=%d&",
			request.Tenant, request.Offset, request.LogEpoch, request.MaxBytes)
	case *fairlogv1.KeyRequest:
		c.request = fmt.Appendf(c.request[:0], "POST /v1/tenants/%s/keys:lookup?", request.Tenant)
		c.body = fmt.Appendf(c.body, `{"idempotencyKey":"%s"}`, request.IdempotencyKey)
	}
	for _, part := range [...]string{
		"timeout=", strconv.FormatInt(max(1, timeout.Milliseconds()), 10), "ms HTTP/1.1\r\nHost: ", t.address,
		"\r\nUser-Agent: fairlog-bench\r\nAuthorization: Bearer ", t.client.config.Token, "\r\n", client.NoForwardHeader,
		": 1\r\nContent-Type: application/json\r\nContent-Length: ", strconv.Itoa(len(c.body)), "\r\n\r\n",
	} {
		c.request = append(c.request, part...)
	}
	c.request = append(c.request, c.body...)
}

// exchange sends c.request, and leaves the response's body in c.response.
func (c *httpConnection) exchange(deadline time.Time) (*http.Response, error) {
	if err := c.socket.SetDeadline(deadline); err != nil {
		return nil, err
	}
	_, writeErr := c.socket.Write(c.request) // A node can refuse a large request, and close, before it has read all of it.
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, errors.Join(writeErr, err)
	}
	response.Close = response.Close || writeErr != nil
	c.response.Reset()
	_, err = c.response.ReadFrom(io.LimitReader(response.Body, maxResponseBytes))
	return response, errors.Join(err, response.Body.Close())
}
