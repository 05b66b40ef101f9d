package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

// childStartDelay is the time from when the last generator is ready until the load starts.
const childStartDelay = time.Second

// child is a further generator of a local cluster, in a process of its own, since one process has too few file
// descriptors for all clients. It runs this executable with --start-at -.
type child struct {
	command    *exec.Cmd
	input      io.WriteCloser
	output     *bufio.Reader
	errors     bytes.Buffer
	reportPath string
}

// AwaitStartTime is the Options.AwaitStartTime of a child: it writes a line to output, and reads the time from input.
func AwaitStartTime(input io.Reader, output io.Writer) (startTime time.Time, err error) {
	if _, err := fmt.Fprintln(output, "ready"); err != nil {
		return startTime, err
	}
	line, err := bufio.NewReader(input).ReadString('\n')
	if err != nil {
		return startTime, fmt.Errorf("read the start time: %w", err)
	}
	return time.Parse(time.RFC3339, line[:len(line)-1])
}

// startChildren starts the shards from 1 on. They end with ctx.
func (r *run) startChildren(ctx context.Context) error {
	directory := r.cluster.local.GetDirectory()
	workloadPath := filepath.Join(directory, "workload.yaml")
	executable, err := os.Executable()
	if err = errors.Join(err, os.WriteFile(workloadPath, []byte(r.workload.Source), 0o600)); err != nil {
		return err
	}
	for index := 1; index < r.options.ShardCount; index++ {
		c := &child{reportPath: filepath.Join(directory, fmt.Sprintf("generator-%d.json", index))}
		c.command = exec.CommandContext(ctx, executable, "bench", workloadPath, "--cluster-file", r.cluster.local.GetDescriptionPath(),
			"--shard-index", strconv.Itoa(index), "--shard-count", strconv.Itoa(r.options.ShardCount), "--start-at", "-",
			"--scale", fmt.Sprint(r.workload.Scale), "--send-interval", r.options.SendInterval.String(),
			"--pin-groups="+strconv.FormatBool(r.options.PinGroups), "--external-faults", "--keep-tenants", "--json", c.reportPath)
		c.command.Env, c.command.Stderr = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(runtime.GOMAXPROCS(0))), &c.errors
		input, inputErr := c.command.StdinPipe()
		output, outputErr := c.command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, c.command.Start()); err != nil {
			return fmt.Errorf("start generator %d: %w", index, err)
		}
		c.input, c.output, r.children = input, bufio.NewReader(output), append(r.children, c)
	}
	return nil
}

// announceStartTime waits until every child is ready, and tells them the start of the load.
func (r *run) announceStartTime() (time.Time, error) {
	for _, c := range r.children {
		if _, err := c.output.ReadString('\n'); err != nil {
			return time.Time{}, c.wait()
		}
	}
	startTime := time.Now().Add(childStartDelay)
	for _, c := range r.children {
		if _, err := fmt.Fprintln(c.input, startTime.Format(time.RFC3339Nano)); err != nil {
			return time.Time{}, c.wait()
		}
	}
	return startTime, nil
}

// wait returns an error that describes the end of the child, also if that was a success.
func (c *child) wait() error {
	_, _ = io.Copy(io.Discard, c.output)
	_ = c.command.Wait() // ProcessState has the result.
	lines := bytes.Split(bytes.TrimSpace(c.errors.Bytes()), []byte("\n"))
	return fmt.Errorf("a generator process ended with %v: %s", c.command.ProcessState, lines[len(lines)-1])
}

// mergeChildren waits for the children, and merges their reports with own. A child that fails its checks has a report too.
func (r *run) mergeChildren(own *report.Report) (*report.Report, error) {
	reports := []*report.Report{own}
	for _, c := range r.children {
		ending := c.wait()
		loaded, err := report.Load(c.reportPath)
		if err != nil {
			return nil, errors.Join(ending, err)
		}
		reports = append(reports, loaded)
	}
	return report.Merge(reports)
}
