package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// captureProfiles writes generator.pprof and node-ID.pprof. A profile that fails, such as that of
// a killed node, does not fail the run.
func (r *run) captureProfiles(ctx context.Context) {
	if r.options.ProfileDirectory == "" || !r.clock.sleepUntil(ctx, r.workload.Warmup) {
		return
	}
	var captures sync.WaitGroup
	startCapture := func(name string, capture func(io.Writer) error) {
		captures.Go(func() {
			if err := writeProfile(filepath.Join(r.options.ProfileDirectory, name+".pprof"), capture); err != nil {
				r.printf("no profile of %s: %v", name, err)
			}
		})
	}
	startCapture("generator", func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		r.clock.sleepUntil(ctx, r.workload.Duration)
		return nil
	})
	for _, n := range r.monitor.getNodes() {
		startCapture(fmt.Sprintf("node-%d", n.id), func(output io.Writer) error {
			return r.cluster.fetchProfile(ctx, n, r.workload.Duration-r.workload.Warmup, output)
		})
	}
	captures.Wait()
}

func writeProfile(path string, capture func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := capture(file); err != nil {
		_, _ = file.Close(), os.Remove(path)
		return err
	}
	return file.Close()
}

func (c *cluster) fetchProfile(ctx context.Context, n *node, duration time.Duration, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, duration+requestTimeout)
	defer cancel()
	scheme := "http"
	if c.config.TLS != nil {
		scheme = "https"
	}
	url := fmt.Sprintf("%s://%s/debug/pprof/profile?seconds=%d", scheme, n.httpAddress, max(1, int(duration.Seconds())))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.config.Token)
	response, err := (&http.Transport{TLSClientConfig: c.config.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
