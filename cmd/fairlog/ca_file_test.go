package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestCAFileWithADamagedCertificateIsRefused(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	runner.checkCommand("certs create tls", "", 0, "")
	data, err := os.ReadFile(filepath.Join(runner.directory, "tls", "ca.crt"))
	runner.requireNoError(err)
	authority := string(data)
	for damaged, cause := range map[string]string{authority[:200] + "\n": "malformed PEM block", authority[:40] + authority[44:]: "x509: "} {
		runner.writeFile("ca.pem", authority+damaged+authority)
		expected := fmt.Sprintf(`"ca.pem": invalid certificate at line %d: %s`, strings.Count(authority, "\n")+1, cause)
		runner.checkCommand("read payments --timeout 500ms --ca-file ca.pem", "", exitFailure, expected)
	}
}
