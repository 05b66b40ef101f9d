package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// progressLine shows the progress of a long operation on stderr. On a terminal it rewrites one
// line; elsewhere it prints a line every few seconds. It is not safe for concurrent use.
type progressLine struct {
	terminal      bool
	nextPrintTime time.Time
	visible       bool // The terminal's current line holds progress text.
}

const (
	progressDelay            = 500 * time.Millisecond // A shorter operation prints no progress.
	terminalProgressInterval = 200 * time.Millisecond
	logProgressInterval      = 2 * time.Second
	completionPollInterval   = 250 * time.Millisecond
	eraseLineSequence        = "\r\x1b[K"
)

func newProgressLine() *progressLine {
	return &progressLine{terminal: term.IsTerminal(int(os.Stderr.Fd())), nextPrintTime: time.Now().Add(progressDelay)}
}

// showText prints text, unless it is empty or the previous text is too recent.
func (p *progressLine) showText(text string) {
	now := time.Now()
	switch {
	case text == "" || now.Before(p.nextPrintTime):
	case p.terminal:
		fmt.Fprint(os.Stderr, eraseLineSequence, text)
		p.nextPrintTime, p.visible = now.Add(terminalProgressInterval), true
	default:
		fmt.Fprintln(os.Stderr, text)
		p.nextPrintTime = now.Add(logProgressInterval)
	}
}

// eraseText removes the progress text from a terminal.
func (p *progressLine) eraseText() {
	if p.visible {
		fmt.Fprint(os.Stderr, eraseLineSequence)
		p.visible = false
	}
}

// startProgress shows the result of getText, which it calls on another goroutine, until stop is called.
func startProgress(getText func() string) (stop func()) {
	stopping := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		progress := newProgressLine()
		defer progress.eraseText()
		for {
			select {
			case <-time.After(terminalProgressInterval):
				progress.showText(getText())
			case <-stopping:
				return
			}
		}
	})
	return func() {
		close(stopping)
		group.Wait()
	}
}

// waitForCompletion calls poll until it reports done or fails permanently, and shows the state
// that it returns. operation names something that the cluster continues without this process.
func waitForCompletion(ctx context.Context, operation string, poll func() (done bool, state string, err error)) error {
	progress := newProgressLine()
	defer progress.eraseText()
	startTime := time.Now()
	for {
		done, state, err := poll()
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("interrupted; the cluster continues %s", operation)
		case err != nil && !isTransientError(err):
			return fmt.Errorf("%s: %w", operation, err)
		case err != nil:
			state = escapeText(err.Error())
		case done:
			return nil
		}
		progress.showText(fmt.Sprintf("%s: %s (%s)", operation, state, time.Since(startTime).Round(time.Second)))
		select {
		case <-time.After(completionPollInterval):
		case <-ctx.Done():
		}
	}
}
