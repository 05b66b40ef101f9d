package directhttp

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

type parser struct{}

var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHeadBytes) }}

// parseHead returns nil unless an http.Server would accept head as one request without its body.
func (*parser) parseHead(ctx context.Context, head []byte) *http.Request {
	reader := readerPool.Get().(*bufio.Reader)
	defer readerPool.Put(reader)
	reader.Reset(bytes.NewReader(head))
	request, err := http.ReadRequest(reader)
	if err != nil || reader.Buffered() > 0 || request.Host == "" || !httpguts.ValidHostHeader(request.Host) || !strings.HasPrefix(request.RequestURI, "/") {
		return nil
	}
	for name := range request.Header { // ReadRequest has checked the values.
		if !httpguts.ValidHeaderFieldName(name) {
			return nil
		}
	}
	return request.WithContext(ctx)
}
