package statuspage

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestHandlerServesOnlyThePageFiles(t *testing.T) {
	for _, test := range []struct {
		method, path        string
		expectedCode        int
		expectedContentType string
	}{
		{http.MethodGet, "/", http.StatusOK, "text/html"},
		{http.MethodGet, "/status.css", http.StatusOK, "text/css"},
		{http.MethodGet, "/status.js", http.StatusOK, "javascript"},
		{http.MethodGet, "/statuspage.go", http.StatusNotFound, "text/plain"},
		{http.MethodPost, "/", http.StatusMethodNotAllowed, "text/plain"},
	} {
		response := httptest.NewRecorder()
		Handler().ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		contentType := response.Header().Get("Content-Type")
		if response.Code != test.expectedCode || !strings.Contains(contentType, test.expectedContentType) {
			t.Errorf("%s %s = %d %q, expected %d %q", test.method, test.path, response.Code, contentType, test.expectedCode, test.expectedContentType)
		}
	}
}
