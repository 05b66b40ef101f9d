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
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

var errPoolTimeout = errors.New("no HTTP connection became idle before the deadline")

// httpTransport makes each call on an idle HTTP/1.1 connection, or on a new one. At Config.MaxHTTPConnectionCount it waits.
type httpTransport struct {
	client  *Client
	address string
	idle    chan *httpConnection
	slots   chan struct{} // Has an element for each connection that is open or being dialed.
}

func newHTTPTransport(client *Client, address string) *httpTransport {
	capacity := client.config.MaxHTTPConnectionCount
	return &httpTransport{client: client, address: address, idle: make(chan *httpConnection, capacity), slots: make(chan struct{}, capacity)}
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
		t.idle <- connection
	}
	return err
}

func (t *httpTransport) takeConnection(deadline time.Time) (*httpConnection, error) {
	select {
	case connection := <-t.idle:
		return connection, nil
	default:
	}
	select {
	case connection := <-t.idle:
		return connection, nil
	case <-time.After(time.Until(deadline)):
		return nil, errPoolTimeout
	case t.slots <- struct{}{}:
	}
	socket, err := t.client.dial(t.address, "http/1.1", deadline)
	if err != nil {
		<-t.slots
		return nil, err
	}
	return &httpConnection{socket: socket, reader: bufio.NewReader(socket)}, nil
}

func (t *httpTransport) closeConnection(connection *httpConnection) {
	connection.socket.close()
	<-t.slots
}

// closeIdleConnections follows the loss of one connection, because whatever ended it has probably ended them too.
func (t *httpTransport) closeIdleConnections() {
	for {
		select {
		case connection := <-t.idle:
			t.closeConnection(connection)
		default:
			return
		}
	}
}

func (t *httpTransport) invoke(deadline time.Time, request, response message) *fairlogv1.Failure {
	connection, err := t.takeConnection(deadline)
	if errors.Is(err, errPoolTimeout) {
		return fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "%v", err)
	} else if err != nil {
		return newDialFailure(err)
	}
	t.encodeRequest(connection, request, time.Until(deadline))
	statusCode, isLast, err := connection.exchange(deadline)
	if err != nil {
		t.closeConnection(connection)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "%v", err)
		}
		t.closeIdleConnections()
		return fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "%v", err)
	}
	var failure *fairlogv1.Failure
	if statusCode != http.StatusOK {
		failure = new(fairlogv1.Failure)
		response = failure
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(connection.response.Bytes(), response); err != nil {
		failure = fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "decode a response with status %d: %v", statusCode, err)
	}
	if isLast {
		t.closeConnection(connection)
	} else {
		t.idle <- connection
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

// exchange sends c.request, and leaves the response's body in c.response. isLast means that c must be closed.
func (c *httpConnection) exchange(deadline time.Time) (statusCode int, isLast bool, err error) {
	if err := c.socket.SetDeadline(deadline); err != nil {
		return 0, true, err
	}
	_, writeErr := c.socket.Write(c.request) // A node can refuse a large request, and close, before it has read all of it.
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return 0, true, errors.Join(writeErr, err)
	}
	c.response.Reset()
	_, err = c.response.ReadFrom(io.LimitReader(response.Body, maxResponseBytes))
	return response.StatusCode, response.Close || writeErr != nil, errors.Join(err, response.Body.Close())
}
