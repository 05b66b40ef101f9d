package dialer

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowLookupOutlivesItsCallerAndIsRefreshed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupTime = 5 * time.Second
		results := make(chan func() ([]string, error), 1)
		d := New(func(context.Context, string) ([]string, error) {
			defer time.Sleep(lookupTime)
			return (<-results)()
		})
		// Each step starts a lookup with the given result, and expects the result of an earlier one.
		for index, step := range []struct {
			result   []string
			err      error
			expected []string
		}{
			{result: []string{"127.0.0.1"}},
			{result: []string{"127.0.0.2"}, expected: []string{"127.0.0.1"}},
			{err: &net.DNSError{IsTimeout: true}, expected: []string{"127.0.0.2"}},
			{err: &net.DNSError{IsNotFound: true}, expected: []string{"127.0.0.2"}},
			{result: []string{"127.0.0.3"}},
		} {
			results <- func() ([]string, error) { return step.result, step.err }
			for range 2 { // The second call joins the lookup. Another lookup would block on results.
				ctx, cancel := context.WithTimeout(t.Context(), lookupTime/5)
				actual, err := d.ResolveHost(ctx, "node.test")
				cancel()
				if !slices.Equal(actual, step.expected) || errors.Is(err, context.DeadlineExceeded) != (step.expected == nil) {
					t.Fatalf("step %d: ResolveHost = %v, %v, expected %v", index, actual, err, step.expected)
				}
			}
			time.Sleep(lookupTime)
		}
	})
}

func TestFastLookupReplacesThePreviousResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expected string
		d := New(func(context.Context, string) ([]string, error) { return []string{expected}, nil })
		for _, expected = range []string{"127.0.0.1", "127.0.0.2"} {
			if actual, err := d.ResolveHost(t.Context(), "node.test"); !slices.Equal(actual, []string{expected}) {
				t.Fatalf("ResolveHost = %v, %v, expected %s", actual, err, expected)
			}
		}
	})
}

func TestDialTriesEveryAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	d := New(func(context.Context, string) ([]string, error) { return []string{"::1", "127.0.0.1"}, nil })
	socket, err := d.DialAddress(t.Context(), "node.test:"+port, time.Minute)
	if err != nil || socket.RemoteAddr().String() != listener.Addr().String() {
		t.Fatalf("DialAddress = %v, expected a connection to %v", err, listener.Addr())
	}
	_, _ = socket.Close(), listener.Close()
	if _, err := d.DialAddress(t.Context(), "node.test:"+port, time.Minute); err == nil {
		t.Fatal("DialAddress = nil without a listener, expected an error")
	}
}
